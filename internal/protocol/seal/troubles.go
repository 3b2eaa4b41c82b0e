package seal

import (
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// Troubles are what a seal of edition 3 says went wrong at a poll's gateways, which they name by URL.
type Troubles struct {
	// Absent lost a run or had none, and Unreachable failed at their public URLs or could not look the poll up, from a minute before the close.
	Absent      []string `json:"absent,omitempty"`
	Unreachable []string `json:"unreachable,omitempty"`
	// GivenUp and Awaited add up the gateways' own counts of voters, so one voter may be counted more than once.
	GivenUp   uint64   `json:"given_up,omitempty"`
	GivenUpBy []string `json:"given_up_by,omitempty"`
	Awaited   uint64   `json:"awaited,omitempty"`
	AwaitedBy []string `json:"awaited_by,omitempty"`
	// OverWeight counts the ballots that the poll's cap kept out, from edition 5. Their voters may be in GivenUp too.
	OverWeight uint64 `json:"over_weight,omitempty"`
	// OneOut is set, from edition 5, if the only sign is of one gateway, which counts no voter, and another of the network's served throughout.
	OneOut bool `json:"one_out,omitempty"`
}

func troublesOf(job *api.Job) (t Troubles) {
	sealed := job.GetSealed()
	for _, trouble := range sealed.GetTroubles() {
		if len(trouble.Gateway) == 0 && trouble.Url == "" {
			t.OverWeight += uint64(trouble.GivenUp)
			continue
		}
		name := func(when bool, list *[]string) {
			if when {
				*list = append(*list, trouble.Url)
			}
		}
		name(trouble.Absent, &t.Absent)
		name(trouble.Unreachable, &t.Unreachable)
		name(trouble.GivenUp > 0, &t.GivenUpBy)
		name(trouble.Awaited > 0, &t.AwaitedBy)
		t.GivenUp += uint64(trouble.GivenUp)
		t.Awaited += uint64(trouble.Awaited)
	}
	t.OneOut = len(sealed.GetTroubles()) == 1 && !sealed.CutShort && job.GatewaysServed > 0 && t.Uncounted()+t.OverWeight == 0
	return t
}

// Uncounted is how many voters the gateways say came in time, and have no row.
func (t Troubles) Uncounted() uint64 { return t.GivenUp + t.Awaited }

func (t Troubles) sentences() (sentences []string) {
	say := func(gateways []string, format string, args ...any) {
		if len(gateways) > 0 {
			sentences = append(sentences, fmt.Sprintf(format, args...)+": "+strings.Join(gateways, ", ")+".")
		}
	}
	say(t.Absent, "These gateways stopped, or were not running, at some time from a minute before the close")
	say(t.Unreachable, "These gateways could not be reached at some time from a minute before the close")
	say(t.GivenUpBy, "Voters who came in time and were given up, up to %d in all, at these gateways", t.GivenUp)
	say(t.AwaitedBy, "Voters who were still awaited at the seal, up to %d in all, at these gateways", t.Awaited)
	return append(sentences, t.ofTheCap()...)
}

func (t Troubles) ofTheCap() []string {
	if t.OverWeight == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Ballots refused because the poll had reached its cap on voters or weight: %d.", t.OverWeight)}
}
