package organiser

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestOurWordsLeaveNamesAlone(t *testing.T) {
	for refusal, want := range map[string]string{
		"the job's serials end at serial 4.":               "the poll's voter numbers end at voter number 4.",
		`bfv: invalid job: "job centre" is a group twice`:  `"job centre" is a group twice`,
		"serial 0 is in poll-2-serial-0.ballot, for job 2": "voter number 0 is in poll-2-serial-0.ballot, for poll 2",
		`it is in jobs/saved, or in C:\job`:                `it is in jobs/saved, or in C:\job`,
		"dial tcp: lookup jobs.example.org: no such host":  "dial tcp: lookup jobs.example.org: no such host",
	} {
		if got := InOurWords(refusal); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFailureSaysIfVotersMayHaveBeenShutOut(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		job := &api.Job{Sealed: &api.Sealed{CutShort: cutShort}, Final: &api.Final{Failure: api.Failure_FAILURE_TOO_FEW_BALLOTS}}
		if why := whyFailed(job); strings.Contains(why, "shut out") != cutShort {
			t.Errorf("cut short: %v, and the organiser reads %q", cutShort, why)
		}
	}
}
