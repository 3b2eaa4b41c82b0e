package browsertest

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// An outage is a network of four gateways, whose nodes a test may stop. Its cases take turns.
type outage struct {
	*network
	browser *browser
}

// A queue is some voters who have reviewed their ballots.
type queue struct {
	pages        []*tab
	passes       []client.Pass
	fingerprints []string
}

// queueUp opens links that name the gateway that the poll's ballots go to first, and returns that too.
func (o *outage) queueUp(t testing.TB, poll *voting.Poll, voters uint32, proxy string) (q queue, first *devnet.Node) {
	index := casting.Order(poll.Job.Id, 0, casting.Stripe(poll.Job.Requested), len(o.Gateways))[0]
	for serial := range voters {
		pass := o.pass(poll, serial)
		page := o.browser.incognito(t, proxy).open(t, phone, o.GatewayURLs()[index]+"/vote#"+pass.Text())
		page.answer()
		q.pages, q.passes, q.fingerprints = append(q.pages, page), append(q.passes, pass), append(q.fingerprints, page.encrypt())
	}
	return q, o.Gateways[index]
}

func (q queue) cast() {
	for _, page := range q.pages {
		page.cast()
	}
}

func (q queue) awaitTickets() {
	for _, page := range q.pages {
		page.awaitTicket()
	}
}

func (page *tab) awaitTicket() {
	page.t.Helper()
	if !eventually(func() bool { return strings.Contains(page.stored(), "tickets") }) {
		page.t.Fatal("the page has kept no ticket")
	}
	page.await("main", "Not counted yet")
}

// stubsOnly returns a wire that loses every upload.
func stubsOnly(t *testing.T, gateway string) *wire {
	link := newWire(t, gateway)
	link.set("cast", loseRequest)
	return link
}

func (o *outage) wantReceipts(t *testing.T, q queue) {
	for i, page := range q.pages {
		page.wantReceipt("counted", q.fingerprints[i])
		if counted := o.counted(t, q.passes[i]); counted != q.fingerprints[i] {
			t.Errorf("the ledger counted %s, not %s", counted, q.fingerprints[i])
		}
	}
}

// pause stops nodes until resume is called, or the test ends.
func pause(t *testing.T, nodes ...*devnet.Node) (resume func()) {
	signalAll := func(signal syscall.Signal) {
		for _, node := range nodes {
			node.Signal(signal)
		}
	}
	signalAll(syscall.SIGSTOP)
	resume = func() { signalAll(syscall.SIGCONT) }
	t.Cleanup(resume)
	return resume
}

func kill(t *testing.T, node *devnet.Node) {
	node.Kill()
	t.Cleanup(func() { must(t, node.Start()) })
}

func TestOutages(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	o := &outage{browser: startBrowser(t)}
	o.network = startNetwork(t, "standard", 5, 4)
	faults := []struct {
		name   string
		strike func(*testing.T, *devnet.Node)
	}{
		{"Killed", kill},
		{"Paused", func(t *testing.T, first *devnet.Node) { pause(t, first) }},
		{"ThreeOfFourHung", func(t *testing.T, first *devnet.Node) {
			others := slices.DeleteFunc(slices.Clone(o.Gateways), func(node *devnet.Node) bool { return node == first })
			pause(t, first, others[0], others[1])
		}},
	}
	for _, fault := range faults {
		t.Run(fault.name+"BeforeCast", func(t *testing.T) {
			q, first := o.queueUp(t, o.open(t, townMeeting(time.Hour)), 3, "")
			fault.strike(t, first)
			q.cast()
			o.wantReceipts(t, q)
		})
		t.Run(fault.name+"AfterCast", func(t *testing.T) {
			q, first := o.queueUp(t, o.open(t, townMeeting(time.Hour)), 3, "")
			resume := pause(t, o.Ledgers...) // which keeps the ballots at the gateways
			q.cast()
			q.awaitTickets()
			fault.strike(t, first)
			resume()
			o.wantReceipts(t, q)
		})
	}
	t.Run("LedgerOutFromTheStart", func(t *testing.T) {
		poll := o.open(t, townMeeting(time.Hour))
		o.voteInTownMeeting(t, poll) // so the gateway has seen the key
		resume := pause(t, o.Ledgers...)
		q, _ := o.queueUp(t, poll, 1, "")
		q.cast()
		q.awaitTickets()
		resume()
		o.wantReceipts(t, q)
	})
	t.Run("TicketedAtTheClose", o.ticketedAtTheClose)
	t.Run("TooFewWithAGatewayDown", o.tooFewWithAGatewayDown)
}

// tooFewWithAGatewayDown has a poll fail that may have lacked only the voters who were shut out.
func (o *outage) tooFewWithAGatewayDown(t *testing.T) {
	var poll *voting.Poll
	kill(t, o.Gateways[len(o.Gateways)-1])
	beforeAClose(t, func(t testing.TB, closes time.Time) {
		spec := townMeeting(0)
		spec.ClosesMs, spec.DecryptWindowMs = closes.UnixMilli(), 60_000
		poll = o.open(t, spec)
	})
	time.Sleep(time.Until(time.UnixMilli(poll.Job.Spec().ClosesMs)))
	if !eventually(func() bool {
		job, _ := o.client.Job(t.Context(), poll.Job.Id)
		return job.GetFinal() != nil
	}) {
		t.Fatal("the poll did not end")
	}
	o.browser.open(t, desktop, fmt.Sprint(o.gateway, "/results/", poll.Job.Id)).await("#shut-out", "may have been shut out")
	o.browser.open(t, phone, o.gateway+"/vote#"+o.pass(poll, 0).Text()).await("main", "may have been unable to vote")
}

