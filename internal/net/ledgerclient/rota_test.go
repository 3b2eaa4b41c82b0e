package ledgerclient

import (
	"context"
	"testing"

	"github.com/quorumglass/quorumglass/api"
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

// A swallower answers every write as made, and passes none on. It passes its probes:
// a call rightly leaves one that has just failed, and that would race with the answer.
type swallower struct{ frozen }

func (swallower) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return &api.SubmitResponse{Outcome: new(api.Outcome)}, nil
}

func (swallower) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Leader: 1, Open: true}, nil
}

func TestNoReplicaHasTwoTurnsRunningWhateverItSaysOfItsLoad(t *testing.T) {
	for name, before := range map[string]func(p *hedge.Pool, call int){
		"it is swamped at every other call":     func(p *hedge.Pool, call int) { p.Warn(call%2 == 1) },
		"the others are shunned":                func(p *hedge.Pool, _ int) { p.Shun(1); p.Shun(2) },
		"the others are suspect":                func(p *hedge.Pool, _ int) { p.Suspect(1); p.Suspect(2) },
		"the client's home moves at every call": func(p *hedge.Pool, call int) { p.SetHome(2 * (call % 2)) },
	} {
		c := clientOf(t, swallower{}, swallower{}, swallower{})
		c.Pool.SetHome(0)
		rota, last := c.NewRota(2), -1
		for call := range 4 {
			before(c.Pool, call)
			var server int
			if _, err := c.LedgerServiceClient.Submit(hedge.NoteServer(rota.Next(t.Context()), &server), new(api.SubmitRequest)); err != nil {
				t.Fatal(err)
			}
			if server == last {
				t.Errorf("when %s, call %d goes to replica %d again", name, call+1, server+1)
			}
			last = server
		}
	}
}
