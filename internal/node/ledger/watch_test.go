package ledger

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/watch"
)

// A reader follows one stream, and checks that it never goes back. Like any client,
// it resumes if the replica says that it is unavailable.
type reader struct {
	*cluster
	replica int
	request *api.WatchJobsRequest
	stream  *connect.ServerStreamForClient[api.WatchJobsResponse]
	opened  time.Time
	resumed bool

	revision uint64
	synced   bool
	latest   map[uint64]*api.WatchJobsResponse_Update
}

// watch returns a reader that has had all that its stream begins with.
func (c *cluster) watch(replica int, request *api.WatchJobsRequest) *reader {
	r := c.newReader(replica, request)
	r.until(func() bool { return r.synced })
	return r
}

func (c *cluster) newReader(replica int, request *api.WatchJobsRequest) *reader {
	r := &reader{cluster: c, replica: replica, request: request, latest: map[uint64]*api.WatchJobsResponse_Update{}}
	r.open()
	return r
}

func (r *reader) open() {
	r.request.KeepaliveMs, r.opened = 200, time.Now()
	r.stream = must(r.client.WatchJobs(hedge.Pin(r.ctx, r.replica), r.request))
}

func (r *reader) until(done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); {
		if time.Now().After(deadline) {
			r.t.Fatal("the stream never brought what was awaited")
		}
		if !r.stream.Receive() {
			if api.ReasonOf(rpc.Refusal(r.stream.Err())) != api.Reason_REASON_UNAVAILABLE {
				r.t.Fatalf("the stream ended: %v", r.stream.Err())
			}
			r.request.AfterRevision = cmp.Or(r.revision, r.request.AfterRevision)
			r.synced, r.resumed = false, true
			r.open()
			continue
		}
		response := r.stream.Msg()
		if response.Revision < r.revision || r.synced && !response.Synced {
			r.t.Errorf("the stream went from revision %d to %d", r.revision, response.Revision)
		}
		for _, update := range response.Updates {
			if job := update.Job; job.Revision <= r.latest[job.Id].GetJob().GetRevision() {
				r.t.Errorf("job %d was sent again, at revision %d", job.Id, job.Revision)
			}
			r.latest[update.Job.Id] = update
		}
		r.revision, r.synced = response.Revision, response.Synced
	}
}

func (r *reader) want(what string, stages map[uint64]api.Stage) {
	r.t.Helper()
	got := map[uint64]api.Stage{}
	for id, update := range r.latest {
		got[id] = update.Job.Stage
	}
	if !maps.Equal(got, stages) {
		r.t.Errorf("%s has %v, want %v", what, got, stages)
	}
}

func TestWatchFiltersAndResuming(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(6)
	c.settle()
	// The texts are long, so that a stream's beginning takes several responses.
	spec := c.spec(time.Now().Add(time.Hour))
	spec.Questions = nil
	for range 24 {
		spec.Questions = append(spec.Questions, &api.Question{Text: strings.Repeat("?", 1000), Options: []string{"yes", "no"}, Max: 1})
	}
	old := c.request(spec)
	c.accept(old.cancel(c.treasury))
	operator := old.job.Drawn.Committee[0].Operator
	live, liveMine := c.watch(0, new(api.WatchJobsRequest)), c.watch(1, &api.WatchJobsRequest{Operator: operator})
	from := live.revision

	all, mine, open := map[uint64]api.Stage{}, map[uint64]api.Stage{}, map[uint64]api.Stage{}
	var last uint64
	for i := range 30 {
		p, stage := c.request(spec), api.Stage_STAGE_KEYGEN
		if i%2 == 0 {
			open[p.job.Id] = stage
		} else {
			c.accept(p.cancel(c.treasury))
			stage = api.Stage_STAGE_FAILED
		}
		if all[p.job.Id] = stage; p.job.MemberNumber(operator) != 0 {
			mine[p.job.Id] = stage
		}
		last = must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: p.job.Id})).Job.Revision
	}
	for _, r := range []*reader{live, liveMine} {
		r.until(func() bool { return r.revision >= last })
	}
	live.want("a live watch", all)
	liveMine.want("an operator's live watch", mine)
	c.watch(2, new(api.WatchJobsRequest)).want("a new watch", open)
	c.watch(2, &api.WatchJobsRequest{AfterRevision: from}).want("a resumed watch", all)
	c.watch(2, &api.WatchJobsRequest{AfterRevision: from, Operator: operator}).want("an operator's resumed watch", mine)
	c.watch(2, &api.WatchJobsRequest{AfterRevision: last}).want("a watch that missed nothing", nil)
	c.watch(2, &api.WatchJobsRequest{Ids: []uint64{1, 2, 2, 99}}).want("a watch by id",
		map[uint64]api.Stage{1: api.Stage_STAGE_FAILED, 2: api.Stage_STAGE_KEYGEN})
	c.watch(2, &api.WatchJobsRequest{Ids: []uint64{1, 3}, AfterRevision: from}).want("a resumed watch by id",
		map[uint64]api.Stage{3: api.Stage_STAGE_FAILED})

	for _, bad := range []*api.WatchJobsRequest{{KeepaliveMs: 1}, {Operator: []byte{1}}} {
		stream := must(c.client.WatchJobs(hedge.Pin(c.ctx, 0), bad))
		stream.Receive()
		wantRefusal(t, bad.String(), rpc.Refusal(stream.Err()), api.Reason_REASON_MALFORMED)
	}
}

