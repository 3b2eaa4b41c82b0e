package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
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

func sleepUntilClose(poll *voting.Poll, plus time.Duration) {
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
		observer := observing.New(w.simulated(func(call string, r *http.Request) {
			if call != "GetSlices" {
				return
			}
			select {
			case <-time.After(time.Second):
				prepared.Add(1)
			case <-r.Context().Done():
			}
		}, "http://far")).NewObserver()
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
		observer := observing.New(w.simulated(func(call string, _ *http.Request) {
			if call == "GetJob" {
				reads.Add(1)
			}
		}, "http://near")).NewObserver()
		defer observer.Close()
		go observer.Await(t.Context(), poll.Job.GetId())
		job := &api.Job{Id: poll.Job.GetId(), Stage: api.Stage_STAGE_DECRYPTING}
		hintShare := func() {
			job = proto.CloneOf(job)
			job.Revision++
			job.Shares = append(job.Shares, &api.Share{Member: uint32(job.Revision), ProofHash: make([]byte, 32)})
			observer.Hear(&api.WatchJobsResponse{Updates: []*api.WatchJobsResponse_Update{{Job: job, Total: []byte("a total")}}})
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

// watchedPaths serve watches from memory, by host, and leave other calls to the real gateway.
type watchedPaths struct {
	meddlingPath
	watch map[string]func(*http.Request) *http.Response
}

func (p watchedPaths) RoundTrip(r *http.Request) (*http.Response, error) {
	if path.Base(r.URL.Path) != "WatchJobs" {
		return p.meddlingPath.RoundTrip(r)
	}
	return p.watch[r.URL.Host](r), nil
}

// pipedWriter lets a handler's answer be read while it is being written.
type pipedWriter struct {
	*httptest.ResponseRecorder
	body io.Writer
}

func (w pipedWriter) Write(data []byte) (int, error) { return w.body.Write(data) }

// serving answers each watch with a lie, and counts them.
func serving(lie lie, count *atomic.Int32) func(*http.Request) *http.Response {
	return func(r *http.Request) *http.Response {
		count.Add(1)
		body, out := io.Pipe()
		go func() {
			defer out.Close()
			lie.serve(pipedWriter{httptest.NewRecorder(), out}, r.Clone(r.Context()), nil)
		}()
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": r.Header["Content-Type"]}, Body: body}
	}
}

// By the real clock, a machine that stood still would have the sound stream miss its keepalive and begin again.
func (w *world) testObserverKeepsItsStreamsApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries, watches atomic.Int32
		transport := watchedPaths{
			meddlingPath{strings.TrimPrefix(w.honest, "http://"), func(string, *http.Request) {}},
			map[string]func(*http.Request) *http.Response{
				"broken": serving(refuses("WatchJobs", api.Reason_REASON_UNAVAILABLE), &tries),
				"sound":  serving(streams(&api.WatchJobsResponse{Synced: true}), &watches),
			},
		}
		config := client.Config{Genesis: w.Genesis, Gateways: []string{"http://broken", "http://sound"}, HTTPClient: &http.Client{Transport: transport}}
		observer := observing.New(must(client.New(config))).NewObserver()
		time.Sleep(15 * time.Second)
		if tries.Load() < 3 || watches.Load() != 1 {
			t.Errorf("%d watches went to the broken gateway and %d to the sound one, whose failure must not blind the observer", tries.Load(), watches.Load())
		}
		observer.Close()
		time.Sleep(time.Minute) // for the last probes to end
	})
}
