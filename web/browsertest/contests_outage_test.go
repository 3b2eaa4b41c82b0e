package browsertest

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The member has more contests than a browser has connections to a site.
func TestABallotOfContestsGetsItsTicketsWithNoLedger(t *testing.T) {
	inBrowser(t)
	b, u := startBrowser(t), startNetwork(t, "toy", 3, 2).unite(t, 6, 0)
	own := []int{president}
	for place := firstSeat; place < len(u.specs); place++ {
		u.specs[place].Electorate, own = nil, append(own, place)
	}
	election := records.NewElection("Elections 2027", "", u.specs)
	for _, details := range u.details {
		details.Election = election
	}
	u.launch()
	must(t, organising.New(u.client).Cancel(t.Context(), u.Treasury, u.polls[board].Job.Id))
	// A gateway copies a contest a moment after it reads of its end, and only an outage shows that it has.
	var resume func()
	if !eventually(func() bool {
		if resume = pause(t, u.Ledgers...); u.isInEveryGatewaysMemory() {
			return true
		}
		resume()
		time.Sleep(time.Second)
		return false
	}) {
		t.Fatal("a gateway needs the ledger for a contest's record or details")
	}
	page := b.incognito(t, "").open(t, phone, u.gateway+u.pathOf(0, 0))
	page.await("main", "Seat for Region 5")
	page.mark(1, own...)
	page.encrypt()
	page.cast()
	ticketed := func() int { return strings.Count(page.stored(), "tickets") }
	if !eventually(func() bool { return ticketed() == len(own) }) {
		t.Fatalf("%d of %d ballots have a ticket", ticketed(), len(own))
	}
	resume()
	page.await("main[data-screen=counted] #c0-fate", "Your vote was counted")
	u.wantCounted(page, 0, own...)
}

func (u *union) isInEveryGatewaysMemory() bool {
	for _, url := range u.GatewayURLs() {
		gateway, err := client.NewGateway(url, http.DefaultClient)
		must(u.t, err)
		for place, poll := range u.polls {
			ctx, cancel := context.WithTimeout(u.t.Context(), 2*time.Second)
			copied, _ := gateway.Ledger.GetJob(ctx, &api.GetJobRequest{Id: poll.Job.Id, WithKey: true, AtLeast: api.Stage_STAGE_VOTING})
			_, err := gateway.Ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: [][]byte{poll.Job.Spec().DetailsHash}})
			if cancel(); err != nil || copied.GetJob().GetStage().Final() != (place == board) {
				return false
			}
		}
	}
	return true
}
