// Package plan turns a poll as its organiser writes it, in a file or in the
// console, into a request for the network. It does no I/O.
package plan

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/picture"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Poll has zero for whatever is left to the defaults.
type Poll struct {
	Title       string     `yaml:"title,omitempty" json:"title"`
	Description string     `yaml:"description,omitempty" json:"description"`
	Organiser   string     `yaml:"organiser,omitempty" json:"organiser"`
	Contact     string     `yaml:"contact,omitempty" json:"contact"`
	Shuffle     bool       `yaml:"shuffle,omitempty" json:"shuffle"`
	Unlisted    bool       `yaml:"unlisted,omitempty" json:"unlisted"`
	Questions   []Question `yaml:"questions,omitempty" json:"questions"`
	// Language is that of its texts, such as en or fr-CA. Translations need it.
	Language     string                `yaml:"language,omitempty" json:"language,omitempty"`
	Translations organising.Phrasebook `yaml:"translations,omitempty" json:"translations,omitempty"`
	Logo         picture.URL           `yaml:"logo,omitempty" json:"logo,omitempty"`
	// Closes is for [ParseTime].
	Closes   string `yaml:"closes,omitempty" json:"closes"`
	Schedule `yaml:",inline"`
	// Changes is how often each voter may change their vote.
	Changes uint32 `yaml:"changes,omitempty" json:"changes,omitempty"`
	// Spare is nil for the default, which is not the same as zero.
	Spare         *uint32       `yaml:"-" json:"spare,omitempty"`
	MaxWeight     uint64        `yaml:"max-weight,omitempty" json:"max_weight,omitempty"`
	MinBallots    uint32        `yaml:"min-ballots,omitempty" json:"min_ballots,omitempty"`
	GroupMinimum  uint32        `yaml:"group-minimum,omitempty" json:"group_minimum,omitempty"`
	CellMinimum   uint32        `yaml:"cell-min,omitempty" json:"cell_min,omitempty"`
	Committee     uint32        `yaml:"committee,omitempty" json:"committee,omitempty"`
	Threshold     uint32        `yaml:"threshold,omitempty" json:"threshold,omitempty"`
	Fee           uint64        `yaml:"fee,omitempty" json:"fee,omitempty"`
	KeyWindow     time.Duration `yaml:"key-window,omitempty" json:"key_window,omitempty"`
	DecryptWindow time.Duration `yaml:"decrypt-window,omitempty" json:"decrypt_window,omitempty"`
	// Quorum is a weight, or a share of the roll's such as 50% or 2/3.
	Quorum string `yaml:"quorum,omitempty" json:"quorum,omitempty"`
	// Present is the weight that a majority of those present is of. The console has it from the desk.
	Present string `yaml:"present,omitempty" json:"present,omitempty"`
	// TieBreak is [ByLot], or empty to leave ties unbroken.
	TieBreak string `yaml:"tie-break,omitempty" json:"tie_break,omitempty"`
	// Locked keeps the result for the organiser, until they release it.
	Locked bool `yaml:"locked,omitempty" json:"locked,omitempty"`
	// Paper, which only an election can have, leaves its winners open until paper ballots have been added.
	Paper bool `yaml:"paper,omitempty" json:"paper,omitempty"`
	// VotesMayShow admits the weights that [Poll.CheckWeights] refuses.
	VotesMayShow bool `yaml:"votes-may-show,omitempty" json:"votes_may_show,omitempty"`
	// Unweighted counts each member of a standing roll once, and Ungrouped gives no results by its groups.
	Unweighted bool `yaml:"-" json:"unweighted,omitempty"`
	Ungrouped  bool `yaml:"-" json:"ungrouped,omitempty"`
	// LeavesOut is only in a console's draft of an election, and is that of the [Election].
	LeavesOut bool `yaml:"-" json:"leaves_out,omitempty"`
	// Contests are only in a console's draft of an election, which has no Questions.
	Contests []Entry `yaml:"-" json:"contests,omitempty"`

	// now is the moment from which its times count. Zero is the present.
	now time.Time
	// checkedIn stands for Present, if that is empty.
	checkedIn uint64
}

// ByLot breaks ties from the beacon of the poll's draw.
const ByLot = "lot"

// A poll with a question by transferable vote opens whole ballots, so it can count neither.
var (
	ErrRankedWeights = errors.New("a poll with a transferable vote counts every ballot once, and this roll has weights")
	ErrRankedGroups  = errors.New("a poll with a transferable vote gives no results by group, and this roll has groups")
)

// CheckWeights refuses voters whose votes could be worked out from the totals.
func (p *Poll) CheckWeights(voters roll.Roll) error {
	if p.VotesMayShow {
		return nil
	}
	return organising.RefuseExposed(voters.Distinctive())
}

