package browsertest

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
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

// BenchmarkBallot times a voter's first ballot on a freshly loaded page.
//
// DevTools' throttle slows only a page's main thread, and the ballot is made in
// a worker. So "quarter" is the figure to quote: in it, all of the browser's
// processes are stopped for three quarters of the time.
func BenchmarkBallot(b *testing.B) {
	var process *exec.Cmd
	browser := startBrowser(b, chromedp.ModifyCmdFunc(func(command *exec.Cmd) {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		process = command
	}))
	n := startNetwork(b, "standard", 10)
	spec := townMeeting(time.Hour)
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = 10, 6, 50_000, 50_000
	pass := n.pass(n.open(b, spec), 0)

	for _, speed := range []string{"full", "devtools", "quarter"} {
		b.Run(speed, func(b *testing.B) {
			if speed == "quarter" {
				defer runAQuarterOfTheTime(b, process.Process.Pid)()
			}
			throttle := func(page *tab) *tab {
				if speed == "devtools" {
					_, err := chromedp.Call(page.ctx, emulation.SetCPUThrottlingRate, emulation.SetCPUThrottlingRateParams{Rate: 4})
					must(b, err)
				}
				return page
			}
			var loads, taps []float64
			var size int
			for b.Loop() {
				line := newWire(b, n.gateway) // a new origin, so nothing is cached
				page := throttle(browser.open(b, phone, "about:blank"))
				page.do(chromedp.Navigate(line.url + "/vote#" + pass.Text()))
				page.awaitScreen("questions")
				loads, size = append(loads, evaluate[float64](page, "performance.now()")), line.bytesReceived()
				page.answer()
				evaluate[int](page, timeTheTap)
				page.click("#encrypt")
				taps = append(taps, evaluate[float64](page, "ready"))
				page.do(chromedp.Navigate("about:blank"))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(size), "first-load-bytes")
			b.ReportMetric(median(loads), "load-ms")
			b.ReportMetric(median(taps), "tap-ms")
			b.ReportMetric(slices.Max(taps), "worst-tap-ms")
			b.ReportMetric(evaluate[float64](throttle(browser.open(b, phone, "about:blank")), timeAWorker), "worker-loop-ms")
		})
	}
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
