package replica

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// Shown is what the witnesses have shown.
type Shown = core.Witnesses

// Witnesses can keep the gate shut on a log that is shorter than they have seen it.
type Witnesses interface {
	// Shown must not block.
	Shown() Shown
	// Understudy returns another application, which is loaded and applied to, and then thrown away.
	Understudy() (Application, error)
	// Extends reports whether an application's keys extend the longest checkpoint shown, and gives the size of that.
	Extends(db pebble.Reader) (leaves uint64, extends bool, err error)
}

// rehearsalBytes is how much of the log is applied at once. A blank replica has all that came after the last snapshot to apply.
const rehearsalBytes = 1 << 20

func (l *loop) rehearse(asked core.Rehearsal) event {
	var leaves uint64
	var extends bool
	witnesses := l.r.cfg.Witnesses
	err := l.r.store.WithScratch(func(db *pebble.DB) error {
		app, err := witnesses.Understudy()
		if err != nil {
			return err
		}
		if err := app.Load(db); err != nil {
			return err
		}
		defer app.Unload()
		if err := l.r.replay(asked, app, db); err != nil {
			return err
		}
		leaves, extends, err = witnesses.Extends(db)
		return err
	})
	return func(n *core.Node) { n.Rehearsed(leaves, extends, err) }
}

// replay applies the log to another application, which has loaded a copy of the database.
func (r *Replica) replay(asked core.Rehearsal, app Application, db *pebble.DB) error {
	for at := asked.From; at.Index < asked.Last; {
		log, err := r.store.Offer(at.Index+1, asked.Last+1, rehearsalBytes)
		if err := cmp.Or(err, r.ctx.Err()); err != nil {
			return err
		}
		entries := entriesOf(core.Replay(at, log))
		if at.Index += uint64(len(log)); len(entries) == 0 {
			continue
		}
		at.Time = entries[len(entries)-1].Time.UnixNano()
		tx := &Tx{Batch: db.NewIndexedBatch()}
		if _, err = app.Apply(tx, entries); err == nil {
			err = tx.Commit(pebble.NoSync)
		}
		if err := errors.Join(err, tx.Close()); err != nil {
			return err
		}
		app.Applied()
	}
	return nil
}

func entriesOf(replayed []core.Entry) (entries []Entry) {
	for _, e := range replayed {
		entries = append(entries, entryOf(e))
	}
	return entries
}

// rehearse applies entries to a transaction that is never committed.
func rehearse(app Application, s *store.Store, unapplied []core.Entry, look func(pebble.Reader) error) (results []any, err error) {
	if err := app.Load(s.DB()); err != nil {
		return nil, err
	}
	defer app.Unload()
	tx := &Tx{Batch: s.DB().NewIndexedBatch()}
	defer tx.Close()
	if entries := entriesOf(unapplied); len(entries) > 0 {
		if results, err = app.Apply(tx, entries); err != nil {
			return nil, err
		}
	}
	return results, look(tx)
}
