package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// An Era is the one in force at the end of the log. That is not the replica's own while it replays
// earlier ones, awaits a loss's charter, or has yet to take a later one's record.
type Era struct {
	ID [32]byte
	// Leaves are the places of the log's charters, latest first.
	Leaves []uint64
	// TimeMs is that of its charter, or zero in era 0.
	TimeMs int64
	// LossMs is the time of the log's last loss, or zero.
	LossMs int64
	// Entry is that of its charter, if this process has applied it, or zero.
	Entry uint64
	// handedOver is the head with its leaf, if it came by a handover from the replica's own era.
	handedOver *tlog.Tree
}

// noteEra follows the rules into their era. db must have all their leaves.
func (s *State) noteEra(db pebble.Reader, state *rules.State) (err error) {
	network := state.Era()
	inForce := Era{ID: network.Roster().EraID(s.network), TimeMs: network.Charter().GetTimeMs(), LossMs: state.LossMs()}
	if inForce.TimeMs != 0 {
		if err := s.findCharter(db, &inForce); err != nil {
			return err
		}
	}
	if s.next.Era, s.checker = inForce, s.ownChecker; inForce.ID != s.ownEra {
		s.checker, err = authority.New(network)
	}
	return err
}

func (s *State) findCharter(db pebble.Reader, inForce *Era) error {
	err := scan(db, eraLeaves.at(), eraLeaves.end(), func(key, _ []byte) error {
		inForce.Leaves = slices.Insert(inForce.Leaves, 0, lastNumber(key))
		return nil
	})
	if err != nil {
		return err
	}
	if inForce.Leaves == nil {
		return fmt.Errorf("%w: the place of the era's charter is missing", replica.ErrCorrupt)
	}
	leaf, err := merklelog.Leaf(db, inForce.Leaves[0])
	if err != nil {
		return err
	}
	event, err := decode[api.Event](leaf)
	if err != nil || inForce.LossMs == inForce.TimeMs || !bytes.Equal(event.GetEra().GetFollows(), s.ownEra[:]) {
		return err
	}
	size := inForce.Leaves[0] + 1
	root, err := merklelog.At(db, size).RootAt(size)
	inForce.handedOver = &tlog.Tree{N: int64(size), Hash: root}
	return err
}

// tick notes the head that the replica may now sign, if there is one. Two rosters that both
// signed past a handover's leaf could fork the log, so the old one only ever repeats that head.
func (s *State) tick() {
	switch inForce := s.next.Era; {
	case inForce.ID == s.ownEra:
		s.ticks = append(s.ticks, s.log.Tree())
	case inForce.handedOver != nil:
		s.ticks = append(s.ticks, *inForce.handedOver)
	}
}

// overtaking is for how long, after a handover's charter, the old replicas may go on logging what was under way.
const overtaking = 5 * time.Second

// overtaken reports whether a refused command may have been sent in good faith, just before a handover.
func (s *State) overtaken(step step) bool {
	return s.next.Era.TimeMs != s.next.Era.LossMs && step.Time.Sub(s.latestCharter) < overtaking
}

func isCharter(step step) bool { return step.Command.GetCharter() != nil }

// standsAlone reports whether a step needs a run of its own. A charter needs the root of all before it, and
// changes how all after it is checked. An amendment may stop the horizon, which must stop at one place on every replica.
func standsAlone(step step) bool {
	return isCharter(step) || step.Command.GetWrite().GetWrite().GetAmend() != nil
}

func (s *State) applyGroup(tx *replica.Tx, entries []replica.Entry) (answers []any, err error) {
	for steps := s.decodeEntries(entries); len(steps) > 0; {
		count := len(steps)
		if at := slices.IndexFunc(steps, standsAlone); at >= 0 {
			count = max(at, 1)
		}
		more, err := s.applySteps(tx, entries[:count], steps[:count])
		if err != nil {
			return nil, err
		}
		answers, entries, steps = append(answers, more...), entries[count:], steps[count:]
	}
	return answers, nil
}

// Network returns the network as it is in the era in force.
func (s *State) Network() *genesis.Genesis {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rules.Era()
}

// A Rehearsal is the state as the end of a stopped replica's log leaves it. [State.Summary] and
// [State.Settings] lack the entries that were not yet applied when it stopped.
type Rehearsal struct {
	Settings genesis.Settings
	Edition  uint32
	// EraMs and LossMs are the times of the log's last charter and last loss, or zero.
	EraMs, LossMs int64
}

// Rehearsed is for after [replica.Inspect].
func (s *State) Rehearsed() Rehearsal {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Rehearsal{s.rules.Settings(), s.rules.Stats().Edition, s.rules.Era().Charter().GetTimeMs(), s.rules.LossMs()}
}

// TryLoss is [State.CheckLoss] for a charter that was written for this log, and that the keepers have yet to sign.
func (s *State) TryLoss(command *rulespb.Command, now time.Time) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, err := s.rules.Check(command, rules.Stored{}, now)
	return err
}

// CheckLoss reports why the charter of a loss would be refused as the next entry, or nil.
func (s *State) CheckLoss(command *rulespb.Command, now time.Time) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	checker, err := authority.New(s.rules.Era())
	if err != nil {
		return err
	}
	if !bytes.Equal(command.GetCharter().GetEra().GetCharter().GetLogRoot(), s.Summary().Head.GetRoot()) {
		return errors.New("the log is not the copy that the charter names; make a new plan")
	}
	_, err = s.rules.Check(command, rules.Stored{}, now)
	return cmp.Or(err, checker.Check([]*rulespb.Command{command}, s.rules)[0])
}
