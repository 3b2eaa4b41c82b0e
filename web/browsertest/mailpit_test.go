package browsertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

const mailUser, mailPassword = "clerk", "correct-horse"

// A mailpit is a real mail server. It wants a password, and takes mail only for example.org.
type mailpit struct {
	t                        testing.TB
	smtpHost, smtpPort, page string
}

// start runs a command until the test ends, and returns a function that kills it sooner.
func start(t testing.TB, command *exec.Cmd) (kill func()) {
	must(t, command.Start())
	kill = func() {
		command.Process.Kill()
		command.Wait()
	}
	t.Cleanup(kill)
	return kill
}

func startMailpit(t testing.TB) *mailpit {
	build := exec.Command("go", "tool", "-n", "mailpit")
	build.Dir, build.Stderr = "mailpit", t.Output()
	binary, err := build.Output()
	must(t, err)
	dir := t.TempDir()
	users := filepath.Join(dir, "users")
	must(t, os.WriteFile(users, []byte(mailUser+":"+mailPassword+"\n"), 0o600))
	freeAddress := devnet.PrivatePorts()
	smtp, err1 := freeAddress(nil)
	page, err2 := freeAddress(nil)
	host, port, err3 := net.SplitHostPort(smtp)
	must(t, errors.Join(err1, err2, err3))
	m := &mailpit{t, host, port, page}
	start(t, exec.Command(strings.TrimSpace(string(binary)), "--smtp", smtp, "--listen", m.page,
		"--database", filepath.Join(dir, "mail.db"), "--max", "0", "--compression", "0", "--disable-version-check", "--smtp-disable-rdns",
		"--smtp-auth-file", users, "--smtp-auth-allow-insecure", "--smtp-allowed-recipients", `@example\.org$`))
	if !eventually(func() bool { return m.get("messages", new(struct{})) == nil }) {
		t.Fatal("Mailpit did not start")
	}
	return m
}

func (m *mailpit) get(path string, into any) error {
	response, err := http.Get("http://" + m.page + "/api/v1/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into)
}

type mailList struct {
	Total    int
	Messages []struct {
		ID, Subject string
		To          []struct{ Address string }
	}
}

func (m *mailpit) total() int {
	var list mailList
	must(m.t, m.get("messages?limit=1", &list))
	return list.Total
}

// received counts, for each address, the messages whose subject has a text.
func (m *mailpit) received(subject string) map[string]int {
	counts := map[string]int{}
	for start := 0; ; {
		var list mailList
		must(m.t, m.get(fmt.Sprintf("messages?limit=1000&start=%d", start), &list))
		if len(list.Messages) == 0 {
			return counts
		}
		for _, message := range list.Messages {
			if strings.HasPrefix(message.Subject, subject) {
				counts[message.To[0].Address]++
			}
		}
		start += len(list.Messages)
	}
}

// links waits for a message to an address, and returns the links in the latest.
func (m *mailpit) links(to string) []string {
	m.t.Helper()
	var list mailList
	if !eventually(func() bool {
		must(m.t, m.get("search?query="+url.QueryEscape("to:"+to), &list))
		return len(list.Messages) > 0
	}) {
		m.t.Fatalf("%s got no message", to)
	}
	var message struct{ Text string }
	must(m.t, m.get("message/"+list.Messages[0].ID, &message))
	return regexp.MustCompile(`http\S+`).FindAllString(message.Text, -1)
}
