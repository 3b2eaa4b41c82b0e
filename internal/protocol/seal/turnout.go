package seal

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// keyNews is ample time for a running gateway to hear of a poll's key.
const keyNews = 10 * time.Second

// A ShutOut is the signs that voters who came in time were not counted.
type ShutOut struct {
	// CutShort is the seal's own mark.
	CutShort bool `json:"cut_short"`
	// Held has the URLs of the gateways that had not released the poll when its
	// time ran out, and Lapsed those that had fallen silent.
	Held   []string `json:"held,omitempty"`
	Lapsed []string `json:"lapsed,omitempty"`
	// LeftInLine adds up what those have logged. Unknown lists the ones that have
	// logged nothing, which does not mean that they left nobody.
	LeftInLine uint64   `json:"left_in_line"`
	Unknown    []string `json:"unknown,omitempty"`
	// TurnedAway is how often a gateway refused a ballot because its line was full.
	TurnedAway uint64 `json:"turned_away"`
	// Unserved is set if no gateway says that it ran through all of the last minute.
	Unserved bool `json:"unserved"`
}

// Examine reads the signs from a job's seal and its gateways' notes.
func Examine(job *api.Job, notes []*api.LeftInLine) ShutOut {
	signs := ShutOut{CutShort: job.GetSealed().GetCutShort()}
	gateways, holds := job.GetRequested().GetGateways(), job.GetSealed().GetHolds()
	needed := max(job.Spec().GetClosesMs()-lastMinute.Milliseconds(), job.Spec().GetOpensMs(), job.GetKeyed().GetTimeMs()+keyNews.Milliseconds())
	signs.Unserved = len(holds) > 0
	for i, hold := range holds[:min(len(holds), len(gateways))] {
		url := gateways[i].GetUrl()
		if release := hold.GetRelease(); release != nil {
			signs.TurnedAway += uint64(release.TurnedAway)
			signs.Unserved = signs.Unserved && release.ServingSinceMs > needed
			continue
		}
		if Ended(hold) {
			signs.Lapsed = append(signs.Lapsed, url)
		} else {
			signs.Held = append(signs.Held, url)
		}
		note := slices.IndexFunc(notes, func(n *api.LeftInLine) bool { return int(n.GetGateway()) == i })
		if note < 0 {
			signs.Unknown = append(signs.Unknown, url)
		} else {
			signs.LeftInLine += uint64(notes[note].Ballots)
		}
	}
	return signs
}

// Possible reports whether anything shows that voters may have been shut out. One
// gateway that fell silent does not, since a voter who waits is in line at two.
func (s ShutOut) Possible() bool {
	return s.CutShort || s.LeftInLine > 0 || s.TurnedAway > 0 || s.Unserved
}

// Sentences tells the signs to a reader of the result, if voters may have been shut out.
func (s ShutOut) Sentences() []string {
	if !s.Possible() {
		return nil
	}
	sentences := []string{"Voters who came in time may have been shut out."}
	say := func(when bool, format string, args ...any) {
		if when {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	say(len(s.Held) > 0, "Time ran out before these gateways had released the poll: %s.", strings.Join(s.Held, ", "))
	say(len(s.Lapsed) > 0, "These gateways were silent at the close: %s.", strings.Join(s.Lapsed, ", "))
	say(s.LeftInLine > 0, "Ballots left in line, by the gateways' own counts: %d. A ballot may be in two lines.", s.LeftInLine)
	say(len(s.Unknown) > 0, "It is not known how many were left in line at %s.", strings.Join(s.Unknown, ", "))
	say(s.TurnedAway > 0, "Ballots turned away by a full line, which their voters may have sent again: %d.", s.TurnedAway)
	say(s.Unserved, "No gateway says that it was running throughout the last minute.")
	return sentences
}
