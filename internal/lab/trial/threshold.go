package trial

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// The polls of Quorate, in order.
const (
	patient = iota // its windows outlast the time in which a member is lacking
	shortOfDealers
	shortOfShares
)

// Quorate never has more than t members live, and has another t in each window.
// Each of the two windows begins with t-1, until a poll has failed for it. Those
// must all do their part within so many seconds.
func Quorate(profile string, window float64) *Trial {
	const changeOfShift = 3
	closes := 12 + 2*window
	polls := []workload.Group{Polls(1, 12, closes), Polls(1, 12, closes), Polls(1, 12, closes)}
	polls[shortOfDealers].Windows.KeyGen, polls[shortOfShares].Windows.Decrypt = window, window
	t := New("threshold", profile, polls...)
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		shift := shift{scene, map[*faults.Node]*faults.Fault{}}
		shift.only(1, 5)
		if _, err := Reach(ctx, scene, shortOfDealers, api.Stage_STAGE_FAILED); err != nil {
			return err
		}
		shift.only(1, 6)
		for _, poll := range []int{patient, shortOfShares} {
			if _, err := Reach(ctx, scene, poll, api.Stage_STAGE_VOTING); err != nil {
				return err
			}
		}
		shift.only(4, 9)
		scene.Log.Sleep(ctx, closes-changeOfShift)
		shift.only(7, 11)
		if _, err := Reach(ctx, scene, shortOfShares, api.Stage_STAGE_FAILED); err != nil {
			return err
		}
		shift.only(6, 11)
		_, err := Reach(ctx, scene, patient, api.Stage_STAGE_COMPLETE)
		return err
	}
	t.Review = func(j *check.Judgement) {
		p := j.Polls[patient]
		t.Expect(p.Complete(), "exactly t live members complete a poll", "%s, with %d ballots", outcome(p), len(p.Acknowledged))
		if p.Complete() {
			t.expectMembers("its key came from operators 1 to 6", p.Record.Dealings, "1 2 3 4 5 6")
			t.expectMembers("its shares came from operators 6 to 11", p.Record.Shares, "10 11 6 7 8 9")
		}
		t.expectFailure("t-1 dealers fail at the deadline", j.Polls[shortOfDealers], "KeyGenTimeout")
		t.expectFailure("t-1 shares fail at the deadline", j.Polls[shortOfShares], "DecryptionTimeout")
	}
	return t
}

// A shift decides which operators are live.
type shift struct {
	scene *lab.Scene
	dead  map[*faults.Node]*faults.Fault
}

// only leaves the operators from first to last live. It kills before it revives.
func (s shift) only(first, last int) {
	live := Operators(s.scene, first, last)
	for _, node := range Operators(s.scene, 1, Members) {
		if s.dead[node] == nil && !slices.Contains(live, node) {
			s.dead[node] = s.scene.Begin(workload.Kill, node)
		}
	}
	maps.DeleteFunc(s.dead, func(node *faults.Node, fault *faults.Fault) bool {
		revived := slices.Contains(live, node)
		if revived {
			fault.End()
		}
		return revived
	})
}

func (t *Trial) expectMembers(what string, contributions []history.Contribution, want string) {
	var numbers []string
	for _, contribution := range contributions {
		numbers = append(numbers, strings.TrimPrefix(contribution.Member, "operator-"))
	}
	t.Expect(strings.Join(slices.Sorted(slices.Values(numbers)), " ") == want, what, "%s", strings.Join(numbers, " "))
}

// expectFailure leaves it to the checker that the time and the names of the absent are right.
func (t *Trial) expectFailure(what string, p *check.Poll, reason string) {
	if outcome(p) != reason {
		t.Expect(false, what, "%s", outcome(p))
		return
	}
	r := p.Record
	t.Expect(p.Excused && r.Refund == p.Request.Fee && len(r.Absent) == Members-Threshold+1, what,
		"%s at %.3f s, with %d named absent and %d of %d refunded", reason, *r.Ended, len(r.Absent), r.Refund, p.Request.Fee)
}
