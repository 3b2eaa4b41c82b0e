package summing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A poll is sealed as the rules would seal it. Its ciphertexts are random, since they are only added.
type poll struct {
	params *bfv.Params
	job    *api.Job
	rows   []*api.Row
}

func row(serial, turn, cell uint32) *api.Row {
	digest := sha256.Sum256(fmt.Append(nil, serial, turn))
	return &api.Row{Job: 1, Serial: serial, Turn: turn, Cell: cell, Weight: 1, Digest: digest[:]}
}

func seal(edit func(*api.JobSpec), rows ...*api.Row) poll {
	spec := &api.JobSpec{
		Version: records.Version, Questions: []*api.Question{{Options: []string{"yes", "no"}, Min: 1, Max: 1}}, Committee: 3, Threshold: 2,
		Registrar: bytes.Repeat([]byte{9}, 32), MaxVoters: 80, MaxWeight: 80, MinBallots: 1, ClosesMs: 1, KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
	}
	edit(spec)
	sealed, census := &api.Sealed{Turnout: &api.Turnout{}}, records.NewCensus(spec)
	for _, row := range rows {
		census.Count(sealed.Turnout, row, false)
	}
	if spec.Version != 0 {
		plan, withheld, err := census.Plan()
		digest := must(plan, err).Digest()
		sealed.PlanDigest, sealed.Withheld = digest[:], withheld
	}
	return poll{must(records.ParamsOf(bfv.Toy, 1, spec)), &api.Job{Id: 1, Requested: &api.Requested{Spec: spec}, Sealed: sealed}, rows}
}

func (p poll) sum(rows ...*api.Row) *bfv.Ciphertext {
	sum := must(bfv.NewCiphertext(bfv.Toy, p.params.Slots))
	for _, row := range rows {
		random, elements := rand.New(rand.NewChaCha8([32]byte(row.Digest))), make([]field.Element, bfv.Toy.Degree()+p.params.Slots)
		for i := range elements {
			elements[i] = field.Element(random.Uint64N(field.Q))
		}
		sum.Add(must(bfv.ParseCiphertext(bfv.Toy, p.params.Slots, field.AppendPacked(nil, elements))))
	}
	return sum
}

func (p poll) byAdder(frozen []byte) (*bfv.Total, error) {
	adder, err := NewAdder(p.params, p.job, p.rows)
	if err != nil {
		return nil, err
	}
	for _, row := range slices.Backward(slices.Concat(p.rows, p.rows)) {
		must(0, adder.Add(row, p.sum(row)))
	}
	return adder.Total(frozen)
}

func (p poll) byRunning(frozen []byte) (*bfv.Total, error) {
	running := must(NewRunning(p.params, p.job.Spec()))
	for _, r := range p.rows {
		var replaced *bfv.Ciphertext
		if r.Turn > 0 {
			replaced = p.sum(row(r.Serial, r.Turn-1, r.Cell))
		}
		must(0, running.Add(r, p.sum(r), replaced))
	}
	running.Total(p.job, frozen) // which must leave the sums as they are
	return running.Total(p.job, frozen)
}

var bothWays = map[string]func(poll, []byte) (*bfv.Total, error){"adder": poll.byAdder, "running": poll.byRunning}

// grouped has four regions, of which the last two are too small to show. Voters 0 and 4 change their votes.
func grouped() poll {
	return seal(func(spec *api.JobSpec) {
		spec.Breakdowns = []*api.Breakdown{{Name: "unused", Groups: []string{"x", "y"}}, {Name: "region", Groups: []string{"n", "e", "s", "w"}}}
		spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum, spec.Changes = []uint32{1}, 2, 1, 2
	}, row(0, 0, 0), row(1, 0, 1), row(0, 1, 0), row(2, 0, 2), row(3, 0, 3), row(4, 0, 4), row(5, 0, 7), row(0, 2, 0), row(4, 1, 4))
}

func TestEachVotersLastBallotGoesIntoTheirSums(t *testing.T) {
	p := grouped()
	r, counters := p.rows, bfv.SlotRange{To: p.params.CounterSlots}
	var sums []bfv.Sum
	for _, rows := range [][]*api.Row{{r[7], r[1], r[3], r[4], r[8], r[6]}, {r[7], r[1]}, {r[3], r[4]}} {
		sums = append(sums, bfv.Sum{SlotRange: counters, Ciphertext: p.sum(rows...)})
	}
	want := must(p.params.NewTotal(intake.SealDigest(p.job), sums))
	for name, add := range bothWays {
		if !bytes.Equal(must(add(p, nil)).Bytes(), want.Bytes()) {
			t.Errorf("the %s gives another total", name)
		}
	}
}

