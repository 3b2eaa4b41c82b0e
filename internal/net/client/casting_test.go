package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestAProvedRefusalOutweighsALiars(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.Context()
	poll := w.open(ctx, time.Hour)
	must(0, organising.New(w.client).Revoke(ctx, w.Treasury, poll.Job.Id, 0))
	data := w.ballot(poll, 0)
	for _, reason := range []api.Reason{api.Reason_REASON_INSUFFICIENT_FUNDS, api.Reason_REASON_TOO_LATE} {
		w.despite(t, refuses("cast", reason), func(c *client.Client) {
			if _, err := voting.New(c).Cast(ctx, data); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
				t.Errorf("a liar says %s of a revoked pass, and its voter is told %v", reason.Name(), err)
			}
		})
	}
}

func TestALiarCannotWithholdTheProofOfARefusal(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.Context()
	poll := w.open(ctx, time.Hour)
	must(voting.New(w.client).Cast(ctx, w.ballot(poll, 1)))
	must(0, organising.New(w.client).Revoke(ctx, w.Treasury, poll.Job.Id, 0))
	leavesItOut := alters("GetFates", func(r *api.GetFatesResponse) { r.Proof.Leaves = r.Proof.Leaves[:1] })
	liar, _ := w.liar(t, refuses("cast", api.Reason_REASON_OVER_WEIGHT), leavesItOut)
	for _, c := range []*client.Client{w.via(liar, w.honest), w.via(w.honest, liar)} {
		if _, err := voting.New(c).Cast(ctx, w.ballot(poll, 0)); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
			t.Errorf("the pass is revoked, and its voter is told %v", err)
		}
	}
}

// The honest gateway says Revoked, and the proof of that is not to be had in time.
func TestALiarsReasonStandsWhenTheTrueOneIsNotProved(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(time.Hour))
		liar, honest := n.Genesis.Gateways[firstOf(n, p)].URL, n.Genesis.Gateways[1-firstOf(n, p)].URL
		reasons := map[string]api.Reason{liar: api.Reason_REASON_OVER_WEIGHT, honest: api.Reason_REASON_REVOKED}
		differing := posing(func(r *http.Request) *http.Response { return refusingAs(reasons["http://"+r.URL.Host])(r) })
		_, err := voting.New(differing.at(liar, honest).client(t, n)).Cast(n.Context(), ballotOf(t, n, p, 0, 0))
		refusedAs(t, err, api.Reason_REASON_UNAVAILABLE)
	})
}

func TestALiarsTicketsTakeOnePlace(t *testing.T) {
	t.Parallel()
	var given atomic.Int64
	givesJunk := lie{"cast", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		reply := rpc.NewReply(w, r)
		reply.Hold(rpc.InLine, fmt.Sprint("junk", given.Add(1)))
		reply.End(nil, api.Refuse(api.Reason_REASON_BAD_PROOF, "so I say"))
	}}
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	liar, _ := w.liar(t, givesJunk)
	data := w.ballot(w.open(t.Context(), time.Hour), 0)
	var trace voting.CastTrace
	trace.Ticketed = func(all []string) { trace.Tickets = all }
	for range 2 {
		voting.New(w.via(liar)).Cast(voting.WithCastTrace(t.Context(), trace), data)
	}
	if given.Load() != 2 || !slices.Equal(trace.Tickets, []string{liar + " junk1"}) {
		t.Errorf("of %d tickets from one gateway, these were kept: %q", given.Load(), trace.Tickets)
	}
}

// One gateway of two refuses truly, and the other never comes to a verdict.
func TestALiarCannotKeepAVoterFromAProvedRefusal(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	revoked, cancelled := w.open(t.Context(), time.Hour), w.open(t.Context(), time.Hour)
	must(0, organising.New(w.client).Revoke(t.Context(), w.Treasury, revoked.Job.Id, 0))
	must(0, organising.New(w.client).Cancel(t.Context(), w.Treasury, cancelled.Job.Id))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var casting sync.WaitGroup
	for poll, want := range map[*voting.Poll]api.Reason{revoked: api.Reason_REASON_REVOKED, cancelled: api.Reason_REASON_TOO_LATE} {
		for _, lie := range []lie{refuses("cast", api.Reason_REASON_UNAVAILABLE), swallows} {
			liar, _ := w.liar(t, lie, stalls("GetFates"))
			casting.Go(func() {
				_, err := voting.New(w.via(liar, w.honest)).Cast(ctx, w.ballot(poll, 0))
				got := api.ReasonOf(err)
				if got == api.Reason_REASON_NOT_COUNTED { // as is said of any that a gateway had in line
					got = api.Reason_REASON_TOO_LATE
				}
				if got != want {
					t.Errorf("the log proves %s, and the voter is told %v", want.Name(), err)
				}
			})
		}
	}
	casting.Wait()
}

// The log proves nothing when it is first asked, and the other gateway never comes to a verdict.
func TestTheLogIsAskedUntilItEndsACasting(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	var casting sync.WaitGroup
	for said, want := range map[api.Reason]api.Reason{
		api.Reason_REASON_OVER_WEIGHT: api.Reason_REASON_TOO_LATE,
		api.Reason_REASON_NOT_COUNTED: api.Reason_REASON_NOT_COUNTED,
	} {
		poll := w.open(ctx, time.Hour)
		var ending sync.Once
		endsAfterOneLook := lie{"GetFates", func(reply http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(reply, r)
			ending.Do(func() { must(0, organising.New(w.client).Cancel(ctx, w.Treasury, poll.Job.Id)) })
		}}
		refuser, _ := w.liar(t, refuses("cast", said), endsAfterOneLook)
		liar, _ := w.liar(t, refuses("cast", api.Reason_REASON_UNAVAILABLE), refuses("GetFates", api.Reason_REASON_UNAVAILABLE))
		casting.Go(func() {
			if _, err := voting.New(w.via(liar, refuser)).Cast(ctx, w.ballot(poll, 0)); api.ReasonOf(err) != want {
				t.Errorf("a gateway said %s, the poll has ended, and the voter is told %v", said.Name(), err)
			}
		})
	}
	casting.Wait()
}

// One gateway refuses falsely, and the other is slow to give its receipt. The log is asked meanwhile.
func TestALookAtTheLogEndsNoCastingThatIsCounted(t *testing.T) {
	t.Parallel()
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	poll := w.open(t.Context(), time.Hour)
	must(0, organising.New(w.client).Revoke(t.Context(), w.Treasury, poll.Job.Id, 1))
	looked := make(chan struct{})
	look := sync.OnceFunc(func() { close(looked) })
	liar, _ := w.liar(t, refuses("cast", api.Reason_REASON_REVOKED), lie{"GetFates", func(reply http.ResponseWriter, r *http.Request, honest http.Handler) {
		another := must(proto.Marshal(&api.GetFatesRequest{Job: poll.Job.Id, Serials: []uint32{1}}))
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(another)), int64(len(another))
		honest.ServeHTTP(reply, r)
		time.AfterFunc(time.Second, look)
	}})
	slow, _ := w.liar(t, lie{"cast", func(reply http.ResponseWriter, r *http.Request, honest http.Handler) {
		select {
		case <-looked:
			honest.ServeHTTP(reply, r)
		default:
			refuses("cast", api.Reason_REASON_UNAVAILABLE).serve(reply, r, honest)
		}
	}})
	if _, err := voting.New(w.via(liar, slow)).Cast(t.Context(), w.ballot(poll, 0)); err != nil {
		t.Error(err)
	}
}
