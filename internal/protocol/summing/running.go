package summing

import (
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Running has everyone's sum and each group's, before it is known which may be decrypted. It counts a row
// in the step that adds its ciphertext, so a seal shows any that it has missed or repeated. It is not safe for concurrent use.
type Running struct {
	count  count
	policy disclosure.Policy
	sums   sums[disclosure.Sum] // with no number of ballots
}

// ErrRanked means that a poll needs an [Adder], since its precincts are dealt only at the seal.
var ErrRanked = errors.New("a ranked poll has no running sums")

// NewRunning returns the sums of no rows.
func NewRunning(params *bfv.Params, spec *api.JobSpec) (*Running, error) {
	r := &Running{count: newCount(params, spec), sums: newSums[disclosure.Sum](params)}
	if params.Version != bfv.V2 { // whose groups have slots of their own in one sum
		r.policy = records.Policy(spec)
	}
	if r.policy.Ranked {
		return nil, ErrRanked
	}
	return r, nil
}

// Rows returns how many rows have been added.
func (r *Running) Rows() uint64 { return r.count.turnout.Rows }

// MaxBytes is about the most memory that the sums can come to.
func (r *Running) MaxBytes() int64 {
	sums := int64(1)
	for _, breakdown := range r.policy.Uses {
		sums += int64(r.policy.Roll[breakdown])
	}
	return sums * 8 * int64(r.sums.params.Profile.Degree()+r.sums.params.Slots)
}

// Add adds the poll's next row. replaced is the ciphertext of the row that was taken for the voter's turn before, if any.
func (r *Running) Add(row *api.Row, ciphertext, replaced *bfv.Ciphertext) error {
	if (row.GetTurn() > 0) != (replaced != nil) {
		return fmt.Errorf("turn %d of voter %d: a ballot replaces another if, and only if, it is a change", row.GetTurn(), row.GetSerial())
	}
	if err := r.count.add(row); err != nil {
		return err
	}
	into := func(key disclosure.Sum) {
		sum := r.sums.of(key)
		if sum.Add(ciphertext); replaced != nil {
			sum.Sub(replaced) // it had the same pass, and so the same groups
		}
	}
	into(disclosure.Sum{Kind: disclosure.OfEveryone})
	groups, _ := r.policy.Roll.Unpack(row.Cell) // the count has checked it
	for _, breakdown := range r.policy.Uses {
		into(disclosure.Sum{Kind: disclosure.OfGroup, Group: disclosure.Group{Breakdown: breakdown, Index: groups[breakdown]}})
	}
	return nil
}

// Total is [Adder.Total], once the job is sealed and all its rows are added.
func (r *Running) Total(job *api.Job, frozen []byte) (*bfv.Total, error) {
	plan, err := r.count.plan(job.GetSealed())
	if err != nil {
		return nil, err
	}
	return finish(r.sums.params, job, plan, frozen, func(_ int, sum disclosure.Sum) *bfv.Ciphertext {
		sum.Ballots = 0
		return r.sums.of(sum)
	})
}
