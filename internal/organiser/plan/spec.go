package plan

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Copy returns a poll that asks what a request did. What follows from its roll or its length is left to the defaults.
func Copy(spec *api.JobSpec, closes string) Poll {
	p := Poll{
		Title: spec.GetTitle(), Description: spec.GetDescription(), Organiser: spec.GetOrganiser(), Contact: spec.GetContact(),
		Shuffle: spec.GetShuffle(), Unlisted: spec.GetUnlisted(), Closes: closes, Committee: spec.GetCommittee(),
	}
	if spec.GetThreshold() != client.Majority(p.Committee) {
		p.Threshold = spec.GetThreshold()
	}
	for _, q := range spec.GetQuestions() {
		copied := Question{Text: q.Text, Description: q.Description, Kind: "unknown", Options: q.Options, Labels: q.Labels, Optional: q.Optional, Variance: q.Variance, Ties: q.Ties}
		if int(q.Kind) < len(Kinds) {
			copied.Kind = Kinds[q.Kind]
		}
		if !records.Question(q).Ranks() {
			copied.Min, copied.Max = &q.Min, &q.Max
		}
		p.Questions = append(p.Questions, copied)
	}
	return p
}

// CheckSize refuses a request whose questions are not valid, or do not fit in a ballot of a network with this profile.
func CheckSize(profileName string, spec *api.JobSpec) error {
	profile, err := bfv.ParseProfile(profileName)
	if err != nil {
		return err
	}
	if spec.GetCommittee() == 0 { // the quote will choose, and check again
		spec = proto.CloneOf(spec)
		spec.Committee, spec.Threshold = client.SmallCommittee, client.Majority(client.SmallCommittee)
	}
	return records.CheckFit(profile, spec, false)
}

// Odds says how safe a poll's committee is against a faction with a tenth of the stake, and against its members' going for good.
func Odds(spec *api.JobSpec) string {
	n, t := int(spec.GetCommittee()), int(spec.GetThreshold())
	chances, err := sortition.OddsOf(n, t, 0.1)
	if err != nil {
		return ""
	}
	worse, _ := sortition.OddsOf(n, t, 0.2) // it has just taken n and t
	return fmt.Sprintf("The key is split among %d computers drawn by lot, and it takes %d of them to open anything. "+
		"Someone who ran a tenth of the network would have %s of being able to read the votes. "+
		"If fewer than %[2]d are left at the close, the votes can never be counted. That has %[4]s if a tenth of the network's computers go for good during the poll, and %[5]s if a fifth do.",
		n, t, oneChanceIn(1/chances.Captured), oneChanceIn(1/chances.LacksThreshold), oneChanceIn(1/worse.LacksThreshold))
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
