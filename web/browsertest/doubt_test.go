package browsertest

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cdpnetwork "github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func inBrowser(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
}

// meddledBooth opens a link on a phone whose every request passes through meddle, which reports whether it has answered.
func meddledBooth(t *testing.T, b *browser, site string, pass client.Pass, meddle func(gateway, call string, w http.ResponseWriter) bool) *tab {
	proxy := &httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(*httputil.ProxyRequest) {}, ErrorLog: log.New(io.Discard, "", 0)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if own, _ := url.Parse(site); r.URL.Hostname() != own.Hostname() {
			panic(http.ErrAbortHandler) // the browser's own errands
		}
		if r.Method != http.MethodPost || !meddle("http://"+r.URL.Host, path.Base(r.URL.Path), w) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return b.incognito(t, server.URL).open(t, phone, site+"/vote#"+pass.Text())
}

func sayJSON(w http.ResponseWriter, status int, body string) bool {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	io.WriteString(w, body)
	return true
}

func sayRefusal(w http.ResponseWriter, reason string) bool {
	return sayJSON(w, http.StatusBadRequest, fmt.Sprintf(`{"message": "%s: so I say", "details": [{}]}`, reason))
}

// awaitEnd waits for a receipt or a refusal, and returns the screen's name and what it says.
func awaitEnd(page *tab, limit time.Duration) (screen, text string) {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		screen, _ = run(page, chromedp.Evaluate[string](`document.querySelector("main").dataset.screen ?? ""`))
		if screen == "refused" || screen == "counted" || screen == "used" || screen == "found" {
			break
		}
	}
	return screen, evaluate[string](page, `[...document.querySelectorAll("main h1, main h1 + p, main details code[lang]")].map(e => e.textContent).join(" | ")`)
}

// gatewayOrder returns the gateways in the order in which a voter tries them.
func gatewayOrder(n *network, poll *voting.Poll, serial uint32) (urls []string) {
	listed := poll.Job.Requested.Gateways
	for _, i := range casting.Order(poll.Job.Id, serial, casting.Stripe(poll.Job.Requested), len(listed)) {
		urls = append(urls, listed[i].Url)
	}
	return urls
}

// The page comes from an honest gateway, three of the four are honest, and nothing is down.
func TestOneGatewayStopsEveryVoterOfAPollWithNull(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 4)
	poll := n.open(t, townMeeting(time.Hour))
	for serial := range uint32(3) {
		order := gatewayOrder(n, poll, serial)
		var toHonest atomic.Int32
		page := meddledBooth(t, b, order[1], n.pass(poll, serial), func(gateway, call string, w http.ResponseWriter) bool {
			switch {
			case gateway == order[0] && call == "cast":
				return sayRefusal(w, "AlreadyVoted")
			case gateway == order[0] && call == "GetReceipt":
				return sayJSON(w, http.StatusOK, "null")
			case call == "cast":
				toHonest.Add(1)
			}
			return false
		})
		page.answer()
		page.encrypt()
		page.cast()
		screen, text := awaitEnd(page, time.Minute)
		tries := 1
		for ; screen == "refused" && tries < 3; tries++ {
			page.do(chromedp.Reload()) // which is what "Try again" does
			screen, text = awaitEnd(page, time.Minute)
		}
		if screen != "counted" {
			t.Errorf("voter %d tried %d times, the three honest gateways were sent the ballot %d times, and the page says: %s", serial, tries, toHonest.Load(), text)
		}
	}
}

// The two gateways refuse for different reasons, and the log can prove neither.
func TestThePageSaysWhenARefusalIsOneGatewaysWord(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, townMeeting(time.Hour))
	order := gatewayOrder(n, poll, 0)
	reasons := map[string]string{order[0]: "OverWeight", order[1]: "Ineligible"}
	page := meddledBooth(t, b, order[1], n.pass(poll, 0), func(gateway, call string, w http.ResponseWriter) bool {
		return call == "cast" && sayRefusal(w, reasons[gateway])
	})
	page.answer()
	page.encrypt()
	page.cast()
	_, text := awaitEnd(page, time.Minute)
	wantAll(t, text, "There is no sure answer yet", "One of the network’s computers says: “This ")
	wantAll(t, page.stored(), "ballot")
}

