package state

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (w *writer) indexRollChange(change *api.RollChanged, leaf uint64) {
	w.setNumber(rollLeaves.at(change.Roll, change.Revision), leaf)
	for _, g := range change.Generations {
		w.setNumber(generations.at(change.Roll, uint64(g.Serial), leaf), uint64(g.Generation))
	}
}

// loadRolls returns the standing ones, and those of the open jobs.
func loadRolls(db pebble.Reader, open []rules.Record) (loaded []rules.Roll, err error) {
	load := func(id uint64) error {
		roll, err := loadRoll(db, id)
		loaded = append(loaded, roll)
		return err
	}
	for _, record := range open {
		if spec := record.Job.Spec(); spec.Version == 0 || spec.Roll != 0 {
			continue
		}
		if err := load(record.Job.Id); err != nil {
			return nil, err
		}
	}
	err = scan(db, standingRolls.at(), standingRolls.end(), func(key, _ []byte) error { return load(lastNumber(key)) })
	return loaded, err
}

func loadRoll(db pebble.Reader, id uint64) (roll rules.Roll, err error) {
	switch roll.Record, err = getMessage[api.VoterRoll](db, rolls.at(id)); {
	case err != nil:
		return roll, err
	case roll.Record == nil:
		return roll, fmt.Errorf("%w: the record of roll %d is missing", replica.ErrCorrupt, id)
	}
	raisedBy := map[uint64][]uint32{} // by leaf
	err = scanBack(db, generations.at(id), generations.at(id+1), func(key, value []byte) error {
		serial := uint32(lastNumber(key[:len(key)-8]))
		if n := len(roll.Generations); n == 0 || roll.Generations[n-1].Serial != serial {
			generation, leaf := uint32(lastNumber(value)), lastNumber(key)
			roll.Generations = append(roll.Generations, &api.Generation{Serial: serial, Generation: generation})
			raisedBy[leaf] = append(raisedBy[leaf], serial)
		}
		return nil
	})
	if err != nil || len(raisedBy) == 0 {
		return roll, err
	}
	roll.RaisedAt = map[uint32]uint64{}
	err = scan(db, rollLeaves.at(id), rollLeaves.at(id+1), func(key, value []byte) error {
		for _, serial := range raisedBy[lastNumber(value)] {
			roll.RaisedAt[serial] = lastNumber(key)
		}
		return nil
	})
	return roll, err
}

// Roll returns a roll, the leaf that made it, and those of up to limit changes after a revision. It refuses with NotFound.
func (s *State) Roll(id, after uint64, limit int) (roll *api.VoterRoll, leaves []uint64, err error) {
	roll, err = read(s, func(db pebble.Reader) (*api.VoterRoll, error) {
		roll, err := getMessage[api.VoterRoll](db, rolls.at(id))
		switch {
		case err != nil:
			return nil, err
		case roll == nil:
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no roll %d", id)
		}
		made, err := s.leafOfRoll(db, id)
		if leaves = []uint64{made}; err != nil || after >= roll.Revision {
			return roll, err
		}
		return roll, scan(db, rollLeaves.at(id, after+1), rollLeaves.at(id, min(roll.Revision, after+uint64(limit))+1), func(_, value []byte) error {
			leaves = append(leaves, lastNumber(value))
			return nil
		})
	})
	return roll, leaves, err
}

func (s *State) leafOfRoll(db pebble.Reader, id uint64) (uint64, error) {
	leaf, standing, err := getNumber(db, standingRolls.at(id))
	if standing || err != nil {
		return leaf, err
	}
	record, err := s.job(db, id)
	if err != nil {
		return 0, err
	}
	return record.Leaves[0], nil
}

// VoterLeaves returns the leaves, but for its rows, that bear on a voter number in a job whose ballots go to boxes.
// That is the last that raised its generation before the seal, or in a carried job its batch or its revocation.
func (s *State) VoterLeaves(record *api.Job, serial uint32) ([]uint64, error) {
	before := uint64(math.MaxUint64)
	if end, ended := EndOfVoting(record); ended {
		before = end
	}
	return read(s, func(db pebble.Reader) (leaves []uint64, err error) {
		if record.Carried != nil {
			leaf, found, err := getNumber(db, serialLeaves.at(record.Id, uint64(serial)))
			if !found {
				return nil, err
			}
			return []uint64{leaf}, nil
		}
		roll := record.RollID()
		err = scanBack(db, generations.at(roll, uint64(serial)), generations.at(roll, uint64(serial), before), func(key, _ []byte) error {
			leaves = []uint64{lastNumber(key)}
			return errStop
		})
		return leaves, err
	})
}

// WasRaised reports whether a roll has ever raised a voter number's generation.
func (s *State) WasRaised(roll uint64, serial uint32) (bool, error) {
	return read(s, func(db pebble.Reader) (raised bool, err error) {
		err = scanBack(db, generations.at(roll, uint64(serial)), generations.at(roll, uint64(serial)+1), func(_, _ []byte) error {
			raised = true
			return errStop
		})
		return raised, err
	})
}
