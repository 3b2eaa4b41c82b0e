package state

// Decoding a command and verifying its signatures need no turn. So that is begun as the entry is written to the log, and
// mostly passes while the disk and the peers are awaited. The one thread that applies entries is then left with the rules.

import (
	"bytes"
	"maps"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/watch"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Entries beyond these bounds wait for their turn, as when a replica catches up.
const maxAheadEntries, maxAheadBytes = 8192, 32 << 20

// foresight has the commands that are logged here, and not yet applied. They may never be.
type foresight struct {
	mu      sync.Mutex
	byIndex map[uint64]*foreseen
	bytes   int
}

type foreseen struct {
	data []byte
	// done is closed once step is set.
	done <-chan struct{}
	step step
}

// Foresee implements [replica.Foreseer].
func (s *State) Foresee(entries []replica.Entry) {
	done := make(chan struct{})
	noted := s.ahead.note(entries, done)
	if len(noted) == 0 {
		return
	}
	go func() {
		defer close(done)
		var decoded []*step
		var commands []*rulespb.Command
		for _, f := range noted {
			if f.step = s.decodeCommand(f.data); f.step.Command != nil {
				decoded, commands = append(decoded, &f.step), append(commands, f.step.Command)
			}
		}
		settings, inOwnEra := s.ownSettings()
		if !inOwnEra {
			return
		}
		// As in run, one that passes now would pass at its turn, and one that fails is judged again then.
		for i, refusal := range s.ownChecker.Check(commands, appliedJobs{s.hub, settings}) {
			decoded[i].passesInOwnEra = refusal == nil
		}
	}()
}

// ownSettings returns those in force, if they are of the replica's own era. Another era has other boxes, and perhaps more or fewer.
func (s *State) ownSettings() (_ genesis.Settings, inOwnEra bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.rules == nil || s.rules.Era().Roster().EraID(s.network) != s.ownEra {
		return genesis.Settings{}, false
	}
	return s.rules.Settings(), true
}

func (f *foresight) note(entries []replica.Entry, done <-chan struct{}) (noted []*foreseen) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byIndex == nil {
		f.byIndex = map[uint64]*foreseen{}
	}
	for _, entry := range entries {
		// One that takes another's place is not noted, so that a leader cannot begin more work than these bounds allow.
		if f.byIndex[entry.Index] == nil && len(f.byIndex) < maxAheadEntries && f.bytes+len(entry.Command) <= maxAheadBytes {
			next := &foreseen{data: entry.Command, done: done}
			f.byIndex[entry.Index], f.bytes, noted = next, f.bytes+len(entry.Command), append(noted, next)
		}
	}
	return noted
}

// take waits for what is being worked out of an entry, if anything is.
func (f *foresight) take(entry replica.Entry) (step, bool) {
	f.mu.Lock()
	found := f.byIndex[entry.Index]
	f.mu.Unlock()
	if found == nil || !bytes.Equal(found.data, entry.Command) {
		return step{}, false
	}
	<-found.done
	return found.step, true
}

// dropThrough forgets the entries up to an index.
func (f *foresight) dropThrough(last uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.byIndex, func(index uint64, found *foreseen) bool {
		if index <= last {
			f.bytes -= len(found.data)
		}
		return index <= last
	})
}

// appliedJobs is an [authority.Jobs] that any goroutine may use. It does not tell a job that has ended from one that is yet to come.
type appliedJobs struct {
	hub      *watch.Hub
	settings genesis.Settings
}

func (a appliedJobs) Settings() genesis.Settings { return a.settings }

func (a appliedJobs) Find(id uint64) (*api.Job, error) {
	if job := a.hub.Open(id).Job; job != nil {
		return job, nil
	}
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "job %d is not open", id)
}