func TestWatchDetailAndTotal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	c.settle()
	var p *play
	var id uint64
	var detailed, plain *reader
	// Any watch begins with whole records, so one that has been resumed shows nothing.
	for plain == nil || plain.resumed {
		p = c.request(c.spec(time.Now().Add(votingTime)))
		id = p.job.Id
		detailed, plain = c.watch(0, &api.WatchJobsRequest{Detail: true}), c.watch(0, &api.WatchJobsRequest{WithTotal: true})
		c.accept(p.dealBy(1))
		detailed.until(func() bool { return len(detailed.latest[id].Job.Dealings) == 1 })
		plain.until(func() bool { return plain.revision >= detailed.revision })
	}
	if len(plain.latest[id].Job.Dealings) != 0 {
		t.Error("a watch without detail was sent a dealing")
	}
	c.accept(p.dealBy(2))
	p.fetchKey().vote([]uint64{1, 0, 0, 0}, 1)
	detailed.until(func() bool { return detailed.latest[id].Job.Turnout.GetBallots() == 1 })

	// A watch must outlast the time limits of other requests.
	voted := time.Now()
	detailed.until(func() bool { return min(time.Since(voted), time.Since(detailed.opened)) > 8*time.Second })
	p.close()
	for _, r := range []*reader{detailed, plain} {
		r.until(func() bool { return r.latest[id].Job.Stage == api.Stage_STAGE_DECRYPTING })
	}
	late := c.watch(0, &api.WatchJobsRequest{WithTotal: true})
	if total := p.sealedTotal().Bytes(); !bytes.Equal(plain.latest[id].Total, total) || !bytes.Equal(late.latest[id].Total, total) || detailed.latest[id].Total != nil {
		t.Error("the total did not go to exactly those who asked for it")
	}
}

// After a power cut a reader once went round the replicas until one could pass a barrier.
func TestAResumedWatchWaitsForAStartingLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	c.settle()
	from := c.watch(0, new(api.WatchJobsRequest)).revision
	p := c.request(c.spec(time.Now().Add(time.Hour)))
	c.accept(p.cancel(c.treasury))
	for _, r := range c.replicas {
		r.stop()
	}

	// It waits only for a moment, which a slow machine may miss.
	var stream *connect.ServerStreamForClient[api.WatchJobsResponse]
	eventually(t, "a word from a replica that is at the gate", func() bool {
		c.replicas[0].stop()
		c.start(0)
		var err error
		stream, err = c.client.WatchJobs(hedge.Pin(c.ctx, 0), &api.WatchJobsRequest{AfterRevision: from, KeepaliveMs: 200})
		return err == nil && stream.Receive()
	})
	for more := true; more; more = stream.Receive() {
		if said := stream.Msg(); said.Synced || len(said.Updates) > 0 || said.Revision != from || said.Head != nil || said.TimeMs != 0 {
			t.Fatalf("a replica at the gate said %v", said)
		}
	}
	wantRefusal(t, "a watch whose wait was in vain", rpc.Refusal(stream.Err()), api.Reason_REASON_UNAVAILABLE)

	c.start(1)
	c.start(2)
	c.settle()
	c.watch(0, &api.WatchJobsRequest{AfterRevision: from}).want("a resumed watch", map[uint64]api.Stage{p.job.Id: api.Stage_STAGE_FAILED})
}

