package organiser

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// tellingOfAReset says that there has been one, once wasReset is set.
func tellingOfAReset(wasReset *atomic.Bool) http.RoundTripper {
	return altering("GetCheckpoint", func(r *api.GetCheckpointResponse) { r.WasReset = wasReset.Load() })
}

// showTwoLogs has a client meet two of one size that the replicas have signed.
func showTwoLogs(o *office, network *devnet.Network, c *client.Client) {
	var keys []ed25519.PrivateKey
	for _, replica := range network.Ledgers {
		key, err := keyfile.Read(filepath.Join(replica.KeysDir, "identity.key"))
		o.must(err)
		keys = append(keys, key)
	}
	sign := func(leaf string) string {
		log := new(checkpointtest.Log)
		log.Append([]byte(leaf))
		return checkpointtest.Sign(network.Genesis, log.Head(), keys...)
	}
	if err := c.Compare(o.Context(), sign("lost"), sign("new")); !errors.Is(err, client.ErrFork) {
		o.Fatalf("the setup went wrong: %v", err)
	}
}

func TestADeskOutlivesAResetButNotAFork(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	var wasReset atomic.Bool
	_, proxy, gateway := front(t, network.GatewayURLs()[0])
	proxy.(*httputil.ReverseProxy).Transport = tellingOfAReset(&wasReset)
	m, err := o.membership()
	o.must(err)
	m.Gateways = []string{gateway}
	o.must(putSetting(o.db, "network", m))
	o.config.Client = nil // as in the console
	c, err := o.connect()
	o.must(err)
	o.must(o.Launch(t.Context(), o.id, funds))

	showTwoLogs(o, network, c)
	o.run()
	o.await(func(s Status) bool { return s.Trouble != "" })
	o.outliveReset(t.Context())
	if now, _ := o.connect(); now != c {
		t.Error("it forgot a fork, though there was no reset")
	}
	wasReset.Store(true)
	o.await(isOpen)
}

func TestAWriteThatMeetsAForkDoesNotBlameTheConnection(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	request, err := o.config.Client.Sign(t.Context(), network.Treasury, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyfile.Public(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), Amount: 1}}})
	o.must(err)
	showTwoLogs(o, network, o.config.Client)
	_, err = o.config.Client.Settle(t.Context(), request)
	if words := Explain(err); !strings.Contains(words, "two records") || !strings.Contains(words, "may or may not") {
		t.Errorf("it says %q", words)
	}
}

func TestWhoHasVotedIsReadAgainAfterAResetHasLostBallots(t *testing.T) {
	t.Parallel()
	onCarriedPoll(t, func(t *testing.T, o *office, network *devnet.Network) {
		var wasReset atomic.Bool
		telling := wire(tellingOfAReset(&wasReset).RoundTrip)
		withLiar(o, network, network.GatewayURLs(), telling, telling)
		want := func(voters ...uint32) {
			t.Helper()
			var got []uint32
			for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) { // a gateway may be behind
				o.must(o.Refresh(t.Context(), o.id))
				var err error
				got, err = list(o.db, func(id *uint32) []any { return []any{id} }, "SELECT id FROM voters WHERE voted ORDER BY id")
				o.must(err)
				if slices.Equal(got, voters) {
					return
				}
			}
			t.Fatalf("it has %v as voted, want %v", got, voters)
		}
		// hadRead leaves the desk as if it had read so many batches of a lost log, with voter 9 in them.
		hadRead := func(batches uint32) {
			_, err := o.db.Exec("DELETE FROM turnout; INSERT INTO turnout SELECT poll, serial FROM voters WHERE id = 9")
			o.must(err)
			o.must(o.set(o.id, func(p *Poll) { p.Batches, p.LastBatch = batches, []byte("lost") }))
		}
		want(0, 1)
		for _, batches := range []uint32{1, 2} {
			hadRead(batches)
			want(0, 1)
		}
		hadRead(3)
		want(9) // which could be the gateways' lag
		wasReset.Store(true)
		want(0, 1)
	})
}
