package command

import (
	"errors"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func TestRefusalsAreInTheUsersWords(t *testing.T) {
	got := Judge(api.Refuse(api.Reason_REASON_INVALID_JOB, `bfv: the serials of job 7, "A job for Ann", end at 4`)).Error
	if !strings.HasSuffix(got, `the voter numbers of poll 7, "A job for Ann", end at 4`) || strings.Contains(got, "bfv") {
		t.Error(got)
	}
}

func TestAFailedPollSaysIfVotersMayHaveBeenShutOut(t *testing.T) {
	for _, troubles := range [][]*api.Trouble{nil, {{Url: "https://busy", Unreachable: true}}} {
		job := &api.Job{Sealed: &api.Sealed{Troubles: troubles}, Final: &api.Final{Failure: api.Failure_FAILURE_TOO_FEW_BALLOTS}}
		if v, want := Judge(&client.FailedError{Job: job}), troubles != nil; strings.Contains(v.Error, "shut out") != want || (v.ShutOut != nil) != want {
			t.Errorf("with the troubles %v, got %+v", troubles, v)
		}
	}
}

func TestJoinedErrorsAreShownOnOneLine(t *testing.T) {
	if v := Judge(errors.Join(errors.New("replica 1: down"), errors.New("replica 2: down"))); v.Error != "replica 1: down; replica 2: down" {
		t.Errorf("it says %q", v.Error)
	}
}