// A preparation must end before a poll's close. It is given up if it fails after that, and fails its test before.
type preparation struct {
	testing.TB
	closes time.Time
}

func (p *preparation) Fatal(args ...any) { p.Fatalf("%s", fmt.Sprint(args...)) }

func (p *preparation) Fatalf(format string, args ...any) {
	if time.Now().Before(p.closes) {
		p.TB.Fatalf(format, args...)
	}
	p.Logf("after the close: "+format, args...)
	panic(p)
}

// run reports whether prepare has left a third of the time.
func (p *preparation) run(prepare func(testing.TB, time.Time)) (inTime bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != p {
			panic(cause)
		}
	}()
	margin := time.Until(p.closes) / 3
	prepare(p, p.closes)
	return time.Until(p.closes) > margin
}

// beforeAClose runs prepare, which opens polls that close when it is told. A close cannot be
// moved, so a machine that is too slow for it begins again with later ones.
func beforeAClose(t *testing.T, prepare func(t testing.TB, closes time.Time)) {
	for _, open := range []time.Duration{briefly, 3 * briefly, 9 * briefly} {
		p := &preparation{t, time.Now().Add(open)}
		if p.run(prepare) {
			return
		}
		t.Logf("%v was too short to get ready", open)
	}
	t.Fatal("the voters were never ready before the close")
}

// ticketedAtTheClose holds up the uploads of two polls across their close. They get
// through in time for one of them. The other's time for sealing is too short.
func (o *outage) ticketedAtTheClose(t *testing.T) {
	link := stubsOnly(t, o.gateway)
	var served, left queue
	var poll *voting.Poll
	beforeAClose(t, func(t testing.TB, closes time.Time) {
		patient, hasty := townMeeting(0), townMeeting(0)
		patient.ClosesMs, patient.DecryptWindowMs = closes.UnixMilli(), 600_000
		hasty.ClosesMs, hasty.DecryptWindowMs = closes.UnixMilli(), 10_000
		served, _ = o.queueUp(t, o.open(t, patient), 2, link.address)
		poll = o.open(t, hasty)
		o.voteInTownMeeting(t, poll)
		left, _ = o.queueUp(t, poll, 1, link.address)
	})

	for _, q := range []queue{served, left} {
		for _, page := range q.pages {
			page.t = t // from here on nothing is excused
		}
		q.cast()
		q.awaitTickets()
	}
	served.pages[0].inspect("ticketed")
	time.Sleep(time.Until(time.UnixMilli(poll.Job.Spec().ClosesMs)))
	if !eventually(func() bool {
		job, _ := o.client.Job(t.Context(), poll.Job.Id)
		return job.GetStage() > api.Stage_STAGE_VOTING
	}) {
		t.Fatal("the hasty poll was not sealed")
	}
	served.awaitTickets()
	link.set("cast", nil)
	o.wantReceipts(t, served)
	left.pages[0].awaitRefusal("Your ballot could not be counted")
	left.pages[0].inspect("not-counted")

	// The hasty poll has five seconds to decrypt. The seal is shown whether or not it does.
	if !eventually(func() bool {
		job, _ := o.client.Job(t.Context(), poll.Job.Id)
		return job.GetFinal() != nil
	}) {
		t.Fatal("the hasty poll did not end")
	}
	page := o.browser.open(t, desktop, fmt.Sprint(o.gateway, "/polls/", poll.Job.Id))
	page.await("#shut-out", "not counted, by")
	wantAll(t, page.text("main"), "Cut short", "others may have been shut out")
	if result, err := observing.New(o.client).Result(t.Context(), poll.Job.Id); err == nil {
		wantAll(t, page.text("#shut-out"), "boathouse become?: 1", result.ShutOut.Headline())
	}
	page.inspect("shut-out")
}

func TestAStandingLinkAndAChangeGetTicketsWithNoLedger(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 10)
	m.move(library.Poll{Title: "Buy the boathouse", Changes: 1})
	seat := func(place uint32) *tab {
		page := b.incognito(t, "").open(t, phone, m.gateway+m.pathOf(place))
		page.await("h1", "Buy the boathouse")
		return page
	}
	changer := seat(0)
	changer.wantReceipt("counted", changer.castOption(0))

	resume := pause(t, m.Ledgers...)
	time.Sleep(6 * time.Second) // until no gateway takes its list for fresh
	changer.click("#change-vote")
	pages := []*tab{changer, seat(1)}
	var fingerprints []string
	for _, page := range pages {
		fingerprints = append(fingerprints, page.castOption(1))
		page.awaitTicket()
	}
	resume()
	for i, page := range pages {
		page.wantReceipt("counted", fingerprints[i])
	}
}
