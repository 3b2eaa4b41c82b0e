package browsertest

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func TestAnOptionWithNoVoteIsNotTheAnswer(t *testing.T) {
	t.Parallel()
	browser, n := startBrowser(t), startNetwork(t, "toy", 3, 1)
	poll := n.open(t, &api.JobSpec{
		Title: "Chair", Committee: 3, Threshold: 2, MaxVoters: 1, MinBallots: 1, ClosesMs: time.Now().Add(30 * time.Second).UnixMilli(),
		Questions: []*api.Question{
			{Text: "Do you approve?", Options: []string{"Ada"}, Max: 1},
			{Text: "Who else?", Options: []string{"Bo", "Cy"}, Max: 1},
		},
	})
	made, err := poll.Make(n.pass(poll, 0), []client.Answer{{}, {}})
	must(t, err)
	_, err = n.client.Cast(t.Context(), made.Data)
	must(t, err)
	n.awaitResult(t, poll)
	page := browser.open(t, phone, n.gateway+"/results/1")
	page.await("#answers", "Ada: 0 votes")
	page.await("#answers", "No option got a vote")
}
