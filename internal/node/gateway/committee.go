package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	probeTimeout = 3 * time.Second
	reprobeAfter = 250 * time.Millisecond

	// A member that fails a batch goes to the back of the line for a time that
	// doubles with each failure: it may answer probes and nothing else.
	minPenalty = time.Second
	maxPenalty = 30 * time.Second

	// The bounds of how long to wait for a member before asking another as well.
	// The upper one falls to lastPatience as a batch's time runs out.
	minPatience  = 150 * time.Millisecond
	maxPatience  = 6 * time.Second
	lastPatience = 1500 * time.Millisecond
)

// A committee is what this gateway has learned of a job's members.
type committee struct {
	gateway   *gateway
	job       uint64
	threshold int
	// congestion is that of this job's batches.
	congestion congestion

	mu    sync.Mutex
	seats []*seat
	turn  int
	// typical is a moving average of how long members take to sign.
	typical time.Duration
}

type seat struct {
	number   int
	identity ed25519.PublicKey

	load int // ballots sent and not yet answered
	// A seat that is down is sent no ballots until it has answered a probe.
	down, probing bool
	probed        time.Time
	penalty       time.Duration
	penaltyEnds   time.Time
}

func newCommittee(g *gateway, job *api.Job) *committee {
	c := &committee{gateway: g, job: job.Id, threshold: int(job.Spec().Threshold), typical: minPatience}
	for i, member := range job.Drawn.Committee {
		c.seats = append(c.seats, &seat{number: i + 1, identity: member.Operator})
	}
	return c
}

// choose returns the best wanted seats that are not in skip and adds size to
// their load, or returns fewer, but never fewer than least. Among equals it
// takes turns, which spreads both the disk and the fee.
func (c *committee) choose(wanted, least, size int, skip map[*seat]bool) []*seat {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	var fit []*seat
	for i := range c.seats {
		switch s := c.seats[(c.turn+i)%len(c.seats)]; {
		case s.down && !s.probing && now.Sub(s.probed) > reprobeAfter:
			s.probing = true
			go c.probe(s)
		case !s.down && !skip[s]:
			fit = append(fit, s)
		}
	}
	if len(fit) < least {
		return nil
	}
	c.turn++
	slices.SortStableFunc(fit, func(a, b *seat) int {
		return cmp.Or(cmp.Compare(max(a.penaltyEnds.Sub(now), 0), max(b.penaltyEnds.Sub(now), 0)), a.load-b.load)
	})
	fit = fit[:min(wanted, len(fit))]
	for _, s := range fit {
		s.load += size
	}
	return fit
}

// patience follows the members' usual pace, so that neither a far committee nor
// a busy one is sent every batch n times. That pace is learned too slowly for a
// surge that fills the members' links, where more copies only make things worse.
func (c *committee) patience(left time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	patience := minPatience + 2*c.typical
	if c.congestion.present() {
		patience *= 3
	}
	return min(patience, max(left/4, lastPatience), maxPatience)
}

func (c *committee) unload(s *seat, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.load -= size
}

func (c *committee) signed(s *seat, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.typical += (took - c.typical) / 16
	s.down = false
	if time.Now().After(s.penaltyEnds) {
		s.penalty = 0
	}
}

func (c *committee) failed(s *seat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.down = true
	if now := time.Now(); now.After(s.penaltyEnds) {
		s.penalty = min(max(2*s.penalty, minPenalty), maxPenalty)
		s.penaltyEnds = now.Add(s.penalty)
	}
}

func (c *committee) probe(s *seat) {
	ctx, cancel := context.WithTimeout(c.gateway.ctx, probeTimeout)
	defer cancel()
	_, err := c.gateway.members.Certify(ctx, s.identity, c.job, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	s.down, s.probing, s.probed = s.down && err != nil, false, time.Now()
}
