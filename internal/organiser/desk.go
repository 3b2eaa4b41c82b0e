// Package organiser does an organiser's work, from a draft to the archive, for the
// console and for the command line. Keys, rolls and who was sent what stay in one
// SQLite file on the organiser's computer. No server ever has them.
//
// This package talks to the network. Package store has that file, rollchange decides how a roll
// may change, outbox sends the mail, and backup saves and restores everything.
//
// Every step that touches the network or a mail server is first written down, then
// done in a way that may be repeated, and then ticked off. So after a crash
// [Desk.Run] only has to carry on. An error is a [Problem] if a person can mend it.
package organiser

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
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
	// freshFor is how long it counts as known who has voted.
	freshFor = 30 * time.Second
	// deferral comes before another try at a part of an archive that could not be had.
	deferral = 5 * time.Minute
)

// Config is for [Open].
type Config struct {
	// Path is the SQLite file. Archives are saved beside it.
	Path string
	// Keys gives the key that seals the desk's secrets. If it is nil, the desk can store none.
	Keys store.Keys
	// Render lays out a checked result, by file extension. If it is nil, no result or archive is kept.
	// Its "json" must have "unproved" if the result is.
	Render func(*observing.Result) (map[string][]byte, error)
	// RenderElection does so for an election. It is given the results by place, and the error of [election.Each] for those that are nil.
	RenderElection func(*election.Election, []*observing.Result, error) (map[string][]byte, error)

	// The command line lends these for one run. They are used in place of
	// the desk's own, and are not stored.
	Client           *client.Client
	Registrar, Payer ed25519.PrivateKey
	Mail             *outbox.Mail
}

// A Desk is safe for concurrent use.
type Desk struct {
	*shared
	by staff.Person
	// session is the digest of the one that the person has signed in with, if any.
	session []byte
}

// shared is the same in everybody's hands.
type shared struct {
	Outbox *outbox.Outbox

	db       *store.Store
	archives *backup.Archives
	backups  *backup.Console
	config   Config
	linkTo   []string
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
	// witnessed has each poll's client.Roll as two gateways last gave it.
	witnessed sync.Map
	lookout   lookout
	// watched is when a screen last asked for each standing roll's polls, and watching has a signal if one has since they were read.
	watched  moments
	watching chan struct{}

	mu     sync.Mutex
	client *client.Client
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
		return nil, store.InUseError{Path: config.Path}
	}
	if err != nil {
		return nil, err
	}
	return openInTurn(config, leave)
}

// openInTurn calls leave if it fails, and otherwise [Desk.Close] does.
func openInTurn(config Config, leave func()) (*Desk, error) {
	d, err := newDesk(config, leave)
	if err != nil {
		leave()
		return nil, err
	}
	if err := d.backups.SealOldCopies(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func newDesk(config Config, leave func()) (*Desk, error) {
	const otherwise = "restore a backup into a new folder with --dir."
	db, err := store.Open(config.Path, config.Keys)
	switch {
	case errors.Is(err, vault.ErrWrongPassphrase):
		return nil, problemf("That is not the passphrase of %s. Try again. If it is lost, "+otherwise, config.Path)
	case errors.Is(err, vault.ErrNotInKeyStore):
		return nil, problemf("%s cannot be opened, since %v. Unlock the key store, as the user who made this console. On another computer, "+otherwise, config.Path, err)
	case err != nil:
		return nil, err
	}
	d := &Desk{shared: &shared{db: db, archives: backup.ArchivesBeside(config.Path), acting: make(turn, 1), watching: make(chan struct{}, 1), config: config, leave: sync.OnceFunc(leave)}, by: staff.Local}
	d.backups = backup.New(db, d.archives, hasAccount)
	d.Outbox = outbox.New(outbox.Config{
		Store: db, Lent: config.Mail, Links: d.linksFor, Explain: Explain,
		KnowsWhoVoted: func(poll string) bool { return d.refreshed.within(poll, freshFor) },
		LearnSites: func(ctx context.Context, p *Poll) {
			if c, err := d.connect(); err == nil {
				d.noteSites(ctx, c, p)
			}
		},
	})
	return d, nil
}

// Backup writes everything, encrypted. Whoever has it and its passphrase can spend the account and vote for anybody.
func (d *Desk) Backup(w io.Writer, passphrase string) error {
	if err := d.by.Need(staff.Own); err != nil {
		return err
	}
	if passphrase != "" { // or it is refused
		if err := d.db.Transact(func(tx *store.Tables) error { return d.log(tx, nil, "saved a backup", actions.Counts{Backups: 1}, "") }); err != nil {
			return err
		}
	}
	defer d.newDrafts.Clear()
	return d.backups.Save(w, passphrase)
}

// Restore is [backup.Console.Restore], after which the desk forgets what it knew of the old store.
func (d *Desk) Restore(from io.Reader, passphrase func() (string, error)) (saved string, err error) {
	if err := d.by.Need(staff.Own); err != nil {
		return "", err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	before, _ := d.connect() // of which a new console has none
	if saved, err = d.backups.Restore(from, passphrase, d.record(nil, "restored a backup", actions.Counts{})); saved != "" {
		d.newDrafts.Clear()
		d.disconnect()
		d.forgetLostAgain(before)
	}
	d.findArchivesAgain()
	return saved, err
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
	work.Go(func() { d.visitRows(ctx, true, d.tendElection) })
	work.Go(func() { d.visitRows(ctx, true, d.keepElection) })
	work.Go(func() { d.followFloor(ctx) })
	work.Go(func() { d.Outbox.Run(ctx, id) })
	work.Go(func() {
		for ; ctx.Err() == nil; rest(ctx, lookForResetEvery) {
			d.lookForReset(ctx)
		}
	})
	work.Wait()
}

// visit passes over elections' own rows, of which the network knows nothing.
func (d *Desk) visit(ctx context.Context, do func(context.Context, *Poll)) {
	d.visitRows(ctx, false, do)
}

func (d *Desk) visitRows(ctx context.Context, ofElections bool, do func(context.Context, *Poll)) {
	for ctx.Err() == nil {
		polls, _ := d.db.Polls.All() // if the disk fails, so does every page that shows them
		for _, p := range polls {
			if p.IsElection == ofElections {
				do(ctx, p)
			}
		}
		rest(ctx, pace)
	}
}

// moments holds when something was last done for each poll.
type moments struct{ byPoll sync.Map }

func (m *moments) note(id string) { m.noteAt(id, time.Now()) }

func (m *moments) noteAt(id string, when time.Time) { m.byPoll.Store(id, when) }

// last is zero if it never was.
func (m *moments) last(id string) time.Time {
	stored, _ := m.byPoll.Load(id)
	when, _ := stored.(time.Time)
	return when
}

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
