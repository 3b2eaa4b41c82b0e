// Package organiser does an organiser's work, from a draft to the archive, for the
// console and for the command line. Keys, rolls and who was sent what stay in one
// SQLite file on the organiser's computer. No server ever has them.
//
// Every step that touches the network or a mail server is first written down, then
// done in a way that may be repeated, and then ticked off. So after a crash
// [Desk.Run] only has to carry on. An error is a [Problem] if a person can mend it.
package organiser

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

const (
	// patience is for one talk with the network, which a person may be waiting for.
	patience = 15 * time.Second
	// longPatience is for what nobody waits for: some megabytes of proofs, or a mail server's return.
	longPatience = 2 * time.Minute
	// pace is how often open polls, and the work that is due, are looked at.
	pace = 2 * time.Second
	// deferral comes before another try at what could not be had just now: a mailbox, or a part of an archive.
	deferral = 5 * time.Minute
)

// Config is for [Open].
type Config struct {
	// Path is the SQLite file. Archives are saved beside it.
	Path string
	// Keys gives the key that seals the desk's secrets. If it is nil, the desk can store none.
	Keys Keys
	// Render lays out a checked result, by file extension. If it is nil, no result or archive is kept.
	// Its "json" must have "unproved" if the result is.
	Render func(*observing.Result) (map[string][]byte, error)

	// The command line lends these for one run. They are used in place of
	// the desk's own, and are not stored.
	Client           *client.Client
	Registrar, Payer ed25519.PrivateKey
	Mail             *Mail
}

// A Desk is safe for concurrent use.
type Desk struct {
	*store
	config Config
	// leave ends this process's turn at the desk.
	leave func()
	// mirror, if set, copies an issuing elsewhere too, before the network hears of it.
	mirror func() error
	// origin is a register's, for listing the poll's first voters again.
	origin rollchange.Origin
	// acting is held from writing down a change to the ledger until it is ticked off.
	acting turn

	// refreshed says when it was last learnt who has voted, and notesSought when a gateway's late count was last looked for.
	refreshed, notesSought moments
	// releaseSought is when a locked poll's release was last looked for.
	releaseSought moments

	// newDrafts has the ids of those that were begun since the desk was last opened, backed up or restored.
	// It is not saved, since the file may be copied.
	newDrafts sync.Map
	// archivesSought has the ids of the polls whose files were looked for since the desk was opened or restored.
	archivesSought sync.Map
	// filing is held while an archive is copied into the folder.
	filing sync.Mutex
	// witnessed has each poll's client.Roll as two gateways last gave it.
	witnessed sync.Map
	// unsavedTrouble has a poll's MailTrouble while the disk will not take that.
	unsavedTrouble sync.Map
	lookout        lookout
	dialer         dialer
	// mailDelay is a string that says why the sender is waiting, if it will go on by itself.
	mailDelay atomic.Value

	mu     sync.Mutex
	client *client.Client
}

// An InUseError says that another process has the desk open.
type InUseError struct{ Path string }

func (e InUseError) Error() string { return e.Unwrap().Error() }
func (e InUseError) Unwrap() error {
	return problemf("%s is in use. Stop the other console or command first.", e.Path)
}

// Open makes the file if need be, and keeps other processes out of it, since two would send everything twice.
func Open(config Config) (*Desk, error) {
	if err := durable.MkdirAll(filepath.Dir(config.Path)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), pace) // for one that is just ending
	defer cancel()
	leave, err := lockfile.Lock(ctx, config.Path)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, InUseError{config.Path}
	}
	if err != nil {
		return nil, err
	}
	return openInTurn(config, leave)
}

// openInTurn calls leave if it fails, and otherwise [Desk.Close] does.
func openInTurn(config Config, leave func()) (d *Desk, err error) {
	d = &Desk{acting: make(turn, 1), config: config, leave: sync.OnceFunc(leave)}
	d.store, err = openStore(config.Path, config.Keys)
	if err != nil {
		leave()
		return nil, d.explainShut(err)
	}
	if err := d.sealOldCopies(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Desk) explainShut(err error) error {
	const otherwise = "restore a backup into a new folder with --dir."
	switch {
	case errors.Is(err, sqlite3.BUSY): // by version 2, which takes no other lock
		return InUseError{d.config.Path}
	case errors.Is(err, vault.ErrWrongPassphrase):
		return problemf("That is not the passphrase of %s. Try again. If it is lost, "+otherwise, d.config.Path)
	case errors.Is(err, vault.ErrNotInKeyStore):
		return problemf("%s cannot be opened, since %v. Unlock the key store, as the user who made this console. On another computer, "+otherwise, d.config.Path, err)
	}
	return d.explainDamage(err)
}

// explainDamage leaves any other error as it is.
func (d *Desk) explainDamage(err error) error {
	if !errors.Is(err, sqlite3.CORRUPT) && !errors.Is(err, sqlite3.NOTADB) {
		return err
	}
	return problemf("%s is damaged. Stop the program, and move that file to another folder, with any whose name begins the same. Then restore a backup, if you have one.", d.config.Path)
}

// Close must come after [Desk.Run] has returned.
func (d *Desk) Close() error {
	defer d.leave()
	return d.db.Close()
}

// Run does what is due until ctx ends, beginning with whatever fell due while the desk was shut.
// What goes wrong is shown with the poll that it concerns, and is tried again.
func (d *Desk) Run(ctx context.Context) { d.RunMailing(ctx, "") }

// RunMailing is [Desk.Run] for a command, which sends only its own poll's messages.
func (d *Desk) RunMailing(ctx context.Context, id string) {
	var work sync.WaitGroup
	work.Go(func() { d.visit(ctx, d.tend) })
	work.Go(func() { d.visit(ctx, d.keep) })
	work.Go(func() { d.visit(ctx, d.watchCommittee) })
	work.Go(func() { d.visit(ctx, (&caller{desk: d}).call) })
	work.Go(func() { d.awaitResults(ctx) })
	work.Go(func() { d.send(ctx, id) })
	work.Go(func() {
		for ; ctx.Err() == nil; rest(ctx, lookForResetEvery) {
			d.lookForReset(ctx)
		}
	})
	work.Wait()
}

func (d *Desk) visit(ctx context.Context, do func(context.Context, *Poll)) {
	for ctx.Err() == nil {
		polls, _ := d.polls() // if the disk fails, so does every page that shows them
		for _, p := range polls {
			do(ctx, p)
		}
		rest(ctx, pace)
	}
}

// moments holds when something was last done for each poll.
type moments struct{ byPoll sync.Map }

func (m *moments) note(id string) { m.byPoll.Store(id, time.Now()) }

func (m *moments) forget(id string) { m.byPoll.Delete(id) }

// within goes by the wall clock, since the other one stands still while a computer sleeps.
func (m *moments) within(id string, span time.Duration) bool {
	last, ok := m.byPoll.Load(id)
	return ok && time.Since(last.(time.Time).Round(0)).Abs() < span
}

func rest(ctx context.Context, wait time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	}
}

// A turn is a mutex that is held across talks with the network. Simulated time would stand still while one waited for a [sync.Mutex].
type turn chan struct{}

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }
