package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestAReplicaThatRestartsInAPauseSealsWithTheOthers(t *testing.T) {
	const polls = 150
	for edition, want := range map[uint32][]int{rules.FourthEdition: {0, polls, 0, 0, 0}, rules.FifthEdition: {0, 0, 0, 0, polls}} {
		g := boxedGenesis()
		g.Edition, g.Accounts[0].Balance = edition, 1<<40
		w := boxedWorld(t, g)
		restarted := w.reloadDisk.restore(g) // the world's own checks would take minutes
		apply := func(command *rulespb.Command) (sealed int) {
			entry := rules.Entry{Time: w.now, Command: command}
			result := w.disk.index(w.state.Apply(entry))
			w.same("a restarted replica's results", w.reloadDisk.index(restarted.Apply(entry)), result)
			w.disk.store(w.state.TakeChanges())
			w.reloadDisk.store(restarted.TakeChanges())
			for _, event := range result.Events {
				if event.GetSealed() != nil {
					sealed++
				}
			}
			return sealed
		}
		spec := w.specV3()
		for id := uint64(1); id <= polls; id++ {
			apply(w.request("alice", spec))
			apply(draw(id))
			committee := w.state.Job(id).Drawn.Committee
			first, second := w.deal(committee[0].Operator, id, 0), w.deal(committee[1].Operator, id, 0)
			if edition >= rules.FifthEdition {
				apply(w.workFor(w.state.Job, first, second))
			} else {
				apply(first)
				apply(second)
			}
		}
		for ; w.now.UnixMilli() < spec.ClosesMs; w.now = w.now.Add(time.Second) {
			apply(w.beat("a", 1))
			apply(w.beat("b", 1))
		}
		var got []int
		for i, command := range []*rulespb.Command{w.beat("a", 1), w.beat("b", 1), nil, nil, nil} {
			if i >= 2 {
				w.now = w.now.Add(time.Millisecond)
			}
			restarted = w.reloadDisk.restore(g)
			got = append(got, apply(command))
			w.disk.mustEqual(w.reloadDisk, "a restarted replica")
		}
		if !slices.Equal(got, want) {
			t.Errorf("in edition %d the entries sealed %v, and not %v", edition, got, want)
		}
	}
}
