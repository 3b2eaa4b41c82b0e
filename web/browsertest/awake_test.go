package browsertest

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

const watchLocksAndStubs = `
	Object.assign(window, { locks: 0, held: 0, stubs: 0 });
	navigator.wakeLock.request = async () => (locks++, held = 1, { release: () => (held = 0) });
	const send = fetch;
	window.fetch = (url, options) => (stubs += String(url).includes("/stub"), send(url, options));
	true`

func TestAPageThatWaitsNearACloseStaysAwakeAndAsksAgainWhenItIsShown(t *testing.T) {
	t.Parallel()
	browser, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	spec := chaired() // which may close at any time
	poll, d := n.open(t, spec), browser.newDevice(t, n.gateway)
	pause, err := proto.Marshal(&api.CastResponse{PauseMs: 120_000})
	must(t, err)
	d.set("cast", loseRequest)
	d.set("stub", func(func() []byte) []byte { return pause })

	page := d.open(phone, "/vote#"+n.pass(poll, 0).Text())
	page.answer()
	fingerprint := page.encrypt()
	if met := evaluate[int](page, `new Set([...document.querySelectorAll("link[rel=preconnect]")].map(({ href }) => href)).size`); met != 2 {
		t.Errorf("the page connects early to %d gateways", met)
	}
	evaluate[bool](page, watchLocksAndStubs)
	page.cast()
	if !eventually(func() bool { return len(d.sent("stub")) >= 2 && evaluate[int](page, "held") == 1 }) {
		t.Fatal("the page does not wait at two gateways with the screen on")
	}

	d.set("cast", nil)
	d.set("stub", nil)
	if more := evaluate[int](page, `{ const before = stubs; document.dispatchEvent(new Event("visibilitychange")); stubs - before }`); more != 2 {
		t.Errorf("when it is shown again it sends %d stubs at once", more)
	}
	page.wantReceipt("counted", fingerprint)
	if locks, held := evaluate[int](page, "locks"), evaluate[int](page, "held"); locks != 2 || held != 0 {
		t.Errorf("it asked for %d locks, and holds %d after its receipt", locks, held)
	}
}
