// Package outbox sends voters their invitations and reminders.
//
// A message is queued in the store, and is marked as sent only after the mail server has taken it.
// So a crash can repeat that one message, with the same link, and can lose none. No link is stored.
package outbox

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

const (
	// pace is how often an idle sender looks for work, and its least wait after an outage.
	pace = 2 * time.Second
	// longestOutageWait is for a mail server's return.
	longestOutageWait = 2 * time.Minute
	// idleLimit is the longest that a connection is kept while nothing is sent.
	idleLimit = 15 * time.Second
	// firstDeferral is the wait of a message that the server has put off once.
	firstDeferral = 15 * time.Second
)

// Links makes a voter's, which are the same each time. The second is empty if there is only one site.
type Links func(store.Voter) (link, second string)

// Config is for [New]. Its functions are what the outbox needs of the network.
type Config struct {
	Store *store.Store
	// Lent, if set, is used in place of the stored settings, and is not stored.
	Lent *Mail
	// Links refuses a poll that is not open.
	Links func(poll string) (*store.Poll, Links, error)
	// KnowsWhoVoted reports whether that was learnt just now. A reminder says "you have not voted", so none goes otherwise.
	KnowsWhoVoted func(poll string) bool
	// LearnSites brings the sites that a poll's links lead to up to date, if it can.
	LearnSites func(context.Context, *store.Poll)
	// Explain puts an error into words for an organiser.
	Explain func(error) string
}

// An Outbox is safe for concurrent use.
type Outbox struct {
	config Config
	db     *store.Store
	dialer dialer
	// unsavedTrouble has a poll's MailTrouble while the disk will not take that.
	unsavedTrouble sync.Map
	// delay is a string that says why the sender is waiting, if it will go on by itself.
	delay atomic.Value
}

// New sends nothing until [Outbox.Run].
func New(config Config) *Outbox { return &Outbox{config: config, db: config.Store} }

// Trouble returns a poll's MailTrouble, even if the disk would not take that.
func (o *Outbox) Trouble(p store.Public) string {
	if trouble, ok := o.unsavedTrouble.Load(p.ID); ok {
		return trouble.(string)
	}
	return p.MailTrouble
}

// Delay says why messages are waiting, if they will go by themselves.
func (o *Outbox) Delay() string {
	delay, _ := o.delay.Load().(string)
	return delay
}
