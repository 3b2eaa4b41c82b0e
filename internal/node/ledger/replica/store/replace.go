package store

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// A database that does not open is set aside for an empty one, which the peers refill. The
// fault may have been in the reading, and the peers may lack what it holds. So until the
// empty one is first written to, it never displaces the other, and each start tries that again.

// openOrReplace takes what PROMISES says, or why it could not be read.
func (s *Store) openOrReplace(promised promises, unread error) (core.State, error) {
	state, err := s.open(promised)
	if isDamage(err) {
		state, err = s.open(promised)
	}
	if err == nil && isEmpty(state) && s.has(unreadName) && s.asideCovers(state) {
		promised.Vote, promised.Last = state.Vote, state.Owed
		state, err = s.bringBack()
	}
	if isDamage(err) && unread != nil {
		// It is more likely the reading that fails, and a replacement would not know what it owes.
		return state, fmt.Errorf("nothing in %s can be read; if that lasts, delete it: %w", s.cfg.Dir, errors.Join(err, unread))
	}
	if s.cfg.Replaceable && isDamage(err) {
		s.cfg.Logger.Error("the database is damaged; starting an empty one", "kept_as", s.path(asideName), "error", err)
		if !s.has(corruptName) && !s.has(emptyName) && s.has(dbName) {
			s.leaveNote(unreadName)
		}
		s.setAside(asideName)
		state, err = s.replace(promised.Vote, promised.Last)
	}
	if err != nil {
		return state, err
	}
	s.replacing = s.has(emptyName) || s.has(unreadName)
	if !isEmpty(state) {
		s.endReplacing()
	}
	return state, nil
}

// MayGoBack reports whether the database is empty, in place of one that the next start will try again.
func (s *Store) MayGoBack() bool { return s.has(unreadName) }

// isEmpty is false of a founder's database, which has no entries either, but owes none.
func isEmpty(state core.State) bool {
	return state.Last.Index == 0 && (state.Blank || state.Owed.Index > 0)
}

// setAside keeps the latest database to have been given up, for people to look at.
func (s *Store) setAside(name string) {
	if s.has(dbName) && !s.has(emptyName) {
		s.remove(name)
		s.rename(dbName, name)
	}
}

func (s *Store) rename(from, to string) {
	s.cfg.Disk.Check(s.cfg.Disk.Rename(s.path(from), s.path(to)))
	s.cfg.Disk.SyncDir(s.cfg.Dir)
}

// replace begins an empty database, which knows the last one's vote and where its
// log ended. If a crash cuts that short, the next Open does it again.
func (s *Store) replace(vote core.Vote, owed core.Position) (core.State, error) {
	s.leaveNote(emptyName)
	s.leaveNote(corruptName)
	s.remove(dbName, stagingName)
	s.damaged, s.damageOnce = make(chan struct{}), sync.Once{}
	state, err := s.openDatabase(0)
	if err != nil {
		return state, err
	}
	if vote.Term != 0 {
		batch := s.db.NewBatch()
		defer batch.Close()
		s.Check(errors.Join(batch.Set(voteKey, encode(vote), nil), batch.Set(owedKey, encode(owed), nil)))
		s.Check(batch.Commit(pebble.Sync))
		s.vote, s.owed = vote, owed
		state = core.State{Vote: vote, Owed: owed}
	}
	s.promise()
	s.Acquit()
	s.remove(corruptName)
	return state, nil
}

// endReplacing comes before the first write, which makes the database one to keep.
func (s *Store) endReplacing() {
	if s.replacing {
		s.remove(unreadName, emptyName)
		s.replacing = false
	}
}

// asideCovers reports whether the database that was set aside opens, and has all that an empty one owes.
func (s *Store) asideCovers(empty core.State) bool {
	db, err := s.openReadOnly(asideName)
	if err != nil {
		return false
	}
	defer db.Close()
	stamped, stampErr := s.checkStamp(db)
	_, serialErr := checkSerial(db, 1)
	state, err := readState(db)
	whole := stamped && errors.Join(stampErr, serialErr, err) == nil
	// Without PROMISES, nothing shows whether it has lost its last writes.
	return whole && !empty.Blank && state.Vote == empty.Vote && state.Last == empty.Owed
}

func (s *Store) bringBack() (core.State, error) {
	s.cfg.Logger.Warn("the database that was set aside can be read after all; trying it again")
	if err := s.db.Close(); err != nil {
		return core.State{}, err
	}
	s.remove(dbName)
	s.remove(emptyName)
	s.rename(asideName, dbName)
	return s.openDatabase(1)
}

// ErrRunSince refuses a reset of a database that is newer than it. That would displace the one from before.
var ErrRunSince = errors.New("this plan or a later one has been applied already; start the replica, or make a new plan")

// Reset sets a folder's database aside, unless it has entries and has reached a term. The empty one has
// that term and owes a log, or is blank if that is zero. If Reset is cut short, do it again.
func Reset(cfg Config, term uint64, owed core.Position) error {
	s, state, err := Open(cfg)
	if err != nil {
		return err
	}
	if state.Last.Index > 0 && state.Vote.Term >= term {
		return errors.Join(ErrRunSince, s.Close())
	}
	s.remove(unreadName)
	if err := s.db.Close(); err != nil {
		return errors.Join(err, s.lock.Close())
	}
	if state.Last.Index > 0 {
		s.setAside(beforeResetName)
	}
	if owed.Index == 0 {
		term = 0
	}
	if _, err := s.replace(core.Vote{Term: term}, owed); err != nil {
		return errors.Join(err, s.lock.Close())
	}
	return s.Close()
}