// One gateway of two lies, and the phone has no signal for ten seconds just after that.
func TestOneRefusalAndALostSignalMakeThePageGiveUp(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, townMeeting(time.Hour))
	for serial, reason := range []string{"TooLate", "Revoked"} {
		order := gatewayOrder(n, poll, uint32(serial))
		var lostAt atomic.Int64
		page := meddledBooth(t, b, order[1], n.pass(poll, uint32(serial)), func(gateway, call string, w http.ResponseWriter) bool {
			if time.Since(time.UnixMilli(lostAt.Load())) < 10*time.Second {
				panic(http.ErrAbortHandler)
			}
			if gateway == order[0] && call == "cast" {
				lostAt.CompareAndSwap(0, time.Now().UnixMilli())
				return sayRefusal(w, reason)
			}
			return false
		})
		page.answer()
		page.encrypt()
		page.cast()
		if screen, text := awaitEnd(page, time.Minute); screen != "counted" {
			t.Errorf("the poll is open for an hour and the link is good; after %v the ballot is kept: %t, and the page says: %s",
				time.Since(time.UnixMilli(lostAt.Load())).Round(time.Second), strings.Contains(page.stored(), "ballot"), text)
		}
	}
}

// The first gateway lies. The other says that the pass is revoked, and no proof of that is to be had.
func TestALiarsReasonDoesNotStandAgainstOneThatIsNotProved(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, townMeeting(time.Hour))
	order := gatewayOrder(n, poll, 0)
	reasons := map[string]string{order[0]: "OverWeight", order[1]: "Revoked"}
	page := meddledBooth(t, b, order[1], n.pass(poll, 0), func(gateway, call string, w http.ResponseWriter) bool {
		return call == "cast" && sayRefusal(w, reasons[gateway])
	})
	page.answer()
	page.encrypt()
	page.cast()
	if _, text := awaitEnd(page, time.Minute); !strings.Contains(text, "not known yet") {
		t.Errorf("two gateways differ, and the page says: %s", text)
	}
}

// The page's own gateway is honest, and takes three seconds to answer. The other lies.
func TestOneGatewayTellsACountedVoterThatNothingWasCounted(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, chaired())
	n.voteInTownMeeting(t, poll) // voter 30 is counted
	n.closeNow(t, poll)
	n.awaitResult(t, poll)
	honest := n.GatewayURLs()[0]
	page := meddledBooth(t, b, honest, n.pass(poll, 30), func(gateway, call string, w http.ResponseWriter) bool {
		if call != "GetReceipt" {
			return false
		}
		if gateway == honest {
			time.Sleep(3 * time.Second)
			return false
		}
		return sayRefusal(w, "NotFound")
	})
	if screen, text := awaitEnd(page, time.Minute); screen != "used" {
		t.Errorf("the ledger has this voter's receipt, and the page says: %s", text)
	}
}

// The form is loaded on a good link, and the ballot is cast on one of 64 kbit/s. Nobody lies, and nothing is down.
func TestABallotNeverGetsThroughALinkThatHasSlowed(t *testing.T) {
	bugtest.Heavy(t)
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "standard", 5, 8)
	poll := n.open(t, townMeeting(time.Hour))
	page := b.incognito(t, "").open(t, phone, n.gateway+"/vote#"+n.pass(poll, 0).Text())
	page.answer()
	page.encrypt()
	const bytesASecond = 8000
	call(page, cdpnetwork.EmulateNetworkConditionsByRule, cdpnetwork.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*cdpnetwork.Conditions{{Latency: 100, DownloadThroughput: bytesASecond, UploadThroughput: bytesASecond}},
	})
	page.cast()
	began := time.Now()
	screen, text := awaitEnd(page, 2*time.Minute)
	if screen != "counted" {
		_, err := voting.New(n.client).Receipt(t.Context(), poll.Job.Id, 0)
		size := evaluate[int](page, `JSON.parse(Object.values(localStorage)[0]).ballot.length * 3 >> 2`)
		t.Errorf("the ballot has %d bytes, which take %.1f s; after %v the ledger says %s, and the page says: %s",
			size, float64(size)/bytesASecond, time.Since(began).Round(time.Second), api.ReasonOf(err).Name(), text)
	}
	t.Log(screen, " after ", time.Since(began).Round(time.Second))
}

