package votecmd

import (
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// votedAtHome returns a folder that has cast a first ballot, with its code.
func (a assembly) votedAtHome(poll uint64) booth {
	home := booth{dir: a.t.TempDir(), id: poll}
	first, err := a.vote(home, "1")
	a.must(err)
	home.code, err = ballot.ParseChangeCode(first.ChangeCode)
	a.must(err)
	return home
}

func (a assembly) wantTurn(turn uint32, b booth, answer string) {
	a.t.Helper()
	if got, err := a.vote(b, answer); err != nil || got.Turn != turn {
		a.t.Fatalf("want turn %d, and got %+v, %v", turn, got, err)
	}
}

func TestAChangeWhoseReceiptNeverCameCanBeChanged(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := a.votedAtHome(a.open(time.Hour, 3).ID)
		a.wantTurn(1, home, "2")
		a.must(os.Remove(receiptName(home.dir, home.id, 0, 1) + receiptExtension))
		a.wantTurn(2, home, "3")
		a.wantTurn(2, home, "3")
	})
}

// noProofs holds back all but ballots and stubs, from the first of those until some time.
type noProofs struct {
	http.RoundTripper
	until    time.Time
	hasBegun atomic.Bool
}

func (n *noProofs) RoundTrip(request *http.Request) (*http.Response, error) {
	if path := request.URL.Path; path == rpc.CastPath || path == rpc.StubPath {
		n.hasBegun.Store(true)
	} else if n.hasBegun.Load() {
		if err := sleep.For(request.Context(), time.Until(n.until)); err != nil {
			return nil, err
		}
	}
	return n.RoundTripper.RoundTrip(request)
}

func TestAChangeThatIsRefusedAsOvertakenGivesNoticeBeforeItHasProof(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.open(30*time.Second, 3)
		home := a.votedAtHome(poll.ID)
		a.wantTurn(1, booth{dir: t.TempDir(), id: home.id, code: home.code}, "2")

		link := &http.Client{Transport: &noProofs{RoundTripper: a.NewHTTPClient().Transport, until: poll.Closes.Add(5 * time.Second)}}
		reader, err := client.New(client.Config{Genesis: a.Genesis, Gateways: []string{a.Genesis.Gateways[0].URL}, HTTPClient: link})
		a.must(err)
		home.client = voting.New(reader)
		defer home.client.Close()
		time.Sleep(time.Until(poll.Closes.Add(-6 * time.Second)))
		a.wantTurn(2, home, "3")
	})
}

// unheard is a voter whose ballots and stubs go nowhere.
func (a assembly) unheard() *voting.Client {
	reader := a.NewClient()
	reader.HTTP().Transport = noBallots{reader.HTTP().Transport}
	return voting.New(reader)
}

type noBallots struct{ http.RoundTripper }

func (n noBallots) RoundTrip(request *http.Request) (*http.Response, error) {
	if path := request.URL.Path; path == rpc.CastPath || path == rpc.StubPath {
		return nil, syscall.ECONNREFUSED
	}
	return n.RoundTripper.RoundTrip(request)
}

func TestAChangeThatIsRunAgainReplacesOnlyAnEarlierOneFromElsewhere(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		for _, isOtherLater := range []bool{false, true} {
			home := a.votedAtHome(a.open(time.Hour, 3).ID)
			away, cutOff := booth{dir: t.TempDir(), id: home.id, code: home.code}, home
			cutOff.client = a.unheard()
			if !isOtherLater {
				a.wantTurn(1, away, "2")
			}
			a.wantRefusal("Unavailable", cutOff, "3")
			if isOtherLater {
				a.wantTurn(1, away, "2")
				a.wantRefusal("counted after this change began", home, "3")
			}
			a.wantTurn(2, home, "3")
			a.wantTurn(2, home, "3")
		}
	})
}

func TestAStalledDiskKeepsNoVoterFromTheirTicket(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll := a.open(30*time.Second, 3)
		home := a.votedAtHome(poll.ID)
		time.Sleep(time.Until(poll.Closes) - time.Second)
		home.disk = new(disk)
		home.disk.do(func() error {
			time.Sleep(5 * time.Second)
			if last, err := voting.New(a.Client).Receipt(a.Context(), poll.ID, 0); err != nil || last.GetRow().GetRow().GetTurn() != 0 {
				t.Errorf("before the change is saved, the last receipt is %v, %v", last.GetRow(), err)
			}
			return nil
		})
		a.wantTurn(1, home, "2")
	})
}
