package browsertest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdpinput "github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
)

// doubleTap is the longest that the pages take two taps for one.
const doubleTap = 500 * time.Millisecond

// lookAgain waits as a person would if the last click's button has gone or may go, so that the next is not taken for a double tap.
// It does nothing while a page is loading, which forgets the last click anyway.
func (page *tab) lookAgain() {
	run(page, chromedp.Evaluate[bool](fmt.Sprintf(`(async () => {
		addEventListener("click", window.noteClick ??= ({target, timeStamp, x, y}) => { window.clicked = {target, timeStamp, x, y} }, true);
		const isAtRisk = () => !clicked.target.isConnected || clicked.target.closest("[aria-busy], a");
		while (window.clicked && isAtRisk() && performance.now() - clicked.timeStamp < %d) await new Promise(go => setTimeout(go, 20));
		return true;
	})()`, doubleTap.Milliseconds()), chromedp.EvalAwaitPromise))
}

// tapTwice touches the middle of an element, and the same place again. The touches are dated 120 ms apart, however slow the machine.
func (page *tab) tapTwice(selector string) {
	page.t.Helper()
	page.await(selector, "")
	call(page, emulation.SetTouchEmulationEnabled, emulation.SetTouchEmulationEnabledParams{Enabled: true})
	at := evaluate[[]float64](page, fmt.Sprintf(`{
		window.taps = 0;
		addEventListener("click", window.countTap ??= () => taps++, true);
		const target = document.querySelector(%q);
		target.scrollIntoView({block: "center"});
		const box = target.getBoundingClientRect();
		[box.x + box.width / 2, box.y + box.height / 2];
	}`, selector))
	time.Sleep(doubleTap)
	first := time.Now()
	for _, when := range []time.Time{first, first.Add(120 * time.Millisecond)} {
		time.Sleep(time.Until(when))
		stamp := cdpinput.TimeSinceEpoch(float64(when.UnixMilli()) / 1000)
		call(page, cdpinput.DispatchTouchEvent, cdpinput.DispatchTouchEventParams{Type: "touchStart", Timestamp: stamp, TouchPoints: []*cdpinput.TouchPoint{{X: at[0], Y: at[1]}}})
		call(page, cdpinput.DispatchTouchEvent, cdpinput.DispatchTouchEventParams{Type: "touchEnd", Timestamp: stamp, TouchPoints: []*cdpinput.TouchPoint{}})
	}
	if !eventually(func() bool { return evaluate[int](page, "taps") >= 2 }) {
		page.t.Fatalf("the page did not get both taps on %s", selector)
	}
	time.Sleep(doubleTap)
}

func (w *world) doubleTaps(t *testing.T) {
	spec := townMeeting(time.Hour)
	spec.Questions = []*api.Question{{Text: "Who should chair?", Kind: api.Question_KIND_RANKING, Options: []string{"Ada", "Bo", "Cy", "Dee", "Eve"}, Ties: true}}
	page := w.phone(t).booth(w.pass(w.open(t, spec), 0))
	for _, step := range []struct {
		button string
		ranked []string
	}{
		{"#q0-add-3", []string{"Dee"}},
		{"#q0-add-4", []string{"Dee", "Eve"}},
		{"#q0-add-2", []string{"Dee", "Eve", "Cy"}},
		{"#q0-up-2", []string{"Dee", "Cy", "Eve"}},
		{"#q0-remove-3", []string{"Cy", "Eve"}},
	} {
		page.tapTwice(step.button)
		if got := evaluate[[]string](page, `[...document.querySelectorAll(".ranked .name")].map(e => e.textContent)`); !slices.Equal(got, step.ranked) {
			t.Fatalf("a double tap on %s leaves %v ranked, not %v", step.button, got, step.ranked)
		}
	}
	page.inspect("ranking")
	page.tapTwice("#encrypt") // whose place the button that casts then takes
	page.await("#change", "")
}