// The check fetches over 2 MB, which takes this link longer than any one limit that the page once had.
func TestTheExplorerChecksAResultOverASlowLink(t *testing.T) {
	bugtest.Heavy(t)
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "standard", 11, 1)
	spec := townMeeting(time.Minute)
	spec.Committee, spec.Threshold = 11, 6
	poll := n.open(t, spec)
	n.voteInTownMeeting(t, poll)
	n.awaitResult(t, poll)
	page := b.incognito(t, "").open(t, phone, fmt.Sprint(n.gateway, "/polls/", poll.Job.Id))
	page.await("#verify", "")
	const bytesASecond = 16_000
	call(page, cdpnetwork.EmulateNetworkConditionsByRule, cdpnetwork.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*cdpnetwork.Conditions{{Latency: 100, DownloadThroughput: bytesASecond, UploadThroughput: bytesASecond}},
	})
	page.click("#verify")
	began := time.Now()
	const isUnderWay = `!document.querySelector("#verdict .notice:not(.busy)")`
	for evaluate[bool](page, isUnderWay) && time.Since(began) < 6*time.Minute {
		time.Sleep(time.Second)
	}
	wantAll(t, page.text("#verdict"), "The decryption is verified in this browser")
	t.Log("it took ", time.Since(began).Round(time.Second))
}

// Only their stubs get through before the seal. One voter watches, and later opens the link again.
// The other shuts the page once it has a ticket, and comes back after the end.
func TestAVoterWhoWasInLineIsToldThatNoBallotCame(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	spec := chaired()
	spec.DecryptWindowMs, spec.MinBallots = 20_000, 1
	poll := n.open(t, spec)
	n.voteInTownMeeting(t, poll)
	link := stubsOnly(t, n.gateway)
	var pages []*tab
	for serial := range uint32(2) {
		page := b.incognito(t, link.address).open(t, phone, n.gateway+"/vote#"+n.pass(poll, serial).Text())
		page.answer()
		page.encrypt()
		page.cast()
		page.awaitTicket()
		pages = append(pages, page)
	}
	watcher, leaver := pages[0], pages[1]
	leaver.do(chromedp.Navigate("about:blank"))
	n.closeNow(t, poll)
	watcher.awaitRefusal("Your ballot could not be counted")
	link.set("cast", nil)
	n.awaitResult(t, poll)
	for _, gateway := range n.Gateways { // so they forget whom they awaited, as they also do in time
		gateway.Kill()
	}
	must(t, n.Start(t.Context()))
	for serial, page := range pages {
		page.do(chromedp.Navigate("about:blank"), chromedp.Navigate(n.gateway+"/vote#"+n.pass(poll, uint32(serial)).Text()))
		if _, text := awaitEnd(page, time.Minute); !strings.Contains(text, "could not be counted") {
			t.Errorf("voter %d came in time, and the page now says: %s", serial, text)
		}
	}
}

// A voter casts, and leaves the page before the receipt comes. The ballot is counted.
// They open their link again, as the page told them to, but after the network's retention.
func TestOrganiserPageDeniesACountedBallot(t *testing.T) {
	inBrowser(t)
	n := &network{binary: devnettest.Binary(t)}
	n.Network = devnettest.Start(t, devnet.Config{Binary: n.binary, Gateways: 2, Stakes: devnet.EqualStakes(5), Retention: 2 * time.Second})
	n.gateway = n.GatewayURLs()[0]
	var err error
	n.client, err = client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	must(t, err)
	defer n.client.Close()
	browser := startBrowser(t)
	poll := n.open(t, chaired())
	n.voteInTownMeeting(t, poll)

	phone, pass := browser.newDevice(t, n.gateway), n.pass(poll, 0)
	phone.set("cast", loseReply)
	phone.set("stub", loseReply)
	page := phone.booth(pass)
	page.answer()
	fingerprint := page.encrypt()
	page.cast()
	page.await("main", "open your link again")
	eventually(func() bool {
		_, err := voting.New(n.client).Receipt(t.Context(), pass.RollID(), pass.Serial)
		return err == nil
	})
	page.do(chromedp.Navigate("about:blank"))
	phone.set("cast", nil)
	phone.set("stub", nil)

	n.closeNow(t, poll)
	eventually(func() bool {
		job, _ := n.client.Job(t.Context(), pass.RollID())
		return job.GetFinal() != nil
	})
	time.Sleep(10 * time.Second)
	if counted := n.counted(t, pass); counted != fingerprint {
		t.Fatalf("the ledger counted %s, not %s", counted, fingerprint)
	}
	page = phone.booth(pass)
	page.await("main[data-screen=counted], main[data-screen=used], main[data-screen=refused]", "")
	if said := page.text("main"); !strings.Contains(said, "Your vote was counted") {
		t.Errorf("the ledger has a receipt for this very ballot, and the page says: %s", said)
	}
}
