package holds

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestASealIsProposedAgainOnlyWithNewsOrOnceItHasEnded(t *testing.T) {
	r, underWay := newTrio(), UnderWay{}
	var begun []*rulespb.Seal
	propose := func() (said [][]string) {
		for range 5 * time.Second / TickEvery {
			r.now = r.now.Add(TickEvery)
			if command := underWay.Begin(r.listeners[0].Seal(r.now, true)); command != nil {
				begun, said = append(begun, command), append(said, describe(command))
			}
		}
		return said
	}
	r.run(10 * time.Second)
	r.release(a, 0)
	expect(t, fmt.Sprint(propose()), "[[released held]]")
	r.release(b, 0)
	expect(t, fmt.Sprint(propose()), "[[released released]]")
	underWay.End(begun[0])
	expect(t, fmt.Sprint(propose()), "[]")
	underWay.End(begun[1])
	expect(t, fmt.Sprint(propose()), "[[released released]]")
}

// A follower's copy is its check on the leader. It costs nothing unless the log is slow, and then one entry.
func TestEachReplicaProposesOneCopyOfASealAndOnlyIfTheLogLacksIt(t *testing.T) {
	for logTakes, want := range map[time.Duration]string{time.Second: "[1 0 0]", 5 * time.Second: "[1 1 1]"} {
		r, underWay, copies := newTrio(), []UnderWay{{}, {}, {}}, make([]int, 3)
		r.run(closes)
		r.release(a, 0, 1, 2)
		r.release(b, 0, 1, 2)
		for after := time.Duration(0); after < time.Minute; after += TickEvery {
			now := r.now.Add(after)
			for i, l := range r.listeners {
				if after >= logTakes {
					r.views[i].Voting = nil
				}
				l.Tick(now, r.views[i])
				if underWay[i].Begin(l.Seal(now, i == 0)) != nil {
					copies[i]++
				}
			}
		}
		expect(t, fmt.Sprint(copies), want)
	}
}
