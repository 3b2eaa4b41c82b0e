package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// perConnection is within what mail servers take on one connection.
	perConnection = 50
	// maxDeferrals of one message take over a day, and so outlast any daily limit. It then fails.
	maxDeferrals = 56
	// throttledAfter so many deferrals in a row, it is more likely the server that is busy than the mailboxes.
	throttledAfter = 5
	// MaxRefusals in a row are more likely a daily limit than bad addresses.
	MaxRefusals = 20
)

// A Sender works through the waiting messages. It is for one goroutine.
type Sender struct {
	*Outbox
	connection *post.Connection
	server     post.Server
	carried    int
	// refusals has the ids of the messages that have been refused in a row.
	refusals []int64
	// deferrals counts the messages that have been put off since one was last taken.
	deferrals int
	outage    time.Duration
	budget    budget
	// unmarked is the ID of a message that the server has taken, and that the disk would not let us mark.
	unmarked string
	// only is the one poll whose messages are sent, or is empty for all.
	only string
}

// NewSender sends only one poll's messages, or everybody's if that is empty. Two at once would send everything twice.
func (o *Outbox) NewSender(only string) *Sender { return &Sender{Outbox: o, only: only} }

// Run has a sender work until ctx ends.
func (o *Outbox) Run(ctx context.Context, only string) {
	s := o.NewSender(only)
	defer s.HangUp()
	s.learnSites(ctx)
	for ctx.Err() == nil {
		began := time.Now()
		wait := s.Step(ctx) - time.Since(began)
		if wait > idleLimit || s.carried >= perConnection {
			s.HangUp()
		}
		sleep.For(ctx, wait)
	}
}

// learnSites comes before the first message, since the gateways may have changed while the desk was shut.
// Invitations do not wait for a network that is out of reach.
func (s *Sender) learnSites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*pace)
	defer cancel()
	for _, p := range s.pollsWithMail() {
		s.config.LearnSites(ctx, p)
	}
}

// pollsWithMail also drops what waits in closed polls, since one that ends at once is never tended again.
func (s *Sender) pollsWithMail() []*store.Poll {
	polls, _ := s.db.Polls.WithMail(s.only) // if the disk fails, so does every page
	for _, p := range polls {
		if p.HasClosed() {
			s.QueueWhatIsDue(p.ID) // if this fails, the next step tries again
		}
	}
	return slices.DeleteFunc(polls, func(p *store.Poll) bool { return p.Paused || p.Stage() != store.Voting })
}

// HangUp closes the connection, if there is one.
func (s *Sender) HangUp() {
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, s.carried = nil, 0
}

// Step sends one message, if any is due, and returns how long after its start the next may go.
func (s *Sender) Step(ctx context.Context) time.Duration {
	settings, _ := s.mail(s.db.Tables) // if the disk fails, so does every page
	for _, due := range s.pollsWithMail() {
		if !settings.Tested {
			break
		}
		p, links, err := s.config.Links(due.ID)
		if err != nil { // which is this poll's own
			s.report(due.ID, s.config.Explain(err))
			continue
		}
		next, err := s.nextMessage(p)
		if err == nil && next == nil {
			continue
		}
		var delay string
		if err == nil {
			delay, err = s.budget.delay(s.db.Messages, settings.dailyLimit(), time.Now())
		}
		if delay != "" {
			s.delay.Store(delay)
			break
		}
		if err == nil {
			err = s.handle(ctx, settings.Server, p, links, *next)
		}
		if err == nil {
			s.outage = 0
			s.unsavedTrouble.Delete(p.ID)
			return time.Minute / time.Duration(max(settings.PerMinute, 1))
		}
		s.HangUp()
		if isBusy(err) {
			s.delay.Store(s.config.Explain(err))
			s.report(p.ID, "")
		} else if ctx.Err() == nil {
			s.delay.Store("")
			s.report(p.ID, s.config.Explain(err))
		}
		s.outage = min(max(2*s.outage, pace), longestOutageWait)
		return s.outage
	}
	s.HangUp()
	return pace
}

// isBusy reports whether the server has only asked us to try later.
func isBusy(err error) bool {
	failure, ok := errors.AsType[*post.Error](err)
	return ok && (failure.Blame == post.Busy || failure.Blame == post.Deferred)
}

func (s *Sender) report(poll, trouble string) {
	s.unsavedTrouble.Delete(poll)
	if s.db.Set(poll, func(p *store.Poll) { p.MailTrouble = trouble }) != nil {
		s.unsavedTrouble.Store(poll, trouble)
	}
}

// nextMessage returns nil if none may go.
func (s *Sender) nextMessage(p *store.Poll) (*store.Waiting, error) {
	now := time.Now()
	// A reminder that is due is queued first. It passes over those who have a message waiting, who would otherwise get two at once.
	isDue := func(r store.Reminder) bool { return !r.Done && r.DueMs <= now.UnixMilli() }
	return s.db.Messages.Next(p.ID, store.Turn{
		Now:       now,
		Reminders: s.config.KnowsWhoVoted(p.ID) && !slices.ContainsFunc(p.Reminders, isDue),
		// A server that greylists puts off every first try, and only a second shows that it is not busy.
		RetriesFirst: s.deferrals >= throttledAfter && s.deferrals%2 == 1,
	})
}

