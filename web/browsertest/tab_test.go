package browsertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/inspector"
	cdplog "github.com/chromedp/cdproto/log"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// This lets a person see each screen. It is off because it writes files. Turn it on after a change to a page's
// looks. Not measured, and no journal entry.
var screenshots = flag.String("screenshots", "", "save a picture of every inspected screen in this `folder`")

// patience is long, since no test here is about speed.
const patience = 2 * time.Minute

// The widths of screens.
const (
	phone   = 360
	desktop = 1280
)

type browser struct {
	ctx       context.Context
	downloads string
	window    cdp.BrowserContextID
	// noAutoAnswer leaves it to the test to answer the question that comes before each ballot.
	noAutoAnswer bool
}

// onlyUser answers that question, as one who has a device to themselves does. It answers no other "Who is voting?".
const onlyUser = `new MutationObserver(() => document.querySelector("#it-is-me[data-routine]")?.click()).observe(document, {childList: true, subtree: true})`

// A device has a cache and storage of its own, and reaches every gateway through its wire.
type device struct {
	*wire
	t       testing.TB
	browser *browser
	// url is that of the gateway that its links name.
	url string
}

func (b *browser) newDevice(t testing.TB, gateway string) *device {
	line := newWire(t, gateway)
	return &device{line, t, b.incognito(t, line.address), gateway}
}

// incognito returns a window that shares nothing with the others. The proxy may be empty.
func (b *browser) incognito(t testing.TB, proxy string) *browser {
	created, err := chromedp.CallBrowser(b.ctx, target.CreateBrowserContext, target.CreateBrowserContextParams{ProxyServer: proxy, ProxyBypassList: "<-loopback>"})
	must(t, err)
	id, downloads := created.BrowserContextID, t.TempDir()
	t.Cleanup(func() {
		chromedp.CallBrowser(b.ctx, target.DisposeBrowserContext, target.DisposeBrowserContextParams{BrowserContextID: id})
	})
	_, err = chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads, BrowserContextID: id})
	must(t, err)
	return &browser{b.ctx, downloads, id, b.noAutoAnswer}
}

func (d *device) open(width int64, path string) *tab { return d.browser.open(d.t, width, d.url+path) }

func startBrowser(t testing.TB, more ...chromedp.ExecAllocatorOption) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(needChromium(t)),
		chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("hide-scrollbars", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium has no sandbox for root
	)
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(allocator)
	b := &browser{ctx: ctx, downloads: t.TempDir()}
	t.Cleanup(stop)
	t.Cleanup(closeTab)
	_, err := chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
	must(t, err)
	return b
}

// A tab fails its test if a page throws, logs an error or breaks its security policy.
type tab struct {
	t testing.TB
	browser
}

func (b *browser) open(t testing.TB, width int64, url string) *tab {
	// Each tab has a window, so that none is in the background.
	created, err := chromedp.CallBrowser(b.ctx, target.CreateTarget, target.CreateTargetParams{URL: "about:blank", BrowserContextID: b.window, NewWindow: new(true)})
	must(t, err)
	ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithTargetID(created.TargetID))
	var mu sync.Mutex
	var problems []any
	t.Cleanup(func() {
		closeTab()
		mu.Lock()
		defer mu.Unlock()
		for _, problem := range problems {
			t.Errorf("the page complained: %+v", problem)
		}
	})
	must(t, chromedp.Listen(ctx, func(event any) {
		if problem := complaint(event); problem != nil {
			mu.Lock()
			defer mu.Unlock()
			problems = append(problems, problem)
		}
	}))
	page := &tab{t, browser{ctx, b.downloads, b.window, b.noAutoAnswer}}
	if !b.noAutoAnswer {
		call(page, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: onlyUser})
	}
	viewport := chromedp.EmulateViewport(width, 800)
	if width == phone {
		viewport = chromedp.EmulateViewport(width, 740, chromedp.EmulatePortrait, chromedp.EmulateMobile, chromedp.EmulateScale(2))
	}
	page.do(viewport, chromedp.Navigate(url))
	return page
}

func complaint(event any) any {
	switch event := event.(type) {
	case *runtime.EventExceptionThrown:
		return fmt.Sprintf("%+v: %+v", event.ExceptionDetails, event.ExceptionDetails.Exception)
	case *runtime.EventConsoleAPICalled:
		if event.Type == "error" {
			return event.Args[0].Description
		}
	case *inspector.EventTargetCrashed:
		return "the tab's process crashed, or was killed"
	case *cdplog.EventEntryAdded:
		if event.Entry.Level == "error" && event.Entry.Source != "network" { // a refusal is a network error
			return event.Entry.Text
		}
	}
	return nil
}

