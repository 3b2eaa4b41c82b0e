package organiser

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// Of six members, one votes online and the others on paper.
func TestBugAContestWithTooFewOnlineBallotsTakesNoPaper(t *testing.T) {
	if bugtest.Open(t, "everybody voted, and the paper cannot be added") {
		return
	}
	inClub(t, func(o *office, _ *bubble.Network) {
		o.draftElection()
		written := twoRegions()
		written.Paper, written.Contests, written.Closes, written.MinBallots = true, written.Contests[:1], "1m", 3
		o.must(o.SaveDraft(o.id, written))
		o.open()
		o.must(o.voteIn(o.poll().Number, o.link(0)))
		time.Sleep(time.Minute)
		o.await(func(s Status) bool { return s.Stage == Failed || s.HasResult })
		desk, err := o.Paper(o.id)
		if err == nil {
			err = desk.StrikeOff([]byte(strings.Join([]string{address(1), address(3), address(4), address(6), address(7)}, "\n")))
		}
		if err != nil {
			t.Errorf("everybody voted, and the paper cannot be added: %v", err)
		}
	})
}
