package organiser

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Status is all that may be shown of a poll. It needs no network.
type Status struct {
	roll.Form
	store.Public
	Stage    Stage  `json:"stage"`
	Title    string `json:"title"`
	ClosesMs int64  `json:"closes_ms,omitempty"`
	OpensMs  int64  `json:"opens_ms,omitempty"`
	// The close may be moved up to LatestCloseMs. CannotClose says why it cannot be brought forward to now.
	LatestCloseMs int64             `json:"latest_close_ms,omitempty"`
	CannotClose   string            `json:"cannot_close,omitempty"`
	Moves         []organising.Move `json:"close_moves,omitempty"`
	NewsMs        int64             `json:"news_ms,omitempty"`
	Quorum        *Quorum           `json:"quorum,omitempty"`
	// MaySetAside says that it was launched with that right, and SetAside that it ended so.
	MaySetAside bool `json:"may_set_aside,omitempty"`
	SetAside    bool `json:"set_aside,omitempty"`
	// MarkedAside is as in [store.Poll]. Such a motion may still be open, or have a result.
	MarkedAside bool `json:"marked_aside,omitempty"`
	// EndedLinksChange says that a link which has been replaced or removed can still change its vote, as before edition 5.
	EndedLinksChange bool `json:"ended_links_change,omitempty"`
	// Roll is the id of the standing roll, if there is one.
	Roll string `json:"roll,omitempty"`
	// Locked says that the result is for the organiser alone, and so for no room's screen.
	Locked bool `json:"locked,omitempty"`
	// TakesPaper says that its turnout is only the online one, and HasPaper that paper ballots have been added to an election's results.
	TakesPaper bool `json:"takes_paper,omitempty"`
	HasPaper   bool `json:"has_paper,omitempty"`
	// PaperOutdated says that paper was added, and that its list has changed since. There is then no result until it is signed again.
	PaperOutdated bool `json:"paper_outdated,omitempty"`
	// Resaving says that the archive lacks the release, and will soon have it.
	Resaving bool `json:"resaving,omitempty"`
	// Page is the public page, for sharing.
	Page string `json:"page,omitempty"`
	// Failure says why the poll failed, and Danger that it may.
	Failure   string `json:"failure,omitempty"`
	Danger    string `json:"danger,omitempty"`
	Cancelled bool   `json:"cancelled,omitempty"`
	// Presence is nil unless it is known, and the poll still needs its committee.
	Presence *records.Presence `json:"presence,omitempty"`
	// Fee is the part of the price that comes back if the poll has no result.
	Fee uint64 `json:"fee,string"`

	Turnout
	// ToVote is how many members an open poll is still waiting for. Some may have voted in part.
	ToVote int `json:"to_vote"`
	// Gone is how many of its voters left the roll before the close, and did not vote. OnPaper is how many a signed paper count adds.
	Gone    int `json:"gone,omitempty"`
	OnPaper int `json:"on_paper,omitempty"`
	// AwaitingLinks is how many members of a standing roll have a new link that is not on its way to them.
	AwaitingLinks int `json:"awaiting_links,omitempty"`

	Groups       []Turnout `json:"groups,omitempty"`
	MinBallots   uint32    `json:"min_ballots,omitempty"`
	GroupMinimum uint32    `json:"group_minimum,omitempty"`
	Weighted     bool      `json:"weighted"`
	// Numbered says that the roll goes by member numbers.
	Numbered bool   `json:"numbered,omitempty"`
	Spare    uint32 `json:"spare"`
	Revoked  uint32 `json:"revoked"`
	// Unlisted is how many were added whom the desk does not know of. Until [Desk.Recall] has them, no more can be.
	Unlisted int `json:"unlisted_voters,omitempty"`
	// Untold holds up additions too, until [Desk.RecallReplacement] has had each.
	Untold []rollchange.Untold `json:"untold,omitempty"`
	// Messages counts the voters by the state of their latest message. It has "no-address" and "none" too.
	Messages map[string]int `json:"messages,omitempty"`
	Progress store.Progress `json:"progress"`
	// MailDelay says why messages are waiting that will go by themselves.
	MailDelay string `json:"mail_delay,omitempty"`
	// SendingMs is how long the invitations that have not gone would take, and MailWarning says so if that is too long.
	SendingMs   int64  `json:"sending_ms"`
	MailWarning string `json:"mail_warning,omitempty"`
	// Unsent counts those whose latest message was still waiting when the poll closed.
	Unsent int `json:"-"`
}

