package plan

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/picture"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Copy returns a poll that asks what a request did. What follows from its roll or its length is left to the defaults.
func Copy(spec *api.JobSpec, details *api.Details, closes string) Poll {
	p := Poll{
		Title: spec.GetTitle(), Description: spec.GetDescription(), Organiser: spec.GetOrganiser(), Contact: spec.GetContact(),
		Shuffle: spec.GetShuffle(), Unlisted: spec.GetUnlisted(), Closes: closes, Committee: spec.GetCommittee(), Changes: spec.GetChanges(),
		Locked: spec.Locked(), Language: details.GetLanguage(), Logo: picture.URLOf(details.GetLogo()),
	}
	if spec.GetThreshold() != organising.Majority(p.Committee) {
		p.Threshold = spec.GetThreshold()
	}
	usual := proto.CloneOf(spec)
	usual.MinBallots, usual.GroupMinimum, usual.CellMinimum = 0, 0, 0
	usual = organising.WithDefaults(new(client.Genesis), usual)
	if spec.GetRollSize() > 0 && spec.MinBallots != usual.MinBallots { // with no size, there is no telling what the default was
		p.MinBallots = spec.MinBallots
	}
	if spec.GroupMinimum != usual.GroupMinimum {
		p.GroupMinimum = spec.GroupMinimum
	}
	if spec.CellMinimum != usual.CellMinimum {
		p.CellMinimum = spec.CellMinimum
	}
	if spec.GetQuorum() > 0 {
		p.Quorum = roll.FormatWeight(spec.Quorum, count.Decimals(spec.WeightDecimals))
	}
	if spec.GetTiesByLot() {
		p.TieBreak = ByLot
	}
	for _, q := range Written(spec, details) {
		p.Questions = append(p.Questions, q.withNamedSides())
	}
	p.Translations = organising.PhrasebookOf(spec, details)
	kept := organising.Texts(&api.JobSpec{Title: p.Title, Description: p.Description, Organiser: p.Organiser, Questions: spec.GetQuestions()}, details, nil)
	for _, phrases := range p.Translations { // a copy has neither its groups nor its election
		maps.DeleteFunc(phrases, func(own, _ string) bool { return !slices.Contains(kept, own) })
	}
	return p
}

// Written undoes [Questions]. The details are the spec's, or nil.
func Written(spec *api.JobSpec, details *api.Details) (questions []Question) {
	for i, q := range spec.GetQuestions() {
		questions = append(questions, written(q))
		questions[i].OnlyIf = organising.OnlyIfs(spec.Questions, i, details.GetConditions())
	}
	for _, detail := range details.GetOptions() {
		option := &questions[detail.Question].Options[detail.Option]
		option.Description, option.Link, option.Picture = detail.Description, detail.Link, picture.URLOf(detail.Picture)
	}
	return questions
}

func written(q *api.Question) Question {
	p := Question{
		Text: q.Text, Description: q.Description, Kind: "unknown", Options: Options(q.Options...), Labels: q.Labels,
		Optional: q.Optional, Variance: q.Variance, Ties: q.Ties, Points: q.Points, MaxCost: q.MaxCost, Seats: q.Seats, Funds: q.Funds,
	}
	if uint32(q.Kind) < uint32(len(Kinds)) {
		p.Kind = Kinds[q.Kind]
	}
	if p.Max = ifSet(q.Max); q.Max > 0 || len(q.Points) > 0 {
		p.Min = &q.Min
	}
	p.MajorityOf = baseName(q)
	if q.Majority != nil {
		p.Majority = fmt.Sprint(q.Majority.Numerator, "/", q.Majority.Denominator)
		if percent, ok := strings.CutSuffix(p.Majority, "/100"); ok {
			p.Majority = percent + "%"
		}
	}
	if q.Kind == api.Question_KIND_STV {
		p.Rule = string(records.CountingRule(q))
	}
	for i := range q.Costs {
		p.Options[i].Cost = &q.Costs[i]
	}
	limited := map[string]Limits{}
	for _, c := range q.Categories {
		for _, option := range c.Options {
			p.Options[option].Category = c.Name
		}
		if limits := (Limits{c.Min, ifSet(c.Max), ifSet(c.MaxCost)}); limits != (Limits{}) {
			limited[c.Name], p.Categories = limits, limited
		}
	}
	return p
}

func ifSet[N uint32 | uint64](n N) *N {
	if n == 0 {
		return nil
	}
	return &n
}

// CheckSize refuses a request whose questions are not valid, or do not fit in a ballot of a network with this profile.
func CheckSize(profileName string, spec *api.JobSpec) error {
	profile, err := bfv.ParseProfile(profileName)
	if err != nil {
		return err
	}
	if spec.GetCommittee() == 0 { // the quote will choose, and check again
		spec = proto.CloneOf(spec)
		spec.Committee, spec.Threshold = organising.SmallCommittee, organising.Majority(organising.SmallCommittee)
	}
	return records.CheckFit(profile, spec, false)
}

// Odds says who keeps the network, and how safe a poll's committee is against a faction with a tenth of the stake, and against its members' going for good.
// It gives no chances where those would mislead. It ends with what the poll reveals even if its committee is honest.
func Odds(spec *api.JobSpec, keepers genesis.Keepers) string {
	n, t := int(spec.GetCommittee()), int(spec.GetThreshold())
	keptBy := KeptBy(keepers, spec.GetThreshold())
	if keepers.PartiesOnly || keepers.Readers(t) == 1 {
		return keptBy + fmt.Sprintf(" The key is split among %d computers. If fewer than %d are left at the close, the votes can never be counted.", n, t) + revealed(spec)
	}
	chances, err := sortition.OddsOf(n, t, 0.1)
	if err != nil {
		return ""
	}
	worse, _ := sortition.OddsOf(n, t, 0.2) // it has just taken n and t
	return keptBy + fmt.Sprintf(" The key is split among %d computers drawn by lot, and it takes %d of them to open anything. "+
		"Someone who ran a tenth of the network would have %s of being able to read the votes. "+
		"If fewer than %[2]d are left at the close, the votes can never be counted. That has %[4]s if a tenth of the network's computers go for good during the poll, and %[5]s if a fifth do.",
		n, t, oneChanceIn(1/chances.Captured), oneChanceIn(1/chances.LacksThreshold), oneChanceIn(1/worse.LacksThreshold)) + revealed(spec)
}

func revealed(spec *api.JobSpec) (text string) {
	policy := records.Policy(spec)
	if policy.Ranked {
		text += " Each ranking is published whole, in a mixed batch of at least 100, or with all the others if fewer vote. " +
			"Whoever makes a voter choose an unusual order can look for it there."
	}
	if len(policy.Roll) > 0 {
		text += " Each ballot shows its voter's groups."
	}
	if len(policy.Uses) > 0 {
		text += fmt.Sprintf(" Comparing the groups' results can trace an answer to as few as %d of the voters. If those all answer alike, that shows.", policy.CellMinimum)
	}
	return text
}

func oneChanceIn(n float64) string {
	switch {
	case n > 1e9:
		return "less than 1 chance in a billion"
	case n >= 1e6:
		return fmt.Sprintf("about 1 chance in %.0f million", math.Floor(n/1e6))
	case n >= 1e3:
		return fmt.Sprintf("about 1 chance in %d,%d00", int(n)/1000, int(n)%1000/100)
	}
	return fmt.Sprintf("about 1 chance in %.0f", n)
}
