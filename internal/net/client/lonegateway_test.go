package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// lyingAlone is a voter's client that reaches only the first gateway.
func lyingAlone(t *testing.T, n *bubble.Network, lies ...falsehood) *client.Client {
	voter := through(t, n, 0)
	voter.HTTP().Transport = forger{voter.HTTP().Transport, n.Genesis.Gateways[0].URL, func(method string, request, answer []byte) []byte {
		for _, lie := range lies {
			answer = lie(method, request, answer)
		}
		return answer
	}}
	return voter
}

// asVersion40 has a gateway's list lack the replicas' words.
func asVersion40() falsehood {
	return editing("ListJobs", func(r *api.ListJobsResponse) { r.Words = nil })
}

func TestALiarThatIsAVotersOnlyGatewayHidesNoPoll(t *testing.T) {
	for _, gateways := range []int{1, 2} {
		bubble.Run(t, bubble.Config{Replicas: 3, Gateways: gateways}, func(t *testing.T, n *bubble.Network) {
			shown := motions(n, n.Spec(45*time.Second))[0]
			time.Sleep(time.Second)
			var earlier *api.ListJobsResponse
			noError(t, voteByLink(n, lyingAlone(t, n, editing("ListJobs", func(r *api.ListJobsResponse) { earlier = proto.CloneOf(r) })), shown, 0))
			chair := organising.New(n.Client)
			meant := n.Open(must(chair.RequestOnRoll(n.Context(), n.Treasury, n.Treasury, must(chair.GetRoll(n.Context(), shown.Job.RollID())), n.Spec(time.Hour))))
			time.Sleep(time.Second)

			hides := editing("GetAgenda", func(r *api.GetAgendaResponse) {
				r.Items = slices.DeleteFunc(r.Items, func(item *api.GetAgendaResponse_Item) bool { return item.Id == meant.ID })
			})
			omits := editing("ListJobs", func(r *api.ListJobsResponse) {
				r.Jobs = slices.DeleteFunc(r.Jobs, func(job *api.Job) bool { return job.Id == meant.ID })
			})
			if err := voteByLink(n, lyingAlone(t, n, hides), meant, 1); !errors.As(err, new(*voting.ChoiceError)) {
				t.Errorf("got %v; want a choice of two polls", err)
			}
			if err := voteByLink(n, lyingAlone(t, n, hides, omits, asVersion40()), meant, 2); !strings.Contains(fmt.Sprint(err), "name the poll") {
				t.Errorf("at a liar that passes for version 4.0: got %v", err)
			}
			var voters sync.WaitGroup
			for serial, lie := range []falsehood{
				omits,
				editing("ListJobs", func(r *api.ListJobsResponse) { r.Jobs, r.Words = earlier.Jobs, earlier.Words }),
				editing("ListJobs", func(r *api.ListJobsResponse) { r.Jobs, r.CompleteSinceMs = nil, r.CompleteSinceMs+1 }),
			} {
				voter := lyingAlone(t, n, hides, lie)
				voters.Go(func() { refusedAs(t, voteByLink(n, voter, meant, uint32(3+serial)), api.Reason_REASON_NOT_COUNTED) })
			}
			voters.Wait()
			if cast := must(n.Client.Job(n.Context(), shown.ID)).Turnout.GetBallots(); cast != 1 {
				t.Errorf("with %d gateways, %d votes for another poll are counted in the one that was shown", gateways, cast-1)
			}
		})
	}
}

func TestTwoGatewaysOfVersion40StillConfirmAGuess(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll := motions(n, n.Spec(time.Hour))[0]
		time.Sleep(time.Second)
		old := voting.New(behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
			return forger{forger{link, urls[0], asVersion40()}, urls[1], asVersion40()}
		}))
		guessed := must(old.OpenFor(n.Context(), organising.New(n.Client).PassFor(n.Treasury, poll.Job, organising.Voter{Weight: 1})))
		noError(t, old.CheckMeant(n.Context(), guessed, time.Now()))
		noError(t, old.Confirmation(guessed)(n.Context()))
	})
}
