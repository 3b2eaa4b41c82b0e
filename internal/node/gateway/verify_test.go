package gateway

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// The lane has no poll, so it could not check a proof if it tried.
func TestABallotOnItsWayIsNotVerifiedAgain(t *testing.T) {
	verified := new(ballot.Ballot)
	l := &lane{pending: map[uint32]*entry{7: {Ballot: verified, data: []byte("ballot")}}}
	if got, err := l.verify(7, []byte("ballot")); got != verified || err != nil {
		t.Errorf("the same bytes gave %v, %v", got, err)
	}
	if l.pendingCopy(7, []byte("forged")) != nil || l.pendingCopy(8, []byte("ballot")) != nil {
		t.Error("another ballot passed as verified")
	}
}
