package browsertest

import (
	"fmt"
	"testing"
	"time"

	cdpinput "github.com/chromedp/cdproto/input"
)

const fourMembers = "Ann,ann@example.org,North\nBo,bo@example.org,North\nCy,cy@example.org,South\nDi,di@example.org,South\n"

// aimAt waits until a click on an element would be no half of a double click, and returns a function that works the mouse there.
func (page *tab) aimAt(selector string) func(cdpinput.DispatchMouseEventType, time.Time) {
	page.t.Helper()
	page.await(selector, "")
	time.Sleep(doubleTap)
	at := evaluate[[]float64](page, fmt.Sprintf(`{
		document.querySelector(%[1]q).scrollIntoView({block: "center"});
		const box = document.querySelector(%[1]q).getBoundingClientRect();
		[box.x + box.width / 2, box.y + box.height / 2];
	}`, selector))
	return func(kind cdpinput.DispatchMouseEventType, when time.Time) {
		stamp := cdpinput.TimeSinceEpoch(float64(when.UnixMilli()) / 1000)
		call(page, cdpinput.DispatchMouseEvent, cdpinput.DispatchMouseEventParams{Type: kind, X: at[0], Y: at[1], Button: "left", ClickCount: 1, Timestamp: stamp})
	}
}

// clickTwice lets the page answer the first click before the second. They are dated 120 ms apart, however slow the machine.
func (page *tab) clickTwice(selector string, answered func()) {
	page.t.Helper()
	mouse := page.aimAt(selector)
	first := time.Now()
	mouse("mousePressed", first)
	mouse("mouseReleased", first)
	answered()
	second := first.Add(120 * time.Millisecond)
	time.Sleep(time.Until(second))
	mouse("mousePressed", second)
	mouse("mouseReleased", second)
	page.await("body:not(:has([aria-busy]))", "")
}

func TestEachClickInTheConsoleActsOnceOnWhatWasUnderIt(t *testing.T) {
	o := officeWithGroups(t, fourMembers)
	o.click("#tab-attendance")
	wantPresent := func(names ...string) {
		t.Helper()
		o.click("#only-present")
		o.await("#only-present[aria-pressed=true]", "")
		o.wantTexts(".door .who strong", names...)
		o.click("#only-absent")
		o.await("#only-absent[aria-pressed=true]", "")
	}
	o.clickTwice("#check-0", func() { o.await("#check-0", "Check out") })
	wantPresent("Ann")
	o.clickTwice("#check-1", func() { o.await(".door:not(:has(#check-1))", "") })
	wantPresent("Ann", "Bo")

	// A colleague checks Cy in while the mouse is down on her button, and Di's row would take its place.
	mouse := o.aimAt("#check-2")
	mouse("mousePressed", time.Now())
	evaluate[bool](o.tab, `(async () => {
		const headers = {Authorization: "Bearer " + localStorage.token};
		await fetch("/api/polls/" + location.hash.split("/")[2] + "/attendees", {method: "PUT", headers, body: '{"voter": 2, "present": true}'});
		dispatchEvent(new Event("changed"));
		return new Promise(go => setTimeout(go, 300, true));
	})()`)
	mouse("mouseReleased", time.Now())
	o.await(".door:not(:has(#check-2))", "")
	wantPresent("Ann", "Bo", "Cy")

	// The page is drawn afresh while the mouse is down.
	mouse = o.aimAt("#end-meeting")
	mouse("mousePressed", time.Now())
	evaluate[bool](o.tab, `dispatchEvent(new Event("hashchange")); new Promise(go => setTimeout(go, 300, true))`)
	mouse("mouseReleased", time.Now())
	o.await("dialog", "End the meeting?")
	o.click("#close")

	// A button that stays does its work once too.
	o.await("main:not([aria-busy]) #set-quorum", "")
	evaluate[int](o.tab, `window.changes = 0; addEventListener("changed", () => changes++); 0`)
	o.clickTwice("#set-quorum", func() { o.await("#outcome", "The quorum is set") })
	if changes := evaluate[int](o.tab, "changes"); changes != 1 {
		t.Errorf("a double click did its work %d times", changes)
	}
}
