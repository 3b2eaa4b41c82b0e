package core

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// A peer of version 3.0 or older cannot say that it was restored, and heeds no peer's floor. So it counts as
// a blank disk that is never open, and takes no part in raft. But its log may have the only copy of a
// confirmed write, so unlike a barred member it is still polled, and copied from.

var errTooOld = errors.New("it runs version 3.0 or older, and counts as a lost disk until it is upgraded")

// discount returns what may be believed of a peer's status, and notes whether its sender is outdated.
func (n *Node) discount(from int, status *peerpb.Status) *peerpb.Status {
	m := &n.members[from]
	if m.outdated, m.outdatedBoot = status.GetApplied() == nil, status.GetBoot(); !m.outdated {
		return status
	}
	n.complain(from, errTooOld)
	m.openUntil = 0
	status = proto.CloneOf(status)
	status.Blank, status.Open = true, false
	return status
}

// askIfUpgraded has another process of an outdated peer show its version. A gate polls it anyway.
func (n *Node) askIfUpgraded(peer int, boot uint64) {
	if m := &n.members[peer]; m.outdated && boot != m.outdatedBoot && n.gate == nil {
		n.send(peer, &peerpb.Control{Kind: &peerpb.Control_StatusRequest{StatusRequest: &peerpb.StatusRequest{Id: n.boot}}})
	}
}
