package deploy

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// Two of a committee of three leave in turn, and each switches its machine off once all the others are level.
func TestBugAPollFailsOnceTwoOfItsPartiesHaveBeenReplacedAndSwitchedOff(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `error: poll 1 failed: DecryptionTimeout`) {
		return
	}
	parties, _ := foundParties(t, 4, (*party).serve, "North", "South", "West", "Centre", "East", "Far")
	seats, newcomers, organiser := slices.Clone(parties[:4]), parties[4:], parties[0]
	organiser.openPoll("before", "--decrypt-window", "10s", "--earliest-close", "0s")
	committee := organiser.organise("poll", "show", "1", "--json")
	for at, leaver := range parties[:4] {
		if len(newcomers) > 0 && strings.Contains(committee, leaver.run("key", "show", leaver.path("operator/keys/identity.key"))) {
			t.Log(newcomers[0].replace(at+1, slices.Delete(slices.Clone(seats), at, at+1)))
			seats[at], newcomers = newcomers[0], newcomers[1:]
			seats[at].check()
			leaver.down(syscall.SIGTERM)
		}
	}
	organiser.organise("poll", "close", "1")
	organiser.organise("results", "1", "--wait")
}

func TestBugWithTwoOfSevenPartiesLostNeitherCanBeReplaced(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `has come: 5 of 6\.\s+quorumglass: error: the other parties were not done`) {
		return
	}
	parties, _ := foundParties(t, 7, (*party).serve, "North", "South", "West", "Centre", "East", "Far", "Near", "New")
	for _, lost := range parties[5:7] {
		lost.down(syscall.SIGKILL)
	}
	parties[7].replace(7, parties[:5], "--wait 20s")
}
