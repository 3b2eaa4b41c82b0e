package cli

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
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
	Questions     []questionPlan `yaml:"questions"`
	Closes        string         `yaml:"closes"`
	rollSource    `yaml:",inline"`
	Spare         optionalCount `yaml:"spare"`
	MaxWeight     uint64        `yaml:"max-weight"`
	MinBallots    uint32        `yaml:"min-ballots"`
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

type questionPlan struct {
	Text    string   `yaml:"text"`
	Options []string `yaml:"options"`
	// Min and Max are nil if unset, which is not the same as zero.
	Min   *uint32 `yaml:"min"`
	Max   *uint32 `yaml:"max"`
	Score uint32  `yaml:"score"`
}

func (p *plan) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.Title, "title", "", "the poll's title")
	flags.StringVar(&p.flagged.Text, "question", "", "the question (default the title)")
	flags.StringArrayVar(&p.flagged.Options, "option", nil, "one of the question's options; repeat it for each")
	p.flagged.Min = flags.Uint32("min", 1, "the fewest options that a voter picks; 0 allows a blank vote")
	p.flagged.Max = flags.Uint32("max", 1, "the most options that a voter picks")
	flags.Uint32Var(&p.flagged.Score, "score", 0, "have voters score every option from 0 to this, instead of picking")
	flags.StringVar(&p.Closes, "closes", "1h", "when voting ends: a `time` from now such as 90m, or 2030-05-01T18:00:00+02:00")
	p.rollSource.addFlags(flags)
	flags.Var(&p.Spare, "spare", "how many more voters may be added later (default a tenth of the roll)")
	flags.Uint64Var(&p.MaxWeight, "max-weight", 0, "the cap on all ballots' weight (default that of the credentials, with their mean for each spare)")
	flags.Uint32Var(&p.MinBallots, "min-ballots", 0, "with fewer ballots the poll fails and is never decrypted (default a twentieth of the roll, from 3 to 100)")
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

// questions returns the file's questions, or else the one from the flags.
func (p *plan) questions(flags *pflag.FlagSet) ([]*api.Question, error) {
	plans := p.Questions
	switch flagged := p.flagged; {
	case len(plans) > 0 && len(flagged.Options) > 0:
		return nil, usagef("give the questions either in the file or with --option, not both")
	case len(plans) == 0 && len(flagged.Options) == 0:
		return nil, usagef("the poll has no question: give --option for each choice, or a file")
	case len(plans) == 0:
		if !flags.Changed("min") {
			flagged.Min = nil
		}
		if !flags.Changed("max") {
			flagged.Max = nil
		}
		flagged.Text = cmp.Or(flagged.Text, p.Title)
		plans = []questionPlan{flagged}
	}
	questions := make([]*api.Question, len(plans))
	for i, plan := range plans {
		questions[i] = plan.question()
		if err := checkChoice(questions[i]); err != nil {
			return nil, usagef("question %d %v", i+1, err)
		}
	}
	return questions, nil
}

// checkChoice refuses what the network would run, but nobody means to ask.
func checkChoice(q *api.Question) error {
	if len(q.Options) == 1 && q.Min == 1 {
		return fmt.Errorf("leaves no choice but %q: give each option separately, or a min of 0", q.Options[0])
	}
	for i, option := range q.Options {
		if slices.Contains(q.Options[:i], option) {
			return fmt.Errorf("has the option %q twice", option)
		}
	}
	return nil
}

func (p questionPlan) question() *api.Question {
	q := &api.Question{Text: p.Text, Options: p.Options, Kind: api.Question_KIND_SCALE, Max: p.Score}
	if p.Score == 0 {
		q.Kind, q.Min, q.Max = api.Question_KIND_UNSPECIFIED, 1, 1
	}
	if p.Min != nil {
		q.Min, q.Max = *p.Min, max(q.Max, *p.Min)
	}
	if p.Max != nil {
		q.Max = *p.Max
	}
	return q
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
		Questions:       questions,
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
