package line

// "In line" is a promise, so a place in line is never taken back, and polls that stand still can use
// up any number of them. A voter whom other polls keep out of the line therefore waits in the lobby.
// There a ballot is served, and holds its poll, just as in line. But its voter is promised nothing, so it
// can be turned out again. Whoever keeps ballots waiting thus only loses room to those whose ballots move.

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Abandon says that a prepared batch is no longer wanted. Its calls should be ended, to free its ballots' memory.
type Abandon struct{ Batch *Batch }

func (Abandon) action() {}

// A lobby counts the ballots that wait there, and lists the lanes that have any.
type lobby struct {
	ballots int
	lanes   []*lane
}

// lobbySize is the line's free places, but never under an eighth of them all.
func (ls *Lines) lobbySize() int { return max(ls.config.Capacity-ls.places, ls.leastLobby()) }

func (ls *Lines) leastLobby() int { return max(ls.config.Capacity/8, 1) }

// keptOutByOthers reports whether the poll would have a place for one more, if it had the line to itself.
func (l *lane) keptOutByOthers() bool {
	places := l.lines.config.Capacity
	if l.mayStall {
		places /= 2
	}
	return 2*l.waiting < places
}

// hasLobbyRoom reports whether a fresh ballot can wait in the lobby, if need be in another poll's room.
// One that is turned out may have used up some of its members' room, so its voter gets only one such try.
func (l *lane) hasLobbyRoom(now time.Time, b *Ballot) bool {
	ls := l.lines
	if !l.keptOutByOthers() || l.wasted[b.Serial] > 0 {
		return false
	}
	return ls.lobby.ballots < ls.lobbySize() || l.whoGivesWay(now) != nil
}

// whoGivesWay returns the lane that must make room for this one in a full lobby, if any. What is beyond the sure
// shares goes to those that have waited least, and among those that are alike, to the shorter.
func (l *lane) whoGivesWay(now time.Time) *lane {
	ls := l.lines
	stillest := ls.stillestInLobby()
	own, since := len(l.lobby), now
	if own > 0 {
		since = l.lobbySince
	}
	if since.Sub(stillest.lobbySince) >= slow {
		return stillest
	}
	longest := ls.longestInLobby()
	if own < ls.sureOfLobby() || (own+1 < len(longest.lobby) && longest.lobbySince.Sub(since) < slow) {
		return longest
	}
	return nil
}

// sureOfLobby is half an even share.
func (ls *Lines) sureOfLobby() int { return ls.lobbySize() / (2 * (len(ls.lobby.lanes) + 1)) }

// stillestInLobby returns the lane that has waited longest, of those that have more than they are sure of.
// A full lobby always has one.
func (ls *Lines) stillestInLobby() (stillest *lane) {
	sure := ls.sureOfLobby()
	for _, l := range ls.lobby.lanes {
		if len(l.lobby) > sure && (stillest == nil || l.lobbySince.Before(stillest.lobbySince)) {
			stillest = l
		}
	}
	return stillest
}

func (ls *Lines) longestInLobby() *lane {
	return slices.MaxFunc(ls.lobby.lanes, func(a, b *lane) int { return len(a.lobby) - len(b.lobby) })
}

// makeLobbyRoom is for a ballot that has been given a place, in the lobby or in the line, and is about to take it.
func (l *lane) makeLobbyRoom(now time.Time, b *Ballot) {
	ls := l.lines
	var loser *lane
	switch {
	case ls.lobby.ballots < ls.lobbySize() || b.reserved:
		return
	case b.inLobby:
		loser = l.whoGivesWay(now)
	case ls.lobbySize() > ls.leastLobby():
		loser = ls.stillestInLobby() // the line takes back a place that it had lent
	default:
		return
	}
	loser.turnOutNewest(now)
	loser.advance(now)
	ls.wakeAt(loser.wake)
}

// turnOutNewest takes a batch's ballots all together, or the rest would be checked and stored again for each.
func (l *lane) turnOutNewest(now time.Time) {
	out := []*Ballot{l.lobby[len(l.lobby)-1]}
	at := slices.IndexFunc(l.batches, func(b *Batch) bool { return slices.Contains(b.Ballots, out[0]) })
	if at >= 0 {
		out = l.batches[at].Ballots
	}
	if at >= 0 && l.batches[at].stage != preparing {
		l.lines.act(Abandon{l.batches[at]})
	}
	if len(out) == 1 && out[0].offered {
		l.wasted[out[0].Serial]++
	}
	for _, b := range out {
		l.turnOut(now, b)
	}
}

// turnOut leaves a ballot's voter as one who found the line full.
func (l *lane) turnOut(now time.Time, b *Ballot) {
	if b.Answered() {
		return
	}
	if b.byTicket {
		l.honoured.remove(b.Serial)
	} else if b.live() {
		l.mark(now, b)
	}
	l.answer(b, nil, l.lineIsFull())
	if !slices.ContainsFunc(l.places[b.Serial], (*Ballot).live) {
		l.came.remove(b.Serial)
	}
	l.turnAway(b.Serial)
	// These lists are otherwise tidied only as they move, and would keep the ballot in memory.
	l.ballots, l.queue, l.copies, l.asked = without(l.ballots, b), without(l.queue, b), without(l.copies, b), without(l.asked, b)
}

func (l *lane) lineIsFull() error {
	return api.Refuse(api.Reason_REASON_OVERLOADED, "this gateway's line for poll %d is full; try another gateway, or again in 1 s", l.ID)
}

// countInLobby adds a ballot to the lobby, or with -1 takes it off.
func (l *lane) countInLobby(b *Ballot, change int) {
	all := &l.lines.lobby
	all.ballots += change
	if change > 0 && len(l.lobby) == 0 {
		all.lanes = append(all.lanes, l)
	}
	if change > 0 {
		l.lobby = append(l.lobby, b)
	} else {
		l.lobby = without(l.lobby, b)
	}
	if len(l.lobby) == 0 {
		all.lanes = without(all.lanes, l)
		return
	}
	l.lobbySince = l.lobby[0].arrived
}

// without takes an item out of a list, if it is there. That is quickest for the last.
func without[T comparable](list []T, item T) []T {
	at := len(list) - 1
	if at < 0 || list[at] != item {
		at = slices.Index(list, item)
	}
	if at < 0 {
		return list
	}
	return slices.Delete(list, at, at+1)
}
