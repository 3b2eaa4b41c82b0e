package browsertest

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

// BenchmarkBackend times the module's calls for organisers, and then the explorer's search for the finished poll. It reports its last round.
func BenchmarkBackend(b *testing.B) {
	browser, n := startBrowser(b), startNetwork(b, "standard", 11, 2)
	for _, size := range []int{10, 50_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var times map[string]float64
			for b.Loop() {
				printed := n.organise(b, n.gateway, false, fmt.Sprintf(`const { run } = await import("./testdata/backend.bench.mjs");
					console.log(JSON.stringify(await run(organiser, { genesis: %q, size: %d })));`, n.Genesis.Marshal(), size))
				must(b, json.Unmarshal([]byte(printed), &times))

				n.open(b, townMeeting(time.Hour))
				const history = "section:last-of-type"
				page := browser.open(b, phone, n.gateway)
				page.await(history, "Harbour")
				page.press(history+" [type=search]", fmt.Sprint("of ", size))
				typed := time.Now()
				eventually(func() bool { return !strings.Contains(page.text(history), "Harbour") })
				page.await(history, fmt.Sprint("Wave of ", size))
				times["search"] = float64(time.Since(typed).Milliseconds())
				page.inspect("explorer-search")
				page.inspectOnPaper("explorer-search")
			}
			b.ReportMetric(0, "ns/op")
			for name, ms := range times {
				b.ReportMetric(ms, name+"-ms")
			}
		})
	}
}
