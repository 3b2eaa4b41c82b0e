package organiser

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// Whatever hides who holds a proxy must keep to this (journal/bugs/log-shows-a-holder.md).
func TestAnotherMembersNewLinkCostsAHolderNoProxy(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.must(o.Delegate(ctx, front, cyToBo))
		_, proxy, _ := strings.Cut(o.link(1), organising.ProxyMark)
		proxy, _, _ = strings.Cut(proxy, "~")
		o.must(o.AmendMember(ctx, front, 0, new(rollchange.Renewal)))

		o.id = o.motion(front)
		o.must(o.Launch(ctx, o.id, funds))
		o.must(o.voteIn(o.await(isOpen).Number, organising.VotePath+proxy))
	})
}
