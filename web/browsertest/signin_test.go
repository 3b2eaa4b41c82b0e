package browsertest

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// An entrance is "quorumglass signin", with a real provider.
type entrance struct {
	t       *testing.T
	browser *browser
	address string
	command []string
	log     *os.File
	kill    func()
}

func awaitPort(t testing.TB, address string) {
	t.Helper()
	if !eventually(func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}) {
		t.Fatalf("nothing listens at %s", address)
	}
}

// startProvider returns the flags with which a site uses it.
func startProvider(t *testing.T, site string, log io.Writer) []string {
	if _, err := os.Stat("node_modules/oidc-provider"); err != nil {
		bugtest.Lack(t, `oidc-provider; run "npm ci" in web/browsertest`)
	}
	// Each has an address of its own where the system allows it, so that the browser takes them for different sites.
	provider, err := devnet.PrivatePorts()(nil)
	must(t, err)
	service := exec.Command(needNode(t), "testdata/provider.js", "http://"+provider, site)
	service.Stderr = log
	start(t, service)
	awaitPort(t, provider)
	return []string{"--oidc-issuer", "http://" + provider, "--oidc-client-id", "site", "--oidc-client-secret", "its secret"}
}

func (n *network) startSignin(t *testing.T, b *browser, flags ...string) *entrance {
	var err error
	e := &entrance{t: t, browser: b, kill: func() {}}
	e.address, err = devnet.PrivatePorts()(nil)
	must(t, err)
	e.log, err = os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	t.Cleanup(func() {
		if log, _ := os.ReadFile(e.log.Name()); t.Failed() || strings.Contains(string(log), "qg3") {
			t.Errorf("the log has:\n%s", log)
		}
	})
	e.command = []string{n.binary, "signin", "--listen", e.address, "--url", "http://" + e.address, "--genesis", n.GenesisPath, "--gateway", n.gateway}
	e.command = slices.Concat(e.command, startProvider(t, "http://"+e.address, e.log), flags)
	return e
}

func (e *entrance) restart(env ...string) {
	e.kill()
	command := exec.Command(e.command[0], e.command[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), env...), e.log, e.log
	e.kill = start(e.t, command)
	awaitPort(e.t, e.address)
}

// arrive returns a new browser's tab, with the provider's form filled in.
func (e *entrance) arrive(subject, email string, verified bool) *tab {
	page := e.browser.incognito(e.t, "").open(e.t, phone, "http://"+e.address)
	page.fill("sub", subject, "email", email, "verified", fmt.Sprint(verified))
	return page
}

func (e *entrance) signIn(subject, email string, verified bool) *tab {
	page := e.arrive(subject, email, verified)
	page.click("#in")
	return page
}

func (page *tab) givenLink() string {
	page.t.Helper()
	page.await("#vote", "Go on to vote")
	return evaluate[string](page, `document.getElementById("vote").href`)
}

func TestMembersSignInBesideARunningConsole(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.launchAsItIs()
	secret := "QUORUMGLASS_PASSPHRASE=" + o.passphrase()
	e := o.startSignin(t, o.browser, "--console", o.dir, "--poll", "1")
	e.restart(secret)

	refused := e.signIn("eve", member(0), false)
	refused.await("main", "address is verified")
	refused.inspect("signin-refused")
	e.signIn("guest", "guest@example.org", true).await("main", "not on the list")

	ann := e.arrive("ann", member(0), true)
	e.restart(secret)
	ann.click("#in")
	link := ann.givenLink()
	ann.inspect("signin")

	// Had that page been lost, she would reload it, and its code is used up.
	e.restart(secret)
	ann.do(chromedp.Reload())
	ann.click("#again")
	ann.fill("sub", "ann", "email", member(0), "verified", "true")
	ann.click("#in")
	e.signIn("eve", member(0), true).await("main", "Another account")
	if ann.givenLink() != link || e.signIn("ann", member(1), true).givenLink() != link || e.signIn("bob", member(1), true).givenLink() == link {
		t.Error("somebody has another link than their own")
	}

	ann.click("#vote", input("q0", 1))
	if referrer := evaluate[string](ann, "document.referrer"); referrer != "" {
		t.Errorf("the gateway was told of %s", referrer)
	}
	ann.encrypt()
	ann.cast()
	ann.awaitScreen("counted")
}

