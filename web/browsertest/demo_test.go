package browsertest

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// TestDemo does what a newcomer would after "make demo". Its last picture is docs/images/console.png.
func TestDemo(t *testing.T) {
	if *screenshots == "" {
		t.Skip("it takes two minutes, and runs only with -screenshots")
	}
	demo := exec.Command(devnettest.Binary(t), "demo", "--stay", "--voters", "10", "--port", "18080")
	output, err := demo.StdoutPipe()
	must(t, err)
	demo.Stderr = t.Output()
	start(t, demo)
	defer demo.Wait()
	defer demo.Process.Signal(os.Interrupt)
	printed := map[string]string{}
	for lines := bufio.NewScanner(output); printed["console"] == "" && lines.Scan(); {
		if words := strings.Fields(lines.Text()); len(words) == 3 && words[0] == "The" {
			printed[words[1]] = words[2]
		}
	}
	browser := startBrowser(t)
	page := browser.open(t, desktop, printed["console"])
	page.await("main", "How it goes")
	page.click("a.row-link")
	page.fill("closes-after", "date", "closes-date", time.Now().Add(time.Minute).Format("2006-01-02T15:04:05"))
	page.click("#tab-import", "#sample", "#leave-out-repeats")
	page.await("#import", "1 row left out")
	page.inspect("demo-import")
	page.click("#leave-out-faults")
	page.await("#import", "2 rows left out")
	page.click("#decide-weight_chosen-true", "#import .primary", "#launch", "#send-test")
	page.await("#outcome", "was sent")
	page.click("#invite.primary", "#confirm")
	page.await("#sent", "241 of 241")

	// This console has no passphrase, as one whose key is in the system's key store has none.
	page.click("#backup")
	page.fill("backup-passphrase", "one", "backup-again", "another")
	page.click("#confirm")
	page.await("dialog[open]", "not the same")
	page.inspect("demo-backup")
	page.fill("backup-again", "one")
	backup, err := os.ReadFile(page.download("#confirm", "quorumglass-backup-"+time.Now().Format(time.DateOnly)+".age"))
	must(t, err)
	_, err = vault.Decrypt(bytes.NewReader(backup), "one")
	must(t, err)

	mailbox := browser.open(t, desktop, printed["mailbox"])
	mailbox.inspect("demo-mailbox")
	voter := browser.open(t, phone, evaluate[string](mailbox, `document.querySelector("details a").href`))
	voter.click(input("q0", 1), input("q1-0", 3))
	voter.encrypt()
	voter.cast()
	voter.awaitScreen("counted")

	page.click("#remind-later")
	page.inspect("demo-reminder")
	page.click("#close", "#wording")
	page.inspect("demo-wording")
	page.click("#close", "#remind", "#confirm", "#tab-turnout")
	page.await("#audit-state", "Passed")
	page.do(chromedp.EmulateViewport(desktop, 900))
	page.inspect("demo-result")
}
