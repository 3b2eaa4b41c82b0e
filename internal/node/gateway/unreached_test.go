package gateway_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

var gone = []uint32{1, 3, 4}

func (f *fixture) killMembers() {
	for _, member := range gone {
		f.network.Operator(f.poll.Job.Drawn.Committee[member-1].Operator).Kill()
	}
}

func TestAPollNamesTheMembersThatWereOutOfReach(t *testing.T) {
	f := open(t, 20*time.Second)
	f.killMembers()
	f.wantMembersNamed()
}

// No gateway can release such a poll.
func TestAPollWithVotersInEveryLineNamesThemToo(t *testing.T) {
	f := openFor(t, briefly, 20*time.Second)
	f.killMembers()
	for gateway := range f.gateways {
		f.queue(t.Context(), gateway, f.ballot(uint32(gateway), 0))
	}
	f.wantMembersNamed()
}

func (f *fixture) wantMembersNamed() {
	t := f.T
	observer := f.client.NewObserver()
	defer observer.Close()
	_, err := observer.Await(t.Context(), f.poll.Job.Id)
	failed, ok := errors.AsType[*client.FailedError](err)
	if !ok || failed.Job.Final.Failure != api.Failure_FAILURE_COMMITTEE_UNREACHABLE || !slices.Equal(failed.Job.Final.Absent, gone) {
		t.Fatalf("the poll ended with %v", err)
	}
	report, err := audit.Live(t.Context(), f.client, f.poll.Job.Id, audit.Options{})
	if err != nil || report.Verdict != audit.OK {
		t.Errorf("the audit gave %+v, %v", report, err)
	}
}
