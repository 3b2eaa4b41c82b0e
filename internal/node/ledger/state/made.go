package state

// The rules forget a write when it expires. This index of the leaves still knows the
// writes that [rules.Made] names, so that sending one again settles it.
//
// It may lag behind the log: version 2.0 did not keep it, and no snapshot carries it. So it
// notes how many leaves it covers, catches up a little at each entry, and says that a write
// is absent only when it covers them all.
//
// Its keys are in noteLeaves, under job 0. Version 2.0 leaves that table out of its
// snapshots too, so a replica that goes back to that build still agrees with its peers.

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// catchUpLeaves is how many earlier leaves are indexed with each group of entries.
const catchUpLeaves = 512

func indexPrefix() []byte { return noteLeaves.at(0) }

// coveredKey has the number of leaves, from the first, that are in the index.
// Version 2.1 has its own at indexPrefix itself. It indexes fewer kinds of write, so its count says nothing.
func coveredKey() []byte { return append(indexPrefix(), 1) }

// madeKey has an api.Outcome.
func madeKey(name [32]byte) []byte { return append(indexPrefix(), name[:]...) }

// indexMade takes the results whose events have just been appended to a log of the given size.
func (w *writer) indexMade(network [32]byte, size uint64, results []rules.Result) {
	before, _, err := getNumber(w.tx, coveredKey())
	w.fail(err)
	covered := min(size, before+catchUpLeaves)
	w.fail(eachLeaf(w.tx, before, covered, func(index uint64, leaf []byte) error {
		event, err := decode[api.Event](leaf)
		if err == nil {
			w.noteMade(network, event, index)
		}
		return err
	}))

	caughtUp := covered == size
	for _, result := range results {
		for i, event := range result.Events {
			w.noteMade(network, event, result.FirstLeaf+uint64(i))
		}
		if caughtUp {
			covered += uint64(len(result.Events))
		}
	}
	if covered != before {
		w.setNumber(coveredKey(), covered)
	}
}

func (w *writer) noteMade(network [32]byte, event *api.Event, leaf uint64) {
	name, outcome, err := rules.Made(network, event, leaf)
	w.fail(err)
	if outcome != nil {
		w.set(madeKey(name), w.encode(outcome))
	}
}

// AnswerFromLog must be called once the state that gave the refusal is visible.
func (s *State) AnswerFromLog(refusal *rules.UnlessLoggedError) (*api.Outcome, error) {
	outcome, err := s.Made(refusal.Name)
	switch {
	case errors.Is(err, ErrIndexLags):
		return nil, api.Refuse(api.ReasonOf(refusal), "it may have been made earlier: %v", err)
	case outcome != nil || err != nil:
		return outcome, err
	case refusal.Overtaken:
		return nil, refusal.Refusal
	}
	return nil, rules.Lasting(refusal.Refusal)
}

// ErrIndexLags means that a write is not in the index, and may be in the log all the same.
var ErrIndexLags = errors.New("this replica has yet to look through all of its log")

// Made returns the outcome that [rules.Made] gives for a name, or nil if no leaf so far has it.
func (s *State) Made(name [32]byte) (*api.Outcome, error) {
	size := s.Summary().Head.GetSize()
	return read(s, func(db pebble.Reader) (*api.Outcome, error) {
		// This is read first, since the index may grow between the two reads.
		covered, _, err := getNumber(db, coveredKey())
		if err != nil {
			return nil, err
		}
		outcome, err := getMessage[api.Outcome](db, madeKey(name))
		if outcome == nil && err == nil && covered < size {
			return nil, ErrIndexLags
		}
		return outcome, err
	})
}
