package casting_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestAnUploadThatIsHeldUpKeepsItsVoterAwaited(t *testing.T) {
	const heldUp = 3 * intake.W
	for name, c := range map[string]struct {
		showsTicket, breaksOff bool
		seal                   time.Duration
		counted                uint32
	}{
		"with its ticket":      {true, false, heldUp, 1},
		"sent beside its stub": {false, false, heldUp, 1},
		"until it breaks off":  {true, true, heldUp + intake.W, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{}, func(r *rig) {
				p := r.poll(open, func(s *api.JobSpec) { s.DecryptWindowMs *= 3 })
				r.cast(0, p.ballot(0)).receipt()
				data, url := p.ballot(1), r.Genesis.Gateways[0].URL+rpc.CastPath
				p.at(-prompt)
				if ticket := r.stub(0, data).room(); c.showsTicket {
					url += "?ticket=" + ticket
				}
				body, pipe := io.Pipe()
				go func() {
					defer pipe.Close()
					pipe.Write(data[:len(data)/2])
					if time.Sleep(heldUp); c.breaksOff {
						pipe.CloseWithError(errors.New("the page was closed"))
					}
					pipe.Write(data[len(data)/2:])
				}()
				if response, err := r.http.Post(url, "", body); err == nil {
					response.Body.Close()
				}
				if troubles := p.sealed(1+c.counted, c.seal-3*prompt, c.seal+3*prompt); len(troubles) != int(1-c.counted) {
					r.t.Errorf("the seal warns of %v", troubles)
				}
			})
		})
	}
}
