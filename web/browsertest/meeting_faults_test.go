package browsertest

import (
	"fmt"
	"slices"
	"testing"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestTheNextMotionDoesNotHideALostVote(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 10)
	first := m.move(library.Poll{Title: "Buy the boathouse"})
	seat := func(place uint32) *tab { return b.incognito(t, "").open(t, phone, m.gateway+m.pathOf(place)) }
	keen, cutOff := seat(0), seat(1)
	keen.wantReceipt("counted", keen.castOption(0))
	cutOff.click(input("q0", 0))
	cutOff.encrypt()
	evaluate[bool](cutOff, `globalThis.inner = fetch; globalThis.fetch = () => Promise.reject(new TypeError("no signal")); true`)
	cutOff.cast()
	m.close(first)
	keen.await("#result", "Carried")
	evaluate[bool](cutOff, `globalThis.fetch = inner; true`)
	cutOff.await("h1", "This poll has closed")
	m.move(library.Poll{Title: "Paint it red"})
	cutOff.await("body", "Paint it red")
	wantAll(t, cutOff.text("h1"), "This poll has closed")
}

func TestAMeetingGoesOnAtAGatewayThatWasListedLater(t *testing.T) {
	m := startNetwork(t, "toy", 3, 2).convene(t, 10)
	settings := m.Genesis.Settings
	settings.Gateways = slices.Clone(settings.Gateways)
	settings.Gateways[1].URL = newWire(t, settings.Gateways[1].URL).address
	must(t, m.client.Amend(t.Context(), devnettest.FirstAmendment(t, m.Network, settings)))
	motion := m.move(library.Poll{Title: "Adjourn"})
	m.organise(t, m.gateway, false, fmt.Sprintf(`const { connect } = await import("../module/quorumglass.js");
		const network = await connect({ gateways: [given], trustGateway: true });
		const signal = AbortSignal.timeout(60_000);
		globalThis.fetch = (url, options) => (url.startsWith(%q) || url.endsWith("/GetSettings") ? trueFetch(url, options) : Promise.reject(new TypeError("it is down")));
		if ((await network.agenda(%d, { signal }).next()).done) throw new Error("no list came");
		await network.poll(%d, { signal });
		network.close();`, settings.Gateways[1].URL, m.id, motion))
}

func TestAMeetingGoesOnAfterAVoteOnAnotherDevice(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 10)
	first := m.move(library.Poll{Title: "Buy the boathouse"})
	device := func() *tab { return b.incognito(t, "").open(t, phone, m.gateway+m.pathOf(0)) }
	quick, slow := device(), device()
	slow.click(input("q0", 0))
	slow.encrypt()
	quick.wantReceipt("counted", quick.castOption(0))
	slow.cast()
	slow.await("h1", "already voted")
	m.close(first)
	m.move(library.Poll{Title: "Paint it red"})
	slow.await("h1", "Paint it red")
}
