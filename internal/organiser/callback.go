package organiser

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/net/callback"
)

// Callback returns the server that is told when a poll ends. Its URL is empty if there is none.
func (d *Desk) Callback() (callback.Receiver, error) { return getReceiver(d.db) }

func getReceiver(s source) (r callback.Receiver, err error) {
	err = getSetting(s, "callback", &r)
	return r, err
}

// SetCallback names that server, or with an empty URL forgets it and its secret. Calls that are owed
// follow a change of address, but a first one is not told of the polls that have ended already.
func (d *Desk) SetCallback(url string) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	return d.transact(func(tx *sql.Tx) error {
		receiver, err := getReceiver(tx)
		polls, pollsErr := queryPolls(tx, "")
		if err := errors.Join(err, pollsErr); err != nil {
			return err
		}
		for _, p := range polls {
			if receiver.URL == "" && p.job.GetStage().Final() {
				p.Called = callback.EndingOf(c, p.job).ID()
			}
			p.CallbackTrouble = ""
			err = errors.Join(err, putPoll(tx, p))
		}
		if url == "" {
			return errors.Join(err, putSetting(tx, "callback", callback.Receiver{}))
		}
		if receiver.URL = url; receiver.Secret == "" {
			key := make([]byte, 32)
			rand.Read(key)
			receiver.Secret = callback.SecretPrefix + base64.StdEncoding.EncodeToString(key)
		}
		if err := receiver.Check(); err != nil {
			return Problem(sentence(err.Error()))
		}
		return errors.Join(err, putSetting(tx, "callback", receiver))
	})
}

// SetCallbackURL notes where the end of one of the register's polls is to be told.
func (r *Register) SetCallbackURL(poll uint64, url string) error {
	return r.set(fmt.Sprint(poll), func(p *Poll) { p.CallbackURL = url })
}

// CallbackURL is empty if the poll was given none.
func (r *Register) CallbackURL() (string, error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil {
		return "", err
	}
	return p.CallbackURL, nil
}

// checkCalled keeps a poll from being deleted while a call is owed for it.
func (p *Poll) checkCalled(s source) error {
	receiver, err := getReceiver(s)
	if err == nil && receiver.URL != "" && p.Number != 0 && !p.IsRoll && (p.Called == "" || p.CallbackTrouble != "") {
		return Problem("Your server has not yet taken this poll's callback. Wait for that, or remove the callback under Settings.")
	}
	return err
}

// A caller notes a call only after it is taken, so a crash can repeat one, and can lose none.
type caller struct {
	desk     *Desk
	receiver callback.Receiver
	// tries counts each poll's failed calls to that receiver.
	tries map[string]int
	tried moments
}

func (c *caller) call(ctx context.Context, p *Poll) {
	network, err := c.desk.connect()
	isInDoubt := p.isLost() && p.Trouble != "" // the log may have kept another end
	if err != nil || p.IsRoll || !p.job.GetStage().Final() || isInDoubt {
		return
	}
	ending := callback.EndingOf(network, p.job)
	if p.Called == ending.ID() {
		return
	}
	receiver, _ := c.desk.Callback() // if the disk fails, so does every page
	if receiver != c.receiver {
		c.receiver, c.tries = receiver, map[string]int{}
	}
	if receiver.URL == "" || c.tried.within(p.ID, callback.Wait(c.tries[p.ID])) {
		return
	}
	err = receiver.Try(ctx, ending)
	c.tries[p.ID]++
	c.tried.note(p.ID)
	c.desk.change(p.ID, func(tx *sql.Tx, p *Poll) error { // if this fails, the call is made again
		now, unread := getReceiver(tx)
		if err == nil {
			p.Called, p.CallbackTrouble = ending.ID(), ""
		} else if ctx.Err() == nil && now == receiver {
			p.CallbackTrouble = err.Error() + "."
		}
		return unread
	})
}
