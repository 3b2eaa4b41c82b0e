package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/slowlink"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A scripted replica is reached with no network, so that it can run in simulated time.
type scripted struct {
	apiconnect.UnimplementedLedgerServiceHandler
	// play serves the watch of this number, counted from one over all the replicas.
	play            func(ctx context.Context, watch int32, send func(*api.WatchJobsResponse))
	watches, probes *atomic.Int32
}

func (s scripted) WatchJobs(ctx context.Context, _ *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	s.play(ctx, s.watches.Add(1), func(response *api.WatchJobsResponse) { stream.Send(response) })
	return nil
}

func (s scripted) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	s.probes.Add(1)
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:]}, nil // it has no quorum
}

func (s scripted) RoundTrip(request *http.Request) (*http.Response, error) {
	_, handler := apiconnect.NewLedgerServiceHandler(s)
	body, writer := io.Pipe()
	go func() {
		handler.ServeHTTP(pipedResponse{writer, http.Header{}}, request.Clone(request.Context()))
		writer.Close()
	}()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: body, Header: http.Header{"Content-Type": request.Header["Content-Type"]}}, nil
}

type pipedResponse struct {
	io.Writer
	header http.Header
}

func (r pipedResponse) Header() http.Header { return r.header }
func (pipedResponse) WriteHeader(int)       {}
func (pipedResponse) Flush()                {}

// scriptedClient returns a client of three replicas, and what they have in common.
func scriptedClient(play func(context.Context, int32, func(*api.WatchJobsResponse))) (*Client, scripted) {
	replica := scripted{play: play, watches: new(atomic.Int32), probes: new(atomic.Int32)}
	servers := slices.Repeat([]hedge.Server{{URL: "http://replica", Client: &http.Client{Transport: replica}}}, 3)
	c := &Client{direct: true}
	return c.connect(network, servers, time.Second), replica
}

// watchFor returns the updates that a watch shows in some time.
func watchFor(t *testing.T, c *Client, d time.Duration, request *api.WatchJobsRequest) (jobs []*api.Job) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	err := c.Watch(ctx, request, func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			jobs = append(jobs, update.Job)
		}
		return nil
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the watch ended with %v", err)
	}
	synctest.Wait()
	return jobs
}

// A watch once left its replica after a word that was late, though within the slack.
// After a power cut that was just when it had reached one.
func TestAWatchLeavesOnlyAReplicaThatStaysSilent(t *testing.T) {
	for _, test := range []struct {
		late time.Duration
		left bool
	}{{keepaliveSlack * 3 / 4, false}, {keepaliveSlack * 5 / 4, true}} {
		synctest.Test(t, func(t *testing.T) {
			c, replicas := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
				for {
					select {
					case <-time.After(rpc.DefaultKeepalive + test.late):
						send(&api.WatchJobsResponse{Revision: 1, Synced: true})
					case <-ctx.Done():
						return
					}
				}
			})
			watchFor(t, c, 10*time.Second, new(api.WatchJobsRequest))
			if watches := replicas.watches.Load(); watches > 1 != test.left {
				t.Errorf("with keepalives %v late, there were %d streams", test.late, watches)
			}
		})
	}
}

func TestAWatchThatBreaksBetweenTwoPartsDoesNotGoBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		news := func(through uint64, synced bool, jobs ...*api.Job) *api.WatchJobsResponse {
			response := &api.WatchJobsResponse{Revision: through, Synced: synced}
			for _, job := range jobs {
				response.Updates = append(response.Updates, &api.WatchJobsResponse_Update{Job: job})
			}
			return response
		}
		c, _ := scriptedClient(func(ctx context.Context, watch int32, send func(*api.WatchJobsResponse)) {
			if watch == 1 {
				send(news(10, true, &api.Job{Id: 1, Revision: 20})) // a first part
				return
			}
			send(news(16, false, &api.Job{Id: 1, Revision: 15}, &api.Job{Id: 2, Revision: 16}))
			send(news(21, true, &api.Job{Id: 1, Revision: 21}))
			<-ctx.Done()
		})
		var revisions []uint64
		for _, job := range watchFor(t, c, time.Second, &api.WatchJobsRequest{AfterRevision: 10}) {
			revisions = append(revisions, job.Revision)
		}
		if want := []uint64{20, 16, 21}; !slices.Equal(revisions, want) {
			t.Errorf("the revisions shown were %v, want %v", revisions, want)
		}
	})
}

