package election

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestAQuorumAboveAContestsElectorateGetsAWarning(t *testing.T) {
	seat := Request{Spec: &api.JobSpec{Title: "Seat for the North", MinBallots: 3, Quorum: 30}, Voters: organising.Size{Voters: 20, Weight: 20}}
	if draft := (Draft{Requests: []Request{seat}}); len(draft.Warnings()) == 0 {
		t.Error("a contest of 20 voters needs a quorum of 30, and nothing warns")
	}
}
