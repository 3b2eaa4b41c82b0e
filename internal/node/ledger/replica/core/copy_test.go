package core

import (
	"testing"
	"time"
)

// A replica that was down for a rush once copied its log no faster than the rush had filled it.
func TestTheGatesChunksWidenUnlessTheyAreSlow(t *testing.T) {
	const commands = 140 // each fills a message
	for name, c := range map[string]struct {
		takes       time.Duration
		oldSource   bool
		least, most int
	}{
		"quick":                 {least: commands / maxChunkWidth, most: commands / 4},
		"slow":                  {takes: quickChunk, least: commands, most: 2 * commands},
		"from a replica of 4.0": {oldSource: true, least: commands, most: 2 * commands},
	} {
		scenario(t, 3, func(w *world) {
			late := w.follower()
			late.crash()
			for range commands {
				w.leader().step(func(n *Node) { n.Propose(append(w.judge.newCommand(w.now), make([]byte, 150)...)) })
			}
			w.run(time.Second)
			chunks := map[uint64]bool{}
			w.intercept = func(m Message) bool {
				if request := m.Control.GetLogRequest(); request != nil {
					if chunks[request.Id] = true; c.oldSource {
						request.Width = 0
					}
				}
				return false
			}
			late.syncTakes = c.takes
			late.boot()
			if !w.runUntil(3*time.Minute, late.open) || len(chunks) < c.least || len(chunks) > c.most {
				violated("%s: after %d chunks, open is %v", name, len(chunks), late.open())
			}
		})
	}
}
