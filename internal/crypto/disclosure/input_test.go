package disclosure

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
)

func errorOf[T any](_ T, err error) error { return err }

func TestBadInputIsRefused(t *testing.T) {
	roll := Breakdowns{3, 2}
	grouped, ranked := usingAll(roll, 5, 2), must(NewPlan(Policy{Ranked: true}, 2, nil))
	dealt := must(ranked.Assign([32]byte{}, []uint32{9, 4}))
	for want, err := range map[string]error{
		"9 breakdowns":            slices.Repeat(Breakdowns{1}, 9).Check(),
		"1 has no groups":         Breakdowns{2, 0}.Check(),
		"65 groups":               Policy{Roll: Breakdowns{33, 32}}.Check(),
		"4294967297 groups":       Breakdowns{math.MaxUint32, 2}.Check(),
		"given for 2":             errorOf(roll.Pack([]uint32{0})),
		"no group 2":              errorOf(roll.Pack([]uint32{0, 2})),
		"no cell 6":               errorOf(roll.Unpack(6)),
		"no breakdown 2":          Policy{Roll: roll, Uses: []uint32{2}}.Check(),
		"used twice":              Policy{Roll: roll, Uses: []uint32{1, 1}}.Check(),
		"and no breakdowns":       Policy{Roll: roll, CellMinimum: 1}.Check(),
		"ranked question":         Policy{Roll: roll, Uses: []uint32{0}, Ranked: true}.Check(),
		"at least 2":              errorOf(NewPlan(usingAll(roll, 1, 1), 0, nil)),
		"group minimum, 5":        usingAll(roll, 5, 0).Check(),
		"group minimum, 6":        usingAll(roll, 6, 7).Check(),
		"81920 ways":              usingAll(Breakdowns{5, 4, 4, 4, 4, 4, 4, 4}, 5, 1).Check(),
		"no cell 7":               errorOf(NewPlan(grouped, 1, maps.All(map[uint32]uint32{7: 1}))),
		"have 0 ballots":          errorOf(NewPlan(grouped, 1, nil)),
		"have 3 ballots":          errorOf(NewPlan(grouped, 4, maps.All(byCell(1, 2)))),
		"have 4294967297 ballots": errorOf(NewPlan(grouped, 1, maps.All(byCell(math.MaxUint32, 2)))),
		"1 voter numbers":         errorOf(ranked.Assign([32]byte{}, []uint32{4})),
		"4 is counted twice":      errorOf(ranked.Assign([32]byte{}, []uint32{4, 4})),
		"5 was not counted":       errorOf(dealt.AppendSums(nil, 5, 0)),
		"no cell 1":               errorOf(dealt.AppendSums(nil, 4, 1)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestTheLimitsAreAllowed(t *testing.T) {
	for _, p := range []Policy{
		usingAll(Breakdowns{MaxGroups}, 2, 2),
		usingAll(slices.Repeat(Breakdowns{4}, 8), 2, 1),
		{Roll: slices.Repeat(Breakdowns{8}, 8), Uses: []uint32{7, 0, 3, 2, 5}, GroupMinimum: 3, CellMinimum: DefaultCellMinimum(3)},
	} {
		checkTable(t, p, map[uint32]uint32{0: 1 << 31, p.Roll.Cells() - 1: 1<<31 - 1}, 2)
	}
}

func FuzzCells(f *testing.F) {
	f.Add([]byte{}, uint32(0))
	f.Add([]byte{3, 1, 4, 2}, uint32(17))
	f.Add([]byte{8, 8, 8, 8, 8, 8, 8, 8}, uint32(1<<24-1))
	f.Fuzz(func(t *testing.T, shape []byte, cell uint32) {
		var roll Breakdowns
		for _, groups := range shape {
			roll = append(roll, uint32(groups))
		}
		if roll.Check() != nil {
			return
		}
		cell %= roll.Cells()
		groups := must(roll.Unpack(cell))
		for b, group := range groups {
			if int(group) != digit(roll, cell, uint32(b)) {
				t.Fatalf("%v: cell %d unpacks to %v", roll, cell, groups)
			}
		}
		if again := must(roll.Pack(groups)); again != cell {
			t.Fatalf("%v: cell %d came back as %d", roll, cell, again)
		}
	})
}
