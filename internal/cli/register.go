package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A register is the organiser's record of who got each voter number, and with
// what weight and group. The network does not know, and a replaced pass must
// have the same. It holds no passes, so it can be kept after they are sent out.
type register struct {
	Network string `json:"network"`
	Poll    uint64 `json:"poll"`
	// Voters is indexed by voter number. One of weight 0 is not known.
	Voters roll.Roll `json:"voters"`
	// Revoked has the numbers whose voters have been given new ones, and Revoking those that may be revoked and have not.
	Revoked  []uint32 `json:"revoked,omitempty"`
	Revoking []uint32 `json:"revoking,omitempty"`

	path string
}

// newRegister names its file for the network too, since each numbers its polls from 1.
func newRegister(g *client.Genesis, id uint64, dir string) *register {
	network := fmt.Sprintf("%x", g.ID())
	return &register{Network: network, Poll: id, path: filepath.Join(dir, fmt.Sprintf("poll-%d-register-%.8s.json", id, network))}
}

// load reads the file that was named. Otherwise it looks in its own folder and
// then in the working one, and stays empty if neither has it.
func (r *register) load(named string) error {
	paths := []string{r.path, filepath.Base(r.path)}
	if named != "" {
		paths = []string{named}
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) && named == "" {
			continue
		}
		if err != nil {
			return err
		}
		found := register{path: path}
		if json.Unmarshal(data, &found) != nil || found.Network != r.Network || found.Poll != r.Poll {
			return usagef("%s is not the register of poll %d of this network", path, r.Poll)
		}
		*r = found
		break
	}
	return nil
}

func (r *register) save() error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path, append(data, '\n'), 0o600)
}

// next is the first voter number that has not been given out.
func (r *register) next(job *api.Job) uint32 {
	if job.Spec().GetRollSize() == 0 && len(r.Voters) > 0 {
		return uint32(len(r.Voters)) // the poll named no roll, so its size tells nothing
	}
	return max(uint32(len(r.Voters)), job.RollSize()+job.GetRoll().GetRevoked())
}

// find returns the number of a voter who is named by number, address or name.
func (r *register) find(who string) (uint32, error) {
	serial, err := strconv.ParseUint(who, 10, 32)
	if err == nil {
		return uint32(serial), nil
	}
	key := roll.Voter{Name: who}.Key()
	place := slices.IndexFunc(r.current(), func(v roll.Voter) bool { return v.Key() == key })
	if place < 0 {
		return 0, withHint(usagef("%s does not list %q", r.path, who), "give the voter's number, or their address if the roll has one")
	}
	return uint32(place), nil
}

// enter gives the numbers from first on to the voters of a list. Where a number
// has its voter already, that one is kept, and the list must not say otherwise.
func (r *register) enter(job *api.Job, first uint32, list rollView) error {
	spec, next := job.Spec(), r.next(job)
	switch end := uint64(first) + uint64(len(list.Roll)); {
	case end > uint64(spec.GetMaxVoters()):
		return usagef("poll %d has only voter numbers 0 to %d; a poll gets room for more with --spare", r.Poll, spec.GetMaxVoters()-1)
	case first > next:
		return usagef("the next free voter number of poll %d is %d", r.Poll, next)
	case end > uint64(len(r.Voters)):
		r.Voters = append(r.Voters, make(roll.Roll, int(end)-len(r.Voters))...)
	}
	numbers := map[string]int{}
	for serial, v := range r.current() {
		numbers[v.Key()] = serial
	}
	before := r.current().Weight()
	for i, v := range list.Roll {
		serial := int(first) + i
		had := r.Voters[serial]
		other, listed := numbers[v.Key()]
		switch {
		case slices.Contains(r.Revoked, uint32(serial)):
			return usagef("voter number %d has been revoked", serial)
		case listed && v.Key() != "" && other != serial:
			return withHint(usagef("%s, row %d: %s has voter number %d already", list.File, v.Row, v.Label(), other),
				"delete the row; a lost pass is replaced with --replace %d", other)
		case had.Weight > 0 && contradicts(list, v, had):
			return withHint(usagef("%s, row %d: voter number %d was issued to %s with weight %d and group %q, and that cannot change",
				list.File, v.Row, serial, cmp.Or(had.Label(), "a voter"), had.Weight, had.Group), "leave out --first, and new voters get new numbers")
		case had.Weight > 0:
		case serial < int(next) && !isUniform(spec) && list.Columns.Weight == 0:
			return withHint(usagef("voter number %d's weight is not known without %s, which was written with the poll's first passes", serial, filepath.Base(r.path)),
				"name that file with --register; or give --first, and the voter's row of the roll with --roll")
		default:
			r.Voters[serial] = v
		}
	}
	if weight := r.current().Weight(); weight > max(before, spec.GetMaxWeight()) && first+uint32(len(list.Roll)) > next {
		return usagef("the passes would weigh %d, and poll %d counts at most %d: whoever voted last would be turned away", weight, r.Poll, spec.GetMaxWeight())
	}
	return nil
}

// contradicts compares only what the list has a column for.
func contradicts(list rollView, v, had roll.Voter) bool {
	return (v.Key() != "" && had.Key() != "" && v.Key() != had.Key()) ||
		(list.Columns.Weight != 0 && v.Weight != had.Weight) ||
		(list.Columns.Group != 0 && v.Group != had.Group)
}