func TestAWatchResumedBeyondTheLogStillGetsNews(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	c.settle()
	var r *reader
	untilAvailable(func() error {
		r = c.newReader(0, &api.WatchJobsRequest{AfterRevision: 1 << 60})
		for r.stream.Receive() && !r.stream.Msg().Synced {
		}
		return rpc.Refusal(r.stream.Err())
	})
	r.revision = r.stream.Msg().Revision
	id := c.request(c.spec(time.Now().Add(time.Hour))).job.Id
	r.until(func() bool { return r.latest[id] != nil })
}

// Until it notices, such a replica sends news. It must not say that there is no more.
func TestAResumedWatchIsNotSyncedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	c.settle()
	from := c.watch(0, new(api.WatchJobsRequest)).revision
	c.replicas[1].stop()
	c.replicas[2].stop()
	stream := must(c.client.WatchJobs(hedge.Pin(c.ctx, 0), &api.WatchJobsRequest{AfterRevision: from, KeepaliveMs: 200}))
	for stream.Receive() {
		if stream.Msg().Synced {
			t.Fatalf("a replica that is alone said %v", stream.Msg())
		}
	}
	wantRefusal(t, "a watch with no quorum", rpc.Refusal(stream.Err()), api.Reason_REASON_UNAVAILABLE)
}

// With no keepalive to speak of, every read of the disk is a slow one.
func TestASlowReplicaKeepsItsReaderAndStopsWhenThatHasLeft(t *testing.T) {
	t.Parallel()
	const polls = 5
	c := newCluster(t, 1, nil)
	c.register(3)
	var ended []uint64
	for range polls {
		p := c.request(c.spec(time.Now().Add(time.Hour)))
		c.accept(p.cancel(c.treasury))
		ended = append(ended, must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: p.job.Id})).Job.Revision)
	}
	n, _ := c.takeOver(0)
	for _, leavesAfter := range []int{2, polls} {
		var sent int
		s := &watchStream{node: n, request: &api.WatchJobsRequest{AfterRevision: 1}, sent: 1, caughtUp: true}
		s.write = func(response *api.WatchJobsResponse) error {
			sent += len(response.Updates)
			if len(response.Updates) > 1 || (sent < polls && (response.Synced || response.Revision >= ended[sent])) {
				t.Errorf("%d polls came at once, up to poll %d, at revision %d", len(response.Updates), sent, response.Revision)
			}
			if sent >= leavesAfter {
				return io.ErrClosedPipe
			}
			return nil
		}
		if err := s.follow(t.Context()); err != io.ErrClosedPipe || sent != leavesAfter || len(s.chunk) > 0 {
			t.Errorf("for a reader that left after %d polls it read %d, and ended with %v", leavesAfter, sent+len(s.chunk), err)
		}
	}
}

