package browsertest

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdpnetwork "github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
)

// timeTheTap measures from the tap to the frame that shows the finished ballot.
const timeTheTap = `window.ready = new Promise(resolve => {
	let tapped;
	document.querySelector("#encrypt").addEventListener("click", event => tapped = event.timeStamp);
	const main = document.querySelector("main");
	const done = () => requestAnimationFrame(() => resolve(performance.now() - tapped));
	new MutationObserver(done).observe(main, {attributeFilter: ["data-screen"]});
}); 0`

// timeAWorker runs a fixed loop in a worker, to show how slow a worker really is.
const timeAWorker = `new Promise(resolve => {
	const loop = "const t = performance.now(); let x = 1; for (let i = 0; i < 3e7; i++) x = Math.imul(x, 31) ^ i; postMessage([performance.now() - t, x])";
	new Worker(URL.createObjectURL(new Blob([loop]))).onmessage = event => resolve(event.data[0]);
})`

// largeMeeting has 16 counters, 50,000 voters, and a committee of 6 in 10.
func largeMeeting() *api.JobSpec {
	spec := townMeeting(time.Hour)
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = 10, 6, 50_000, 50_000
	return spec
}

// timeTheForm notes when the frame with the questions is drawn.
const timeTheForm = `window.shown = new Promise(resolve => new MutationObserver(() => {
	if (document.querySelector("main[data-screen=questions]")) requestAnimationFrame(() => setTimeout(() => resolve(performance.now())));
}).observe(document, {subtree: true, attributeFilter: ["data-screen"]}))`

// countWaves counts the requests in a row before the form, given the latency: those that began
// within that time of each other cannot have waited for one another. The form does not wait for the worker.
const countWaves = `shown.then(end => {
	let waves = 0, began = -Infinity;
	const requests = performance.getEntries().filter(e => e.responseEnd > 0 && e.startTime < end && !e.name.endsWith("/worker.js"));
	for (const r of requests) if (r.startTime >= began + %v) waves++, began = r.startTime;
	return waves;
})`

// BenchmarkLinkToForm times a first visit, with the CPU slowed four times, on two of DevTools' networks.
// It then casts, to show that a slow link does not make the page send its ballot twice.
func BenchmarkLinkToForm(b *testing.B) {
	browser := startBrowser(b)
	n := startNetwork(b, "standard", 10, 4)
	poll, serial := n.open(b, largeMeeting()), uint32(0)
	slow4G := &cdpnetwork.Conditions{Latency: 562.5, DownloadThroughput: 180_000, UploadThroughput: 84_375}
	slow3G := &cdpnetwork.Conditions{Latency: 2000, DownloadThroughput: 50_000, UploadThroughput: 50_000}
	for _, test := range []struct {
		name, language string
		conditions     *cdpnetwork.Conditions
	}{{"slow4G", "en", slow4G}, {"3G", "en", slow3G}, {"3G-Arabic", "ar", slow3G}} {
		b.Run(test.name, func(b *testing.B) {
			var waits, casts []float64
			var size, requests, inARow, uploads int
			for b.Loop() {
				line := browser.newDevice(b, n.gateway)
				page := line.browser.open(b, phone, "about:blank")
				page.prefer(test.language)
				call(page, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 4})
				call(page, cdpnetwork.EmulateNetworkConditionsByRule, cdpnetwork.EmulateNetworkConditionsByRuleParams{MatchedNetworkConditions: []*cdpnetwork.Conditions{test.conditions}})
				call(page, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: timeTheForm})
				serial++
				page.do(chromedp.Navigate(line.url + "/vote#" + n.pass(poll, serial).Text()))
				waits = append(waits, evaluate[float64](page, "shown"))
				size, requests = max(size, line.bytesReceived()), max(requests, len(line.methods()))
				inARow = max(inARow, evaluate[int](page, fmt.Sprintf(countWaves, test.conditions.Latency)))
				page.answer()
				page.encrypt()
				page.cast()
				began := time.Now()
				page.awaitScreen("counted")
				casts, uploads = append(casts, float64(time.Since(began).Milliseconds())), max(uploads, len(line.sent("cast")))
				page.do(chromedp.Navigate("about:blank"))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(median(waits), "wait-ms")
			b.ReportMetric(slices.Max(waits), "worst-wait-ms")
			b.ReportMetric(float64(size), "bytes")
			b.ReportMetric(float64(requests), "requests")
			b.ReportMetric(float64(inARow), "in-a-row")
			b.ReportMetric(median(casts), "cast-ms")
			b.ReportMetric(float64(uploads), "uploads")
		})
	}
}

