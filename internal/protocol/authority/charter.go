package authority

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const readyLabel = "quorumglass/v3/ready"

// ReadyStatement returns what a replica says of an era that would seat it: "I can take my seat now".
func ReadyStatement(eraID [32]byte, timeMs int64) Statement {
	chain := transcript.New(readyLabel)
	chain.Absorb(eraID[:])
	chain.AbsorbUint(uint64(timeMs))
	return statementOf(readyLabel, chain)
}

func (c *Checker) demandsOfCharter(command *rulespb.Charter) ([]demand, error) {
	next, err := c.genesis.Under(command.GetEra().GetCharter())
	if err == nil {
		_, err = beacon.NewSource(next)
	}
	if err != nil {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "%v", err)
	}
	isLoss := next.Charter().Cause == api.Charter_CAUSE_LOSS
	if (isLoss && len(command.Ready) > 0) || (!isLoss && len(command.Records) > 0) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "only a handover waits for its replicas, and only a loss carries records")
	}
	if err := c.checkKeepers(command); err != nil || isLoss {
		return nil, err
	}
	return demandsOfSeats(next, command.Ready)
}

// checkKeepers wants the word of the keepers of this era, or of the last that the command's records lead to.
func (c *Checker) checkKeepers(command *rulespb.Charter) error {
	const reason = api.Reason_REASON_BAD_SIGNATURE
	chain, err := era.NewChain(c.genesis)
	if err != nil {
		return api.Refuse(reason, "%v", err)
	}
	// Those of eras that this one has left behind need not hold from here.
	_, _ = chain.Take(command.Records...)
	present := chain.Present()
	if command.Era.Charter.TimeMs <= present.TimeMs() {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "the charter is no later than that of the present era")
	}
	if err := era.CheckSigned(command.Era, present.Network.Roster()); err != nil {
		return api.Refuse(reason, "%v", err)
	}
	return nil
}

func demandsOfSeats(next *genesis.Genesis, words []*rulespb.Charter_Ready) ([]demand, error) {
	const reason = api.Reason_REASON_BAD_SIGNATURE
	if len(words) != len(next.Replicas) {
		return nil, api.Refuse(reason, "%d replicas are ready, and it takes all %d", len(words), len(next.Replicas))
	}
	demands := make([]demand, len(words))
	for i, ready := range words {
		number := uint32(i + 1)
		if ready.GetAttestation().GetReplica() != number {
			return nil, api.Refuse(reason, "the word of replica %d is out of its place", number)
		}
		claim := signature.Claim{Key: next.Replicas[i].Key, Message: ReadyStatement(next.EraID(), ready.TimeMs), Signature: ready.Attestation.Signature}
		demands[i] = demand{claim: claim, reason: reason, signer: "the new roster's replica", number: number}
	}
	return demands, nil
}
