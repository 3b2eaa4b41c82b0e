package moduletest

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestAChangeIsWeighedAsInGo(t *testing.T) {
	var kinds []election.Holding
	for i := range uint64(54) {
		kinds = append(kinds, election.Holding{Before: i % 3, After: i / 3 % 3, Cast: i / 9 % 3, Rose: i >= 27})
	}
	var cases [][]election.Holding
	for _, one := range kinds {
		for _, other := range kinds {
			cases = append(cases, []election.Holding{one, other})
		}
	}
	for i, got := range ask[election.Verdict](t, "weigh", cases) {
		if want := election.Weigh(cases[i]); got.Error != "" || !slices.Equal(got.Value.Twice, want.Twice) || !slices.Equal(got.Value.Guarded, want.Guarded) {
			t.Errorf("%+v gives %+v in Go, and %+v in JavaScript", cases[i], want, got)
		}
	}
}

func TestAContestIsOwedTheSameSizeAsInGo(t *testing.T) {
	type count struct {
		RollRevision uint64 `json:"rollRevision"`
		Size         uint32 `json:"size"`
	}
	type contest struct {
		Wanted, Last count
		Present      uint64
		Least        uint32
	}
	var cases []contest
	for i := range uint64(81) {
		for _, wanted := range []uint32{uint32(4 + i/3%3), uint32(i / 3 % 3)} {
			for _, least := range []uint32{5, 2} {
				cases = append(cases, contest{count{1 + i%3, wanted}, count{i / 9 % 3, 5}, 1 + i/27, least})
			}
		}
	}
	message := func(c count) *api.ElectorateSet {
		return &api.ElectorateSet{RollRevision: c.RollRevision, Size: c.Size}
	}
	for i, got := range ask[count](t, "owed", cases) {
		owed := election.Owed(message(cases[i].Wanted), message(cases[i].Last), cases[i].Present, cases[i].Least)
		if want := (count{owed.GetRollRevision(), owed.GetSize()}); got.Error != "" || got.Value != want {
			t.Errorf("%+v gives %+v in Go, and %+v in JavaScript", cases[i], want, got)
		}
	}
}

func TestProxiesAreCutOffAsInGo(t *testing.T) {
	var cases [][3]int64
	for i := range int64(27) {
		cases = append(cases, [3]int64{i % 3, i / 3 % 3, i / 9})
	}
	for name, rule := range map[string]func(a, b, c int64) bool{"cuts": organising.CutsProxiesOff, "endsWithin": organising.EndsProxiesWithin} {
		for i, got := range ask[bool](t, name, cases) {
			if c := cases[i]; got.Error != "" || got.Value != rule(c[0], c[1], c[2]) {
				t.Errorf("%s of %v gives %+v in JavaScript", name, c, got)
			}
		}
	}
}