// Operators are thousands, and must not do so.
func TestOnlyAnEagerWatchProbesEveryReplicaInAnOutage(t *testing.T) {
	for keepalive, eager := range map[uint32]bool{200: true, 2500: false} {
		synctest.Test(t, func(t *testing.T) {
			c, replicas := scriptedClient(func(context.Context, int32, func(*api.WatchJobsResponse)) {})
			watchFor(t, c, 10*time.Second, &api.WatchJobsRequest{KeepaliveMs: keepalive})
			if watches, probes := replicas.watches.Load(), replicas.probes.Load(); probes > watches != eager {
				t.Errorf("with a keepalive of %d ms, %d attempts came with %d probes", keepalive, watches, probes)
			}
		})
	}
}

// An answering replica serves watches with a function.
type answering struct {
	fake
	serve func(after uint64) (*api.WatchJobsResponse, error)
}

func (s *answering) WatchJobs(_ context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	response, err := s.serve(request.AfterRevision)
	if err != nil {
		return rpc.Error(err)
	}
	return stream.Send(response)
}

func TestOneReplicaCannotEndAWatchOrMakeItSkipNews(t *testing.T) {
	honest := func(after uint64) (*api.WatchJobsResponse, error) {
		response := &api.WatchJobsResponse{Revision: 9, Synced: true}
		if after < 9 {
			response.Updates = []*api.WatchJobsResponse_Update{{Job: &api.Job{Id: 1, Revision: 9}}}
		}
		return response, nil
	}
	refuses := func(uint64) (*api.WatchJobsResponse, error) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "no")
	}
	runsAhead := func(uint64) (*api.WatchJobsResponse, error) {
		return &api.WatchJobsResponse{Revision: 1 << 60, Synced: true}, nil
	}
	errTold := errors.New("told")
	watch := func(first, others func(uint64) (*api.WatchJobsResponse, error)) error {
		c := clientOf(t, &answering{serve: first}, &answering{serve: others}, &answering{serve: others})
		c.quorum = 2
		c.Pool.SetHome(0)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		return c.Watch(ctx, new(api.WatchJobsRequest), func(response *api.WatchJobsResponse) error {
			if len(response.Updates) > 0 {
				return errTold
			}
			return nil
		})
	}
	if err := watch(refuses, honest); err != errTold {
		t.Errorf("after one refusal: %v", err)
	}
	if err := watch(runsAhead, honest); err != errTold {
		t.Errorf("after a false revision: %v", err)
	}
	if err := watch(refuses, refuses); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("when all refuse: %v", err)
	}
}

func TestAPacedWatchPausesOnlyWhereItCanResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica := scriptedClient(func(ctx context.Context, watch int32, send func(*api.WatchJobsResponse)) {
			for _, revision := range []int32{watch, watch, watch + 1, 99} {
				send(&api.WatchJobsResponse{Revision: uint64(revision)})
			}
			<-ctx.Done()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		var got []uint64
		handle := func(response *api.WatchJobsResponse) error {
			got = append(got, response.Revision)
			return nil
		}
		c.WatchPaced(ctx, &api.WatchJobsRequest{AfterRevision: 1}, handle, func() <-chan struct{} {
			read := make(chan struct{})
			time.AfterFunc(time.Minute, func() { close(read) })
			return read
		})
		synctest.Wait()
		if want := []uint64{1, 1, 2, 2, 2, 3}; !slices.Equal(got, want) || replica.probes.Load() > 0 {
			t.Errorf("it showed %v, want %v, and sent %d probes", got, want, replica.probes.Load())
		}
	})
}

// An entry replica has ended five polls at revision 9, and sends one in each response.
type entry struct {
	fake
	streams atomic.Int32
}

func (s *entry) WatchJobs(_ context.Context, request *api.WatchJobsRequest, stream *connect.ServerStream[api.WatchJobsResponse]) error {
	s.streams.Add(1)
	for id := request.AfterPart.LastIDAfter(request.AfterRevision) + 1; id <= 5; id++ {
		updates := []*api.WatchJobsResponse_Update{{Job: &api.Job{Id: id, Revision: 9}}}
		stream.Send(&api.WatchJobsResponse{Updates: updates, Revision: 8, Part: &api.WatchPart{Revision: 9, LastId: id}})
	}
	return stream.Send(&api.WatchJobsResponse{Revision: 9, Synced: true})
}

func TestAPacedWatchPausesAndResumesWithinAnEntry(t *testing.T) {
	var got []uint64
	replica, errSynced, read := new(entry), errors.New("synced"), make(chan struct{})
	close(read)
	handle := func(response *api.WatchJobsResponse) error {
		if response.Synced {
			return errSynced
		}
		got = append(got, response.Updates[0].Job.Id)
		return nil
	}
	err := clientOf(t, replica).WatchPaced(t.Context(), &api.WatchJobsRequest{AfterRevision: 1}, handle, func() <-chan struct{} { return read })
	if err != errSynced || !slices.Equal(got, []uint64{1, 2, 3, 4, 5}) || replica.streams.Load() < 6 {
		t.Errorf("it showed %v in %d streams, and ended with %v", got, replica.streams.Load(), err)
	}
}

