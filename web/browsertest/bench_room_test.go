package browsertest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// noteRoom has the page note when it first shows each attendance, each turnout, and the result.
const noteRoom = `window.seen = {here: [], voted: [], result: []};
	const figure = (selector) => parseInt(document.querySelector(selector)?.textContent.replaceAll(",", "") ?? 0);
	new MutationObserver(() => {
		const now = {here: figure("#attendance tbody td"), voted: figure("#motion-turnout .figure"), result: document.querySelectorAll("#checked").length};
		for (const name in seen) while (seen[name].length < now[name]) seen[name].push(Date.now());
	}).observe(document.body, {subtree: true, childList: true, characterData: true})`

// TestTimesOfTheRoomsScreen asserts no time. Run it with HEAVY=1, -v, and such as -meeting-size 5000 -meeting-turnout 3000.
func TestTimesOfTheRoomsScreen(t *testing.T) {
	if os.Getenv("HEAVY") == "" {
		t.Skip("set HEAVY=1 to measure")
	}
	o, coming := newSmallOffice(t, devnet.Config{Profile: *meetingProfile}), *meetingTurnout
	links := o.makeRoll(*meetingSize)
	attendees := "/api/polls/" + o.hash()[len("#/poll/"):][:26] + "/attendees"
	o.click("#tab-meeting")
	room := o.opened("#room")
	room.await(".room", "No vote is open yet")
	evaluate[any](room, noteRoom+"; 0")
	awaitAll := func(what string) {
		if !eventually(func() bool { return evaluate[int](room, "seen."+what+".length") == coming }) {
			t.Fatalf("the screen never showed all as %s", what)
		}
	}
	behind := func(what string, done []int64) {
		shown := evaluate[[]int64](room, "seen."+what)
		slices.Sort(done)
		for i := range done {
			shown[i] -= done[i]
		}
		slices.Sort(shown)
		t.Logf("%d %s in %.1f s: the screen was behind by %d ms at the median, %d at the 99th percentile, and %d at worst",
			len(done), what, float64(done[len(done)-1]-done[0])/1000, shown[len(shown)/2], shown[len(shown)*99/100], shown[len(shown)-1])
	}

	evaluate[any](o.tab, fmt.Sprintf(`window.done = []; (async () => { for (let voter = 0; voter < %d; voter++) {
		await fetch(%q, {method: "PUT", headers: {Authorization: "Bearer " + localStorage.token}, body: JSON.stringify({voter, present: true})});
		done.push(Date.now());
	}})(); 0`, coming, attendees))
	awaitAll("here")
	behind("here", evaluate[[]int64](o.tab, "done"))

	o.click("#more")
	o.fill("motion-text", "That we adjourn", "motion-majority_of", "present", "motion-min_ballots", "3")
	o.click("#open-voting", "#confirm")
	room.await("#motion-state", "Voting is open")
	poll, err := voting.New(o.client).Open(t.Context(), 2)
	must(t, err)
	ballots := make([][]byte, coming) // made first, as the phones' work is not this machine's
	var work errgroup.Group
	work.SetLimit(16)
	for i := range ballots {
		work.Go(func() error {
			_, text, _ := strings.Cut(links[i], organising.VotePath)
			pass, err := client.ParsePass(text)
			must(t, err)
			ballot, err := poll.Make(pass, []voting.Answer{{i % 3 / 2}})
			must(t, err)
			ballots[i] = ballot.Data
			return nil
		})
	}
	work.Wait()
	var mu sync.Mutex
	var receipts []int64
	work.SetLimit(-1)
	began := time.Now()
	for i, ballot := range ballots {
		time.Sleep(time.Until(began.Add(time.Minute * time.Duration(i) / time.Duration(coming))))
		work.Go(func() error {
			_, err := voting.New(o.client).Cast(t.Context(), ballot)
			mu.Lock()
			defer mu.Unlock()
			receipts = append(receipts, time.Now().UnixMilli())
			return err
		})
	}
	must(t, work.Wait())
	awaitAll("voted")
	behind("voted", receipts)

	o.click("#close-voting", "#confirm")
	pressed := time.Now().UnixMilli()
	room.await(".answer", "Carried")
	job, err := o.client.Job(t.Context(), 2)
	must(t, err)
	shown := evaluate[int64](room, "seen.result[0]")
	t.Logf("the result was shown %d ms after the close, and %d ms after the chair asked for that", shown-job.ClosesMs(), shown-pressed)
}