func TestOnlyTheSealsRowsAndPlanGiveATotal(t *testing.T) {
	for fault, harm := range map[string]func(*poll){
		"a row left out":    func(p *poll) { p.rows = p.rows[:8] },
		"two rows swapped":  func(p *poll) { p.rows[0], p.rows[1] = p.rows[1], p.rows[0] },
		"a row's cell":      func(p *poll) { p.rows[1].Cell = 0 },
		"another plan":      func(p *poll) { p.job.Sealed.PlanDigest[0]++ },
		"no group withheld": func(p *poll) { p.job.Sealed.Withheld = nil },
		"no seal":           func(p *poll) { p.job.Sealed = nil },
	} {
		for name, add := range bothWays {
			p := grouped()
			harm(&p)
			if _, err := add(p, nil); !errors.Is(err, ErrNotTheSeals) {
				t.Errorf("%s, with %s: %v", name, fault, err)
			}
		}
	}
	p := grouped()
	adder := must(NewAdder(p.params, p.job, p.rows))
	for _, row := range p.rows[:8] {
		must(0, adder.Add(row, p.sum(row)))
	}
	if _, err := adder.Total(nil); err == nil {
		t.Error("a replaced ballot stood in for a voter's last")
	}
	if _, err := seal(func(*api.JobSpec) {}, row(0, 0, 0), row(0, 0, 0)).byAdder(nil); err == nil {
		t.Error("one turn was taken twice")
	}
}

func TestACarriedPollAddsTheFrozenSum(t *testing.T) {
	p := seal(func(spec *api.JobSpec) { spec.Version, spec.Groups, spec.GroupMinimum = 0, []string{"a", "b"}, 2 }, row(0, 0, 0), row(1, 0, 1))
	frozen, want := p.sum(row(9, 0, 0)), p.sum(row(9, 0, 0), p.rows[0], p.rows[1])
	frozenDigest, digest, hash := frozen.Digest(), want.Digest(), sha256.Sum256(want.Bytes())
	p.job.Carried, p.job.Sealed.FrozenDigest = &api.Carried{}, frozenDigest[:]
	for name, add := range bothWays {
		if got := Summed(p.params, p.job, must(add(p, frozen.Bytes()))); !proto.Equal(got, &api.Summed{Job: 1, TotalDigest: digest[:], TotalHash: hash[:], TotalC0: want.C0()}) {
			t.Errorf("the %s gives %v", name, got)
		}
		for _, wrong := range [][]byte{nil, want.Bytes()} {
			if _, err := add(p, wrong); !errors.Is(err, ErrNotTheSeals) {
				t.Errorf("the %s, with a false frozen sum: %v", name, err)
			}
		}
	}
}

func TestARankedPollIsAddedByPrecinct(t *testing.T) {
	var rows []*api.Row
	var serials []uint32
	for serial := range uint32(80) {
		rows, serials = append(rows, row(serial, 0, 0)), append(serials, serial)
	}
	p := seal(func(spec *api.JobSpec) {
		spec.Questions, spec.Unweighted = []*api.Question{{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1}}, true
	}, rows...)
	if _, err := NewRunning(p.params, p.job.Spec()); !errors.Is(err, ErrRanked) {
		t.Errorf("running sums: %v", err)
	}
	adder := must(NewAdder(p.params, p.job, rows))
	assignment, members := must(adder.plan.Assign([32]byte(p.job.Sealed.Turnout.RowsDigest), serials)), map[int][]*api.Row{}
	for _, row := range rows {
		for _, place := range must(assignment.AppendSums(nil, row.Serial, 0)) {
			members[place] = append(members[place], row)
		}
	}
	var sums []bfv.Sum
	for place, slots := range p.params.Ranges(adder.plan) {
		sums = append(sums, bfv.Sum{SlotRange: slots, Ciphertext: p.sum(members[place]...)})
	}
	if !bytes.Equal(must(p.byAdder(nil)).Bytes(), must(p.params.NewTotal(intake.SealDigest(p.job), sums)).Bytes()) {
		t.Errorf("it is not the total of these %d sums", len(sums))
	}
}
