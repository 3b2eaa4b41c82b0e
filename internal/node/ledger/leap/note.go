package leap

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	// NoteName is that of the file in which one run tells the next what time it believed.
	NoteName = "CLOCK"
	// settingTime is how long after a boot a time service may take to set the clock.
	settingTime = 2 * Slack
)

// A Machine is what the kernel tells of its clock. It is zero if the kernel tells nothing.
type Machine struct {
	// Boot differs from one boot to the next.
	Boot string
	// Up is the time since then, with any sleep.
	Up time.Duration
	// Synchronised says that a time service keeps the clock. Setting it by hand ends that.
	Synchronised bool
}

type note struct {
	Boot     string
	BootedAt time.Time
	// HasService says that the clock was synchronised at some time in that boot.
	HasService bool
}

// Resume is [New], but goes on from the note in dir. So a leap between two runs is doubted like one within a run.
// Across a boot nothing measures the time, and a machine that had a time service waits for that.
func Resume(wall func() time.Time, machine func() Machine, dir string) *Guard {
	g := New(wall)
	g.machine, g.path = machine, filepath.Join(dir, NoteName)
	text, _ := os.ReadFile(g.path)
	switch m := machine(); {
	case json.Unmarshal(text, &g.noted) != nil || g.noted.BootedAt.IsZero():
		g.noted = note{}
	case m.Boot == "" || m.Synchronised:
	case m.Boot == g.noted.Boot:
		g.origin = g.noted.BootedAt.Add(m.Up)
	case g.noted.HasService:
		g.origin, g.awaitedUntil = g.noted.BootedAt.Add(m.Up), g.started.Add(settingTime-m.Up)
	}
	return g
}

// Note keeps the note up to date. One goroutine should call it now and then.
func (g *Guard) Note() error {
	m := g.machine()
	if m.Boot == "" || g.Check() != nil {
		return nil
	}
	g.mu.Lock()
	g.vouched = g.vouched || m.Synchronised
	bootedAt := g.origin.Add(time.Since(g.started) - m.Up)
	g.mu.Unlock()

	sameBoot := m.Boot == g.noted.Boot
	next := note{m.Boot, bootedAt, m.Synchronised || (sameBoot && g.noted.HasService)}
	if sameBoot && next.HasService == g.noted.HasService && bootedAt.Sub(g.noted.BootedAt).Abs() < time.Second {
		return nil
	}
	text, err := json.Marshal(next)
	if err == nil {
		err = durable.WriteFile(g.path, text, 0o600)
	}
	if err == nil {
		g.noted = next
	}
	return err
}
