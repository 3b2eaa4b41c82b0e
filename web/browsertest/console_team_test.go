package browsertest

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// A team is a console that is shared over HTTPS, with a real provider. Its office's tab is the owner's.
type team struct {
	*office
	url     string
	command []string
}

// certificateFlags name a certificate that nobody has signed.
func certificateFlags(t *testing.T) []string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	pair, dir := server.TLS.Certificates[0], t.TempDir()
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return []string{"--tls-cert", filepath.Join(dir, "crt"), "--tls-key", filepath.Join(dir, "key")}
}

// share starts the office's console again, for a team.
func (o *office) share(t *testing.T) *team {
	address, err := devnet.PrivatePorts()(nil)
	must(t, err)
	s := &team{office: o, url: "https://" + address}
	s.command = append(certificateFlags(t), "--listen", address, "--share", s.url, "--owner", "owner@example.org", "--dir", o.dir)
	s.command = append(s.command, startProvider(t, s.url, io.Discard)...)
	o.browser = startBrowser(t, chromedp.IgnoreCertErrors)
	s.restart()
	o.tab = s.signInAt(o.browser, "owner", "")
	return s
}

func (s *team) restart() {
	s.kill()
	command := exec.Command(s.binary, append([]string{"console"}, s.command...)...)
	command.Env, command.Stderr = append(os.Environ(), "QUORUMGLASS_PASSPHRASE="+s.passphrase()), s.t.Output()
	s.kill = start(s.t, command)
	awaitPort(s.t, strings.TrimPrefix(s.url, "https://"))
}

func (s *team) signInAt(b *browser, name, hash string) *tab {
	page := b.open(s.t, desktop, s.url+"/"+hash)
	page.click("#sign-in")
	page.fill("sub", name, "email", name+"@example.org", "verified", "true")
	page.click("#in")
	return page
}

// admit gives somebody a role, and signs them in at a page, in a browser of their own.
func (s *team) admit(name, role, hash string) *tab {
	s.visit("#/team")
	s.fill("team-name", name+"@example.org", "team-role", role)
	s.press("#give-role", kb.Enter) // the last one's news may lie over it
	s.await("#team", name+"@example.org")
	s.holds("team-name", "", "team-role", "scrutineer")
	page := s.signInAt(s.browser.incognito(s.t, ""), name, hash)
	page.await("#me", name)
	return page
}

func (page *tab) wantNone(selectors ...string) {
	page.t.Helper()
	for _, selector := range selectors {
		if evaluate[bool](page, fmt.Sprintf("!!document.querySelector(%q)", selector)) {
			page.t.Errorf("%s is shown to %s", selector, page.text("#me"))
		}
	}
}

