package line

// How many places there should be. Too few leave processors idle. Too many keep each poll so long that its
// members send copies and its spares join in. Only the time that polls take shows which it is.

import (
	"cmp"
	"time"
)

const (
	// A poll has met a queue if it took a quarter and slack more than is usual. Within ample it may take half as long again, since
	// machines that are three quarters busy add that much. At brisk, members begin to send copies.
	slack, ample, brisk = 50 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second
	// starvedPace is what a poll may take on processors that are far too few. No timer of a member's runs out in it.
	starvedPace = time.Second
	// The line keeps to leastPlaces, or its first places if those are fewer, until polls take brisk.
	narrowest, leastPlaces, mostPlaces = 2, 100, 1024
	// witnesses is how many polls it takes to tell what a narrowing has done.
	witnesses = 8
)

// A pace follows one rush. The places double with each round of polls that have met no queue, and at least halve with each that has.
type pace struct {
	first, places float64
	// left counts the places that polls have ended in.
	left float64
	// The usual time is at first that of the first round, or until that has ended, of its quickest poll.
	polls                  int
	quickest, total, usual time.Duration
	// unqueued is how long polls took when fewer places did not quicken them. They wait for something else, such as a spare or a disk.
	unqueued time.Duration
	// starved is set once polls take brisk at the floor. It is a guess, until fewer places have quickened them and so proved it.
	starved, proved bool
	trial           trial
}

// A trial compares the polls that were called with some number of places, and with half as many.
type trial struct {
	places       float64
	wide, narrow mean
}

// A mean is of the latest few times.
type mean struct {
	count int
	time  time.Duration
}

func (m *mean) add(took time.Duration) {
	m.count++
	m.time += (took - m.time) / time.Duration(min(m.count, witnesses))
}

func newPace(first float64) pace { return pace{first: first, places: first} }

func (p *pace) floor() float64 { return min(leastPlaces, p.first) }

func withRoom(usual time.Duration) time.Duration { return usual + usual/4 + slack }

// allowed returns how long a poll may take without having met a queue.
func (p *pace) allowed(busy bool) time.Duration {
	allowed := max(withRoom(p.usual), min(p.usual*3/2, ample))
	if busy {
		return min(allowed, brisk)
	}
	return min(allowed, max(brisk, min(withRoom(p.unqueued), Patience)))
}

// learn takes the time of a poll that was called when there were so many places.
func (p *pace) learn(took time.Duration, places float64) {
	switch {
	case p.polls < int(p.first):
		p.polls, p.total, p.quickest = p.polls+1, p.total+took, min(cmp.Or(p.quickest, took), took)
		if p.usual = p.quickest; p.polls == int(p.first) {
			p.usual = p.total / time.Duration(p.polls)
		}
	case places <= p.floor(): // it gets no quicker, so a box or the leader has died since, or the like
		p.usual += (took - p.usual) / witnesses
	}
	if places <= narrowest && p.starved { // no trial is left to make
		p.unqueued = took
	}
	t := &p.trial
	switch {
	case places > t.places:
		t.places, t.narrow = places, mean{}
		fallthrough
	case places > t.places*3/4:
		t.wide.add(took)
	case places <= t.places/2+1:
		if t.narrow.add(took); t.narrow.count >= min(witnesses, int(t.places/2)) {
			p.endTrial(places)
		}
	}
}

func (p *pace) endTrial(places float64) {
	t := p.trial
	p.trial, p.unqueued = trial{places: places, wide: t.narrow}, 0
	if t.narrow.time <= t.wide.time*3/4 { // half of the places should take half of the time
		p.proved = p.starved
		return
	}
	p.places, p.usual, p.unqueued = max(p.places, t.places), t.narrow.time, t.narrow.time
	if !p.proved || withRoom(p.unqueued) > Patience {
		p.places, p.starved, p.proved = max(p.places, p.floor()), false, false
	}
}

// farPace is how long polls may take where the boxes are far apart. Batches, a poll's slowest member and a busy host
// add to each round trip, so no poll's time there tells a short queue from none, and a line that waited for quick polls
// would leave every machine idle. It is half as much again as such a poll takes, but leaves no more than brisk for the
// part that members time, which begins some round trips after the call and ends some before the box hears of it.
func farPace(roundTrip time.Duration) time.Duration {
	const tripsInAll, tripsUntimed = 32, 8
	return min(tripsInAll*roundTrip, brisk+tripsUntimed*roundTrip)
}

// openWide has a far line reach its width in few rounds, since each takes seconds. It is for a poll that is too quick to have met a queue.
// After the first rounds the line knows its rate, and needs no such guess.
func (p *pace) openWide(took, far time.Duration) (opened bool) {
	const width = 3 // times the first places
	if opened = !p.starved && took < far*2/3 && max(p.places, p.left) < width*p.first; opened {
		p.places += 2
	}
	return opened
}

// adjust changes the places for one poll that has ended while others wait. It was called when there were so many.
func (p *pace) adjust(took time.Duration, places float64, allowed, far time.Duration) {
	p.starved = p.starved || (p.places <= p.floor() && took >= max(allowed, brisk, far, p.unqueued*3/2))
	change, least := -0.5, p.floor()
	switch {
	case p.starved: // after a round, the places are those that would have taken aim
		aim := max(starvedPace, far, withRoom(p.unqueued))
		if p.proved { // no trial needs it to be narrower, and more polls share each batch
			aim = max(aim, ample)
		}
		change, least = min(float64(aim)/float64(took+1)-1, 1), narrowest
	case p.openWide(took, far):
		return
	case far >= allowed: // polls were ending at this rate, and the line has room for as many as end in that time
		perSecond := places / (took + 1).Seconds()
		change = min(max((perSecond*far.Seconds()-p.places)/witnesses, -1), 1)
	case took < allowed:
		change = 1
	}
	p.places = min(max(p.places+change, least), mostPlaces)
}
