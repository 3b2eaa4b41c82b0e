package browsertest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cdpnetwork "github.com/chromedp/cdproto/network"
)

// timeToScreen measures from the next tap to the frame that shows a screen.
const timeToScreen = `window.ready = new Promise(resolve => {
	let tapped;
	addEventListener("click", event => tapped = event.timeStamp, {capture: true, once: true});
	const main = document.querySelector("main");
	const look = () => main.dataset.screen == %q && requestAnimationFrame(() => resolve(performance.now() - tapped));
	new MutationObserver(look).observe(main, {attributeFilter: ["data-screen"]});
}); 0`

// BenchmarkContests times a voter's two waits, after Review and after Cast, with one contest and with three by turns.
// The browser runs for a quarter of the time, as in BenchmarkBallot. A voter who is "hasty" marks all three at one moment.
func BenchmarkContests(b *testing.B) {
	browser, group := startBrowserAsGroup(b)
	n := startNetwork(b, "standard", 3, 1)
	three, one := n.unite(b, 2, 0), n.unite(b, 2, 0)
	three.specs[board].Questions = three.specs[president].Questions
	three.launch()
	one.details[president].Election.Contests = one.details[president].Election.Contests[:1]
	one.launch(board, firstSeat, firstSeat+1)
	serial := 0
	for _, test := range []struct {
		name    string
		reading time.Duration
		link    *cdpnetwork.Conditions
	}{
		{"reading", 2 * time.Second, nil},
		{"hasty", 0, nil},
		{"reading-slow4G", 2 * time.Second, &cdpnetwork.Conditions{Latency: 562.5, DownloadThroughput: 180_000, UploadThroughput: 84_375}},
	} {
		vote := func(b *testing.B, u *union, contests int) (review, cast float64) {
			page := browser.incognito(b, "").open(b, phone, n.gateway+u.pathOf(serial, 0))
			page.await(fmt.Sprintf("#c%d-q0", contests-1), "")
			defer runAQuarterOfTheTime(b, group)()
			if test.link != nil {
				call(page, cdpnetwork.EmulateNetworkConditionsByRule, cdpnetwork.EmulateNetworkConditionsByRuleParams{MatchedNetworkConditions: []*cdpnetwork.Conditions{test.link}})
			}
			time.Sleep(2 * time.Second)
			for place := range contests {
				evaluate[int](page, fmt.Sprintf("document.querySelector(%q).click(); 0", input(fmt.Sprintf("c%d-q0", place), 0)))
				time.Sleep(test.reading)
			}
			wait := func(button, screen string) float64 {
				page.await(button, "")
				evaluate[int](page, fmt.Sprintf(timeToScreen+"; document.querySelector(%q).click(); 0", screen, button))
				return evaluate[float64](page, "ready")
			}
			return wait("#encrypt", "review"), wait("#cast[aria-disabled=false]", "counted")
		}
		b.Run(test.name, func(b *testing.B) {
			waits := map[string][]float64{}
			for b.Loop() {
				serial++
				for contests, u := range []*union{1: one, 3: three} {
					if u != nil {
						review, cast := vote(b, u, contests)
						for name, ms := range map[string]float64{"review": review, "cast": cast, "both": review + cast} {
							waits[fmt.Sprint(name, contests)] = append(waits[fmt.Sprint(name, contests)], ms)
						}
					}
				}
			}
			b.ReportMetric(0, "ns/op")
			for name, all := range waits {
				b.ReportMetric(median(all), name+"-ms")
				b.ReportMetric(slices.Max(all), name+"-worst-ms")
			}
		})
	}
}
