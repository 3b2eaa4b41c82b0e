package carrier_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestABoxThatIsHandedOverDuringAnUploadRefusesItAndGoesOn(t *testing.T) {
	withNetwork(t, 3, func(t *testing.T, n *network) {
		job := n.Request(n.Spec(time.Hour)).Job
		dealing := n.deal(job, n.Operators[0])
		handover := n.PrepareHandover(n.carrier.Index + 1)

		member := n.Net.NewHost()
		member.SetRate(len(dealing.Attachment)/8, n.carrier.Host)
		member.Shun(n.Boxes[0].Host, n.next.Host)
		boxes := boxclient.New(n.Genesis, transport.Dialer{Identity: must(n.Operators[0].Identity()), Network: member.Dial}, nil)
		defer boxes.Close()
		ctx, cancel := context.WithTimeout(n.Context(), 15*time.Second)
		defer cancel()
		carried := make(chan error)
		go func() { carried <- must(boxes.Shard(0)).Carry(ctx, dealing) }()
		time.Sleep(time.Second)
		handover.Begin()
		if err := <-carried; api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("the dealing got %v", err)
		}
		// The leaver knows no members, and gives them what it would give anybody.
		row := intake.RowOfPiece(&api.Worked_Piece{Job: job.Id, Kind: api.Worked_KIND_DEALING, Member: job.Keyed.Dealings[0].Member, Hash: job.Keyed.Dealings[0].Hash})
		if _, err := must(boxes.Shard(0)).Fetch(n.Context(), []*api.Row{row}, false, 0); err != nil {
			t.Errorf("a member's fetch got %v", err)
		}
		handover.Finish()
	})
}
