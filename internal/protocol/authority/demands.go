package authority

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A demand is a signature that a command needs.
type demand struct {
	claim  signature.Claim
	reason api.Reason
	// signer and number say whose it is, for the refusal.
	signer string
	number uint32
}

func (d demand) refusal() error {
	if d.number == 0 {
		return api.Refuse(d.reason, "%s did not sign this", d.signer)
	}
	return api.Refuse(d.reason, "%s %d did not sign this", d.signer, d.number)
}

// demandsOf checks all of a command but its Ed25519 signatures, which it returns.
// Each kind of command needs its case here, or is refused.
func (c *Checker) demandsOf(command *rulespb.Command, jobs Jobs) ([]demand, error) {
	switch kind := command.GetKind().(type) {
	case *rulespb.Command_Write:
		return c.demandsOfWrite(kind.Write, jobs)
	case *rulespb.Command_Batch:
		return demandsOfBatch(kind.Batch, jobs)
	case *rulespb.Command_Bundle:
		return c.demandsOfBundle(kind.Bundle, jobs)
	case *rulespb.Command_Beats:
		return c.demandsOfBeats(kind.Beats)
	case *rulespb.Command_Total:
		return c.demandsOfTotal(kind.Total, jobs)
	case *rulespb.Command_Work:
		return c.demandsOfWork(kind.Work, jobs)
	case *rulespb.Command_Charter:
		return c.demandsOfCharter(kind.Charter)
	case *rulespb.Command_Draw:
		return nil, c.checkDraw(kind.Draw, jobs)
	case *rulespb.Command_Seal:
		return c.demandsOfSeal(kind.Seal, jobs)
	case *rulespb.Command_Away:
		return c.demandsOfAway(kind.Away)
	case *rulespb.Command_Swamped:
		return c.demandsOfSwamped(kind.Swamped)
	case *rulespb.Command_Unheard:
		if len(c.genesis.Replicas) > 1 {
			return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "a replica with peers knows when it is cut off")
		}
		return nil, nil
	case *rulespb.Command_Edition:
		statement := c.EditionStatement(kind.Edition.GetNumber())
		return c.demandsOfReplicas(c.genesis.Signers, kind.Edition.GetAttestations(), func(int) Statement { return statement })
	}
	return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the command is of no known kind")
}

// findOpen returns nil and nil for a job that is final. There is nothing to check
// a command against then, and no need: the rules let nothing change such a job.
func findOpen(jobs Jobs, id uint64) (*api.Job, error) {
	job, err := jobs.Find(id)
	if _, final := errors.AsType[*rules.ArchivedError](err); final {
		return nil, nil
	}
	return job, err
}

func (c *Checker) demandsOfWrite(w *rulespb.Write, jobs Jobs) ([]demand, error) {
	author := demand{claim: records.WriteClaim(w.Signed), reason: api.Reason_REASON_BAD_SIGNATURE, signer: "the write's author"}
	registrar, err := records.CountersignatureClaims(w.Signer, w.Write)
	switch {
	case err != nil:
		return nil, err
	case registrar != nil:
		return []demand{author, {claim: registrar[0], reason: api.Reason_REASON_BAD_SIGNATURE, signer: "the roll's registrar"}}, nil
	}
	if amendment := w.Write.GetAmend(); amendment != nil {
		return c.demandsOfKeepers(amendment)
	}
	if records.AttachmentHash(w.Write) == nil {
		return []demand{author}, nil
	}
	var job *api.Job
	if id, named := records.ContributionJob(w.Write); named {
		job, err = findOpen(jobs, id)
		switch {
		case err != nil:
			return nil, err
		case job == nil:
			return []demand{author}, nil
		}
	}
	statement, err := c.Statement(w, job)
	if err != nil {
		return nil, err
	}
	attesters, err := c.demandsOfReplicas(c.genesis.Attesters(), w.Attestations, func(int) Statement { return statement })
	if err != nil {
		return nil, err
	}
	return append([]demand{author}, attesters...), nil
}

func (c *Checker) demandsOfKeepers(amendment *api.Amendment) (demands []demand, err error) {
	claims, err := records.AmendmentClaims(c.network, c.genesis.Roster(), amendment)
	for i, claim := range claims {
		number := amendment.Signatures[i].Replica
		demands = append(demands, demand{claim: claim, reason: api.Reason_REASON_BAD_SIGNATURE, signer: "the keeper of replica", number: number})
	}
	return demands, err
}

