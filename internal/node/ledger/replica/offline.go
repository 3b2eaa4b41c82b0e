package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/snapshot"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// termsSkipped puts a reset's term beyond any that another replica is likely to have used.
const termsSkipped = 1 << 20

// A Restart names the copy from which a whole network is to start again.
type Restart struct {
	// LastTerm and LastIndex are where its log ends.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// Term is the one in which the replicas begin.
	Term uint64 `json:"term"`
}

func (r Restart) last() core.Position { return core.Position{Term: r.LastTerm, Index: r.LastIndex} }

// CheckStopped fails if a process is using the data folder.
func CheckStopped(cfg Config) error {
	cfg, _, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	lock, err := store.Lock(store.NewDisk(cfg.FS), cfg.Dir)
	if err != nil {
		return err
	}
	return lock.Close()
}

// withFolder opens a stopped replica's folder as it is, even if it has lost its last writes.
func withFolder(cfg Config, use func(*store.Disk, *store.Store, core.State) error) error {
	disk := store.NewDisk(cfg.FS)
	return disk.Do(func() error {
		settings := storeConfig(cfg, disk, false)
		settings.AsItIs = true
		s, state, err := store.Open(settings)
		if err != nil {
			return err
		}
		return errors.Join(use(disk, s, state), s.Close())
	})
}

// Inspect checks that a stopped replica's folder is a copy that others could start from.
// It shows look the application's keys as they would be with the whole log applied.
func Inspect(cfg Config, look func(db pebble.Reader) error) (restart Restart, err error) {
	cfg, self, err := cfg.withDefaults()
	if err != nil {
		return Restart{}, err
	}
	err = withFolder(cfg, func(disk *store.Disk, s *store.Store, state core.State) error {
		if err := checkSound(shelfConfig(cfg, self, disk), s, state); err != nil {
			return err
		}
		term := min(max(state.Vote.Term, state.Last.Term)+termsSkipped, core.TermLimit(time.Now()))
		restart = Restart{LastTerm: state.Last.Term, LastIndex: state.Last.Index, Term: term}
		return rehearse(cfg.Application, s, state, look)
	})
	return restart, err
}

func checkSound(shelfConfig snapshot.Config, s *store.Store, state core.State) error {
	if state.Last.Index == 0 {
		return errors.New("replica: the data folder is empty")
	}
	unpaced := func(int) {}
	s.Scrub(context.Background(), unpaced)
	select {
	case <-s.Damaged():
		return errors.New("replica: the database is damaged")
	default:
	}
	shelfConfig.Kept = func(snapshot.Claim) {}
	shelf := snapshot.Open(shelfConfig, state.Base.Index, state.Applied.Index)
	shelf.Scrub(context.Background(), unpaced)
	if len(shelfConfig.Members) > 1 && shelf.Kept().Index < state.Base.Index {
		return errors.New("replica: the snapshot is missing or damaged, so no other replica could copy this one")
	}
	return nil
}

// rehearse applies the rest of the log to a transaction that is never committed.
func rehearse(app Application, s *store.Store, state core.State, look func(pebble.Reader) error) error {
	if err := app.Load(s.DB()); err != nil {
		return err
	}
	defer app.Unload()
	tx := &Tx{Batch: s.DB().NewIndexedBatch()}
	defer tx.Close()
	var entries []Entry
	for _, e := range core.Replay(state.Applied, s.Entries(state.Applied.Index+1, state.Last.Index+1, math.MaxUint64)) {
		entries = append(entries, entryOf(e))
	}
	if len(entries) > 0 {
		if _, err := app.Apply(tx, entries); err != nil {
			return err
		}
	}
	return look(tx)
}

// Reset readies a stopped replica to start again from the copy that Inspect described,
// which is its own if source is set. Otherwise it sets its database aside, and takes
// that copy at the gate as if it had acknowledged nothing else.
func Reset(cfg Config, restart Restart, source bool) error {
	cfg, _, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	if restart.Term <= restart.LastTerm || restart.Term > core.TermLimit(time.Now()) {
		return fmt.Errorf("replica: term %d is not one to start in", restart.Term)
	}
	vote := core.Vote{Term: restart.Term}
	if !source {
		disk := store.NewDisk(cfg.FS)
		return disk.Do(func() error { return store.Reset(storeConfig(cfg, disk, true), vote, restart.last()) })
	}
	return withFolder(cfg, func(_ *store.Disk, s *store.Store, state core.State) error {
		if state.Last != restart.last() || state.Vote.Term > vote.Term {
			return errors.New("replica: the data folder has changed since it was inspected")
		}
		s.Acquit()
		if state.Vote.Term < vote.Term {
			s.Write([]core.Write{{Vote: &vote}})
		}
		return nil
	})
}
