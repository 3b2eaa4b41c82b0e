package casting_test

import (
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestGatewaysThatAllStopServeAVoterWhoWasGivenRoom(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		data := p.ballot(1)
		p.at(-500 * time.Millisecond)
		kept := voting.CastTrace{Tickets: []string{r.Genesis.Gateways[0].URL + " " + r.stub(0, data).room()}}
		p.at(-400 * time.Millisecond)
		var restarts sync.WaitGroup
		for _, node := range r.Gateways {
			restarts.Go(func() { node.Stop(); p.at(3 * intake.W); node.Start() })
		}
		p.at(100 * time.Millisecond)
		_, err := voting.New(r.Client).Cast(voting.WithCastTrace(r.Context(), kept), data)
		restarts.Wait()
		if sealed := r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed; err != nil || sealed.Turnout.Ballots != 2 {
			r.t.Errorf("a voter with a ticket kept trying, and got %v; the seal counts %d of 2, and warns of %v", err, sealed.Turnout.Ballots, sealed.Troubles)
		}
	})
}

// A request that never ends keeps the process alive over the close, though it takes no more.
func TestAGatewayThatHasShutItsDoorClearsNoPoll(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p, stranger := r.poll(open), r.connect()
		defer stranger.Close()
		r.cast(0, p.ballot(0)).receipt()
		p.at(-2 * time.Second)
		request := onTheWire(rpc.StubPath, []byte("junk"))
		stranger.Write(request[:len(request)-1])
		p.at(-time.Second)
		var restart sync.WaitGroup
		restart.Go(func() { r.Gateways[0].Stop(); p.at(2 * intake.W); r.Gateways[0].Start() })
		p.at(-time.Second / 2)
		r.cast(0, p.ballot(1)).refused(api.Reason_REASON_UNAVAILABLE)
		restart.Wait()
		if p.sealed(1, 0, 3*intake.W+time.Second) == nil { // once it has been back for W
			r.t.Error("the only gateway took nobody in the last second, and the seal has no warning")
		}
	})
}