// Each stream breaks after two polls. They end in another order than they began in, and some stay open.
func TestAWatchThatBreaksWhileCatchingUpGetsFurtherEachTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	want := map[uint64]api.Stage{}
	for range 3 {
		spec := c.spec(time.Now().Add(time.Hour))
		first, second, open := c.request(spec), c.request(spec), c.request(spec)
		c.accept(second.cancel(c.treasury))
		c.accept(first.cancel(c.treasury))
		want[first.job.Id], want[second.job.Id], want[open.job.Id] = api.Stage_STAGE_FAILED, api.Stage_STAGE_FAILED, api.Stage_STAGE_KEYGEN
	}
	n, _ := c.takeOver(0)
	for name, ids := range map[string][]uint64{"all polls": nil, "named polls": slices.Collect(maps.Keys(want))} {
		got, after, synced := map[uint64]api.Stage{}, uint64(1), false
		for range len(want) {
			var sent int
			s := &watchStream{node: n, request: &api.WatchJobsRequest{Ids: ids}, sent: after, caughtUp: true}
			s.write = func(response *api.WatchJobsResponse) error {
				for _, update := range response.Updates {
					got[update.Job.Id] = update.Job.Stage
				}
				after, synced, sent = response.Revision, response.Synced, sent+len(response.Updates)
				if sent >= 2 || synced {
					return io.ErrClosedPipe
				}
				return nil
			}
			if err := s.follow(t.Context()); err != io.ErrClosedPipe {
				t.Fatal(err)
			}
		}
		if !synced || !maps.Equal(got, want) {
			t.Errorf("after a stream for each poll, a watch of %s has %v, want %v; synced: %v", name, got, want, synced)
		}
	}
}

// The reader's last replica put a poll off until the turn of its latest record, and the stream broke
// before that. This replica lags, so it has yet to apply that record, which only brings a new turnout.
func TestAWatchResumedAtAReplicaThatLagsGetsAPollThatWasPutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	id := c.request(c.spec(time.Now().Add(time.Hour))).job.Id
	n, stop := c.takeOver(0)
	stop() // the test publishes in its place
	hub := n.state.Hub()
	position, latest := hub.Position(), proto.CloneOf(hub.Open(id).Job)
	s := &watchStream{node: n, request: new(api.WatchJobsRequest), sent: position.Revision, keepalive: time.Second, spoke: time.Now()}
	position.Revision++
	latest.Revision, latest.Turnout = position.Revision, &api.Turnout{Ballots: 1}
	s.write = func(response *api.WatchJobsResponse) error {
		if response.Revision < latest.Revision {
			hub.Publish(position, []watch.Update{{Job: latest}})
			return nil
		}
		if len(response.Updates) == 0 {
			t.Error("the stream went past the poll, whose stage its reader never had")
		}
		return io.ErrClosedPipe
	}
	if err := s.follow(t.Context()); err != io.ErrClosedPipe {
		t.Fatal(err)
	}
}

// endTogether returns a node on which some polls have timed out in one entry, and so have one revision.
// They are five, unless the machine is too slow to request them all in time.
func endTogether(t *testing.T) (n *node, polls int) {
	c := newCluster(t, 1, nil)
	c.register(3)
	spec := c.spec(time.Now().Add(10 * time.Second))
	for range 5 {
		c.submit(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil))
	}
	eventually(t, "the polls have ended", func() bool {
		status := c.status(0)
		polls = int(status.GetJobs())
		return status.GetOpen() && status.OpenJobs == 0
	})
	n, _ = c.takeOver(0)
	return n, polls
}

// breakAfter reads a stream until it is synced or has brought so many polls, and moves the request on to where it resumes.
func breakAfter(t *testing.T, n *node, polls int, request *api.WatchJobsRequest, got map[uint64]bool) {
	s := &watchStream{node: n, request: request, sent: request.AfterRevision, part: request.AfterPart, caughtUp: true}
	s.write = func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			got[update.Job.Id] = true
		}
		request.AfterRevision, request.AfterPart = response.Revision, cmp.Or(response.Part, request.AfterPart)
		polls -= len(response.Updates)
		if polls <= 0 || response.Synced {
			return io.ErrClosedPipe
		}
		return nil
	}
	if err := s.follow(t.Context()); err != io.ErrClosedPipe {
		t.Fatal(err)
	}
}

func TestAWatchThatBreaksWithinAnEntrySkipsNoneOfItsPolls(t *testing.T) {
	t.Parallel()
	n, polls := endTogether(t)
	for name, change := range map[string]func(*api.WatchJobsRequest){
		"with its part":    func(*api.WatchJobsRequest) {},
		"as version 2.0's": func(r *api.WatchJobsRequest) { r.AfterPart = nil },
		// A gateway of version 2.0 may pass on its reader's part long after it has moved the revision.
		"with an old part": func(r *api.WatchJobsRequest) {
			r.AfterPart = &api.WatchPart{Revision: r.AfterRevision, LastId: math.MaxUint64}
		},
	} {
		got, request := map[uint64]bool{}, &api.WatchJobsRequest{AfterRevision: 1}
		breakAfter(t, n, 2, request, got)
		change(request)
		breakAfter(t, n, math.MaxInt, request, got)
		if len(got) < polls {
			t.Errorf("a reader that resumes %s has %d of %d polls", name, len(got), polls)
		}
	}
}

