package rules_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// An operator that has left is in memory until the end of its group of entries,
// and replicas group them as they happen to arrive.
func TestHowEntriesAreGroupedChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := playWithChurn(t)
		// In a single group nobody is forgotten, and no stored record is handed in.
		w.replay(func() int { return len(w.applied) })
		for range 3 {
			w.replay(func() int { return rapid.IntRange(1, 30).Draw(t, "group") })
		}
	})
}

// TestChurnReachesEveryCase shows that those histories are worth checking.
func TestChurnReachesEveryCase(t *testing.T) {
	missing := map[string]bool{"came back": true, "with earnings": true, "was drawn": true, "was paid": true, "went away": true, "with an old epoch": true, "left again": true}
	histories := rapid.Custom(playWithChurn)
	for seed := 0; len(missing) > 0; seed++ {
		if seed == 300 {
			t.Fatalf("no history has an operator that left and then: %v", missing)
		}
		returned := map[string]bool{}
		for _, step := range histories.Example(seed).applied {
			former, w := step.entry.Former, step.entry.Command.GetWrite().GetWrite()
			came := former.GetLeft() && w.GetRegister() != nil && len(step.result.Events) > 0 && step.result.Err == nil
			seen := map[string]bool{
				"came back":         came,
				"with earnings":     came && former.Earned > 0,
				"with an old epoch": former.GetLeft() && strings.Contains(fmt.Sprint(step.result.Err), "is not after"),
				"left again":        former.GetLeft() && w.GetLeave() != nil && step.result.Err == nil,
			}
			if came {
				returned[string(former.Identity)] = true
			}
			for _, event := range step.result.Events {
				seen["went away"] = seen["went away"] || event.GetOperator().GetAway() && returned[string(event.GetOperator().Identity)]
				seen["was drawn"] = seen["was drawn"] || slices.ContainsFunc(event.GetDrawn().GetCommittee(), func(m *api.Member) bool { return returned[string(m.Operator)] })
				seen["was paid"] = seen["was paid"] || slices.ContainsFunc(event.GetPayment().GetPayouts(), func(p *api.Payment_Payout) bool { return returned[string(p.Account)] })
			}
			for name, happened := range seen {
				if happened {
					delete(missing, name)
				}
			}
		}
	}
}

// playWithChurn is like playRandomly, but its operators keep leaving and coming back.
func playWithChurn(t *rapid.T) *world {
	g := newGenesis(bfv.Toy, 6)
	g.RetentionMs = 1000 // one that has kept ballots cannot leave before they expire
	p := &player{world: newWorld(t, g), rapid: t}
	for i := range 5 {
		p.must(p.register(fmt.Sprint("op", i+1), 10, 1))
	}
	// A poll seldom gets as far as paying, so some come back before the first is drawn.
	for i := range p.below(4) {
		name := fmt.Sprint("op", i+1)
		p.must(p.leave(name))
		p.must(p.register(name, 10, 2))
	}
	for range 70 {
		name := fmt.Sprint("op", 1+p.below(6))
		epoch := p.disk.operator(keyOf(name)).GetKey().GetEpoch()
		switch rapid.SampledFrom([]string{"other", "other", "other", "other", "other", "leave", "return", "return", "presence"}).Draw(t, "churn") {
		case "leave":
			p.send(p.leave(name))
		case "return":
			p.send(p.register(name, 10, epoch+1-p.below(2)))
		case "presence":
			p.send(p.away(name))
			p.send(p.heartbeat(p.someone()))
		default:
			p.move()
		}
	}
	return p.world
}

// replay puts all that was applied through a new replica in groups, as a ledger does.
func (w *world) replay(groupSize func() int) {
	w.t.Helper()
	disk := newDisk(w.t)
	state := disk.restore(w.genesis)
	for rest := w.applied; len(rest) > 0; {
		size := min(groupSize(), len(rest))
		for _, step := range rest[:size] {
			step.entry.Former = disk.operator(rules.FormerOf(step.entry.Command))
			w.same("replicas that group entries differently", state.Apply(step.entry), step.result)
		}
		disk.store(state.TakeChanges())
		rest = rest[size:]
	}
	w.disk.mustEqual(disk, "a replica that groups entries differently")
}
