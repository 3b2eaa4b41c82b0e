package browsertest

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The most that it may take to get from a link to the form.
const (
	maxFirstBytes    = 150_000
	maxFirstRequests = 6
)

// booth opens a voting link on a phone.
func (d *device) booth(pass client.Pass) *tab { return d.open(phone, "/vote#"+pass.Text()) }

func (d *device) wantQuickStart() {
	d.t.Helper()
	if size, requests := d.bytesReceived(), d.methods(); size > maxFirstBytes || len(requests) > maxFirstRequests {
		d.t.Errorf("the first load took %d bytes, for %v", size, requests)
	}
}

func (page *tab) cast() {
	page.t.Helper()
	page.click("#cast[aria-disabled=false]")
}

func (page *tab) awaitScreen(name string) {
	page.t.Helper()
	page.await("main[data-screen="+name+"]", "")
}

func input(name string, value int) string { return fmt.Sprintf("[name=%s][value='%d']", name, value) }

func (page *tab) answer() {
	page.t.Helper()
	page.click(input("q0", 1), input("q1", 0), input("q1", 2), input("q2-0", 4), input("q2-1", 1))
}

// encrypt returns the fingerprint of the ballot under review.
func (page *tab) encrypt() string {
	page.t.Helper()
	page.click("#encrypt")
	page.awaitScreen("review")
	return page.text(".fingerprint code")
}

func (page *tab) wantReceipt(screen, fingerprint string) {
	page.t.Helper()
	page.awaitScreen(screen)
	if shown := page.text(".fingerprint code"); shown != fingerprint {
		page.t.Errorf("the receipt is for ballot %s, not %s", shown, fingerprint)
	}
}

func (page *tab) stored() string {
	return evaluate[string](page, "JSON.stringify([localStorage, sessionStorage, document.cookie])")
}

// counted returns the fingerprint of the ballot that the ledger counted for a pass.
func (n *network) counted(t testing.TB, pass client.Pass) string {
	t.Helper()
	receipt, err := voting.New(n.client).Receipt(t.Context(), pass.RollID(), pass.Serial)
	must(t, err)
	return hex.EncodeToString(receipt.BallotDigest)
}