func TestAWatchLeavesOutThePartThatItsReaderHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	spec := c.spec(time.Now().Add(time.Hour))
	first, second := c.request(spec), c.request(spec)
	c.accept(first.cancel(c.treasury))
	c.accept(second.cancel(c.treasury))
	had := c.watch(0, &api.WatchJobsRequest{AfterRevision: 1}).latest[first.job.Id].Job
	request := &api.WatchJobsRequest{AfterRevision: had.Revision - 1, AfterPart: &api.WatchPart{Revision: had.Revision, LastId: had.Id}}
	c.watch(0, request).want("a watch after a part", map[uint64]api.Stage{second.job.Id: api.Stage_STAGE_FAILED})
}

// One poll stands for the 96 MiB at which a gateway evicts its reader.
func TestAWatchThatBreaksWithinAnEntryGetsFurther(t *testing.T) {
	t.Parallel()
	n, polls := endTogether(t)
	for _, ids := range [][]uint64{nil, {5, 4, 3, 2, 1}} {
		got, request := map[uint64]bool{}, &api.WatchJobsRequest{AfterRevision: 1, Ids: ids}
		for range 5 {
			breakAfter(t, n, 1, request, got)
		}
		if len(got) < polls {
			t.Errorf("after five streams a watch of %v has %d of %d polls", ids, len(got), polls)
		}
	}
}

func TestANewWatchThatBreaksGetsFurtherAndIsSparedTheHistory(t *testing.T) {
	t.Parallel()
	c, opened := newCluster(t, 1, nil), make(chan *node, 1)
	c.replicas[0].stop()
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	c.register(3)
	spec := c.spec(c.now().Add(time.Hour))
	spec.Questions[0].Text = strings.Repeat("?", 1000)
	first, ended := c.request(spec), c.request(spec)
	c.accept(ended.cancel(c.treasury))
	const others = 2 * watchChunk / 1000
	inParallel(t, others, 64, func(int) error {
		c.request(spec)
		return nil
	})
	endedLast := c.request(spec)
	c.accept(endedLast.cancel(c.treasury))

	n, got, request := <-opened, map[uint64]bool{}, new(api.WatchJobsRequest)
	breakAfter(t, n, 1, request, got)
	if !got[first.job.Id] || len(got) > others {
		t.Fatalf("the first response has %d polls, and the oldest: %v", len(got), got[first.job.Id])
	}
	c.accept(first.cancel(c.treasury))
	delete(got, first.job.Id)
	for range 10 {
		breakAfter(t, n, 1, request, got)
	}
	if !got[first.job.Id] || got[ended.job.Id] || got[endedLast.job.Id] || len(got) != others+1 {
		t.Errorf("it has %d of %d polls; the end of one that it had shown: %v; one that had ended before: %v", len(got), others+1, got[first.job.Id], got[endedLast.job.Id])
	}
}

// The reader's revision is of the log before a reset, from a copy that lacked some idle entries.
func TestAWatchThatResumesAcrossAResetIsToldOfThePollsThatHaveEnded(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	p := c.open()
	var reached uint64
	c.loseDataOf(func() {
		time.Sleep(3 * time.Second)
		reached = c.status(0).Revision
	})
	stopped, plan := c.planReset(false)
	for _, s := range stopped {
		must(s.Apply(plan, ceremony.Consent{}))
	}
	c.startAll()
	c.accept(p.cancel(c.treasury))
	c.watch(0, &api.WatchJobsRequest{AfterRevision: reached}).want("the resumed watch", map[uint64]api.Stage{p.job.Id: api.Stage_STAGE_FAILED})
}