// HasMailToSend reports whether a message is waiting, or a reminder is yet to fall due.
func (s Status) HasMailToSend() bool {
	return s.Messages["waiting"] > 0 || slices.ContainsFunc(s.Reminders, func(r Reminder) bool { return !r.Done })
}

// Turnout is everyone's, or a group's.
type Turnout struct {
	Breakdown string `json:"breakdown,omitempty"`
	Group     string `json:"group,omitempty"`
	Voters    int    `json:"voters"`
	Voted     int    `json:"voted"`
}

func titleOf(p *Poll) string {
	title := cmp.Or(p.Job.Spec().GetTitle(), p.Plan.Title)
	if title == "" && p.InMeeting && len(p.Plan.Questions) > 0 {
		return p.Plan.Questions[0].Text
	}
	return title
}

func summaryOf(p *Poll) Status {
	job, spec := p.Job, p.Job.Spec()
	s := Status{
		Public: p.Public, Stage: p.Stage(), Title: titleOf(p), ClosesMs: job.ClosesMs(),
		Failure: whyFailed(job), Cancelled: job.GetFinal().GetFailure() == api.Failure_FAILURE_CANCELLED, Fee: spec.GetFee(),
		Turnout:    Turnout{Voters: int(job.RollSize()), Voted: int(job.GetTurnout().GetBallots())},
		MinBallots: spec.GetMinBallots(), GroupMinimum: spec.GetGroupMinimum(), Revoked: cmp.Or(job.GetFinal().GetRoll(), job.GetRoll()).GetRevoked(),
		OpensMs: spec.GetOpensMs(), Moves: organising.Moves(job), NewsMs: newsMs(p), Locked: p.IsLocked(), Resaving: archiveAwaitsRelease(p),
		MarkedAside: p.MarkedAside,
	}
	s.TakesPaper, s.HasPaper = spec.GetPaper(), p.Election.Paper != "" && !p.Election.HasOutdatedPaper()
	s.PaperOutdated = p.Election.HasOutdatedPaper()
	s.Quorum, s.MaySetAside, s.SetAside = quorumOf(p), spec.GetMaySetAside(), job.WasSetAside()
	if s.Cancelled { // which was not at the time that it was to close
		s.ClosesMs = min(s.ClosesMs, job.GetFinal().GetTimeMs())
	}
	if s.SetAside {
		s.Failure = "You set it aside, so its votes were never opened and nothing is decided."
	}
	if s.Stage == Voting {
		s.EndedLinksChange = spec.GetChanges() > 0 && !job.NeedsCurrentPass(1)
		_, s.LatestCloseMs = spec.CloseRange()
	}
	if s.Stage == Voting && !p.IsElection {
		s.CannotClose = Explain(organising.CheckEarlyClose(job, time.Now()))
	}
	if p.Standing != nil {
		s.Roll, s.Voters = p.Standing.Front, standingVoters(p, nil)
	}
	s.Page = p.Page()
	return s
}

// List returns every poll, the newest first, without its groups and messages.
func (d *Desk) List() ([]Status, error) {
	return d.summaries(d.db.Polls.All())
}

func (d *Desk) summaries(polls []*Poll, err error) ([]Status, error) {
	all := make([]Status, len(polls))
	for i, p := range polls {
		all[i] = summaryOf(p)
		all[i].Presence, all[i].Danger = d.lookout.report(p)
		if all[i].HasPaper {
			struck, unread := d.db.Files.StruckOff(p.ID)
			all[i].OnPaper, err = len(struck), cmp.Or(err, unread)
		}
		if p.IsRoll && err == nil {
			all[i].AwaitingLinks, err = d.db.NewLinks.CountAwaited(p)
		}
		if p.Standing != nil && !p.LacksHistory() {
			shifts, unread := d.db.History.Shifts(p)
			all[i].Voters, err = standingVoters(p, shifts), cmp.Or(err, unread)
		}
	}
	return all, err
}