func TestATeamHoldsAWeightedMeeting(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	draft := o.hash()
	links := o.makeRollOf("email,weight", func(i int) string { return fmt.Sprintf("%s,%d.5", member(i), i+1) }, 6) // 24 in all
	roll := strings.TrimSuffix(o.hash(), "/launch")
	s := o.share(t)
	s.await("#me", "Owner")
	stranger := s.signInAt(s.browser.incognito(t, ""), "eve", "")
	stranger.await("main", "eve@example.org has no role")
	chair, door, watcher := s.admit("dee", "deputy", draft), s.admit("hal", "help desk", roll+"/voters"), s.admit("sue", "scrutineer", roll+"/voters")
	s.await("main", "Sees the roll, who has voted, and drafts")
	s.inspectAtBothWidths("console-team")
	s.restart() // which signs nobody out

	s.visit(draft)
	s.fill("q0-text", "Keep it running?")
	s.click("#tab-import")
	s.await("#import", "Next: launch")
	chair.fill("poll-title", "The old ferry")
	chair.await("#outcome", "Both your changes are saved")
	chair.fill("q0-text", "Sell it?")
	chair.await("#outcome", "was not saved")
	chair.inspectAtBothWidths("console-conflict")
	chair.click("#keep-copy")
	s.visit("#/")
	s.await("tbody:has(tr:nth-child(3))", "The old ferry")
	s.visit(draft)
	if s.await("#q0-text", ""); evaluate[string](s.tab, `[...document.querySelectorAll("#poll-title, #q0-text")].map(field => field.value).join()`) != "The old ferry,Keep it running?" {
		t.Error("one of two changes is lost")
	}

	door.click("#resend-0")
	door.await("#outcome", "same link is waiting")
	door.wantNone("#voter-0", "#add-voter", "#save-list", "#tab-invitations", "#tab-log", "#copy", "#delete", "a[href='#/settings']")
	watcher.await("#save-list", "")
	watcher.await("main", member(5))
	watcher.wantNone("#voter-0", "#resend-0", "#add-voter", "#tab-invitations", "#copy", "#delete", "a[href='#/settings']")

	chair.visit(roll + "/attendance")
	chair.fill("quorum-written", "50%")
	chair.click("#set-quorum")
	chair.await("#quorate", "It needs 12 by weight, and has 0")
	room := watcher.browser.open(t, desktop, s.url+"/"+strings.Replace(roll, "poll", "room", 1))
	door.click("#tab-attendance")
	for _, i := range []int{0, 1, 2, 3, 5} {
		door.click(fmt.Sprint("#check-", i))
		door.await(fmt.Sprint("#check-", i), "Check out")
	}
	door.click("#check-0")
	room.await("#quorate", "has its quorumIt needs 12 by weight, and has 17.")
	room.await("#attendance", "In all417On the roll624")
	room.inspectAtBothWidths("room-attendance")
	door.inspectAtBothWidths("console-desk")

	chair.click("#tab-meeting", "#more")
	chair.fill("motion-text", "That the boat be sold", "motion-majority", "2/3", "motion-majority_of", "present", "motion-min_ballots", "3")
	chair.click("#open-voting")
	chair.await("dialog", "Two thirds of the 17 present or represented")
	chair.click("#confirm")
	voter := s.browser.incognito(t, "").open(t, phone, links[1])
	voter.await("main", "at least 2/3 of the votes of all who are present or represented. To abstain, or not to vote")
	must(t, o.castIn(2, links[5], 0))
	must(t, o.castIn(2, links[3], 0)) // 11 are for it, which is over two thirds of the votes, and not of those present
	must(t, o.castIn(2, links[1], 1))
	room.await("#motion-turnout", "3 of 6")
	room.await("#attendance", "4 of 6 members are here, with 17 of the 24 votes")
	room.photograph("room-motion")
	chair.await("#close-voting", "")
	chair.inspectAtBothWidths("console-chair")
	chair.click("#close-voting", "#confirm")
	room.await("#answers", "Not carried")
	wantAll(t, room.text("#answers"), "2/3 of the 17 present")

	chair.click("#new-advance")
	chair.fill("poll-title", "Advance", "q0-text", "That the dues rise", "q0-majority_of", "roll")
	chair.click("#tab-launch", "#launch")
	chair.await("#tab-turnout", "")
	for _, i := range []int{3, 4, 5} {
		must(t, o.castIn(3, links[i], 0))
	}
	chair.click("#to-roll", "#screen-0")
	room.await(".room:has(#motion-turnout)", "AdvanceThat the dues riseVoting is open3 of 6")
	chair.click("#close-voting", "#confirm")
	room.await("#answers", "over half of the 24 on the roll")
	room.photograph("room-advance")

	chair.click("#tab-attendance", "#end-meeting", "#confirm")
	room.await(".room", "0 of 6 members are here")

	watcher.click("#tab-log")
	watcher.await(".tiles", "Links exported6")
	wantAll(t, watcher.text("#log"), "hal@example.orgHelp deskAsked to send a link again", "dee@example.orgDeputyAsked to close the voting", "Saved links to a file 6 links exported")
	watcher.inspectAtBothWidths("console-log")
	s.visit("#/log")
	var last struct{ Digest string }
	lines := strings.Split(strings.TrimSpace(s.downloaded("#save-log", "quorumglass-log.jsonl")), "\n")
	must(t, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	s.await("#log-digest", last.Digest)
	s.visit(roll + "/meeting")
	s.click("#meeting table a")
	report := s.opened("#report")
	report.await("#log", "0 shown, 6 exported, 0 replaced")
	report.await("#log", last.Digest)

	s.visit("#/team")
	s.click("[id='role-hal@example.org']", "#take-off", "#confirm")
	door.await("main", "You are signed out")
	watcher.click("#sign-out")
	watcher.await("#sign-in", "")
	watcher.inspectAtBothWidths("console-sign-in")
}
