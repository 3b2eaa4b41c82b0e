package ledgerclient

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// The first replica says that it is swamped, and sits on what it is sent.
func TestNoReplicaHasTwoTurnsRunningWhileTheLedgerIsSwamped(t *testing.T) {
	for name, meanwhile := range map[string]func(*hedge.Pool){
		"the others were out of reach when last tried": func(p *hedge.Pool) { p.Suspect(1); p.Suspect(2) },
		"the client's home moves to the one before it": func(p *hedge.Pool) { p.SetHome(2) },
	} {
		c := clientOf(t, frozen{}, frozen{}, frozen{})
		c.Pool.SetHome(0)
		c.noteLoad(true)
		rota := c.NewRota(2)
		first := rota.Next(t.Context())
		meanwhile(c.Pool)
		second := rota.Next(t.Context())
		if !hedge.PinnedTo(first, 0) || !hedge.Pinned(second) || hedge.PinnedTo(second, 0) {
			t.Errorf("when %s, two calls do not go to the first replica and then to one other", name)
		}
	}
}
