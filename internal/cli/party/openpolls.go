package party

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// writeOpenPolls says which polls still need the leaver, since a committee's seat does not pass to the newcomer.
// It is advice, so it takes one replica's word, and its failure stops nothing.
func (r replacement) writeOpenPolls(ctx context.Context, w io.Writer, before network) {
	leaver := before.inForce.PartyOf(r.From.Replicas[r.seat-1].Key).Operator
	if leaver == nil {
		return
	}
	polls, err := before.openPollsOf(ctx, leaver)
	if err != nil {
		fmt.Fprintf(w, "The leaver's operator may sit on open polls, which could not be listed: %s\n", display.Plain(err.Error()))
	}
	writeNeed(w, polls, leaver, r.To.Settings)
}

func (n network) openPollsOf(ctx context.Context, operator genesis.Hex) (polls []*api.Job, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	ledger, err := amending.Reach(ctx, erawatch.Config{Genesis: n.eras.Published()}, transport.Dialer{})
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	for request := (&api.ListJobsRequest{Operator: operator, OpenOnly: true, Limit: 100}); ; {
		page, err := ledger.ListJobs(ctx, request)
		if polls = append(polls, page.GetJobs()...); page.GetNext() == 0 {
			return polls, err
		}
		request.Before = page.Next
	}
}

// writeNeed is given the leaver's open polls, and the settings that will be in force once it has gone.
func writeNeed(w io.Writer, polls []*api.Job, leaver genesis.Hex, next genesis.Settings) {
	stays := func(operator []byte) bool {
		isParty := slices.ContainsFunc(next.Parties, func(p genesis.Party) bool { return bytes.Equal(p.Operator, operator) })
		return isParty || (!next.PartiesOnly && !bytes.Equal(operator, leaver))
	}
	var short []uint64
	for _, poll := range polls {
		var staying uint32
		for i, member := range poll.GetDrawn().GetCommittee() {
			if stays(member.GetOperator()) && !poll.HasLost(i+1) {
				staying++
			}
		}
		if staying < poll.Spec().GetThreshold() {
			short = append(short, poll.Id)
		}
	}
	if len(polls) > 0 {
		fmt.Fprintf(w, "Open polls that the leaver's operator sits on: %d. Unless it is lost, it must keep running until they have ended.\n", len(polls))
	}
	if len(short) > 0 {
		fmt.Fprintf(w, "THE PARTIES THAT STAY ARE TOO FEW TO COUNT THE POLLS %v. Those fail if the leavers' operators stop before they end.\n", short)
	}
}
