package line

// A tally of acknowledged ballots comes before the ballots in line. If replicas find that an overload
// leaves too little time for both, they press for a poll's release. That shuts out whoever is
// in line, so a gateway gives way only if it is short of processors and its lines would not drain.

import (
	"slices"
	"time"
)

// pressLife is for how long a replica's word counts.
const pressLife = 2 * time.Second

// Press takes the polls that a replica wants released. It takes the word of [Config.Witnesses] different ones.
func (ls *Lines) Press(now time.Time, replica int, polls []uint64) {
	if len(polls) == 0 || !ls.holdsBack() {
		return
	}
	behind := 0
	for _, l := range ls.lanes {
		if l.isBehind() {
			behind++
		}
	}
	for _, id := range polls {
		at, open := ls.find(id)
		if !open || !ls.lanes[at].isBehind() {
			continue
		}
		l := ls.lanes[at]
		if l.pressedBy(now, replica) >= ls.config.Witnesses && l.batchesToCome(now) < behind {
			l.released, l.givenUp = true, true
			ls.act(Release{Poll: id, TurnedAway: l.shutOut(), Left: uint32(l.holding)})
			ls.advance(now, l)
		}
	}
}

type press struct {
	replica int
	at      time.Time
}

// pressedBy notes a replica's word, and returns how many have lately said the same.
func (l *lane) pressedBy(now time.Time, replica int) int {
	l.presses = slices.DeleteFunc(l.presses, func(p press) bool { return p.replica == replica || now.Sub(p.at) >= pressLife })
	l.presses = append(l.presses, press{replica, now})
	return len(l.presses)
}

// isBehind reports whether a poll is held by ballots that wait for this gateway's processors, and not only for members or the ledger.
func (l *lane) isBehind() bool {
	if !l.closed || l.released || l.ended || l.mayRelease() {
		return false
	}
	return !l.dueSince.IsZero() || slices.ContainsFunc(l.copies, func(b *Ballot) bool { return b.state == standby })
}

// batchesToCome is how many more batches all closed polls will have by this one's last seal, at their pace since its close.
func (l *lane) batchesToCome(now time.Time) int {
	made := time.Duration(l.lines.closedTurns - l.turnsAtClose)
	return int(made * l.SealsBy.Sub(now) / max(now.Sub(l.Closes), pause))
}