func run[T any](page *tab, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(page.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (page *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	page.t.Helper()
	_, err := run(page, chromedp.Steps(steps...))
	must(page.t, err)
}

func call[In, Out any](page *tab, command cdp.Command[In, Out], in In) {
	page.t.Helper()
	_, err := chromedp.Call(page.ctx, command, in)
	must(page.t, err)
}

// prefer sets the browser's language.
func (page *tab) prefer(language string) {
	agent := evaluate[string](page, "navigator.userAgent")
	call(page, emulation.SetUserAgentOverride, emulation.SetUserAgentOverrideParams{UserAgent: agent, AcceptLanguage: language})
}

func evaluate[T any](page *tab, script string) T {
	page.t.Helper()
	value, err := run(page, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	must(page.t, err)
	return value
}

func (page *tab) text(selector string) string {
	page.t.Helper()
	return evaluate[string](page, fmt.Sprintf("document.querySelector(%q).textContent", selector))
}

func eventually(condition func() bool) bool {
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// await waits for an element that holds a text. It outlasts a reload.
func (page *tab) await(selector, text string) {
	page.t.Helper()
	script := fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q))", selector, text)
	if !eventually(func() bool {
		found, _ := run(page, chromedp.Evaluate[bool](script))
		return found
	}) {
		page.t.Fatalf("no %s with %q appeared; the page says: %s", selector, text, page.text("body"))
	}
}

// withinReach finds an element, unless a dialog covers it. One stays open until its request is answered,
// which may be after the test has seen the effect.
const withinReach = `(document.querySelector("dialog[open]") ?? document).querySelector(%q)`

// middleOf scrolls to an element, clear of the dock, and gives its middle; or nothing, if it is not shown.
// Nor does it aim where the console would take the click for the second half of a double one.
// A redraw may move the element before the mouse gets there. A click that misses for that reason is passed on to it.
const middleOf = `{
	const find = () => ` + withinReach + `;
	const middle = () => {
		const box = find()?.getClientRects()[0];
		return box ? [box.x + box.width / 2, box.y + box.height / 2] : [];
	};
	find()?.scrollIntoView({block: "center"});
	const aim = middle();
	const offAim = ([x, y]) => Math.hypot(x - aim[0], y - aim[1]);
	removeEventListener("click", window.passOn, true);
	addEventListener("click", window.passOn = (click) => {
		if (offAim([click.clientX, click.clientY]) < 2 && offAim(middle()) >= 2 && !find().contains(click.target)) {
			click.preventDefault();
			click.stopImmediatePropagation();
			find().click();
		}
	}, {capture: true, once: true});
	const last = document.getElementById("person") && window.clicked;
	last?.target.closest("button") && performance.now() - last.timeStamp < 500 && offAim([last.x, last.y]) < 42 ? [] : aim;
}`

// click finds each element and its place in one script. A page may redraw at any time, so
// chromedp's actions on selectors will not do: they hold a node's id from one call to the next.
func (page *tab) click(selectors ...string) {
	page.t.Helper()
	for _, selector := range selectors {
		page.await(selector, "")
		page.lookAgain()
		var at []float64
		if !eventually(func() bool {
			at, _ = run(page, chromedp.Evaluate[[]float64](fmt.Sprintf(middleOf, selector)))
			return len(at) > 0
		}) {
			page.t.Fatalf("%s is not shown; the page says: %s", selector, page.text("body"))
		}
		page.do(chromedp.MouseClickXY(at[0], at[1]))
	}
}

// press gives an element the focus, and presses keys.
func (page *tab) press(selector, keys string) {
	page.t.Helper()
	page.await(selector, "")
	evaluate[chromedp.Void](page, fmt.Sprintf("document.querySelector(%q).focus()", selector))
	page.do(chromedp.KeyEvent(keys))
}

// download clicks a button, and returns the path of the file that it saves.
func (page *tab) download(selector, name string) string {
	page.t.Helper()
	page.click(selector)
	path := filepath.Join(page.downloads, name)
	if !eventually(func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	}) {
		page.t.Fatalf("%s was not saved", name)
	}
	return path
}

// inspect checks the present screen in light and in dark: that it fits the
// width, loaded nothing from another site, and gives axe-core nothing to report.
func (page *tab) inspect(name string) {
	page.t.Helper()
	width := evaluate[int](page, "document.documentElement.clientWidth")
	if needed := evaluate[int](page, "document.documentElement.scrollWidth"); needed > width {
		page.t.Errorf("%s needs %d px of %d", name, needed, width)
	}
	const foreign = `performance.getEntriesByType("resource").filter(r => r.initiatorType != "fetch").map(r => r.name).filter(url => !url.startsWith(origin + "/"))`
	if urls := evaluate[[]string](page, foreign); len(urls) > 0 {
		page.t.Errorf("%s fetched %v", name, urls)
	}
	for _, scheme := range []string{"dark", "light"} {
		features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
		_, err := chromedp.Call(page.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features})
		must(page.t, err)
		if findings := page.scan(); len(findings) > 0 {
			page.t.Errorf("%s, %s, is not accessible:\n%s", name, scheme, strings.Join(findings, "\n"))
		}
		page.photograph(fmt.Sprintf("%s-%d-%s", name, width, scheme))
	}
}

func (page *tab) photograph(name string) {
	if *screenshots != "" {
		picture, err := run(page, chromedp.FullScreenshot(100))
		must(page.t, err)
		must(page.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}

// scan returns axe-core's findings of every severity. TestTools reports its absence.
func (page *tab) scan() []string {
	axe, err := os.ReadFile(axePath)
	if err != nil {
		return nil
	}
	evaluate[chromedp.Void](page, "scrollTo(0, 0)")
	if !evaluate[bool](page, `"axe" in window`) {
		evaluate[chromedp.Void](page, string(axe))
	}
	// axe does not judge contrast over a gradient, so take the faint glow away.
	evaluate[string](page, `document.body.style.backgroundImage = "none"`)
	defer evaluate[string](page, `document.body.style.backgroundImage = ""`)
	return evaluate[[]string](page, `axe.run({preload: false}).then(({violations}) =>
		violations.flatMap(v => v.nodes.map(n => [v.impact, v.id, n.target, n.failureSummary].join(" "))))`)
}
