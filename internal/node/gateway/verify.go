package gateway

import (
	"bytes"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// maxGroup is also the most unchecked ballots that can be kept waiting in a lane.
	maxGroup = 16
	// groupLead is how long before its batch is due a group is verified.
	groupLead = 30 * time.Millisecond
)

// A group is ballots that are verified in one go. They would wait for the same
// batch anyway, and together they share a signature check and warm caches.
type group struct {
	ballots  [][]byte
	verdicts []ballot.Verdict
	done     chan struct{} // closed once there are verdicts
}

// verify is [ballot.Poll.Verify], in time for the lane's next batch. It waits
// even if the voter hangs up, so that the ballot goes on counting as held.
func (l *lane) verify(serial uint32, data []byte) (*ballot.Ballot, error) {
	if verified := l.pendingCopy(serial, data); verified != nil {
		return verified, nil
	}
	g, place, ripe := l.join(data)
	if ripe {
		l.verifyGroup(g)
	}
	<-g.done
	return g.verdicts[place].Ballot, records.Refusal(g.verdicts[place].Err)
}

// pendingCopy finds the very same bytes among the ballots on their way. In an outage
// every voter sends again and again, and each would cost another proof's check.
func (l *lane) pendingCopy(serial uint32, data []byte) *ballot.Ballot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e := l.pending[serial]; e != nil && bytes.Equal(e.data, data) {
		return e.Ballot
	}
	return nil
}

// join adds a ballot to the lane's open group. If that makes the group ripe,
// the caller must verify it.
func (l *lane) join(data []byte) (g *group, place int, ripe bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.group == nil {
		l.group = &group{done: make(chan struct{})}
	}
	g, place = l.group, len(l.group.ballots)
	g.ballots = append(g.ballots, data)
	wait := l.untilRipe()
	if ripe = wait <= 0 || len(g.ballots) == maxGroup; ripe {
		l.group = nil
	} else if place == 0 {
		time.AfterFunc(wait, func() { l.verifyIfOpen(g) })
	}
	return g, place, ripe
}

// untilRipe does not count on the longer waits of a lane with many batches in
// flight, which may end at any moment. It needs l.mu held.
func (l *lane) untilRipe() time.Duration {
	return min(l.untilDue(), maxSpacing, l.untilHurried()) - groupLead
}

func (l *lane) verifyIfOpen(g *group) {
	l.mu.Lock()
	open := l.group == g
	if open {
		l.group = nil
	}
	l.mu.Unlock()
	if open {
		l.verifyGroup(g)
	}
}

func (l *lane) verifyGroup(g *group) {
	l.gateway.verifying.wait() // behind no more than the ballots that may be held
	g.verdicts = l.poll.VerifyEach(g.ballots)
	l.gateway.verifying.release()
	close(g.done)
}
