//go:build linux

package main

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

//go:embed page_voter.js
var pageVoterScript string

// headings has the reason that a voter takes from each, by docs/voters.md.
var headings = map[string]string{
	"This poll has closed": "TooLate", "Your ballot could not be counted": "NotCounted", "This link has been withdrawn": "Revoked",
	"This poll is full": "OverWeight", "The network is not answering": "Unavailable",
}

// A view is what page_voter.js saw.
type view struct {
	Screen, Heading, Details, Receipt string
	MayRetry                          bool
}

func (w *world) startBrowser() (stop func()) {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.UserDataDir(filepath.Join(w.root, "browser")), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("lang", "en"), chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium has no sandbox for root
		chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }))
	allocator, stopAll := chromedp.NewExecAllocator(context.Background(), options...)
	w.browser, _ = chromedp.NewContext(allocator)
	must(0, chromedp.Do(w.browser))
	return func() { chromedp.Cancel(w.browser); stopAll(); os.RemoveAll(filepath.Join(w.root, "browser")) }
}

// openPage opens the voter's link in a profile of its own. The site is an honest gateway, since a voter must trust that for its code.
func (d *device) openPage() (tab context.Context, closeTab func()) {
	tab, closeTab = chromedp.NewContext(d.browser, chromedp.WithNewBrowserContext())
	must(0, chromedp.Do(tab, chromedp.ExposeFunc("tell", func(_ context.Context, s sighting) (bool, error) { d.see(s); return true, nil })))
	must(chromedp.Call(tab, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: spyScript}))
	d.load(tab)
	return tab, closeTab
}

// load tries one site after another, as a voter would the links in their invitation. Once there is a ballot, it keeps to the site that saved it.
func (d *device) load(tab context.Context) {
	for until := now() + 30_000; now() < until; nap(200) {
		d.mu.Lock()
		if d.ballot == nil {
			d.site = anyOf(d.gateways...)
		}
		site := d.site
		d.mu.Unlock()
		if site.name == d.Liar {
			continue
		}
		ctx, cancel := context.WithTimeout(tab, 10*time.Second)
		err := chromedp.Do(ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(site.listedURL()+"/vote#"+d.pass))
		cancel()
		if err == nil {
			return
		}
	}
}

// voteByPage votes in Chromium. One voter in three opens their link again while they have only a ticket. A slow one's link slows once the ballot is made.
func (d *device) voteByPage(isSlow bool) {
	d.cast.Path = "page"
	tab, closeTab := d.openPage()
	defer closeTab()
	look := func(at int64) view {
		orders := fields{"answers": d.answers, "at": at, "voter": fmt.Sprint("/", d.cast.Job, "/", d.cast.Serial)}
		v, _ := chromedp.Run(tab, chromedp.Evaluate[view]("(\n"+pageVoterScript+")("+string(asJSON(orders))+")"))
		return v
	}
	reloads, v := !isSlow && rand.IntN(3) == 0, view{}
	for until := max(now(), d.at) + 90_000; now() < until; nap(50) {
		v = look(map[bool]int64{true: forever, false: d.at}[isSlow])
		switch {
		case v.Screen == "review" && isSlow:
			isSlow = false
			must(chromedp.Call(tab, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
				MatchedNetworkConditions: []*network.Conditions{{UploadThroughput: voterRate, DownloadThroughput: voterRate}},
			}))
		case (v.Screen == "sending" || v.Screen == "retrying") && reloads && d.hasTicket():
			reloads = false
			d.count("pages opened again with a ticket")
			d.load(tab)
		case v.MayRetry:
			d.see(sighting{Kind: "refused", At: now(), Reason: v.reason()})
			nap(500)
			d.load(tab)
		case v.Screen == "counted" || v.Screen == "used" || v.Screen == "refused" || v.Screen == "failed":
			d.end(sighting{Reason: v.reason(), Receipt: v.Receipt})
			return
		}
	}
	d.end(sighting{Reason: "Unavailable"})
}

func (v view) reason() string {
	switch v.Screen {
	case "counted":
		return ""
	case "used":
		return "AlreadyVoted"
	}
	return cmp.Or(headings[v.Heading], fmt.Sprintf("%q (%s)", v.Heading, v.Details))
}