// A gateway has 96 MiB for all its watches.
func TestANewWatchDoesNotHoldAllThatItBeginsWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int32
		c, _ := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
			for ctx.Err() == nil {
				updates := []*api.WatchJobsResponse_Update{{Job: &api.Job{Id: uint64(sent.Add(1)), Revision: 9}, Total: make([]byte, 1<<20)}}
				send(&api.WatchJobsResponse{Updates: updates, Synced: sent.Load() > 100})
			}
		})
		first := func(*api.WatchJobsResponse) error { return io.EOF }
		c.WatchPaced(t.Context(), new(api.WatchJobsRequest), first, func() <-chan struct{} { return nil })
		synctest.Wait()
		if sent.Load() > 96 {
			t.Errorf("it held %d MiB before it showed any", sent.Load())
		}
	})
}

// A reset from a copy that has every leaf can still take the revision back, since idle entries have none.
func TestAWatchGetsTheEndOfItsPollsAcrossAReset(t *testing.T) {
	var wasReset atomic.Bool
	serve := func(after uint64) (*api.WatchJobsResponse, error) {
		job, revision := &api.Job{Id: 1, Revision: 50, Stage: api.Stage_STAGE_VOTING}, uint64(300)
		if wasReset.Swap(true) {
			job, revision = &api.Job{Id: 1, Revision: 101, Stage: api.Stage_STAGE_FAILED}, 140
		}
		response := &api.WatchJobsResponse{Revision: revision, Synced: true}
		if after < job.Revision && (after > 0 || !job.Stage.Final()) {
			response.Updates = []*api.WatchJobsResponse_Update{{Job: job}}
		}
		return response, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := clientOf(t, &answering{serve: serve}).WatchPaced(ctx, new(api.WatchJobsRequest), func(response *api.WatchJobsResponse) error {
		if len(response.Updates) > 0 && response.Updates[0].Job.Stage.Final() {
			return io.EOF
		}
		return nil
	}, func() <-chan struct{} { return nil })
	if err != io.EOF {
		t.Errorf("it never showed the poll's end: %v", err)
	}
}

// Only a route dials an address that it is told of.
func TestAWatcherOfGatewaysFollowsNoAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, gateway := scriptedClient(func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
			for sleep.For(ctx, time.Second) == nil {
				send(&api.WatchJobsResponse{Synced: true, Addresses: slices.Repeat([]string{"127.0.0.1:1"}, len(network.Replicas))})
			}
		})
		c := ViaGateways(network, []string{"http://gateway"}, &http.Client{Transport: gateway})
		watchFor(t, c, time.Minute, new(api.WatchJobsRequest))
		if len(c.routes) > 0 || gateway.watches.Load() != 1 {
			t.Errorf("it has %d routes, and began %d streams", len(c.routes), gateway.watches.Load())
		}
	})
}

// A first response of 200 KB takes 10 s at the slow rate. A replica that stops in it is left all the same.
func TestAWatchStaysWhileItsBeginningComesSlowly(t *testing.T) {
	for _, test := range []struct {
		name           string
		bytesPerSecond int
		stops          bool
		leftWithin     time.Duration
	}{
		{"a slow link", 20_000, false, 0},
		{"a slow link, and a replica that stops", 20_000, true, 16 * time.Second},
		{"a fast link, and a replica that stops", 20_000_000, true, 3100 * time.Millisecond},
		{"a crawl with no end", 2000, false, longestCrawl + 5*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			replica := scripted{watches: new(atomic.Int32), probes: new(atomic.Int32)}
			replica.play = func(ctx context.Context, _ int32, send func(*api.WatchJobsResponse)) {
				send(&api.WatchJobsResponse{Updates: []*api.WatchJobsResponse_Update{{Total: make([]byte, 200_000)}}})
				if test.bytesPerSecond == 2000 {
					send(&api.WatchJobsResponse{Updates: []*api.WatchJobsResponse_Update{{Total: make([]byte, 200_000)}}})
				}
				for !test.stops && sleep.For(ctx, time.Second) == nil {
					send(&api.WatchJobsResponse{Revision: 1, Synced: true})
				}
				<-ctx.Done()
			}
			link := &http.Client{Transport: slowlink.New(test.bytesPerSecond, replica)}
			c := new(Client).connect(network, []hedge.Server{{URL: "http://replica", Client: link}}, time.Second)
			watchFor(t, c, cmp.Or(test.leftWithin, time.Minute), new(api.WatchJobsRequest))
			if left := replica.watches.Load() > 1; left != (test.leftWithin > 0) {
				t.Errorf("%s: it began %d streams", test.name, replica.watches.Load())
			}
		})
	}
}
