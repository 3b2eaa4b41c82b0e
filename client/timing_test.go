package client_test

import (
	"context"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
)

// These tests give the client a simulated clock, which stands still while the real
// gateway answers. A poll that is open for an hour can thus be seen past its close.

// A meddlingPath to the honest gateway calls meddle before it passes a request on.
type meddlingPath struct {
	host   string
	meddle func(call string, r *http.Request)
}

func (p meddlingPath) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	call := path.Base(r.URL.Path)
	if call == "WatchJobs" { // an open connection would stop the clock for good
		<-r.Context().Done()
	}
	if p.meddle(call, r); r.Context().Err() != nil {
		return nil, r.Context().Err()
	}
	r.URL.Host = p.host
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
}

// simulated returns a client of gateways that are all the honest one.
func (w *world) simulated(meddle func(call string, r *http.Request), gateways ...string) *client.Client {
	transport := meddlingPath{strings.TrimPrefix(w.honest, "http://"), meddle}
	return must(client.New(client.Config{Genesis: w.Genesis, Gateways: gateways, HTTPClient: &http.Client{Transport: transport}}))
}

func sleepUntilClose(poll *client.Poll, plus time.Duration) {
	time.Sleep(time.Until(time.UnixMilli(poll.Job.Spec().GetClosesMs()).Add(plus)))
	synctest.Wait()
}

// An observer once prepared eight polls at a time, and from afar was not ready for 300.
func (w *world) testDistantObserverIsReadyByTheClose(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	synctest.Test(t, func(t *testing.T) {
		const polls = 300
		var prepared atomic.Int32
		sleepUntilClose(poll, -time.Minute)
		observer := w.simulated(func(call string, r *http.Request) {
			if call != "GetSlices" {
				return
			}
			select {
			case <-time.After(time.Second):
				prepared.Add(1)
			case <-r.Context().Done():
			}
		}, "http://far").NewObserver()
		defer observer.Close()
		for range polls {
			go observer.Await(t.Context(), poll.Job.GetId())
			synctest.Wait()
		}
		if sleepUntilClose(poll, 0); prepared.Load() != polls {
			t.Errorf("%d of %d polls were prepared by their close", prepared.Load(), polls)
		}
	})
}

// An observation takes no hints while it makes a recheck, and once made it just as the last shares came.
func (w *world) testTheFirstShareAlonePutsOffTheRecheck(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		sleepUntilClose(poll, -40*time.Second)
		observer := w.simulated(func(call string, _ *http.Request) {
			if call == "GetJob" {
				reads.Add(1)
			}
		}, "http://near").NewObserver()
		defer observer.Close()
		go observer.Await(t.Context(), poll.Job.GetId())
		job := &api.Job{Id: poll.Job.GetId(), Stage: api.Stage_STAGE_DECRYPTING}
		hintShare := func() {
			job = proto.CloneOf(job)
			job.Revision++
			job.Shares = append(job.Shares, &api.Share{Member: uint32(job.Revision), ProofHash: make([]byte, 32)})
			observer.Hint(&api.WatchJobsResponse_Update{Job: job, Total: []byte("a total")})
		}

		sleepUntilClose(poll, 1500*time.Millisecond)
		before := reads.Load()
		hintShare()
		sleepUntilClose(poll, 3*time.Second)
		if reads.Load() != before {
			t.Error("the record was read again while the stream was bringing shares")
		}
		before = reads.Load()
		hintShare()
		if sleepUntilClose(poll, 4*time.Second); reads.Load() == before {
			t.Error("a liar could put the recheck off again with each share")
		}
	})
}

func (w *world) testACopySaysWhetherTheFirstGatewayIsAlive(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	counted, stuck := w.ballot(poll, 0), w.ballot(poll, 1)
	for _, alive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var sent []*api.CastRequest
			var outage atomic.Bool
			c := w.simulated(func(call string, r *http.Request) {
				if !outage.Load() || r.Method == http.MethodOptions && alive {
					return
				}
				if request := new(api.CastRequest); r.Method == http.MethodPost {
					must(0, proto.Unmarshal(must(io.ReadAll(r.Body)), request))
					mu.Lock()
					sent = append(sent, request)
					mu.Unlock()
				}
				<-r.Context().Done()
			}, "http://one", "http://two")
			must(c.Cast(t.Context(), counted))
			outage.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			c.Cast(ctx, stuck)
			time.Sleep(time.Minute) // for the last probes to end

			mu.Lock()
			defer mu.Unlock()
			want := []*api.CastRequest{{Ballot: stuck}, {Ballot: stuck, Hedged: true, OtherAlive: alive}}
			if !slices.EqualFunc(sent, want, func(a, b *api.CastRequest) bool { return proto.Equal(a, b) }) {
				t.Errorf("with the first gateway alive (%v), %d requests went out, or with the wrong marks", alive, len(sent))
			}
		})
	}
}
