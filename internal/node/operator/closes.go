package operator

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// closesFile has a line for each poll: its number, its close and its seal's last moment.
	closesFile   = "closes"
	closesFormat = "%d %d %d\n"
	// closesLead allows for a clock that is a little out, and for the pause that is under way.
	closesLead = 5 * time.Second
)

// closes remembers, across a restart, when ballots may be waiting for this member with only
// seconds left. It is only a reason to ask the ledger more often, so its file may be lost or wrong.
type closes struct {
	path string

	mu    sync.Mutex
	polls map[uint64]closing
	saved string
}

type closing struct{ closesMs, sealsByMs int64 }

func loadCloses(path string) *closes {
	text, _ := os.ReadFile(path)
	c := &closes{path: path, polls: make(map[uint64]closing), saved: string(text)}
	for line := range strings.Lines(c.saved) {
		var job uint64
		var poll closing
		_, err := fmt.Sscanf(line, closesFormat, &job, &poll.closesMs, &poll.sealsByMs)
		if err == nil && poll.sealsByMs-poll.closesMs <= records.MaxGrace.Milliseconds() {
			c.polls[job] = poll
		}
	}
	return c
}

func (c *closes) jobChanged(job *api.Job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if job.Stage > api.Stage_STAGE_VOTING {
		delete(c.polls, job.Id)
	} else {
		c.polls[job.Id] = closing{job.Spec().GetClosesMs(), records.SealsBy(job.Spec())}
	}
}

// pressing reports whether a poll is between its close and its seal's last moment.
func (c *closes) pressing(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, poll := range c.polls {
		if now.Add(closesLead).UnixMilli() >= poll.closesMs && now.Add(-closesLead).UnixMilli() <= poll.sealsByMs {
			return true
		}
	}
	return false
}

// save is for one goroutine. Like the head of the log, the file is not synced.
func (c *closes) save(now time.Time) error {
	text := c.format(now)
	if text == c.saved {
		return nil
	}
	if err := os.WriteFile(c.path, []byte(text), 0o600); err != nil {
		return err
	}
	c.saved = text
	return nil
}

// format first forgets the polls that were sealed while the member was away.
func (c *closes) format(now time.Time) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.polls, func(_ uint64, poll closing) bool { return poll.sealsByMs < now.Add(-closesLead).UnixMilli() })
	var text strings.Builder
	for _, job := range slices.Sorted(maps.Keys(c.polls)) {
		fmt.Fprintf(&text, closesFormat, job, c.polls[job].closesMs, c.polls[job].sealsByMs)
	}
	return text.String()
}

func (n *node) saveCloses() {
	if err := n.closes.save(n.ledger.Now()); err != nil {
		n.log.Warn("cannot note when this member's polls close", "error", err)
	}
}