// Spec returns the request for a poll whose first passes go to voters. It names [Poll.Details], which are to be attached.
func (p *Poll) Spec(voters roll.Roll, form roll.Form, registrar []byte) (*api.JobSpec, error) {
	size := organising.Size{Voters: uint32(len(voters)), Weight: voters.Weight()}
	spec, err := p.sized(size, or(p.Spare, organising.Spare(size.Voters)), form.Decimals)
	if err != nil {
		return nil, err
	}
	spec.Registrar = registrar
	form.Describe(spec, voters)
	return spec, cmp.Or(p.describe(spec), checkRanked(spec, size))
}

// sized returns all of a request but its registrar, its groups and its details.
func (p *Poll) sized(size organising.Size, spare uint32, decimals count.Decimals) (*api.JobSpec, error) {
	questions, err := Questions(p.Questions)
	switch {
	case err != nil:
		return nil, err
	case len(questions) == 0:
		return nil, errors.New("the poll has no question")
	case p.Paper:
		return nil, errors.New("only an election can take paper, but it may have just one contest")
	case p.TieBreak != "" && !strings.EqualFold(p.TieBreak, ByLot):
		return nil, fmt.Errorf("the tie-break can only be %s, not %q", ByLot, p.TieBreak)
	case p.MaxWeight > math.MaxUint64/decimals.One():
		return nil, fmt.Errorf("no poll holds a weight of %d", p.MaxWeight)
	case p.MaxWeight > 0 && p.MaxWeight*decimals.One() < size.Weight:
		return nil, fmt.Errorf("the voters weigh %s, which is above the max-weight of %d: whoever voted last would be turned away", count.Format(size.Weight, decimals), p.MaxWeight)
	}
	room := size.WithSpare(spare)
	threshold := p.Threshold
	if p.Committee > 0 { // or else the quote chooses both
		threshold = cmp.Or(threshold, organising.Majority(p.Committee))
	}
	spec := &api.JobSpec{
		Title:           cmp.Or(unfolded(p.Title), questions[0].GetText()),
		Description:     strings.TrimSpace(p.Description),
		Organiser:       unfolded(p.Organiser),
		Contact:         unfolded(p.Contact),
		Shuffle:         p.Shuffle,
		Unlisted:        p.Unlisted,
		LockKey:         organising.AskForLock(p.Locked),
		VotesMayShow:    p.VotesMayShow,
		Questions:       questions,
		TiesByLot:       p.TieBreak != "",
		CellMinimum:     p.CellMinimum,
		GroupMinimum:    p.GroupMinimum,
		Committee:       p.Committee,
		Threshold:       threshold,
		RollSize:        size.Voters,
		MaxVoters:       room.Voters,
		MaxWeight:       cmp.Or(p.MaxWeight*decimals.One(), room.Weight),
		MinBallots:      p.MinBallots,
		Changes:         p.Changes,
		KeygenWindowMs:  p.KeyWindow.Milliseconds(),
		DecryptWindowMs: p.DecryptWindow.Milliseconds(),
		Fee:             p.Fee,
	}
	if err := p.setTimes(spec, cmp.Or(p.now, time.Now())); err != nil {
		return nil, err
	}
	if spec.Quorum, err = ParseQuorum(p.Quorum, size.Weight, decimals); err != nil {
		return nil, err
	}
	if err := p.weighBases(questions, size.Weight, decimals); err != nil {
		return nil, err
	}
	return spec, nil
}

func checkRanked(spec *api.JobSpec, size organising.Size) error {
	switch {
	case question.IndexSTV(records.Questions(spec)) < 0:
	case spec.WeightDecimals > 0 || size.Weight != uint64(size.Voters):
		return ErrRankedWeights
	case len(spec.GroupNames()) > 0:
		return ErrRankedGroups
	}
	return nil
}

// ParseQuorum returns one in units of weight. The ledger does not know the roll's weight, so a share is worked out here.
func ParseQuorum(written string, rollWeight uint64, decimals count.Decimals) (uint64, error) {
	if share, err := count.ParseShare(written); err == nil {
		if rollWeight == 0 {
			return 0, errors.New("a poll that begins with no voters needs a number for its quorum, and not a share")
		}
		return share.Of(rollWeight), nil
	}
	units, err := roll.ParseWeight(cmp.Or(written, "0"), decimals)
	if errors.Is(err, roll.ErrTwoReadings) {
		return 0, fmt.Errorf("the quorum %w", err)
	}
	if err != nil {
		return 0, fmt.Errorf("the quorum %q is neither a share such as 50%% or 2/3, nor a number with no more decimals than the weights", written)
	}
	return units, nil
}

// Preview is [Poll.Spec] for a poll that has no roll yet. It leaves out what depends on one.
func (p Poll) Preview() (*api.JobSpec, error) {
	if _, err := ParseQuorum(p.Quorum, 1, roll.MaxDecimals); err != nil {
		return nil, err
	}
	p.Quorum, p.GroupMinimum, p.CellMinimum = "", 0, 0
	p.Present, p.checkedIn = "", 1
	return p.Spec(roll.Roll{{Weight: 1}}, roll.Form{}, make([]byte, ed25519.PublicKeySize))
}
