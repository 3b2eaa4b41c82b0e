package observing

import (
	"cmp"
	"context"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

const (
	// maxPreparing bounds one shard's polls whose keys and slices, most of a megabyte
	// for each, are being fetched at once. From afar a poll takes a second, and
	// hundreds must fit between their anchors and their close.
	maxPreparing = 48
	// maxOverdue bounds the closed polls that are asked for in vain in each recheckAfterClose.
	// If thousands are late it is because the network is busy, and to ask for them all would keep it so.
	maxOverdue = 32
	// maxAhead bounds the closed polls whose proofs are awaited at once.
	maxAhead = 512
	// maxLookingUp bounds the polls that are asked for at once when the streams have missed some news.
	maxLookingUp = 256
	// observerStreams is how many gateways send the same watch. Noticing that
	// the only one had paused would take longer than a tally does.
	observerStreams = 2
)

// An Observer waits for the results of many polls at once, and has each verified
// soon after it is published. It learns of all of them from one watch, and
// fetches before a poll's close all that exists before it.
type Observer struct {
	client    *Client
	stop      context.CancelFunc
	overdue   chan struct{}
	ahead     chan struct{}
	lookingUp chan struct{}
	// needRecords has the streams bring whole records from now on. Before edition 5, only those show a poll's shares before its end.
	needRecords func()

	mu      sync.Mutex
	waiters map[uint64]map[*waiter]bool
	synced  bool
	// preparing is by shard, so that one whose boxes are down holds up no other's polls.
	preparing map[uint32]chan struct{}
	// covered is the index up to which the streams claim to have brought all the news.
	covered uint64
}

// A waiter holds what the streams have said of one job. Observer.mu guards that.
type waiter struct {
	changed chan struct{}
	said    said
}

// said is not to be believed, except for its news.
type said struct {
	job   *api.Job
	proof *api.LogProof
	total []byte
	// hinted is set if there is a new job, or if a stream of jobs has begun without it.
	hinted bool

	news []tiding
	// missed is set if there may have been more news.
	missed bool
}

// NewObserver starts an observer of the given polls, which need not exist yet, or else of all. Close it when done.
func (c *Client) NewObserver(ids ...uint64) *Observer {
	ctx, stop := context.WithCancel(context.Background())
	o := &Observer{
		client:    c,
		stop:      stop,
		preparing: map[uint32]chan struct{}{},
		overdue:   make(chan struct{}, maxOverdue),
		ahead:     make(chan struct{}, maxAhead),
		lookingUp: make(chan struct{}, maxLookingUp),
		waiters:   map[uint64]map[*waiter]bool{},
	}
	forNews, enough := context.WithCancel(ctx)
	o.watch(forNews, ids, true)
	o.needRecords = sync.OnceFunc(func() {
		enough()
		o.watch(ctx, ids, false)
	})
	return o
}

func (o *Observer) watch(ctx context.Context, ids []uint64, orNews bool) {
	c := o.client
	// Each stream has gateways of its own, or one failure would bring them together for good.
	shares := make([][]string, min(observerStreams, len(c.Peers())))
	for i, g := range c.Peers() {
		shares[i%len(shares)] = append(shares[i%len(shares)], g.URL)
	}
	for _, urls := range shares {
		request := &api.WatchJobsRequest{Ids: ids, WithTotal: true, WithProof: true, Brief: true, OrNews: orNews}
		go client.Watch(ctx, ledgerclient.ViaGateways(c.Trusted(), urls, c.HTTP()), request, o.Hear)
	}
}

// Close ends the observer's watch. Calls of Await end with their own contexts.
func (o *Observer) Close() { o.stop() }

// Await waits until a poll is final, and returns what [Client.Result] would.
// Call it early, from a goroutine for each poll: it prepares while it waits.
func (o *Observer) Await(ctx context.Context, id uint64) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := o.add(id)
	defer o.remove(id, w)
	return (&observation{observer: o, waiter: w, id: id}).run(ctx)
}

func (o *Observer) add(id uint64) *waiter {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := &waiter{changed: make(chan struct{}, 1)}
	if o.waiters[id] == nil {
		o.waiters[id] = map[*waiter]bool{}
	}
	o.waiters[id][w] = true
	return w
}

// turnsToPrepare returns a channel that has a value for each of a shard's polls that is being prepared.
func (o *Observer) turnsToPrepare(shard uint32) chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.preparing[shard] == nil {
		o.preparing[shard] = make(chan struct{}, maxPreparing)
	}
	return o.preparing[shard]
}

func (o *Observer) remove(id uint64, w *waiter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if delete(o.waiters[id], w); len(o.waiters[id]) == 0 {
		delete(o.waiters, id)
	}
}

// Hear takes a response of a watch. What it does not prove is only ever a reason to look.
func (o *Observer) Hear(response *api.WatchJobsResponse) {
	if response.GetNews() != nil {
		o.hearNews(response.News)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, update := range response.GetUpdates() {
		for w := range o.waiters[update.GetJob().GetId()] {
			if total := update.GetTotal(); len(total) > 0 {
				w.said.total = total
			}
			if w.said.job == nil || update.GetJob().GetRevision() > w.said.job.GetRevision() {
				w.said.job, w.said.hinted = update.GetJob(), true
				w.said.proof = cmp.Or(update.GetProof(), w.said.proof) // a job that is publishing may come with none
				w.wake()
			}
		}
	}
	if response.GetSynced() && !o.synced {
		// A job that ended before the stream began is not in it.
		o.synced = true
		for _, waiters := range o.waiters {
			for w := range waiters {
				w.said.hinted = true
				w.wake()
			}
		}
	}
}

func (w *waiter) wake() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

// latest returns what the streams have said of a waiter's job, if anything.
func (o *Observer) latest(w *waiter) said {
	o.mu.Lock()
	defer o.mu.Unlock()
	latest := w.said
	w.said.hinted, w.said.missed = false, false
	return latest
}
