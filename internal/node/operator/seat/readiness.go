package seat

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// noteDoublings bounds the pause between notes that have not freed a key, at some hours.
const noteDoublings = 10

// preparingPause is the least for which a swamped ledger puts off the preparing of a share.
const preparingPause = 5 * time.Second

// slowPreparing is some fifty times what the preparing of a usual share takes with a processor to itself.
const slowPreparing = time.Second

// A readiness is what a member of a poll of version 3 remembers between the key and the total.
type readiness struct {
	// at is when to prepare a share for the present close, or zero if that is not settled yet.
	at time.Time
	// begun means that a prepared share may be in memory.
	begun bool
	// notes is how many a replica has accepted, and noteAt is when the next may go.
	notes  int
	noteAt time.Time
}

// whileVoting stores the opening at once, so that a share needs nothing more from the ledger than
// the total. The ledger hears of that only if the poll outlasts its epoch, which few do.
func (s *Seat) whileVoting() Kind {
	secrets, r := s.config.Secrets(s.proved), &s.round.readiness
	switch wanted := s.shouldBePrepared(); {
	case !secrets.Opening:
		return Keep
	case r.begun && !wanted:
		s.round.done[Prepare] = false
		return Discard
	case secrets.EpochOver && secrets.Key && s.reached(r.noteAt):
		return NoteStored
	case wanted:
		r.begun = true
		return s.once(Prepare)
	}
	return 0
}

// shouldBePrepared is true only of those who will give a share unasked, and only
// near the close, since each holds megabytes. Polls that close together spread out.
func (s *Seat) shouldBePrepared() bool {
	r := &s.round.readiness
	if r.at.IsZero() {
		lead := records.PreparingLead(s.proved)
		r.at = s.deadline().Add(s.upTo(lead*3/4) - lead)
	}
	rank := records.WorkingRank(s.proved, s.heard, s.member)
	if rank >= s.firstToGo() {
		return false
	}
	// From the close, the processors are left to the polls whose turn it is. This one's may never come.
	if !s.round.done[Prepare] && s.config.Rush != nil && s.reached(s.deadline()) && s.config.Rush() && (s.swamped() || s.isFarBack()) {
		s.pressed = true
		return false
	}
	// A swamped ledger gains nothing from a quick share, and voters may need the same processors first. So may
	// other polls' dealings, which cannot wait for the close as this can.
	if !r.begun && s.reached(r.at) && (s.swamped() || (s.config.Starved != nil && s.config.Starved())) {
		r.at, s.pressed = s.now.Add(preparingPause+s.upTo(preparingPause)), true
	}
	if spare := rank >= int(s.proved.Spec().Threshold); spare && s.work.kind == Prepare && s.reached(s.work.began.Add(slowPreparing)) {
		s.pressed = true
	}
	return rank < s.firstToGo() && s.reached(r.at)
}

// planToNoteAgain allows for a replica that drops a note, and so keeps the epoch key on the
// disk. As a rule the key is erased first, which takes the log's proof.
func (s *Seat) planToNoteAgain() {
	r := &s.round.readiness
	r.noteAt = s.now.Add(releasePatience << min(r.notes, noteDoublings))
	r.notes++
	s.work.tries++
}
