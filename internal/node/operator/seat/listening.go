package seat

// In a rush the watched replica leaves totals and ends to the boxes. It only hints, a little later, that a poll has
// moved on. So members listen at a box from before the close. A spare only stands by: it hears of the total if the box misses
// a member, and asks for it once the replica calls it or the poll is old.
// If the box does not prove what the replica has said, other boxes are asked, and only then a replica.

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// Members begin to listen so long before the close, and up to listenSpread more. That keeps clear of the last ballots.
	listenAhead, listenSpread = time.Second, 3 * time.Second
	// spareListensAhead of the time when it goes uncalled, a spare gets its total.
	spareListensAhead = 500 * time.Millisecond
	// boxPatience is how long each box has to prove a total of which the replica has spoken.
	boxPatience = 250 * time.Millisecond
	// longestBoxPatience leaves a far member that reaches no box time to give its share within the 5 s for which it must be live.
	longestBoxPatience = 500 * time.Millisecond
	// endPatience takes its place for an end, which is in no hurry, and while the replica has no time to spare.
	endPatience = time.Second
	// After so many patiences a replica is asked. Enough boxes have been by then that one is honest.
	patiences = 3
)

// An ear is what a seat remembers of its listening.
type ear struct {
	// at is when to begin for the present close, or zero if that is not settled yet.
	at time.Time
	// done means that the boxes have no more to say.
	done bool
	// standing means that the Listen under way only stands by, stood that one has ended, and wanted that one has brought the total.
	standing, stood, wanted bool
	// dueAt is when the proof of what the replica has said is due, or the last doubt was raised.
	dueAt  time.Time
	doubts int
	// totalAt is when the replica says that the total was logged, or zero.
	totalAt time.Time
}

// noteHint settles when a proof is due. A later hint can only bring that forward.
func (s *Seat) noteHint(news News) {
	e, due := &s.ear, s.now
	if !s.isBehind() || (s.listen.kind == 0 && !s.leftToBoxes()) {
		return
	}
	if news.Heard.Stage == api.Stage_STAGE_DECRYPTING && !news.TotalAt.IsZero() && s.leftToBoxes() {
		wait := records.HintWithin
		if s.isSpare() {
			wait = longestSpareWait - spareListensAhead
		}
		e.totalAt = news.TotalAt
		due = s.now.Add(min(max(news.TotalAt.Add(wait).Sub(s.now), 0), wait))
	}
	if e.dueAt.IsZero() || due.Before(e.dueAt) {
		e.dueAt = due
	}
}

// isBehind reports whether the replica has said more than the log has proved.
func (s *Seat) isBehind() bool { return s.proved == nil || s.heard.GetStage() > s.stage() }

func (s *Seat) leftToBoxes() bool {
	return s.config.LeftToBoxes != nil && s.config.LeftToBoxes() && records.ToldByBoxes(s.proved)
}

func (s *Seat) isSpare() bool {
	return records.WorkingRank(s.proved, s.heard, s.member) >= int(s.proved.Spec().Threshold)
}

// keepListening has a spare that stands by ask outright once the total is due, or an end is overdue and so may be a lie.
func (s *Seat) keepListening() {
	e := &s.ear
	if !s.isBehind() {
		e.dueAt, e.doubts = time.Time{}, 0
	}
	if e.standing && !e.wanted && !s.round.stage.Final() && s.needsBox() && (!s.heard.GetStage().Final() || s.reached(e.dueAt.Add(endPatience))) {
		s.run(&s.listen, 0)
		e.standing, e.stood = false, true
	}
	next := s.nextListen()
	if s.listen.kind == 0 {
		e.standing = next == Listen && !s.needsBox() && s.isSpare()
	}
	s.run(&s.listen, next)
}

func (s *Seat) needsBox() bool {
	return s.round.stage > api.Stage_STAGE_VOTING || (s.isBehind() && (!s.isSpare() || s.reached(s.ear.dueAt)))
}

// nextListen never gives up a box that it has begun with, since the replica may have kept news back meanwhile.
func (s *Seat) nextListen() Kind {
	switch {
	case s.round.stage.Final() || s.ear.done:
		return 0
	case s.listen.kind != 0:
		return Listen
	case !s.leftToBoxes():
		return 0
	case s.needsBox():
		return Listen
	case s.ear.stood || s.isFarBack():
		return 0
	}
	if s.ear.at.IsZero() {
		s.ear.at = s.deadline().Add(-listenAhead - s.upTo(listenSpread))
	}
	if !s.reached(s.ear.at) {
		return 0
	}
	return Listen
}

// describeListen asks for the total, unless the seat has it or is too late to use it.
func (s *Seat) describeListen() Action {
	action := Action{Kind: Listen, ID: s.listen.id, Job: s.proved, Stage: api.Stage_STAGE_COMPLETE, StandBy: s.ear.standing}
	if s.round.stage == api.Stage_STAGE_VOTING && s.heard.GetStage() <= api.Stage_STAGE_DECRYPTING {
		action.Stage = api.Stage_STAGE_DECRYPTING
	}
	return action
}

// awaitsBoxes reports whether the boxes still have time to prove what the replica has said.
func (s *Seat) awaitsBoxes() bool {
	e := &s.ear
	if e.dueAt.IsZero() || e.done {
		return false
	}
	if s.listen.kind == 0 {
		return !s.reached(e.dueAt)
	}
	patience := min(s.scaled(boxPatience), longestBoxPatience)
	if s.heard.GetStage().Final() || (s.swamped() && !s.isShutOut()) {
		patience = max(patience, endPatience)
	}
	// Each step has its time in full, even if this machine was too busy to take it when it was due.
	if e.doubts < patiences && s.reached(e.dueAt.Add(patience)) {
		doubt := Action{Kind: DoubtBox}
		if e.dueAt, e.doubts = s.now, e.doubts+1; e.doubts == patiences {
			doubt = Action{Kind: DoubtShard, Job: s.proved}
		}
		s.actions = append(s.actions, doubt)
		s.reached(e.dueAt.Add(patience))
	}
	return e.doubts < patiences
}

// isShutOut reports whether the boxes have said nothing, of this poll or any other, for as long as its member can wait.
func (s *Seat) isShutOut() bool {
	at := s.ear.totalAt
	return s.config.Silence != nil && !at.IsZero() && s.reached(at.Add(records.LongestSilence)) && s.config.Silence(s.proved) >= records.LongestSilence
}
