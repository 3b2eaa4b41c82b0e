package pollcmd

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// An overtaker holds up a client's writes until a rival has had its turn.
type overtaker struct {
	http.RoundTripper
	rival func()
	begun atomic.Bool
	done  chan struct{}
}

func (o *overtaker) RoundTrip(r *http.Request) (*http.Response, error) {
	if path.Base(r.URL.Path) == "Submit" {
		if !o.begun.Swap(true) {
			o.rival()
			close(o.done)
		}
		<-o.done
	}
	return o.RoundTripper.RoundTrip(r)
}

// The poll was open at the upgrade. Another register adds an address just before this one's revocation is sent.
func TestARegisterThatIsOvertakenIssuesNothingUntilItIsTold(t *testing.T) {
	t.Parallel()
	for added, wantPass := range map[string]bool{"right@example.org": false, "unrelated@example.org": true} {
		r, mine, theirs := recordings.Unpack(t, "2.1-edition2-stopped"), t.TempDir(), t.TempDir()
		poll := r.Polls[slices.IndexFunc(r.Polls, func(p *recordings.Poll) bool { return p.Name == "anchored" })]
		var everybody, late rollSource
		everybody.Voters, late.Roll = 100, filepath.Join(theirs, "late.csv")
		bubble.Run(t, r.Config(), func(t *testing.T, n *bubble.Network) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Error(err)
				}
			}
			issue := func(c *client.Client, dir, file string, l lateIssue) error {
				l.issuer.path = filepath.Join(dir, file)
				s := &command.Session{KeyPath: filepath.Join(r.Dir, "treasury.key"), Gateways: []string{n.Genesis.Gateways[0].URL}, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}
				return l.run(n.Context(), s, c, poll.ID)
			}
			check(os.WriteFile(late.Roll, []byte("email\n"+added+"\n"), 0o600))
			for _, dir := range []string{mine, theirs} {
				check(issue(n.Client, dir, "first.csv", lateIssue{first: new(uint32), source: everybody}))
			}
			link := n.NewHTTPClient()
			defer link.CloseIdleConnections()
			rival := func() { check(issue(n.Client, theirs, "added.csv", lateIssue{source: late})) }
			slow, err := client.New(client.Config{
				Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL},
				HTTPClient: &http.Client{Transport: &overtaker{RoundTripper: link.Transport, rival: rival, done: make(chan struct{})}},
			})
			check(err)
			defer slow.Close()

			replace := lateIssue{replace: "5", address: "right@example.org"}
			hasPass := func() bool { return command.CheckAbsent(filepath.Join(mine, "new.csv")) != nil }
			if err := issue(slow, mine, "new.csv", replace); !errors.Is(err, errHeld) || hasPass() {
				t.Fatalf("untold of %s, it gave %v", added, err)
			}
			check(issue(n.Client, mine, "none.csv", lateIssue{recall: true, source: late}))
			err = issue(n.Client, mine, "new.csv", replace)
			if hasPass() != wantPass || (err == nil) != wantPass || (err != nil && !strings.Contains(err.Error(), "has a pass already")) {
				t.Errorf("told of %s, it gave %v", added, err)
			}
		})
	}
}
