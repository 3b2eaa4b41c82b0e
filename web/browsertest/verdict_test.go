package browsertest

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/callbacktest"
	"github.com/quorumglass/quorumglass/internal/net/callback"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A tied election has a lot, weights with decimals, and a motion that one more vote would carry.
const tied = `const voters = Array(4).fill({ weight: 1.25 }); voters.push(voters[0]);
	const asked = { title: "Tied", earliestCloseMs: Date.now(), weightDecimals: 2, minBallots: 2, tieBreak: "lot", questions: [
		{ text: "Who?", kind: "ranking", options: [{ text: "Ada", description: "The treasurer" }, "Bo"] },
		{ text: "Agreed?", kind: "motion", majority: "4/5" },
	] };`

// In this one Ann has half of the votes at first, which is a hair short of Meek's quota.
const runoff = `const voters = Array(7).fill({});
	const asked = { title: "Runoff", earliestCloseMs: Date.now(), minBallots: 2, questions: [{ kind: "stv", rule: "meek", options: ["Ann", "Bo", "Cy"] }] };`

func TestThePagesSayWhatWasDecided(t *testing.T) {
	inBrowser(t)
	o := &office{browser: startBrowser(t), network: startNetwork(t, "standard", 3, 2)}
	first := o.hold(t, tied, func(voter int) []voting.Answer { return []voting.Answer{placing(2, voter%2, 1-voter%2), {voter / 3}} })
	second := o.hold(t, runoff, func(voter int) []voting.Answer {
		return []voting.Answer{placing(3, [][]int{{0}, {0}, {0}, {1}, {1}, {2, 0}}[voter]...)}
	})
	o.Gateways[1].Kill()
	first.end()
	second.end()

	page := o.browser.open(t, desktop, fmt.Sprint(o.gateway, "/polls/", first.poll.Job.Id))
	page.await(".question", "A tie was broken by lot")
	wantAll(t, page.text("main"), "Elected", "Total weight5B", "a majority of 4/5", "turn Agreed?: 1.25")
	page.inspect("verdict-lot")

	page = o.browser.open(t, desktop, fmt.Sprint(o.gateway, "/polls/", second.poll.Job.Id))
	page.await(".round", "Ann")
	if evaluate[bool](page, `Boolean(document.querySelector(".round .mark.good"))`) {
		t.Error("Ann is marked as elected at the first stage")
	}
	page.click(".stepping .pager button:last-child")
	page.await(".round .mark.good", "Elected")

	receiver, warned := callbacktest.Start(t), o.ending(first.poll.Job.Id, "Complete")
	warned.ShutOut = true
	ended, err := o.client.Job(t.Context(), warned.Poll)
	must(t, err)
	if ending := callback.EndingOf(o.client, ended); ending != warned {
		t.Errorf("Go's callback is %+v", ending)
	}
	var sending sync.WaitGroup
	sending.Go(func() {
		o.organise(t, o.gateway, false, fmt.Sprintf(`await organiser.notify(%d, { url: %q, secret: %q });`, warned.Poll, receiver.URL, receiver.Secret))
	})
	receiver.Await(warned)(http.StatusOK)
	sending.Wait()

	must(t, o.Gateways[1].Start())
	first.compare()
}
