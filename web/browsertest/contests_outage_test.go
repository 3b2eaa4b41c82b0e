package browsertest

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestABallotOfContestsGetsItsTicketsWithNoLedger(t *testing.T) {
	inBrowser(t)
	b, u := startBrowser(t), startNetwork(t, "toy", 3, 2).unite(t, 2, 0).launch()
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
	page.wantTexts(contestTitles, "President", "Seat for Region 0")
	page.mark(1, president, firstSeat)
	page.encrypt()
	page.cast()
	page.awaitTicket()
	resume()
	page.await("#c0-fate", "Your vote was counted")
	u.wantCounted(page, 0, president, firstSeat)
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
