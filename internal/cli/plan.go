package cli

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
)

const (
	// defaultCommittee with its majority of 6 is the smallest committee that
	// keeps its ballots through the loss of three disks and in which no group
	// below the threshold can refuse ballots.
	defaultCommittee = 11
	thresholdHelp    = "how many members it takes to decrypt (default a bare majority)"
)

func majority(committee uint32) uint32 { return committee/2 + 1 }

// A plan is a poll as its requester writes it, in flags or in a YAML file whose
// keys are the flags' names.
type plan struct {
	Title         string         `yaml:"title"`
	Description   string         `yaml:"description"`
	Organiser     string         `yaml:"organiser"`
	Contact       string         `yaml:"contact"`
	Shuffle       bool           `yaml:"shuffle"`
	Unlisted      bool           `yaml:"unlisted"`
	Questions     []questionPlan `yaml:"questions"`
	Closes        string         `yaml:"closes"`
	rollSource    `yaml:",inline"`
	Spare         optionalCount `yaml:"spare"`
	MaxWeight     uint64        `yaml:"max-weight"`
	MinBallots    uint32        `yaml:"min-ballots"`
	GroupMinimum  uint32        `yaml:"group-minimum"`
	Committee     uint32        `yaml:"committee"`
	Threshold     uint32        `yaml:"threshold"`
	Fee           uint64        `yaml:"fee"`
	KeyWindow     time.Duration `yaml:"key-window"`
	DecryptWindow time.Duration `yaml:"decrypt-window"`

	// flagged is the one question that flags can give.
	flagged questionPlan
}

// An optionalCount is a flag or a key for which zero is not the default.
type optionalCount struct {
	Number uint32
	Given  bool
}

func (o *optionalCount) Set(text string) error {
	number, err := strconv.ParseUint(text, 10, 31)
	o.Number, o.Given = uint32(number), true
	return err
}

func (o *optionalCount) UnmarshalText(text []byte) error { return o.Set(string(text)) }
func (o *optionalCount) String() string                  { return fmt.Sprint(o.Number) }
func (o *optionalCount) Type() string                    { return "uint32" }

func (p *plan) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.Title, "title", "", "the poll's title")
	flags.StringVar(&p.Description, "description", "", "what voters read before the questions")
	flags.StringVar(&p.Organiser, "organiser", "", "the `name` of whoever runs the poll, for voters to see")
	flags.StringVar(&p.Contact, "contact", "", "how voters can reach the organiser")
	p.flagged.addFlags(flags)
	flags.BoolVar(&p.Shuffle, "shuffle", false, "show each voter the options in an order of their own")
	flags.BoolVar(&p.Unlisted, "unlisted", false, "leave the poll out of the explorer's list, which does not make it secret")
	flags.StringVar(&p.Closes, "closes", "1h", "when voting ends: a `time` from now such as 90m, or 2030-05-01T18:00:00+02:00")
	p.rollSource.addFlags(flags)
	flags.Var(&p.Spare, "spare", "how many more voters may be added later (default a tenth of the roll)")
	flags.Uint64Var(&p.MaxWeight, "max-weight", 0, "the cap on all ballots' weight (default that of the credentials, with their mean for each spare)")
	flags.Uint32Var(&p.MinBallots, "min-ballots", 0, "with fewer ballots the poll fails and is never decrypted (default a twentieth of the roll, from 3 to 100)")
	flags.Uint32Var(&p.GroupMinimum, "group-minimum", 0, "a group of the roll with fewer ballots gets no results of its own (default 20)")
	flags.Uint32Var(&p.Committee, "committee", defaultCommittee, "how many members")
	flags.Uint32Var(&p.Threshold, "threshold", 0, thresholdHelp)
	flags.Uint64Var(&p.Fee, "fee", 1000, "what the committee is paid; refunded if the poll fails")
	flags.DurationVar(&p.KeyWindow, "key-window", 0, "how long the committee has to make the key (default 1m)")
	flags.DurationVar(&p.DecryptWindow, "decrypt-window", 0, "how long after the close it has to decrypt (default half the poll's length, from 10m to 12h)")
}

// load reads a plan's file, and then puts back what flags gave, as they outrank it.
func (p *plan) load(path string, flags *pflag.FlagSet) error {
	given := map[string]string{}
	flags.Visit(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			given[flag.Name] = flag.Value.String()
		}
	})
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	if err := decoder.Decode(p); err != nil {
		if typeErr, ok := err.(*yaml.TypeError); ok {
			return usagef("%s: %s", path, typeErr.Errors[0])
		}
		return usagef("%s: %v", path, err)
	}
	for name, value := range given {
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// spec returns the request for a poll whose first credentials go to voters.
func (p *plan) spec(questions []*api.Question, voters roll.Roll, registrar []byte) (*api.JobSpec, error) {
	closes, err := parseClosingTime(p.Closes)
	if err != nil {
		return nil, err
	}
	size, spare := uint32(len(voters)), p.Spare.Number
	if !p.Spare.Given {
		spare = client.Spare(size)
	}
	if size+spare == 0 {
		return nil, usagef("the poll has no voters: give --voters or --roll")
	}
	// Each spare voter has room for the roll's mean weight.
	weight := uint64(spare)
	if size > 0 {
		weight = voters.Weight() + uint64(math.Ceil(float64(voters.Weight())*float64(spare)/float64(size)))
	}
	return &api.JobSpec{
		Title:           cmp.Or(p.Title, questions[0].GetText()),
		Description:     strings.TrimSpace(p.Description),
		Organiser:       p.Organiser,
		Contact:         p.Contact,
		Shuffle:         p.Shuffle,
		Unlisted:        p.Unlisted,
		Questions:       questions,
		Groups:          voters.GroupNames(),
		GroupMinimum:    p.GroupMinimum,
		Committee:       p.Committee,
		Threshold:       cmp.Or(p.Threshold, majority(p.Committee)),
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

func parseClosingTime(text string) (time.Time, error) {
	if wait, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(wait), nil
	}
	closes, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return closes, usagef("%q is not a closing time: want the likes of 90m or 2030-05-01T18:00:00+02:00", text)
	}
	return closes, nil
}