// Status returns one poll in full.
func (d *Desk) Status(id string) (Status, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return Status{}, err
	}
	s := summaryOf(p)
	s.Presence, s.Danger = d.lookout.report(p)
	batches, err := d.db.CountVoters(p)
	if err == nil {
		s.Numbered, err = d.db.Members.AreNumbered(p)
	}
	batches = admittedTo(p, batches)
	s.Form, s.Groups, s.Messages = p.Form(), turnoutByGroup(p, batches), map[string]int{}
	var size int
	for _, b := range batches {
		size += b.Size
		s.Messages[b.State] += b.Size
		s.Unsent += b.Unsent
		s.ToVote += b.ToVote
		s.Progress.Add(b.Progress)
		s.Weighted = s.Weighted || b.IsWeighted
	}
	s.Voters = size + len(p.Recalled)
	d.explainWait(&s)
	if p.Stage() == Voting {
		takes, warning, unread := d.Outbox.Forecast(s.Progress.ToInvite+s.Progress.Inviting, time.UnixMilli(s.ClosesMs))
		s.SendingMs, s.MailWarning, err = takes.Milliseconds(), warning, cmp.Or(err, unread)
	}
	if p.Standing != nil && p.Stage() == Voting && err == nil {
		s.AwaitingLinks, err = d.db.NewLinks.CountAwaited(p)
	}
	if p.Standing != nil {
		shifts, unread := d.db.History.ShiftsInTurnout(p)
		s.Voters, s.Groups = standingVoters(p, shifts), turnoutByGroup(p, slices.Concat(batches, admittedTo(p, corrections(shifts))))
		s.Gone = countGone(shifts)
		s.Spare = uint32(max(0, int(p.Job.Spec().GetMaxVoters())-s.Voters))
		return s, cmp.Or(err, unread)
	}
	c, unread := d.glance(p, size)
	if p.Stage() == Voting {
		s.Unlisted, s.Untold = c.Unlisted(), c.Untold()
	}
	c.Counted = p.CountIn(p.Job)
	s.Voters += c.Unlisted() // they can vote, though this store cannot name them
	s.ToVote = s.Voters - s.Voted
	if p.Issuing == nil {
		s.Spare = c.Spare()
	}
	return s, cmp.Or(err, unread)
}

// glance is a census for a status, which is asked for often.
func (d *Desk) glance(p *Poll, size int) (rollchange.Census, error) {
	holders, err := d.db.Members.List(p, store.ForAGlance(p))
	return d.rollOf(p, slices.Values(holders), d.bestRoll(p)).Glance(size), err
}

// Sending is for a caller that follows the mail closely. Of what [Desk.List] leaves out, it counts only
// the messages that are waiting. On a large roll, [Desk.Status] would keep the sender from the store.
func (d *Desk) Sending(id string) (Status, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return Status{}, err
	}
	s := summaryOf(p)
	waiting, err := d.db.Messages.CountWaiting(id)
	s.Messages = map[string]int{"waiting": waiting}
	d.explainWait(&s)
	return s, err
}

// explainWait adds what only the running sender knows.
func (d *Desk) explainWait(s *Status) {
	s.MailTrouble = d.Outbox.Trouble(s.Public)
	if s.Messages["waiting"] > 0 && !s.Paused {
		s.MailDelay = d.Outbox.Delay()
	}
}

func turnoutByGroup(p *Poll, batches []store.VoterCount) (groups []Turnout) {
	form, places := p.Form(), map[records.GroupName]int{}
	for i, name := range records.GroupNames(p.Job.Spec()) {
		groups, places[name] = append(groups, Turnout{Breakdown: name.Breakdown, Group: name.Name}), i
		if voted := p.Job.GetTurnout().GetGroups(); i < len(voted) {
			groups[i].Voted = int(voted[i])
		}
	}
	for _, b := range batches {
		for i, group := range form.Split(roll.Voter{Group: b.Group}) {
			name := records.GroupName{Name: cmp.Or(group, roll.NoGroup)}
			if i < len(form.Breakdowns) {
				name.Breakdown = form.Breakdowns[i]
			}
			if place, ok := places[name]; ok {
				groups[place].Voters += b.Size
			}
		}
	}
	return groups
}
