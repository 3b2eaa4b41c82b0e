package rollchange

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A Member has a voter number on a roll. One who has left a standing roll has weight 0,
// and keeps their number, so that they cannot count twice by coming back.
type Member struct {
	// ID never changes, and is in the order of the roll. Serial is the voter number of their present link.
	ID     uint32 `json:"id"`
	Serial uint32 `json:"number"`
	// Generation is how often their link has been replaced.
	Generation uint32 `json:"generation,omitempty"`
	// Proxy says whose hands their present link is in. Only a standing roll has any.
	Proxy Proxy `json:"proxy,omitzero"`
	roll.Voter
}

// keyOf returns the key of a member who is named by address, or by name if they have none.
func keyOf(who string) string { return roll.Voter{Name: who}.Key() }

// Numbered gives voters their ids from first on. The first few get the voter numbers in serials, and the others their ids.
func Numbered(voters roll.Roll, first uint32, serials []uint32) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for i, v := range voters {
			member := Member{ID: first + uint32(i), Serial: first + uint32(i), Voter: v}
			if i < len(serials) {
				member.Serial = serials[i]
			}
			if !yield(member) {
				return
			}
		}
	}
}

// Checked holds a voter to the rules of an imported row.
func Checked(v roll.Voter) (roll.Voter, error) {
	v, err := v.Checked()
	if err != nil {
		return v, problem.Problem(problem.Sentence(err.(roll.Problems)[0].What))
	}
	return v, nil
}

// checkedAddress leaves an empty one as it is.
func checkedAddress(email string) (string, error) {
	if email == "" {
		return "", nil
	}
	v, err := Checked(roll.Voter{Email: email, Weight: 1})
	return v.Email, err
}

// Raised returns members' generations as the ledger wants them.
func Raised(members []Member) (raised []*api.Generation) {
	for _, v := range members {
		if v.Generation > 0 {
			raised = append(raised, &api.Generation{Serial: v.Serial, Generation: v.Generation})
		}
	}
	slices.SortFunc(raised, func(a, b *api.Generation) int { return cmp.Compare(a.Serial, b.Serial) })
	return raised
}

// FormerKeys has the ids of members whose address was corrected, by their earlier keys.
type FormerKeys map[string]uint32

// Note keeps a member's key, if it is about to change.
func (f *FormerKeys) Note(before Member, after roll.Voter) {
	if before.Key() != "" && before.Key() != after.Key() {
		f.Add(FormerKeys{before.Key(): before.ID})
	}
}

// Add takes in those of another copy of the store.
func (f *FormerKeys) Add(more FormerKeys) {
	if *f == nil {
		*f = FormerKeys{}
	}
	maps.Copy(*f, more)
}
