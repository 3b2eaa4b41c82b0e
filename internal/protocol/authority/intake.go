package authority

import (
	"bytes"
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (c *Checker) demandsOfBundle(bundle *api.Bundle, jobs Jobs) ([]demand, error) {
	if err := intake.CheckRows(bundle.GetRows()); err != nil {
		return nil, err
	}
	store := intake.StoreOf(bundle.Shard, bundle.Rows, bundle.Contexts)
	demands, err := demandsOfBoxes(c, jobs, bundle.Shard, bundle.Helds, func(held *api.Held) []byte { return c.scope.Held(store, held.GetTimeMs()) })
	if err != nil {
		return nil, err
	}
	return append(demands, demandOfGateway(bundle.Gateway, c.scope.Bundle(store, bundle.LogRead), bundle.Signature)), nil
}

func (c *Checker) demandsOfBeats(command *rulespb.Beats) (demands []demand, err error) {
	if len(command.GetBeats()) > intake.MaxBeats {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a command has at most %d beats", intake.MaxBeats)
	}
	for _, beat := range command.GetBeats() {
		demands = append(demands, demandOfGateway(beat.GetGateway(), c.scope.Beat(beat), beat.GetSignature()))
	}
	return demands, nil
}

// demandOfGateway asks only for the key's signature. Whose gateway it is may change, and so is for the rules to say.
func demandOfGateway(key, message, signed []byte) demand {
	claim := signature.Claim{Key: key, Message: message, Signature: signed, Recurs: true}
	return demand{claim: claim, reason: api.Reason_REASON_BAD_SIGNATURE, signer: "the gateway"}
}

func (c *Checker) demandsOfTotal(total *rulespb.Total, jobs Jobs) ([]demand, error) {
	summed := total.GetSummed()
	job, err := findOpen(jobs, summed.GetJob())
	switch {
	case job == nil:
		return nil, err
	case job.Sealed == nil:
		return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "job %d is not sealed", job.Id)
	}
	message := c.scope.Summed(job, summed)
	demands, err := demandsOfBoxes(c, jobs, job.Requested.Shard, total.Signatures, func(*api.BoxSignature) []byte { return message })
	if err != nil {
		return nil, err
	}
	if len(total.Total) > 0 {
		if hash := sha256.Sum256(total.Total); !bytes.Equal(hash[:], summed.TotalHash) {
			return nil, api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the total is not the one that the boxes signed")
		}
		return demands, nil
	}
	holders, err := c.demandsOfReplicas(c.genesis.Attesters(), total.Attestations, func(int) Statement { return c.scope.TotalKept(summed) })
	if err != nil {
		return nil, err
	}
	return append(demands, holders...), nil
}

// boxWord is something that one keeper's box has signed.
type boxWord interface {
	GetKeeper() uint32
	GetSignature() []byte
}

// demandsOfBoxes wants the words of exactly Q boxes of one shard, each of another keeper.
func demandsOfBoxes[Word boxWord](c *Checker, jobs Jobs, shard uint32, words []Word, message func(Word) []byte) ([]demand, error) {
	const reason = api.Reason_REASON_BAD_CERTIFICATE
	shards := jobs.Settings().AllShards()
	switch {
	case uint64(shard) >= uint64(len(shards)):
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no shard %d", shard)
	case len(words) != c.genesis.Signers:
		return nil, api.Refuse(reason, "%d boxes have signed, and it takes exactly %d", len(words), c.genesis.Signers)
	}
	keys, demands, last := c.genesis.Roster().BoxKeys(shards[shard]), make([]demand, len(words), len(words)+1), uint32(0)
	for i, word := range words {
		keeper := word.GetKeeper()
		if keeper <= last || keeper > uint32(len(keys)) {
			return nil, api.Refuse(reason, "keeper %d does not exist, has signed twice, or is out of order", keeper)
		}
		claim := signature.Claim{Key: keys[keeper-1], Message: message(word), Signature: word.GetSignature(), Recurs: true}
		demands[i], last = demand{claim: claim, reason: reason, signer: "the box of keeper", number: keeper}, keeper
	}
	return demands, nil
}
