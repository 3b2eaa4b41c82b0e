package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/snapshot"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// ErrRunSince refuses a reset of a database that is newer than it.
var ErrRunSince = store.ErrRunSince

// A Restart names the copy from which a whole network is to start again.
type Restart struct {
	// LastTerm and LastIndex are where its log ends.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// Dropped counts the entries after those that the source has yet to take off it.
	Dropped uint64 `json:"dropped,omitempty"`
	// Term is the one in which the replicas begin.
	Term uint64 `json:"term"`
	// Unsigned is set if the copy has lost its signed snapshot. The others must then
	// take its state as it is, which only their keepers can decide.
	Unsigned *UnsignedState `json:"unsigned_state,omitempty"`
}

// An UnsignedState names the state after one entry.
type UnsignedState struct {
	Index  uint64    `json:"index"`
	Size   uint64    `json:"size"`
	Digest tlog.Hash `json:"digest"`
}

func (u *UnsignedState) claim() snapshot.Claim {
	if u == nil {
		return snapshot.Claim{}
	}
	return snapshot.Claim{Index: u.Index, Size: u.Size, Digest: u.Digest}
}

func (r Restart) last() core.Position { return core.Position{Term: r.LastTerm, Index: r.LastIndex} }

// CheckStopped fails if a process is using a data folder.
func CheckStopped(dir string) error {
	lock, err := store.Lock(store.NewDisk(vfs.Default), dir)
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

// CheckFolder fails if a stopped replica could not start on its data folder. Damage is no obstacle, since that is mended.
func CheckFolder(cfg Config) error {
	cfg, _, err := cfg.withDefaults()
	if err == nil {
		err = withFolder(cfg, func(*store.Disk, *store.Store, core.State) error { return nil })
	}
	if errors.Is(err, store.ErrCorrupt) {
		return nil
	}
	return err
}

// Inspect checks that a stopped replica's folder is a copy that others could start from.
// It shows look the application's keys as they would be with the whole log applied.
//
// Entries that were not yet applied may never have been committed. If keep is set, it is then given the
// log's last term and each one's result. The copy ends before the first that it refuses, and look is called again.
func Inspect(cfg Config, look func(db pebble.Reader) error, keep func(lastTerm uint64, result any) bool) (restart Restart, err error) {
	cfg, self, err := cfg.withDefaults()
	if err != nil {
		return Restart{}, err
	}
	err = withFolder(cfg, func(disk *store.Disk, s *store.Store, state core.State) error {
		if err := checkSound(s, state); err != nil {
			return err
		}
		// The time is beyond any term that elections reach, even after a reset that this copy knows nothing of.
		now := time.Now()
		if restart.Term = uint64(now.UnixMilli()); max(state.Vote.Term, state.Last.Term) >= restart.Term {
			restart.Term = core.TermLimit(now) // a liar has claimed more
		}
		if !hasSignedSnapshot(shelfConfig(cfg, self, disk), state) {
			if restart.Unsigned, err = measureState(cfg, s, state); err != nil {
				return err
			}
		}
		unapplied := s.Entries(state.Applied.Index+1, state.Last.Index+1, math.MaxUint64)
		entries := core.Replay(state.Applied, unapplied)
		results, err := rehearse(cfg.Application, s, entries, look)
		last := state.Last
		if cut := slices.IndexFunc(results, func(result any) bool { return keep != nil && !keep(last.Term, result) }); cut >= 0 && err == nil {
			last = state.Applied.Position
			for _, e := range unapplied[:entries[cut].Index-last.Index-1] {
				last = core.Position{Term: e.GetTerm(), Index: e.GetIndex()}
			}
			_, err = rehearse(cfg.Application, s, entries[:cut], look)
		}
		restart.LastTerm, restart.LastIndex, restart.Dropped = last.Term, last.Index, state.Last.Index-last.Index
		return err
	})
	return restart, err
}

func checkSound(s *store.Store, state core.State) error {
	if state.Last.Index == 0 {
		return errors.New("replica: the data folder is empty")
	}
	s.Scrub(context.Background(), unpaced)
	select {
	case <-s.Damaged():
		return errors.New("replica: the database is damaged")
	default:
	}
	return nil
}

func unpaced(int) {}

// hasSignedSnapshot is also true of a copy that needs none.
func hasSignedSnapshot(cfg snapshot.Config, state core.State) bool {
	cfg.Kept = func(snapshot.Claim) {}
	shelf := snapshot.Open(cfg, state.Base.Index, state.Applied.Index)
	shelf.Scrub(context.Background(), unpaced)
	shelf.Mend()
	return len(cfg.Members) == 1 || shelf.Proved().Index >= state.Base.Index
}

func measureState(cfg Config, s *store.Store, state core.State) (*UnsignedState, error) {
	cut, err := cutState(cfg, s)
	if err != nil {
		return nil, err
	}
	defer cut.Close()
	claim, err := snapshot.Measure(context.Background(), state.Applied.Index, cut)
	return &UnsignedState{Index: claim.Index, Size: claim.Size, Digest: claim.Digest}, err
}

func writeUnsigned(cfg Config, shelf snapshot.Config, s *store.Store, state *UnsignedState) error {
	cut, err := cutState(cfg, s)
	if err != nil {
		return err
	}
	defer cut.Close()
	return snapshot.WriteAgreed(context.Background(), shelf, state.claim(), cut)
}

// Reset readies a stopped replica to start again from the copy that Inspect described,
// which is its own if source is set. Otherwise it sets its database aside, and takes
// that copy at the gate as if it had acknowledged nothing else.
func Reset(cfg Config, restart Restart, source bool) error {
	if restart.Term <= restart.LastTerm || restart.Term > core.TermLimit(time.Now()) {
		return fmt.Errorf("replica: term %d is not one to start in", restart.Term)
	}
	if !source {
		return empty(cfg, restart)
	}
	cfg, self, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	return withFolder(cfg, func(disk *store.Disk, s *store.Store, state core.State) error {
		if !restart.describes(s, state) {
			return errors.New("replica: the data folder has changed since it was inspected")
		}
		shelf := shelfConfig(cfg, self, disk)
		snapshot.Agree(shelf, restart.Unsigned.claim())
		if restart.Unsigned != nil {
			if err := writeUnsigned(cfg, shelf, s, restart.Unsigned); err != nil {
				return err
			}
		}
		s.Acquit()
		s.Restamp()
		if state.Last != restart.last() {
			s.Truncate(restart.last())
		}
		if state.Vote.Term < restart.Term {
			s.Write([]core.Write{{Vote: &core.Vote{Term: restart.Term}}})
		}
		return nil
	})
}

// describes reports whether a folder is the copy, with or without the entries to be dropped.
func (r Restart) describes(s *store.Store, state core.State) bool {
	switch {
	case state.Vote.Term > r.Term:
		return false
	case state.Last == r.last():
		return true
	case state.Last.Index != r.LastIndex+r.Dropped || r.LastIndex < state.Applied.Index || r.LastIndex > state.Last.Index:
		return false
	}
	return state.Applied.Position == r.last() || (r.LastIndex > state.Applied.Index && s.Entries(r.LastIndex, r.LastIndex+1, 0)[0].GetTerm() == r.LastTerm)
}

// Blank is Reset for a replica that may have acknowledged what the copy lacks. The gate counts it as a lost disk.
func Blank(cfg Config, restart Restart) error {
	return empty(cfg, Restart{Term: restart.Term, Unsigned: restart.Unsigned})
}

// SetAside leaves a stopped replica blank, whatever its database holds.
func SetAside(cfg Config) error { return empty(cfg, Restart{Term: math.MaxUint64}) }

func empty(cfg Config, restart Restart) error {
	cfg, self, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	disk := store.NewDisk(cfg.FS)
	return disk.Do(func() error {
		if err := store.Reset(storeConfig(cfg, disk, true), restart.Term, restart.last()); err != nil {
			return err
		}
		snapshot.Agree(shelfConfig(cfg, self, disk), restart.Unsigned.claim())
		return nil
	})
}
