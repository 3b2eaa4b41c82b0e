// Package summing adds up a sealed poll's ballots into the total that its committee decrypts. It does no I/O.
//
// An [Adder] begins at the seal, and serves any poll. A [Running] adds each ballot as it is taken, in memory
// that does not grow with the voters, and comes to the same total. Neither gives one unless its rows are the
// seal's. That a ciphertext is its row's is for the caller to check, as with ballot.ParseBare.
package summing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// ErrNotTheSeals means that some rows, their plan or a frozen sum are not those that a seal names.
var ErrNotTheSeals = errors.New("not what the seal names")

// A count follows a poll's rows in the order in which they were taken.
type count struct {
	params  *bfv.Params
	census  *records.Census
	turnout *api.Turnout
}

func newCount(params *bfv.Params, spec *api.JobSpec) count {
	return count{params, records.NewCensus(spec), &api.Turnout{}}
}

func (c count) add(row *api.Row) error {
	if err := intake.CheckRows([]*api.Row{row}); err != nil {
		return err
	}
	if !c.census.HasCell(row.Cell) {
		return fmt.Errorf("%w: voter %d is in no group of the roll", ErrNotTheSeals, row.Serial)
	}
	c.census.Count(c.turnout, row, false)
	return nil
}

// plan checks the rows against a seal, and returns the sums to make. A carried poll has no plan, and one sum.
func (c count) plan(sealed *api.Sealed) (*disclosure.Plan, error) {
	if sealed == nil || c.turnout.Rows != sealed.Turnout.GetRows() || !bytes.Equal(c.turnout.RowsDigest, sealed.Turnout.GetRowsDigest()) {
		return nil, fmt.Errorf("%w: these %d rows, where it has %d", ErrNotTheSeals, c.turnout.Rows, sealed.GetTurnout().GetRows())
	}
	if c.params.Version == bfv.V2 {
		return nil, nil
	}
	plan, withheld, err := c.census.Plan()
	if err != nil {
		return nil, err
	}
	if digest := plan.Digest(); !bytes.Equal(digest[:], sealed.PlanDigest) || !slices.Equal(withheld, sealed.Withheld) {
		return nil, fmt.Errorf("%w: the sums that its rows allow", ErrNotTheSeals)
	}
	return plan, nil
}

// sums has the sums that any ballot has gone into.
type sums[K comparable] struct {
	params *bfv.Params
	byKey  map[K]*bfv.Ciphertext
}

func newSums[K comparable](params *bfv.Params) sums[K] {
	return sums[K]{params, map[K]*bfv.Ciphertext{}}
}

func (s sums[K]) of(key K) *bfv.Ciphertext {
	if s.byKey[key] == nil {
		s.byKey[key], _ = bfv.NewCiphertext(s.params.Profile, s.params.Slots) // no Params have slots that it refuses
	}
	return s.byKey[key]
}

// finish makes a total, and leaves the sums as they are. sum returns the one at some place in the plan.
func finish(params *bfv.Params, job *api.Job, plan *disclosure.Plan, frozen []byte, sum func(int, disclosure.Sum) *bfv.Ciphertext) (*bfv.Total, error) {
	if plan == nil {
		return carriedTotal(params, job.Sealed, frozen, sum(0, disclosure.Sum{Kind: disclosure.OfEveryone}))
	}
	var all []bfv.Sum
	ranges := params.Ranges(plan)
	for place, planned := range plan.Sums() {
		all = append(all, bfv.Sum{SlotRange: ranges[place], Ciphertext: sum(place, planned)})
	}
	return params.NewTotal(intake.SealDigest(job), all)
}

func carriedTotal(params *bfv.Params, sealed *api.Sealed, frozen []byte, ofRows *bfv.Ciphertext) (*bfv.Total, error) {
	if len(sealed.FrozenDigest) == 0 {
		return params.TotalV2(ofRows, sealed.Withheld)
	}
	if digest := bfv.CiphertextDigest(frozen); !bytes.Equal(digest[:], sealed.FrozenDigest) {
		return nil, fmt.Errorf("%w: this sum of the ballots from before edition 3", ErrNotTheSeals)
	}
	sum, err := bfv.ParseCiphertext(params.Profile, params.Slots, frozen)
	if err != nil {
		return nil, err
	}
	sum.Add(ofRows)
	return params.TotalV2(sum, sealed.Withheld)
}

// Summed returns what boxes sign of a job's total, and what its Closed must then have.
func Summed(params *bfv.Params, job *api.Job, total *bfv.Total) *api.Summed {
	digest, hash := total.Digest(), sha256.Sum256(total.Bytes())
	summed := &api.Summed{Job: job.Id, TotalDigest: digest[:], TotalHash: hash[:], TotalC0: records.LoggedC0(params, total)}
	if job.Carried == nil {
		c1 := total.C1Digest()
		summed.TotalC1Digest = c1[:]
	}
	return summed
}
