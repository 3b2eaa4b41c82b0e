package organiser

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestALockedResultIsDeletedOnlyWithConsentAfterTheRetention(t *testing.T) {
	brief := func(g *genesis.Genesis) { g.RetentionMs = time.Minute.Milliseconds() }
	bubble.Run(t, bubble.Config{Gateways: 2, Genesis: brief}, func(t *testing.T, n *bubble.Network) {
		o, locked := officeIn(t, n), draft("3m")
		locked.Locked = true
		o.must(o.SaveDraft(o.id, locked))
		o.open()
		for voter := range uint32(3) {
			o.must(o.vote(o.link(voter)))
		}
		time.Sleep(5 * time.Minute)
		o.await(func(s Status) bool { return s.Stage == Complete })
		o.stop()
		o.refused(o.Delete(o.id), "Release it first")
		o.must(o.DeleteUnreleased(o.id))
	})
}
