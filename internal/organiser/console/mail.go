package console

import (
	"context"
	"sync"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// Whoever chooses the mail server gets every link that is sent, so that is for an owner.
func (c *Console) mailRoutes() []route {
	return []route{
		reads(staff.Help, "/api/mail", showing(c.readMail)),
		does(staff.Own, "PUT /api/mail", loggedByTheDesk, c.saver.over("mail", c.readMail, taking(func(r call, m outbox.Mail) error { return r.desk.SetMail(m) }))),
		does(staff.Own, "POST /api/mail/authorise", "begin a sign-in to the mail provider", c.authoriseMail),

		does(staff.Run, "PUT /api/polls/{poll}/wording", loggedByTheDesk, merging(&c.saver, func(s organiser.Status) organiser.Wording { return s.Wording }, (*organiser.Desk).SetWording)),
		does(staff.Run, "POST /api/polls/{poll}/test", "send a test invitation", taking(func(r call, to string) error { return r.desk.Outbox.SendTest(r.ctx, r.poll, to) })),
		does(staff.Run, "POST /api/polls/{poll}/reminder", "send a test reminder", taking(func(r call, to string) error { return r.desk.Outbox.SendTestReminder(r.ctx, r.poll, to) })),
		does(staff.Run, "POST /api/polls/{poll}/invite", "send the invitations", func(r call) (any, error) { return nil, r.desk.Outbox.Invite(r.poll) }),
		does(staff.Run, "PUT /api/polls/{poll}/paused", "pause or resume the mail", taking(func(r call, paused bool) error { return r.desk.Outbox.Pause(r.poll, paused) })),
		does(staff.Run, "POST /api/polls/{poll}/reminders", "set a reminder", taking(c.remind)),
		does(staff.Run, "DELETE /api/polls/{poll}/reminders", "withdraw a reminder", taking(func(r call, a aboutReminder) error { return r.desk.Outbox.DropReminder(r.poll, a.DueMs) })),
	}
}

// An authoriser awaits one sign-in to the mail provider at a time.
type authoriser struct {
	mu     sync.Mutex
	giveUp context.CancelFunc
}

func (a *authoriser) replace(await func(context.Context) error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.giveUp != nil {
		a.giveUp()
	}
	var ctx context.Context
	ctx, a.giveUp = context.WithCancel(context.Background())
	go await(ctx) // it has a time limit, and shows its error in the tab in which the person signed in
}

func (c *Console) authoriseMail(r call) (any, error) {
	page, await, err := r.desk.Outbox.AuthoriseMail()
	if err == nil {
		c.authoriser.replace(await)
	}
	return page, err
}