// HEAVY=1 gives the roll 50,000 members.
func TestMembersOfAStandingRollSignIn(t *testing.T) {
	t.Parallel()
	n, dir, size := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.TempDir(), 10
	if os.Getenv("HEAVY") != "" {
		size = 50_000
	}
	run := n.shellIn(t, dir)
	list := []byte("email,weight\n")
	for i := range size {
		list = fmt.Appendf(list, "%s,%d\n", member(i), 1+i%2)
	}
	must(t, os.WriteFile(filepath.Join(dir, "club.csv"), list, 0o600))
	run("key new registrar.key")
	run("roll create club.csv --votes-may-show --registrar registrar.key")
	register, err := filepath.Glob(filepath.Join(dir, "*.sqlite"))
	must(t, err)
	e := n.startSignin(t, startBrowser(t), "--roll-id", "1", "--register", register[0], "--registrar", filepath.Join(dir, "registrar.key"))
	began := time.Now()
	e.restart()
	t.Logf("with %d members, it started in %v", size, time.Since(began))

	first := e.signIn("ann", member(0), true).givenLink()
	run("roll replace 1 " + member(0) + " --weight 2 --votes-may-show --registrar registrar.key")
	e.signIn("heir", member(0), true).await("main", "Another account")
	ann := e.signIn("ann", member(1), true)
	if ann.await("main", member(0)); ann.givenLink() == first {
		t.Error("she has the link with her old weight")
	}
	run("poll create --title Adopt --kind motion --roll-id 1 --committee 3 --votes-may-show --registrar registrar.key")
	run("vote --poll 2 " + ann.givenLink() + " For")
	run("roll remove 1 " + member(0) + " --registrar registrar.key")
	e.signIn("ann", member(0), true).await("main", "not on the list")
}

func TestMembersOfAConsolesStandingRollSignIn(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	links := o.makeRoll(10)
	e := o.startSignin(t, o.browser, "--console", o.dir, "--roll-id", "1")
	e.restart("QUORUMGLASS_PASSPHRASE=" + o.passphrase())
	ann := e.signIn("ann", member(0), true)
	if ann.givenLink() != organising.NamedLink(links[0], member(0)) {
		t.Error("she has another link than the console's")
	}
	ann.click("#vote")
	o.click("#tab-meeting")
	o.fill("motion-text", "That we adjourn")
	o.click("#open-voting", "#confirm")
	ann.await("main", "That we adjourn")
	ann.castOption(0)
	ann.awaitScreen("counted")
}

func TestVotersOfOnePollsRegisterSignIn(t *testing.T) {
	t.Parallel()
	n, dir := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.TempDir()
	run := n.shellIn(t, dir)
	list := fmt.Sprintf("email\n%s\n%s\n%s\n", member(0), member(1), member(2))
	must(t, os.WriteFile(filepath.Join(dir, "club.csv"), []byte(list), 0o600))
	run("key new registrar.key")
	run("poll create --title <b>Adopt</b> --kind motion --roll club.csv --committee 3 --registrar registrar.key")
	register, err := filepath.Glob(filepath.Join(dir, "poll-1-register-*.json"))
	must(t, err)
	e := n.startSignin(t, startBrowser(t), "--poll", "1", "--register", register[0], "--registrar", filepath.Join(dir, "registrar.key"))
	e.restart()

	ann := e.signIn("ann", member(0), true)
	first := ann.givenLink()
	ann.await("main", "<b>Adopt</b>")
	run("poll issue 1 --replace " + member(0) + " --address heir@example.org --registrar registrar.key")
	e.signIn("ann", member(0), true).await("main", "not on the list")
	link := e.signIn("heir", "heir@example.org", true).givenLink()
	if link == first {
		t.Error("the link that was replaced is given out")
	}
	run("vote " + link + " For")
}

// shellIn returns what runs a command in a folder.
func (n *network) shellIn(t *testing.T, dir string) func(line string) {
	return func(line string) {
		t.Helper()
		command := exec.Command(n.binary, strings.Fields(line)...)
		command.Dir, command.Env = dir, append(os.Environ(), n.Env()...)
		if said, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %s", line, said)
		}
	}
}
