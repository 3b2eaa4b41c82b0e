package line

import "time"

// A ballot that comes after the close is still put in line if it has a ticket, which is some
// gateway's word that it had it in time. It does not delay the release, since that gateway
// holds the poll for it. If that one has failed, the replicas heed the action Ticketed instead.

// longestUpload is how long after the close a ballot that is still on its way is waited for.
const longestUpload = time.Minute

// Ticketed says whether a closed poll has ballots with tickets, in line or on their way. It comes at each change.
type Ticketed struct {
	Poll uint64
	Any  bool
}

func (Ticketed) action() {}

// tickets is what a lane knows of them.
type tickets struct {
	// byTicket counts the live ballots that are in line only by a ticket, and expected the uploads that have shown one.
	byTicket, expected int
	// honoured has the serials that have had their turn. Without it, one ticket for a
	// ballot whose proof fails could keep a poll waiting for as long as it was sent again.
	honoured    serialSet
	anyTicketed bool
}

// Expect notes that an upload has begun with a ticket that holds, or with -1 that it is over.
func (ls *Lines) Expect(now time.Time, poll uint64, change int) {
	l := ls.lane(poll)
	l.expected += change
	ls.advance(now, l)
}

// honours reports whether a ballot that is not itself in time gets a place by its ticket.
func (l *lane) honours(b *Ballot) bool {
	return b.Ticket && !l.ended && !l.honoured.has(b.Serial)
}

// enterBy puts a ballot in line, which came in time or else has a ticket.
func (l *lane) enterBy(b *Ballot, timely bool) {
	l.enter(b)
	if !timely {
		l.honoured.add(b.Serial)
		b.byTicket = true
		l.byTicket++
	}
}

// unticket is for a ballot that leaves the line, or that turns out to have come here in time too.
func (l *lane) unticket(b *Ballot) {
	if b.byTicket {
		b.byTicket = false
		l.byTicket--
	}
}

func (l *lane) tellOfTickets(now time.Time) {
	lastUpload := l.Closes.Add(min(longestUpload, l.SealsBy.Sub(l.Closes)*3/4))
	uploading := l.expected > 0 && now.Before(lastUpload)
	if uploading {
		l.wakeAt(now, lastUpload)
	}
	if ticketed := l.closed && !l.ended && !l.givenUp && (l.byTicket > 0 || uploading); ticketed != l.anyTicketed {
		l.anyTicketed = ticketed
		l.lines.act(Ticketed{l.ID, ticketed})
	}
}

// mayRelease reports whether everybody who came to this gateway in time has been served.
func (l *lane) mayRelease() bool {
	return l.closed && l.holding == l.byTicket
}
