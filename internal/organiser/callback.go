package organiser

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/callback"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// Callback returns the server that is told when a poll ends. Its URL is empty if there is none.
func (d *Desk) Callback() (callback.Receiver, error) { return getReceiver(d.db.Tables) }

func getReceiver(tx *store.Tables) (r callback.Receiver, err error) {
	err = tx.Settings.Get("callback", &r)
	return r, err
}

// SetCallback names that server, or with an empty URL forgets it and its secret. Calls that are owed
// follow a change of address, but a first one is not told of the polls that have ended already.
func (d *Desk) SetCallback(url string) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	return d.db.Transact(func(tx *store.Tables) error {
		receiver, err := getReceiver(tx)
		polls, pollsErr := tx.Polls.All()
		if err := errors.Join(err, pollsErr); err != nil {
			return err
		}
		for _, p := range polls {
			if receiver.URL == "" && p.Job.GetStage().Final() {
				p.Called = callback.EndingOf(c, p.Job).ID()
			}
			p.CallbackTrouble = ""
			err = errors.Join(err, tx.Polls.Put(p))
		}
		err = errors.Join(err, tx.Settings.Put("callback-hold", callbackHold{}))
		if url == "" {
			return errors.Join(err, tx.Settings.Put("callback", callback.Receiver{}))
		}
		if receiver.URL = url; receiver.Secret == "" {
			key := make([]byte, 32)
			rand.Read(key)
			receiver.Secret = callback.SecretPrefix + base64.StdEncoding.EncodeToString(key)
		}
		if err := receiver.Check(); err != nil {
			return Problem(sentence(err.Error()))
		}
		return errors.Join(err, tx.Settings.Put("callback", receiver))
	})
}

// SetCallbackURL notes where the end of one of the register's polls is to be told.
func (r *Register) SetCallbackURL(poll uint64, url string) error {
	return r.db.Set(fmt.Sprint(poll), func(p *Poll) { p.CallbackURL = url })
}

// CallbackURL is empty if the poll was given none.
func (r *Register) CallbackURL() (string, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil {
		return "", err
	}
	return p.CallbackURL, nil
}

// checkCalled keeps a poll from being deleted while a call is owed for it.
func checkCalled(tx *store.Tables, p *Poll) error {
	receiver, err := getReceiver(tx)
	if err == nil && receiver.URL != "" && p.Number != 0 && !p.IsRoll && !p.IsElection && (p.Called == "" || p.CallbackTrouble != "") {
		return Problem("Your server has not yet taken this poll's callback. Wait for that, or remove the callback under Settings.")
	}
	return err
}

// A callbackHold is what the receiver has asked of all calls. Setting the callback again ends it.
type callbackHold struct {
	Gone  bool      `json:"gone,omitempty"`
	Until time.Time `json:"until,omitzero"`
	// Why is shown with each poll whose call is held.
	Why string `json:"why,omitempty"`
}

func holdAfter(err error) callbackHold {
	switch wait := callback.RetryAfter(err); {
	case callback.IsGone(err):
		return callbackHold{Gone: true, Why: err.Error() + ". Save the callback again under Settings to go on."}
	case wait > 0:
		until := time.Now().Add(wait)
		return callbackHold{Until: until, Why: fmt.Sprintf("%v, and asked for no call before %s.", err, until.Format(outbox.DateFormat))}
	}
	return callbackHold{}
}

// holds takes a time that is too far off for the work of a wrong clock.
func (h callbackHold) holds() bool {
	wait := time.Until(h.Until)
	return h.Gone || (wait > 0 && wait <= callback.LongestWait)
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
	isInDoubt := p.IsLost() && p.Trouble != "" // the log may have kept another end
	if err != nil || p.IsRoll || !p.Job.GetStage().Final() || isInDoubt {
		return
	}
	ending := callback.EndingOf(network, p.Job)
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
	var hold callbackHold
	if c.desk.db.Settings.Get("callback-hold", &hold) == nil && hold.holds() {
		c.desk.db.Set(p.ID, func(p *Poll) { p.CallbackTrouble = hold.Why }) // or else the next visit does
		return
	}
	err = receiver.Try(ctx, ending)
	c.tries[p.ID]++
	c.tried.note(p.ID)
	c.desk.db.Change(p.ID, func(tx *store.Tables, p *Poll) error { // if this fails, the call is made again
		now, unread := getReceiver(tx)
		if err == nil {
			p.Called, p.CallbackTrouble = ending.ID(), ""
		} else if ctx.Err() == nil && now == receiver {
			hold := holdAfter(err)
			p.CallbackTrouble = cmp.Or(hold.Why, err.Error()+".")
			return tx.Settings.Put("callback-hold", hold)
		}
		return unread
	})
}