// BenchmarkBallot times a voter's first ballot on a freshly loaded page.
//
// DevTools' throttle slows only a page's main thread, and the ballot is made in
// a worker. So "quarter" is the figure to quote: in it, all of the browser's
// processes are stopped for three quarters of the time.
func BenchmarkBallot(b *testing.B) {
	browser, group := startBrowserAsGroup(b)
	n := startNetwork(b, "standard", 10, 1)
	pass := n.pass(n.open(b, largeMeeting()), 0)

	for _, speed := range []string{"full", "devtools", "quarter"} {
		b.Run(speed, func(b *testing.B) {
			if speed == "quarter" {
				defer runAQuarterOfTheTime(b, group)()
			}
			throttle := func(page *tab) *tab {
				if speed == "devtools" {
					_, err := chromedp.Call(page.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 4})
					must(b, err)
				}
				return page
			}
			var taps []float64
			for b.Loop() {
				page := throttle(browser.incognito(b, "").open(b, phone, "about:blank"))
				page.do(chromedp.Navigate(n.gateway + "/vote#" + pass.Text()))
				page.awaitScreen("questions")
				page.answer()
				evaluate[int](page, timeTheTap)
				page.click("#encrypt")
				taps = append(taps, evaluate[float64](page, "ready"))
				page.do(chromedp.Navigate("about:blank"))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(median(taps), "tap-ms")
			b.ReportMetric(slices.Max(taps), "worst-tap-ms")
			b.ReportMetric(evaluate[float64](throttle(browser.open(b, phone, "about:blank")), timeAWorker), "worker-loop-ms")
		})
	}
}

// BenchmarkWidestBallot is BenchmarkBallot's "quarter" for the most slots, for a transferable vote, and for nearly the longest proof.
// A voter who reads for no time also waits for the page's warm-up.
func BenchmarkWidestBallot(b *testing.B) {
	browser, group := startBrowserAsGroup(b)
	n := startNetwork(b, "standard", 3, 1)
	for _, test := range []struct {
		name     string
		options  int
		question *api.Question
	}{
		{"pick", 2048, &api.Question{Max: 2048}},
		{"stv", 40, &api.Question{Kind: api.Question_KIND_STV, Max: 9}},
		{"ranking", 37, &api.Question{Kind: api.Question_KIND_RANKING, Ties: true}},
	} {
		for i := range test.options {
			test.question.Options = append(test.question.Options, fmt.Sprint(i))
		}
		spec := &api.JobSpec{Questions: []*api.Question{test.question}, Committee: 3, Threshold: 2, MaxVoters: 1000, MaxWeight: 1000, Unweighted: true}
		spec.ClosesMs = time.Now().Add(time.Hour).UnixMilli()
		pass := n.pass(n.open(b, spec), 0)
		for _, reading := range []time.Duration{5 * time.Second, 0} {
			b.Run(fmt.Sprint(test.name, test.options, "/", reading), func(b *testing.B) {
				defer runAQuarterOfTheTime(b, group)()
				var taps []float64
				for b.Loop() {
					page := browser.incognito(b, "").open(b, phone, n.gateway+"/vote#"+pass.Text())
					page.awaitScreen("questions")
					time.Sleep(reading)
					evaluate[int](page, timeTheTap)
					page.click("#encrypt")
					taps = append(taps, evaluate[float64](page, "ready"))
					page.awaitScreen("review")
					page.do(chromedp.Navigate("about:blank"))
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(median(taps), "tap-ms")
				b.ReportMetric(slices.Max(taps), "worst-tap-ms")
			})
		}
	}
}

func startBrowserAsGroup(b *testing.B) (_ *browser, group int) {
	var process *exec.Cmd
	started := startBrowser(b, chromedp.ModifyCmdFunc(func(command *exec.Cmd) {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		process = command
	}))
	return started, process.Process.Pid
}

// runAQuarterOfTheTime stops and continues a process group, until stop is called.
func runAQuarterOfTheTime(b *testing.B, group int) (stop func()) {
	const turn = 4 * time.Millisecond
	ctx, cancel := context.WithCancel(b.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for began := time.Now(); ctx.Err() == nil; {
			time.Sleep(turn)
			syscall.Kill(-group, syscall.SIGSTOP)
			time.Sleep(3 * time.Since(began)) // a turn that overran is paid for
			began = time.Now()
			syscall.Kill(-group, syscall.SIGCONT)
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
