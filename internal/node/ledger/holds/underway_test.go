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
