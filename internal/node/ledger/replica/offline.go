package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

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
		if err := checkSound(s, state); err != nil {
			return err
		}
		term := min(max(state.Vote.Term, state.Last.Term)+termsSkipped, core.TermLimit(time.Now()))
		restart = Restart{LastTerm: state.Last.Term, LastIndex: state.Last.Index, Term: term}
		if !hasSignedSnapshot(shelfConfig(cfg, self, disk), state) {
			if restart.Unsigned, err = measureState(cfg, s, state); err != nil {
				return err
			}
		}
		return rehearse(cfg.Application, s, state, look)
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
	return len(cfg.Members) == 1 || shelf.Signed().Index >= state.Base.Index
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
	cfg, self, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	if restart.Term <= restart.LastTerm || restart.Term > core.TermLimit(time.Now()) {
		return fmt.Errorf("replica: term %d is not one to start in", restart.Term)
	}
	vote := core.Vote{Term: restart.Term}
	if !source {
		disk := store.NewDisk(cfg.FS)
		return disk.Do(func() error {
			if err := store.Reset(storeConfig(cfg, disk, true), vote, restart.last()); err != nil {
				return err
			}
			snapshot.Agree(shelfConfig(cfg, self, disk), restart.Unsigned.claim())
			return nil
		})
	}
	return withFolder(cfg, func(disk *store.Disk, s *store.Store, state core.State) error {
		if state.Last != restart.last() || state.Vote.Term > vote.Term {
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
		if state.Vote.Term < vote.Term {
			s.Write([]core.Write{{Vote: &vote}})
		}
		return nil
	})
}
