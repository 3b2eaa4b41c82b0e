// Package plan turns a poll as its organiser writes it, in a file or in the
// console, into a request for the network. It does no I/O.
package plan

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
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
	// Closes is for [ParseTime].
	Closes string `yaml:"closes,omitempty" json:"closes"`
	// Spare is nil for the default, which is not the same as zero.
	Spare         *uint32       `yaml:"-" json:"spare,omitempty"`
	MaxWeight     uint64        `yaml:"max-weight,omitempty" json:"max_weight,omitempty"`
	MinBallots    uint32        `yaml:"min-ballots,omitempty" json:"min_ballots,omitempty"`
	GroupMinimum  uint32        `yaml:"group-minimum,omitempty" json:"group_minimum,omitempty"`
	Committee     uint32        `yaml:"committee,omitempty" json:"committee,omitempty"`
	Threshold     uint32        `yaml:"threshold,omitempty" json:"threshold,omitempty"`
	Fee           uint64        `yaml:"fee,omitempty" json:"fee,omitempty"`
	KeyWindow     time.Duration `yaml:"key-window,omitempty" json:"key_window,omitempty"`
	DecryptWindow time.Duration `yaml:"decrypt-window,omitempty" json:"decrypt_window,omitempty"`
	// VotesMayShow admits the weights that [Poll.CheckWeights] refuses.
	VotesMayShow bool `yaml:"votes-may-show,omitempty" json:"votes_may_show,omitempty"`
}

// CheckWeights refuses voters whose votes could be worked out from the totals.
func (p *Poll) CheckWeights(voters roll.Roll) error {
	if p.VotesMayShow {
		return nil
	}
	return client.RefuseExposed(voters.Distinctive())
}

// Spec returns the request for a poll of these questions, whose first passes go to voters.
func (p *Poll) Spec(questions []*api.Question, voters roll.Roll, registrar []byte) (*api.JobSpec, error) {
	closes, err := ParseTime(p.Closes, time.Now())
	if err != nil {
		return nil, err
	}
	size := uint32(len(voters))
	spare := or(p.Spare, client.Spare(size))
	// Each spare voter has room for the roll's mean weight.
	weight := uint64(spare)
	if size > 0 {
		weight = voters.Weight() + uint64(math.Ceil(float64(voters.Weight())*float64(spare)/float64(size)))
	}
	threshold := p.Threshold
	if p.Committee > 0 { // or else the quote chooses both
		threshold = cmp.Or(threshold, client.Majority(p.Committee))
	}
	return &api.JobSpec{
		Title:           cmp.Or(p.Title, questions[0].GetText()),
		Description:     strings.TrimSpace(p.Description),
		Organiser:       p.Organiser,
		Contact:         p.Contact,
		Shuffle:         p.Shuffle,
		Unlisted:        p.Unlisted,
		VotesMayShow:    p.VotesMayShow,
		Questions:       questions,
		Groups:          voters.GroupNames(),
		GroupMinimum:    p.GroupMinimum,
		Committee:       p.Committee,
		Threshold:       threshold,
		Registrar:       registrar,
		RollSize:        size,
		MaxVoters:       size + spare,
		MaxWeight:       cmp.Or(p.MaxWeight, weight),
		MinBallots:      p.MinBallots,
		ClosesMs:        closes.UnixMilli(),
		KeygenWindowMs:  p.KeyWindow.Milliseconds(),
		DecryptWindowMs: p.DecryptWindow.Milliseconds(),
		Fee:             p.Fee,
	}, nil
}

var daysAndRest = regexp.MustCompile(`^(\d{1,4})d(\d.*)?$`)

// ParseTime reads a time from now, such as 90m, 7d or 1d12h; a date and a time
// in now's zone; or RFC 3339. Days are the calendar's, so 7d keeps the hour when the clocks change.
func ParseTime(text string, now time.Time) (time.Time, error) {
	days, rest := 0, text
	if match := daysAndRest.FindStringSubmatch(text); match != nil {
		days, _ = strconv.Atoi(match[1]) // it is four digits at most
		rest = cmp.Or(match[2], "0s")
	}
	wait, err := time.ParseDuration(rest)
	if err == nil {
		return now.AddDate(0, 0, days).Add(wait), nil
	}
	for _, layout := range []string{"2006-01-02 15:04", "2006-01-02T15:04", time.DateTime, time.RFC3339} {
		then, err := time.ParseInLocation(layout, text, now.Location())
		if err == nil {
			return then, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%q is not a time: want the likes of 90m, 7d or "2030-05-01 18:00"`, text)
}