// handle returns an error only if the message is not known to be to blame, and is still waiting.
func (s *Sender) handle(ctx context.Context, server post.Server, p *store.Poll, links Links, m store.Waiting) error {
	v, err := s.db.Voters.Get(p.ID, m.Voter)
	switch {
	case errors.Is(err, store.ErrNoSuchVoter):
		return s.mark(p, m, "dropped", "They have left the roll.", time.Now())
	case err != nil:
		return err
	case v.Voted && !v.Unfinished && (m.Kind == store.KindReminder || !p.MayVoteAgain()):
		return s.mark(p, m, "dropped", "They had voted already.", time.Now())
	case v.Serial != m.Serial:
		return s.mark(p, m, "dropped", "The link was replaced.", time.Now())
	case v.Proxy.Given:
		return s.mark(p, m, "dropped", "They have given a proxy.", time.Now())
	case p.LacksLink(v.Member):
		return s.mark(p, m, "dropped", string(store.ErrRevoked), time.Now())
	}
	message := Compose(p, links, m, v)
	if message.ID != s.unmarked {
		err = s.deliver(ctx, server, message)
	}
	failure, _ := errors.AsType[*post.Error](err)
	if failure != nil && failure.Blame == post.Unconfirmed {
		return errors.Join(failure, s.unconfirmed(p, m, failure))
	}
	switch {
	case failure == nil && err != nil:
		return err
	case failure == nil:
		s.refusals, s.deferrals, s.unmarked = nil, 0, ""
		s.budget.spend()
		s.delay.Store("")
		err := s.mark(p, m, "sent", "", time.Now())
		if err != nil {
			s.unmarked = message.ID
		}
		return err
	case failure.Blame == post.Outage, failure.Blame == post.Busy:
		if s.connection == nil {
			return failure
		}
		// It may be this message that ends the session, so the others go first. It is never given up for that.
		return errors.Join(failure, s.db.Messages.Postpone(m, failure.Text, time.Now()))
	case failure.Blame == post.Settings:
		return errors.Join(failure, s.setTested(server, false))
	}
	s.HangUp()
	if failure.Blame == post.Deferred {
		return s.deferred(p, m, failure)
	}
	return s.refused(p, m, failure)
}

// unconfirmed counts a message toward the daily limit, as the provider may have. It goes once more, since a copy does less harm than no link.
func (s *Sender) unconfirmed(p *store.Poll, m store.Waiting, failure *post.Error) error {
	s.budget.spend()
	err := s.db.Messages.NoteSending(m, time.Now())
	if m.Detail == failure.Text || m.Tries >= store.MaxTries {
		return errors.Join(err, s.mark(p, m, "failed", failure.Text+" It has been tried more than once, and is not sent again unless you ask.", time.Now()))
	}
	return errors.Join(err, s.db.Messages.Postpone(m, failure.Text, time.Now()))
}

// deferred returns the failure once the server seems busy, so that the whole sender backs off.
func (s *Sender) deferred(p *store.Poll, m store.Waiting, failure *post.Error) error {
	state, when := "failed", time.Now()
	if m.Tries+1 < maxDeferrals {
		state, when = "waiting", when.Add(firstDeferral<<min(m.Tries, store.MaxTries-1))
	}
	s.deferrals++
	s.delay.Store(failure.Text)
	if err := s.mark(p, m, state, failure.Text, when); err != nil || s.deferrals < throttledAfter {
		return err
	}
	return failure
}

func (s *Sender) deliver(ctx context.Context, server post.Server, m post.Message) (err error) {
	if s.server != server {
		s.HangUp()
	}
	if s.connection == nil {
		s.server = server
		s.connection, err = s.dialer.dial(ctx, s.Outbox, server)
		if err != nil {
			return err
		}
	}
	s.carried++
	err = s.connection.Send(ctx, m)
	// A server may close a connection between two messages, and has then taken nothing of this one.
	if failure, ok := errors.AsType[*post.Error](err); ok && failure.Blame == post.Outage && s.carried > 1 && ctx.Err() == nil {
		s.HangUp()
		return s.deliver(ctx, server, m)
	}
	return err
}

func (s *Sender) refused(p *store.Poll, m store.Waiting, failure *post.Error) error {
	err := s.mark(p, m, "failed", failure.Text, time.Now())
	if !m.FailedBefore { // dead addresses that were spread over a roll are all in a row when they are tried again
		s.refusals = append(s.refusals, m.ID)
	}
	if err != nil || len(s.refusals) < MaxRefusals {
		return err
	}
	refusals := s.refusals
	s.refusals = nil
	return s.db.Change(p.ID, func(tx *store.Tables, p *store.Poll) error {
		p.Paused = true
		p.MailTrouble = "Many messages in a row were refused, so sending is paused. Your provider may have a daily limit. " + failure.Text
		return tx.Messages.Hold(refusals)
	})
}

func (s *Sender) mark(p *store.Poll, m store.Waiting, state, detail string, when time.Time) error {
	err := s.db.Transact(func(tx *store.Tables) error { return tx.Messages.Mark(p.ID, m, state, detail, when) })
	if err != nil || p.MailTrouble == "" {
		return err
	}
	return s.db.Set(p.ID, func(p *store.Poll) { p.MailTrouble = "" })
}
