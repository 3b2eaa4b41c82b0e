package organiser

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestARestoreKeepsTheHistoryThatTheConsoleHad(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.stop()
		restore := o.backUp()
		o.must(o.AmendMember(o.Context(), front, 1, nil))
		restore()
		o.must(o.Refresh(o.Context(), front))
		p, err := o.db.Polls.Get(front)
		o.must(err)
		if members, err := o.db.History.MembersAt(p, 0); err != nil || members[1].Weight != 1 {
			o.Errorf("before one left, the members were %+v: %v", members, err)
		}
	})
}

func TestACopyThatMissedAMemberLeavingAndReturningKnowsThatItDid(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.AmendMember(o.Context(), front, 2, nil))
		restored := o.elsewhere()
		o.must(o.AmendMember(o.Context(), front, 1, nil))
		o.must(o.AddVoter(o.Context(), front, member("Bo", "bo@example.org")))
		o.must(restored.Refresh(o.Context(), front))
		p, err := restored.db.Polls.Get(front)
		o.must(err)
		_, err = restored.db.History.MembersAt(p, 2)
		o.refused(err, "another copy")
	})
}

// Only before edition 6 can a draft make two. This network stays in edition 5, since the boxes of its second shard are off.
func TestTwoRollsOfOneDraftShareNoHistory(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Gateways: 2, Shards: 2, Stopped: true, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		running := slices.Concat(n.Replicas, n.Boxes[:1], n.Gateways, n.Operators)
		for _, node := range running {
			node.Start()
		}
		for _, node := range running {
			node.AwaitReady()
		}
		o := clubIn(t, n)
		o.draftRoll()
		launchAndRemove := func(members ...uint32) {
			o.run()
			o.must(o.launching(o.Context()))
			o.await(isOpen)
			o.stop()
			for _, member := range members {
				o.must(o.AmendMember(o.Context(), o.id, member, nil))
			}
		}
		ofDraft := o.backedUp()
		launchAndRemove(2, 1)
		ofFirst := o.backedUp()
		o.restoreFrom(ofDraft)
		launchAndRemove(1)
		if members, err := o.db.History.MembersAt(o.poll(), 1); err != nil || members[1].Weight != 0 {
			o.Errorf("once one had left the second roll, its members were %+v: %v", members, err)
		}

		o.restoreFrom(ofFirst)
		_, err := o.db.History.MembersAt(o.poll(), 1)
		o.refused(err, "another copy")
		o.restoreFrom(ofFirst)
		if members, err := o.db.History.MembersAt(o.poll(), 1); err != nil || members[1].Weight != 1 || members[2].Weight != 0 {
			o.Errorf("once one had left the first roll, its members were %+v: %v", members, err)
		}
	})
}

func TestACopyThatHasCaughtUpStillKnowsItsMembersFromBefore(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		o.must(o.AmendMember(o.Context(), front, 2, nil))
		restored := o.elsewhere()
		for _, copy := range []*office{o, restored} {
			o.must(copy.AmendMember(o.Context(), front, 1, nil))
		}
		p, err := restored.db.Polls.Get(front)
		o.must(err)
		for revision, want := range [][]uint64{{1, 1, 1}, {1, 1, 0}, {1, 0, 0}} {
			members, err := restored.db.History.MembersAt(p, uint64(revision))
			o.must(err)
			if got := []uint64{members[0].Weight, members[1].Weight, members[2].Weight}; !slices.Equal(got, want) {
				o.Errorf("at revision %d the members weighed %v, and not %v", revision, got, want)
			}
		}
	})
}
