package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestFieldsAndSearchesTakeWhatWasMeant(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 1)
	spec, places := townMeeting(time.Hour), []string{"ΟΔΟΣΤΡΩΜΑ", "İzmir"}
	for i := range 14 {
		places = append(places, fmt.Sprint("Place ", i))
	}
	spec.Title, spec.Questions = "Élection in İzmir: ΟΔΟΣ", []*api.Question{
		{Text: "How many?", Kind: api.Question_KIND_NUMBER, Max: 5000},
		{Text: "In what order?", Kind: api.Question_KIND_RANKING, Options: []string{"A", "B", "C"}, Ties: true},
		{Text: "Where?", Options: places, Max: 1},
	}
	poll := n.open(t, spec)
	page := b.open(t, phone, n.gateway+"/vote#"+n.pass(poll, 0).Text())
	page.fill("q0-0", "1 2", "q2-search", "ΟΔΟΣ")
	page.await("#q0-problem", "whole number")
	page.await("#q2", "Found: 1 of 16")
	page.fill("q0-0", "1 200")
	page.click("#q1-add-0", "#q1-add-1", "#q1-add-2", "#q1-tie-1", "#q1-up-2")
	page.encrypt()
	wantAll(t, page.text(".answers"), "1,200", "1. C2. A2. B")

	must(t, organising.New(n.client).Cancel(t.Context(), n.Treasury, poll.Job.Id))
	b.open(t, phone, fmt.Sprint(n.gateway, "/results/", poll.Job.Id)).await(".heading", "Ended ")
	n.open(t, townMeeting(time.Hour))
	for _, typed := range []string{"election", "İzmir", "ΟΔΟΣ", fmt.Sprint(poll.Job.Id)} {
		explorer := b.open(t, desktop, n.gateway)
		explorer.await("section:last-of-type tbody", "Harbour")
		explorer.press("section:last-of-type [type=search]", typed)
		explorer.await("section:last-of-type tbody tr:only-child", "Élection")
	}
}
