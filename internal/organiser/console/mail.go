package console

import (
	"context"
	"sync"
)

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

func (c *Console) authoriseMail(call) (any, error) {
	page, await, err := c.desk.Outbox.AuthoriseMail()
	if err == nil {
		c.authoriser.replace(await)
	}
	return page, err
}
