package command

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestRefusalsAreInTheUsersWords(t *testing.T) {
	got := Judge(api.Refuse(api.Reason_REASON_INVALID_JOB, `bfv: the serials of job 7, "A job for Ann", end at 4`)).Error
	if !strings.HasSuffix(got, `the voter numbers of poll 7, "A job for Ann", end at 4`) || strings.Contains(got, "bfv") {
		t.Error(got)
	}
}
