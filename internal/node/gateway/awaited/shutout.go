package awaited

import "github.com/quorumglass/quorumglass/api"

// These voters came in time and are lost, though the gateway never gave them up. Each must still put a warning on the result.

// lateMisses has when the first of some voters came, and when the last was refused.
type lateMisses struct{ firstMs, lastMs int64 }

func (m *lateMisses) note(cameMs, nowMs int64) {
	if m.lastMs == 0 || cameMs < m.firstMs {
		m.firstMs = cameMs
	}
	m.lastMs = nowMs
}

// Replaced takes the generations that a roll gave some voter numbers at some time. If that was after a poll's close,
// a timely voter with an earlier pass can neither be counted nor vote again.
func (c *Core) Replaced(id uint64, generations []*api.Generation, atMs int64) {
	p := c.polls[id]
	if p == nil || !p.known || atMs < p.ClosesMs {
		return
	}
	latest := map[uint32]uint32{}
	for _, g := range generations {
		latest[g.Serial] = g.Generation
	}
	for _, voters := range p.voters {
		for _, v := range voters {
			if v.Generation < latest[v.Serial] && c.Standing(v.Voter, v.firstMs) == Timely {
				p.missedMs = max(p.missedMs, atMs)
				c.file(p)
			}
		}
	}
}
