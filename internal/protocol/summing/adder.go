package summing

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
)

// An Adder adds up each voter's last ballot, in any order. It is not safe for concurrent use.
type Adder struct {
	job        *api.Job
	plan       *disclosure.Plan       // nil in a carried poll
	assignment *disclosure.Assignment // likewise
	sums       sums[int]              // by place in the plan
	// awaited has each voter's last row, until its ciphertext is added.
	awaited map[uint32]*api.Row
}

// NewAdder takes a sealed job, and all its rows in the log's order. It checks them, and their plan, against the seal.
func NewAdder(params *bfv.Params, job *api.Job, rows []*api.Row) (_ *Adder, err error) {
	a := &Adder{job: job, sums: newSums[int](params), awaited: make(map[uint32]*api.Row)}
	count := newCount(params, job.Spec())
	for _, row := range rows {
		if err := count.add(row); err != nil {
			return nil, err
		}
		var next uint32
		if before := a.awaited[row.Serial]; before != nil {
			next = before.Turn + 1
		}
		if row.Job != job.Id || row.Turn != next {
			return nil, fmt.Errorf("voter %d has turn %d of poll %d, where turn %d of poll %d is due", row.Serial, row.Turn, row.Job, next, job.Id)
		}
		a.awaited[row.Serial] = row
	}
	if a.plan, err = count.plan(job.Sealed); err != nil {
		return nil, err
	}
	if a.plan != nil {
		var digest [32]byte
		copy(digest[:], count.turnout.RowsDigest)
		a.assignment, err = a.plan.Assign(digest, slices.Collect(maps.Keys(a.awaited)))
	}
	return a, err
}

// Awaits reports whether a row is its voter's last, and is yet to be added.
func (a *Adder) Awaits(row *api.Row) bool {
	last := a.awaited[row.GetSerial()]
	return last != nil && bytes.Equal(last.Digest, row.GetDigest())
}

// Add adds a row's ciphertext. It passes over one that is not awaited.
func (a *Adder) Add(row *api.Row, ciphertext *bfv.Ciphertext) (err error) {
	if !a.Awaits(row) {
		return nil
	}
	places := []int{0}
	if a.assignment != nil {
		if places, err = a.assignment.AppendSums(places[:0], row.Serial, a.awaited[row.Serial].Cell); err != nil {
			return err
		}
	}
	for _, place := range places {
		a.sums.of(place).Add(ciphertext)
	}
	delete(a.awaited, row.Serial)
	return nil
}

// Total fails while any ciphertext is awaited. frozen is the ledger's sum of a carried
// poll's earlier ballots, and is read only if the seal names one.
func (a *Adder) Total(frozen []byte) (*bfv.Total, error) {
	if len(a.awaited) > 0 {
		return nil, fmt.Errorf("the ballots of %d voters have not been added", len(a.awaited))
	}
	return finish(a.sums.params, a.job, a.plan, frozen, func(place int, _ disclosure.Sum) *bfv.Ciphertext { return a.sums.of(place) })
}