func wantAll(t testing.TB, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

func (w *world) voteOnAPhone(t *testing.T) {
	line, pass := w.phone(t), w.pass(w.openPoll, 0)
	page := line.booth(pass)
	page.awaitScreen("questions")
	line.wantQuickStart()
	address := evaluate[string](page, "location.href")
	if want := fmt.Sprintf("%s/vote#%d/0", line.url, pass.RollID()); address != want {
		t.Errorf("the address bar shows %s, not %s", address, want)
	}
	wantAll(t, page.text("body"), "Harbour district", "Closes", "Residents' Association", "clerk@harbour.example", fmt.Sprintf("%x", w.Genesis.ID()))

	page.do(chromedp.Reload()) // the pass is no longer in the address
	page.click(input("q1", 0), input("q1", 1), input("q1", 2), "#encrypt")
	page.await("#q1-problem", "at most 2")
	page.await("#q2-problem", "2 to go")
	page.inspect("mistakes")
	page.click(input("q1", 0), input("q1", 1), input("q1", 2))
	page.answer()
	page.inspect("questions")
	discarded := page.encrypt()
	page.click("#change")
	page.awaitScreen("questions")
	fingerprint := page.encrypt()
	wantAll(t, page.text(".answers"), "A market hall", "Quay Street", "Mill Road", "The ferry: 4", "The cycle path: 1")
	page.await("#cast[aria-disabled=false]", "")
	page.inspect("review")
	page.cast()
	page.wantReceipt("counted", fingerprint)
	wantAll(t, page.text("main"), "Harbour district")
	page.inspect("receipt")
	if counted := w.counted(t, pass); counted != fingerprint || counted == discarded {
		t.Errorf("the ledger counted %s, not %s", counted, fingerprint)
	}
	file := page.download("#save", fmt.Sprintf("poll-%d-serial-0.receipt.json", pass.RollID()))
	wantAll(t, w.cli(t, "receipt", "check", file), fingerprint)
	wantSecretKept(t, line.wire, pass, page.stored())

	elsewhere := w.phone(t).open(phone, "/vote")
	elsewhere.awaitScreen("lookup")
	elsewhere.inspect("lookup")
	elsewhere.press("[name=poll]", fmt.Sprint(pass.RollID(), kb.Tab, "0", kb.Enter))
	elsewhere.wantReceipt("found", fingerprint)
}

func wantSecretKept(t *testing.T, line *wire, pass client.Pass, stored string) {
	everything := slices.Concat(line.everythingSent(), []byte(stored))
	seed := pass.Seed[:]
	for _, secret := range []string{pass.Text()[40:70], string(seed), hex.EncodeToString(seed), base64.RawStdEncoding.EncodeToString(seed)} {
		if bytes.Contains(everything, []byte(secret)) {
			t.Error("the pass's secret was sent, or is still stored")
		}
	}
	if strings.Contains(stored, "picked") {
		t.Error("the answers are still stored")
	}
}

func (w *world) voteByKeyboard(t *testing.T) {
	pass := w.pass(w.openPoll, 1)
	page := w.phone(t).booth(pass)
	page.await("main[data-screen=questions] h1:focus", "")
	page.do(chromedp.KeyEvent(kb.Tab + kb.Tab + kb.Tab + kb.ArrowDown + kb.ArrowDown + kb.ArrowDown + // past the contact and the warning, to blank
		kb.Tab + kb.Tab + " " + kb.Tab + // the second street
		kb.Tab + kb.ArrowRight + kb.Tab + " " + // scores of 1 and 0
		kb.Tab + kb.Enter))
	page.await("main[data-screen=review] h1:focus", "")
	wantAll(t, page.text(".answers"), "Left blank", "Net Lane", "The ferry: 1", "The cycle path: 0")
	page.await("#cast[aria-disabled=false]", "")
	page.do(chromedp.KeyEvent(kb.Tab + kb.Enter))
	page.await("main[data-screen=counted] h1:focus", "")
	page.wantReceipt("counted", w.counted(t, pass))
}

func (w *world) backAndReload(t *testing.T) {
	pass := w.pass(w.openPoll, 11)
	page := w.phone(t).booth(pass)
	page.answer()
	page.do(chromedp.Reload())
	page.await(input("q2-0", 4)+":checked", "")
	page.encrypt()
	page.do(chromedp.Reload())
	page.awaitScreen("review")
	page.click("main summary", "#challenge")
	page.awaitScreen("challenged")
	for _, screen := range []string{"review", "questions"} {
		evaluate[chromedp.Void](page, "history.back()")
		page.awaitScreen(screen)
	}
	fingerprint := page.encrypt()
	wantAll(t, page.text(".answers"), "A market hall", "Quay Street", "Mill Road", "The ferry: 4", "The cycle path: 1")
	page.cast()
	page.wantReceipt("counted", fingerprint)

	// A cast ballot has no way back.
	evaluate[chromedp.Void](page, `new Promise(resolve => { addEventListener("popstate", () => resolve()); history.back() })`)
	page.wantReceipt("counted", fingerprint)
}

func (w *world) loseTheConnection(t *testing.T) {
	line, pass := w.phone(t), w.pass(w.openPoll, 2)
	page := line.booth(pass)
	page.answer()
	fingerprint := page.encrypt()
	line.set("cast", loseRequest)
	line.set("stub", loseRequest)
	page.cast()
	page.awaitScreen("retrying")
	page.inspect("retrying")
	ballot := base64.StdEncoding.EncodeToString([]byte(line.sent("cast")[0]))
	if stored, want := evaluate[[]string](page, "Object.values(localStorage)"), fmt.Sprintf(`{"ballot":%q}`, ballot); !slices.Equal(stored, []string{want}) {
		t.Error("the device keeps something other than just the ballot")
	}

	// The ballot outlasts a reload, and then the tab. Then it is counted, but the receipt is lost.
	page.do(chromedp.Reload())
	page.await("main[data-screen=retrying]", "You cast it earlier")
	page.do(chromedp.Navigate("about:blank"))
	line.set("cast", loseReply)
	page = line.open(phone, fmt.Sprintf("/vote#%d/2", pass.RollID()))
	page.awaitScreen("retrying")
	if !eventually(func() bool {
		_, err := voting.New(w.client).Receipt(t.Context(), pass.RollID(), pass.Serial)
		return err == nil
	}) {
		t.Fatal("the ballot was not sent again")
	}
	line.set("stub", nil) // which alone brings the receipt
	page.wantReceipt("counted", fingerprint)
	if sent := line.sent("cast"); len(sent) < 3 || len(slices.Compact(sent)) != 1 {
		t.Errorf("the %d attempts were not all of the same ballot", len(sent))
	}
}

// throughATunnel reaches the gateway at another URL than the poll lists.
func (w *world) throughATunnel(t *testing.T) {
	tunnel := newWire(t, w.gateway)
	page := w.browser.incognito(t, "").open(t, phone, tunnel.address+"/vote#"+w.pass(w.openPoll, 13).Text())
	page.answer()
	fingerprint := page.encrypt()
	page.cast()
	page.wantReceipt("counted", fingerprint)
	if len(tunnel.sent("cast")) == 0 {
		t.Error("the ballot went round the tunnel")
	}
}

func (w *world) voteTwice(t *testing.T) {
	pass := w.pass(w.openPoll, 3)
	first, second := w.phone(t).booth(pass), w.phone(t).booth(pass)
	first.answer()
	second.answer()
	fingerprint := first.encrypt()
	second.encrypt()
	first.cast()
	first.wantReceipt("counted", fingerprint)
	second.cast()
	second.wantReceipt("used", fingerprint)
	wantAll(t, second.text("main"), "The answers that you cast on this device were not counted")
	second.inspect("used")
	w.phone(t).booth(pass).wantReceipt("used", fingerprint)
	w.phone(t).open(phone, "/vote#"+pass.Text()+"?utm_source=mail.").wantReceipt("used", fingerprint)
}

func (w *world) twoTabs(t *testing.T) {
	line, pass := w.phone(t), w.pass(w.openPoll, 4)
	first, second := line.booth(pass), line.booth(pass)
	first.answer()
	second.answer()
	fingerprint := first.encrypt()
	second.encrypt()
	line.set("cast", loseRequest)
	first.cast()
	second.await("main[data-screen=retrying]", "You cast it earlier")
	line.set("cast", nil)
	first.wantReceipt("counted", fingerprint)
	second.wantReceipt("unsent", fingerprint)
	second.do(chromedp.Reload())
	second.wantReceipt("unsent", fingerprint)
	if len(slices.Compact(line.sent("cast"))) != 1 {
		t.Error("the two tabs sent different ballots")
	}
}

func (w *world) challenge(t *testing.T) {
	line, pass := w.phone(t), w.pass(w.openPoll, 5)
	page := line.booth(pass)
	page.answer()
	challenged := page.encrypt()
	page.click("main summary", "#challenge")
	page.awaitScreen("challenged")
	page.inspect("challenged")
	file := page.download("#save", fmt.Sprintf("poll-%d-%s.challenge.json", pass.RollID(), challenged[:8]))
	checked := w.cli(t, "ballot", "check", file)
	wantAll(t, checked, challenged, "A market hall", "Quay Street", "Mill Road", "The ferry: 4", "The cycle path: 1")
	if strings.Contains(checked, "Net Lane") || evaluate[int](page, "localStorage.length") > 0 {
		t.Errorf("the challenged ballot was stored, or is not the voter's:\n%s", checked)
	}

	page.click("#again")
	page.awaitScreen("questions")
	page.answer()
	fresh := page.encrypt()
	page.cast()
	page.wantReceipt("counted", fresh)
	text, err := os.ReadFile(file)
	must(t, err)
	var opened struct{ Ballot string }
	must(t, json.Unmarshal(text, &opened))
	if fresh == challenged || bytes.Contains(line.everythingSent(), []byte(opened.Ballot[:1000])) {
		t.Error("the challenged ballot was sent")
	}
}

// lostReceipt is for the open poll, in a log that a reset has lost. Unless that changes it, its leaf is older than the poll.
func (w *world) lostReceipt(t *testing.T, serial uint32, change func(*api.Bundled)) string {
	id := w.openPoll.Job.Id
	receipt, err := voting.New(w.client).Receipt(t.Context(), w.briefPoll.Job.Id, serial)
	must(t, err)
	event := new(api.Event)
	must(t, proto.Unmarshal(receipt.Proof.Leaves[0].Data, event))
	receipt.Row = &api.RowProof{Row: receipt.Row.Row}
	receipt.Row.Row.Job = id
	event.GetBundled().Rows, event.GetBundled().Root = 1, intake.NewRowTree([]*api.Row{receipt.Row.Row}).Root()
	change(event.GetBundled())
	leaf, err := proto.Marshal(event)
	must(t, err)
	var keys []ed25519.PrivateKey
	for _, replica := range w.Ledgers {
		key, err := keyfile.Read(filepath.Join(replica.KeysDir, "identity.key"))
		must(t, err)
		keys = append(keys, key)
	}
	lost := new(checkpointtest.Log)
	lost.Append(leaf)
	receipt.Job, receipt.Proof = id, lost.Prove(checkpointtest.Sign(w.Genesis, lost.Head(), keys...), 0)
	_, err = voting.CheckReceipt(w.Genesis, receipt)
	must(t, err)
	return string(asJSON(receipt))
}

// phoneThatKeeps has something in the drawer of one of the open poll's voters.
func (w *world) phoneThatKeeps(t *testing.T, serial uint32, kept map[string]any) *device {
	line := w.phone(t)
	page := line.open(phone, "/vote")
	page.await("main[data-screen]", "")
	text, _ := json.Marshal(kept)
	evaluate[chromedp.Void](page, fmt.Sprintf(`localStorage.setItem("quorumglass/%x/%d/%d", %q)`, w.Genesis.ID(), w.openPoll.Job.Id, serial, text))
	return line
}

// The device has the receipt of a ballot that a reset has lost. The poll is still there.
func (w *world) afterALostBallot(t *testing.T) {
	pass := w.pass(w.openPoll, 31)
	kept := map[string]any{"receipt": w.lostReceipt(t, 31, func(leaf *api.Bundled) { leaf.TimeMs = time.Now().UnixMilli() })}
	line := w.phoneThatKeeps(t, 31, kept)
	line.booth(pass).awaitScreen("counted") // with no reset, no gateway's "not found" outweighs a receipt

	charter := w.Genesis.Loss(time.Now().UnixMilli(), w.Genesis.Roster(), w.Genesis.Settings, 0, [32]byte{})
	var keys []ed25519.PrivateKey
	var signatures []*api.Era_Signature
	for _, replica := range w.Ledgers {
		key, keyErr := keyfile.Read(filepath.Join(replica.KeysDir, "identity.key"))
		keeper, err := keyfile.Read(filepath.Join(replica.KeysDir, "..", "keeper.key"))
		must(t, errors.Join(keyErr, err))
		keys, signatures = append(keys, key), append(signatures, era.Sign(charter, keeper))
	}
	signed, first := era.Signed(charter, signatures...), w.Genesis.ID()
	signed.Follows = first[:]
	leaf, leafErr := proto.Marshal(&api.Event{Kind: &api.Event_Era{Era: signed}})
	reset, err := w.Genesis.Under(charter)
	must(t, errors.Join(leafErr, err))
	log := new(checkpointtest.Log)
	log.Append(leaf)
	records := &api.GetErasResponse{Records: []*api.LogProof{log.Prove(checkpointtest.Sign(reset, log.Head(), keys...), 0)}}

	line.set("GetEras", func(func() []byte) []byte { return asJSON(records) })
	page := line.booth(pass)
	page.awaitScreen("lost")
	page.inspect("lost")
	// Only the phone's line knows of this reset. To the real gateway, the receipt's log is a fork.
	offline := network{Network: w.Network, binary: w.binary}
	offline.cli(t, "receipt", "check", page.download("#save", fmt.Sprintf("poll-%d-serial-31.receipt.json", pass.RollID())))
	line.open(phone, "/vote#900/0").await("main", "This poll no longer exists")
}

// The device has a receipt or a ballot from a poll that had this one's number, before a reset with loss.
func (w *world) afterALostPoll(t *testing.T) {
	pass := w.pass(w.openPoll, 30)
	ballot, err := w.openPoll.Make(pass, []voting.Answer{{0}, {0}, {1, 1}})
	must(t, err)
	ballot.Data[100] ^= 1 // in the registrar's signature
	for _, kept := range []map[string]any{{"receipt": w.lostReceipt(t, 30, func(*api.Bundled) {})}, {"ballot": ballot.Data}} {
		w.phoneThatKeeps(t, 30, kept).booth(pass).awaitScreen("questions")
	}
}
