package awaited

// What one run hands to the next: the voters whom it has given up. A seal warns of a restart only in its last minute.

import "github.com/quorumglass/quorumglass/internal/protocol/intake"

// mostRecollected bounds the voters whom a recollection names. The rest are only counted, and so warn even if they come back.
const mostRecollected = 1 << 14

// A Recollection has the voters who are given up, by poll.
type Recollection map[uint64]Leavers

// Leavers are one poll's.
type Leavers struct {
	Named   []Leaver `json:"named,omitempty"`
	Unnamed int      `json:"unnamed,omitempty"`
}

// A Leaver had a ticket, and fell silent.
type Leaver struct {
	Serial     uint32 `json:"serial"`
	Turn       uint32 `json:"turn,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
}

// Revision changes whenever [Core.Recollection] may have.
func (c *Core) Revision() int { return c.revision }

// Recollection returns what [Config.Recollection] should be, if this run ended now.
func (c *Core) Recollection() Recollection {
	all, room := Recollection{}, mostRecollected
	for id, p := range c.polls {
		count := len(p.gone) + p.counts[givenUp]
		if count+p.unnamed == 0 || p.Ended {
			continue
		}
		// Each poll has a few places however full the others are.
		named := p.leavers(min(count, max(room, leastGone)))
		all[id], room = Leavers{named, p.unnamed + count - len(named)}, room-len(named)
	}
	return all
}

func (p *poll) leavers(count int) (named []Leaver) {
	for key, generation := range p.gone {
		if len(named) == count {
			break
		}
		named = append(named, Leaver{key.serial, key.turn, generation})
	}
	for _, voters := range p.voters {
		if len(named) == count {
			break
		}
		for _, v := range voters {
			if v.state == givenUp && len(named) < count {
				named = append(named, Leaver{v.Serial, v.Turn, v.Generation})
			}
		}
	}
	return named
}

// recollect gives a poll the last run's leavers. Any of them may have been counted since, so the ledger is asked.
func (c *Core) recollect(p *poll) {
	leavers := c.cfg.Recollection[p.id]
	delete(c.cfg.Recollection, p.id)
	if p.Ended {
		return
	}
	p.unnamed += leavers.Unnamed
	for _, l := range leavers.Named {
		key := turn{l.Serial, l.Turn}
		if _, isGone := p.gone[key]; !isGone && !p.taken.Has(l.Serial, l.Turn) {
			p.gone[key], c.gone = l.Generation, c.gone+1
			c.unchecked[Voter{Poll: p.id, Serial: l.Serial, Turn: l.Turn, Generation: l.Generation}] = struct{}{}
		}
	}
}

// checkRecollected asks about those leavers every W, until each has had an answer.
func (c *Core) checkRecollected() {
	if len(c.unchecked) == 0 || c.worked < c.checksAt {
		return
	}
	c.checksAt = c.worked + intake.W
	for who := range c.unchecked {
		if p := c.polls[who.Poll]; p == nil || c.IsDecided(who) {
			delete(c.unchecked, who)
		} else {
			c.cfg.Ask(who)
		}
	}
}