func (c *Checker) demandsOfAway(away *rulespb.Away) ([]demand, error) {
	silences := away.GetSilences()
	attestations := make([]*rulespb.Attestation, len(silences))
	for i, silence := range silences {
		attestations[i] = silence.GetAttestation()
	}
	return c.demandsOfReplicas(c.genesis.Attesters(), attestations, func(i int) Statement { return c.SilenceStatement(silences[i]) })
}

func (c *Checker) demandsOfSwamped(swamped *rulespb.Swamped) ([]demand, error) {
	spells := swamped.GetSpells()
	var attestations []*rulespb.Attestation
	for _, spell := range spells {
		attestations = append(attestations, spell.GetAttestation())
	}
	return c.demandsOfReplicas(c.genesis.Attesters(), attestations, func(i int) Statement { return c.SpellStatement(spells[i]) })
}

// demandsOfReplicas wants k attestations or more, each by another replica.
func (c *Checker) demandsOfReplicas(k int, attestations []*rulespb.Attestation, statement func(i int) Statement) ([]demand, error) {
	const reason = api.Reason_REASON_BAD_SIGNATURE
	if len(attestations) < k {
		return nil, api.Refuse(reason, "%d replicas attest this, and it takes %d", len(attestations), k)
	}
	var demands []demand
	seen := make([]bool, len(c.genesis.Replicas))
	for i, attestation := range attestations {
		number := attestation.GetReplica()
		if number < 1 || number > uint32(len(seen)) || seen[number-1] {
			return nil, api.Refuse(reason, "replica %d does not exist, or attests this twice", number)
		}
		seen[number-1] = true
		demands = append(demands, demand{claim: c.claimOf(statement(i), attestation), reason: reason, signer: "replica", number: number})
	}
	return demands, nil
}

func (c *Checker) demandsOfSeal(command *rulespb.Seal, jobs Jobs) ([]demand, error) {
	var demands []demand
	seen := map[string]bool{} // one lapse serves many jobs
	for _, named := range command.GetJobs() {
		job, err := findOpen(jobs, named.GetJob())
		switch {
		case err != nil:
			return nil, err
		case job == nil:
			continue
		}
		claims, err := c.seals.Claims(job, named.Holds)
		if err != nil {
			return nil, err
		}
		for _, claim := range claims {
			whole := fmt.Sprintf("%x %x %x", claim.Key, claim.Message, claim.Signature)
			if !seen[whole] {
				seen[whole] = true
				demands = append(demands, demand{claim: claim, reason: api.Reason_REASON_BAD_SIGNATURE, signer: "a gateway or replica that the seal names"})
			}
		}
	}
	return demands, nil
}

func demandsOfBatch(batch *rulespb.Batch, jobs Jobs) ([]demand, error) {
	job, err := findOpen(jobs, batch.GetJob())
	if job == nil {
		return nil, err
	}
	claims, err := records.CertificateClaims(job, batch.Certificate)
	if err != nil {
		return nil, err
	}
	const reason = api.Reason_REASON_BAD_CERTIFICATE
	if digest := bfv.CiphertextDigest(batch.Sum); !bytes.Equal(digest[:], batch.Certificate.SumDigest) {
		return nil, api.Refuse(reason, "the sum is not the one that the certificate names")
	}
	demands := make([]demand, len(claims))
	for i, claim := range claims {
		demands[i] = demand{claim: claim, reason: reason, signer: "member", number: batch.Certificate.Signatures[i].Member}
	}
	return demands, nil
}

func (c *Checker) checkDraw(draw *rulespb.Draw, jobs Jobs) error {
	seen := map[uint64]bool{} // a beacon takes milliseconds to verify
	for _, entry := range draw.GetEntries() {
		job, err := findOpen(jobs, entry.GetJob())
		switch {
		case err != nil:
			return err
		case seen[entry.GetJob()]:
			return api.Refuse(api.Reason_REASON_MALFORMED, "the draw names job %d twice", entry.GetJob())
		case job != nil && c.beacons.Verify(job.Requested, entry.Beacon) != nil:
			return api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "this is not the beacon of job %d", job.Id)
		}
		seen[entry.GetJob()] = true
	}
	return nil
}
