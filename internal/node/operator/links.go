package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// closingFrom is how long before a close a member starts to ping the poll's gateways.
const closingFrom = time.Minute

// ownGatewaysRoom is for the calls of all polls' own gateways together, since anybody can bring more of those.
const ownGatewaysRoom = 256 << 20

// links decides which gateways this operator keeps a stream to: all those of its
// open polls and, while it keeps any pieces, two of the network's.
type links struct {
	*node
	dialer *stream.Dialer
	wake   chan struct{}
	budget *stream.Budget

	mu      sync.Mutex
	network []*api.Gateway // in this operator's order
	polls   map[uint64]linkedPoll
	keeping bool
	running map[endpoint]*link
}

// A linkedPoll is one that this operator sits on and that is not final.
type linkedPoll struct {
	gateways []*api.Gateway
	closesMs int64
	sealed   bool
}

// An endpoint has the address too, so that one request cannot redirect another's gateway.
type endpoint struct{ key, address string }

func endpointOf(gateway *api.Gateway) endpoint { return endpoint{string(gateway.Key), gateway.Address} }

type link struct {
	*stream.Link
	stop func()
	// failing is what the log last said of it.
	failing bool
	pulse   stream.Pulse
}

func newLinks(n *node) *links {
	proxy := n.config.Proxy
	if n.config.DirectToGateways {
		proxy = nil
	}
	dialer := stream.NewDialer(n.identity, proxy, n.config.Genesis.AllowPrivate)
	dialer.Network = n.config.Network
	return &links{
		node:    n,
		dialer:  dialer,
		network: stream.Rank(n.public, records.Gateways(n.config.Genesis.Gateways, nil)),
		wake:    make(chan struct{}, 1),
		budget:  stream.NewBudget(ownGatewaysRoom),
		polls:   map[uint64]linkedPoll{},
		running: map[endpoint]*link{},
	}
}

func (l *links) jobChanged(job *api.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.polls[job.Id] = linkedPoll{job.Requested.GetGateways(), job.Spec().GetClosesMs(), job.Stage > api.Stage_STAGE_VOTING}
	if job.Stage.Final() {
		delete(l.polls, job.Id)
	}
	sleep.Wake(l.wake)
}

func (l *links) setNetwork(gateways []genesis.Gateway) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.network = stream.Rank(l.public, records.Gateways(gateways, nil))
	sleep.Wake(l.wake)
}

// setKeeping says whether the operator has pieces, or should have.
func (l *links) setKeeping(keeping bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keeping != keeping {
		l.keeping = keeping
		sleep.Wake(l.wake)
	}
}

// mayCertify refuses a batch that does not come from a gateway of an open poll.
// It asks nothing of the ledger, so one gateway's batches cannot delay another's.
func (l *links) mayCertify(job uint64, gateway []byte) (place int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	poll, open := l.polls[job]
	place = records.GatewayIndex(poll.gateways, gateway)
	switch {
	case !open:
		return 0, api.Refuse(api.Reason_REASON_NOT_FOUND, "this operator knows of no seat on an open poll %d", job)
	case place < 0:
		return 0, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this is not one of the gateways of poll %d", job)
	case poll.sealed:
		return 0, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d takes no more ballots", job)
	}
	return place, nil
}

// homes returns the open streams to the network's gateways.
func (l *links) homes() (streams []*stream.Stream) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, gateway := range l.network {
		if link := l.running[endpointOf(gateway)]; link != nil {
			streams = append(streams, link.Stream())
		}
	}
	return slices.DeleteFunc(streams, func(s *stream.Stream) bool { return s == nil })
}

func (l *links) run(ctx context.Context, handlers stream.Handlers) error {
	var work sync.WaitGroup
	defer work.Wait()
	start := func(at endpoint) *link {
		ctx, stop := context.WithCancel(ctx)
		gateway := &api.Gateway{Key: []byte(at.key), Address: at.address}
		started := &link{Link: stream.NewLink(l.dialer, gateway, handlers, func() { sleep.Wake(l.wake) }), stop: stop}
		started.SetBudget(l.budgetOf(at))
		work.Go(func() { started.Run(ctx) })
		return started
	}
	for {
		var due <-chan time.Time
		if next := l.adjust(start); next > 0 {
			due = time.After(next)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.wake:
		case <-due:
		}
	}
}

// adjust starts and stops links, and returns how soon it must be called again, or zero.
func (l *links) adjust(start func(endpoint) *link) (next time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	needs, next := l.needs()
	for at, link := range l.running {
		if _, needed := needs[at]; !needed {
			link.stop()
			delete(l.running, at)
		}
	}
	failing := 0
	for at, need := range needs {
		if l.running[at] == nil {
			l.running[at] = start(at)
		}
		l.running[at].SetNeed(need)
		l.running[at].SetBudget(l.budgetOf(at))
		if l.report(at, l.running[at]) {
			failing++
		}
	}
	l.metrics.links.Set(float64(len(needs)))
	l.metrics.failingLinks.Set(float64(failing))
	return next
}

// budgetOf needs l.mu held. The network's gateways are few, and each has its window to itself.
func (l *links) budgetOf(at endpoint) *stream.Budget {
	if slices.ContainsFunc(l.network, func(gateway *api.Gateway) bool { return endpointOf(gateway) == at }) {
		return nil
	}
	return l.budget
}

func (l *links) needs() (needs map[endpoint]stream.Need, next time.Duration) {
	needs = map[endpoint]stream.Need{}
	// One that fails is tried still, so that the operator returns to where it is looked for first.
	answering := 0
	for _, gateway := range l.network {
		if !l.keeping || answering == stream.Homes {
			break
		}
		needs[endpointOf(gateway)] = stream.Idle
		if link := l.running[endpointOf(gateway)]; link == nil || l.answers(link) {
			answering++
		}
	}
	if l.keeping && l.hasSpareHomes() {
		next = stream.PulseEvery
	}
	for _, poll := range l.polls {
		need := stream.Closing
		if wait := l.until(poll.closesMs) - closingFrom; poll.sealed {
			need = stream.Idle // closing a stream can wait until the tally is done
		} else if wait > 0 {
			// The estimate of ledger time may be corrected meanwhile.
			need, next = stream.Open, min(cmp.Or(next, closingFrom), wait)
		}
		for _, gateway := range poll.gateways {
			needs[endpointOf(gateway)] = max(needs[endpointOf(gateway)], need)
		}
	}
	return needs, next
}

func (l *links) hasSpareHomes() bool { return len(l.network) > stream.Homes }

// answers pings a gateway only if there is another to turn to.
func (l *links) answers(link *link) bool {
	return link.Failure() == nil && !(l.hasSpareHomes() && link.pulse.Silent(link.Stream(), time.Now()))
}

// report logs a link's failure, and its recovery, once each.
func (l *links) report(at endpoint, link *link) (failing bool) {
	err := link.Failure()
	switch {
	case err != nil && !link.failing:
		l.log.Info("no stream to a gateway; trying again", "address", at.address, "why", err)
	case err == nil && link.failing:
		l.log.Info("a gateway answers again", "address", at.address)
	}
	link.failing = err != nil
	return link.failing
}
