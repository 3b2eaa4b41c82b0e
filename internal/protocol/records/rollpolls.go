package records

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const rollPollsLabel = "quorumglass/v4/polls-of-roll\n"

// A RollPolls is what replicas sign of a roll's polls: that when they were sent a question with a challenge,
// this answer left none out. The log can prove only each poll that it has.
type RollPolls struct {
	Era      [32]byte
	Question *api.ListJobsRequest
	Answer   *api.ListJobsResponse
}

// IsCutShort reports whether the answer does not reach back as far as the question.
func (p RollPolls) IsCutShort() bool {
	return p.Answer.GetCompleteSinceMs() > max(p.Question.UnsealedSinceMs, 1)
}

// Shared is the part of the message that all replicas have in common. It has no polls if the answer is cut short, since each stops elsewhere.
func (p RollPolls) Shared() []byte {
	number, cell := binary.BigEndian, uint64(math.MaxUint64)
	if p.Question.Cell != nil {
		cell = uint64(*p.Question.Cell)
	}
	message := slices.Concat([]byte(rollPollsLabel), p.Era[:], p.Question.Challenge)
	for _, n := range []uint64{p.Question.Roll, uint64(p.Question.UnsealedSinceMs), cell} {
		message = number.AppendUint64(message, n)
	}
	if p.IsCutShort() {
		return append(message, 0)
	}
	message = append(message, 1)
	for _, job := range p.Answer.GetJobs() {
		message = number.AppendUint64(message, job.GetId())
	}
	return message
}

func (p RollPolls) message(timeMs int64) []byte {
	return binary.BigEndian.AppendUint64(p.Shared(), uint64(timeMs))
}

// Sign signs as the replica with this number, counted from 1, at some time of the ledger's.
func (p RollPolls) Sign(identity ed25519.PrivateKey, replica int, timeMs int64) *api.ListJobsResponse_Word {
	return &api.ListJobsResponse_Word{Replica: uint32(replica), TimeMs: timeMs, Signature: ed25519.Sign(identity, p.message(timeMs))}
}

// SignedBy reports whether the replica that a word names has given it.
func (p RollPolls) SignedBy(roster genesis.Roster, word *api.ListJobsResponse_Word) bool {
	return signedByReplica(roster, p.message(word.GetTimeMs()), &api.Refusal_Signature{Replica: word.GetReplica(), Signature: word.GetSignature()})
}

// Holds reports whether the answer has Q replicas' words, by rising number. It also returns the earliest of their times.
func (p RollPolls) Holds(roster genesis.Roster) (earliestMs int64, holds bool) {
	words, earliestMs := p.Answer.GetWords(), int64(math.MaxInt64)
	for i, word := range words {
		if (i > 0 && word.GetReplica() <= words[i-1].GetReplica()) || !p.SignedBy(roster, word) {
			return 0, false
		}
		earliestMs = min(earliestMs, word.TimeMs)
	}
	return earliestMs, len(words) >= max(roster.Signers, 1)
}
