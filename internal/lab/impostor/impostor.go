// Package impostor speaks as a gateway or a ballot box whose key the lab has taken. It signs
// whatever it is given, and checks nothing. Keepers are numbered from 1, and all is in shard 0.
package impostor

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/summing"
)

// A Signer signs with one key, in anybody's name.
type Signer struct {
	Secret ed25519.PrivateKey
	scope  intake.Scope
}

// NewSigner is for a network that has the keepers of its genesis.
func NewSigner(g *genesis.Genesis, key ed25519.PrivateKey) Signer {
	return Signer{key, intake.FirstEra(g.ID())}
}

// Rows returns an unsigned bundle of some ballots. record gives each of their polls'.
func Rows(record func(id uint64) *api.Job, ballots ...[]byte) (*api.Bundle, error) {
	bundle := new(api.Bundle)
	for _, data := range ballots {
		row, err := ballot.RowOf(data)
		if err != nil {
			return nil, err
		}
		bundle.Rows = append(bundle.Rows, records.Row(row))
	}
	for _, id := range intake.JobsOf(bundle.Rows) {
		bundle.Contexts = append(bundle.Contexts, intake.Context(record(id)))
	}
	return bundle, nil
}

// RowsIn is [Rows] for the ballots of one poll.
func RowsIn(job *api.Job, ballots ...[]byte) (*api.Bundle, error) {
	return Rows(func(uint64) *api.Job { return job }, ballots...)
}

func storeOf(b *api.Bundle) intake.Store { return intake.StoreOf(b.Shard, b.Rows, b.Contexts) }

// Held says that a keeper's box has synced a bundle's ballots.
func (s Signer) Held(keeper uint32, bundle *api.Bundle, at time.Time) *api.Held {
	return &api.Held{Keeper: keeper, TimeMs: at.UnixMilli(), Signature: ed25519.Sign(s.Secret, s.scope.Held(storeOf(bundle), at.UnixMilli()))}
}

// WorkHeld says that a keeper's box has checked and synced a dealing or a share.
func (s Signer) WorkHeld(keeper uint32, piece *api.Work_Piece, at time.Time) *api.WorkWord {
	word := &api.WorkWord{Keeper: keeper, TimeMs: at.UnixMilli()}
	word.Signature = ed25519.Sign(s.Secret, s.scope.WorkHeld(intake.WorkStoreOf(0, []*api.Work_Piece{piece}), word))
	return word
}

// Bundle returns a copy of some rows with these words of boxes, as a gateway's.
func (s Signer) Bundle(gateway []byte, rows *api.Bundle, helds ...*api.Held) *api.Bundle {
	bundle := proto.CloneOf(rows)
	bundle.Helds, bundle.Gateway, bundle.Signature = helds, gateway, ed25519.Sign(s.Secret, s.scope.Bundle(storeOf(rows), rows.LogRead))
	return bundle
}

// Beat is of a run that has read the whole log, and has cleared every poll but these.
func (s Signer) Beat(gateway []byte, run uint64, at time.Time, polls ...*api.Beat_Poll) *api.Beat {
	beat := &api.Beat{Gateway: gateway, Run: run, TimeMs: at.UnixMilli(), LogRead: 1 << 40, Polls: polls}
	beat.Signature = ed25519.Sign(s.Secret, s.scope.Beat(beat))
	return beat
}

// Ticket says when a gateway saw a ballot.
func (s Signer) Ticket(gateway []byte, job *api.Job, data []byte, at time.Time) string {
	digest := ballot.Digest(data)
	signed := ed25519.Sign(s.Secret, s.scope.Ticket(job.GetDrawn().GetJobDigest(), digest[:], at.UnixMilli()))
	ticket, _ := proto.Marshal(&api.Ticket{Gateway: gateway, TimeMs: at.UnixMilli(), Signature: signed}) // it has no field that can fail
	return base64.RawURLEncoding.EncodeToString(ticket)
}

// Total says that a keeper's box has added a sealed poll's ballots up to this.
func (s Signer) Total(keeper uint32, params *bfv.Params, sealed *api.Job, total *bfv.Total) *api.SubmitTotalRequest {
	summed := summing.Summed(params, sealed, total)
	signature := &api.BoxSignature{Keeper: keeper, Signature: ed25519.Sign(s.Secret, s.scope.Summed(sealed, summed))}
	return &api.SubmitTotalRequest{Summed: summed, Signature: signature, Total: total.Bytes()}
}

// AsTotal gives any ciphertext the form of a poll's total, bound to its seal if it has one.
func AsTotal(params *bfv.Params, job *api.Job, ciphertext *bfv.Ciphertext) (*bfv.Total, error) {
	return params.NewTotal(intake.SealDigest(job), []bfv.Sum{{SlotRange: bfv.SlotRange{To: params.CounterSlots}, Ciphertext: ciphertext}})
}

// ThousandVotes encrypts so many for a poll's first option.
func ThousandVotes(poll *ballot.Poll) (*bfv.Ciphertext, error) {
	var seed [bfv.SeedSize]byte
	rand.Read(seed[:])
	counts := make([]uint64, poll.Job.Params().CountsLen())
	counts[0] = 1000
	return poll.Job.Encrypt(poll.Key, counts, seed)
}

// FalseTotal is [ThousandVotes] as a poll's total.
func FalseTotal(poll *ballot.Poll, job *api.Job) (*bfv.Total, error) {
	stuffed, err := ThousandVotes(poll)
	if err != nil {
		return nil, err
	}
	return AsTotal(poll.Job.Params(), job, stuffed)
}
