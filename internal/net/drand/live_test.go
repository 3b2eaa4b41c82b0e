package drand_test

import (
	"context"
	"crypto/ed25519"
	"flag"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/drand"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
)

var drandBinary = flag.String("drand", "", "the `path` of a drand binary built with the tag conn_insecure")

// TestRealChain runs a poll on a network that draws with real drand nodes on
// loopback, and audits it. Then it stops them, and a second poll must fail.
func TestRealChain(t *testing.T) {
	if *drandBinary == "" {
		t.Skip("this needs a drand binary: run 'make test-drand'")
	}
	binary := devnettest.Binary(t)
	for _, scheme := range []string{beacon.SchemeQuicknet, beacon.SchemeUnchained} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			relays, stopChain := startChain(ctx, t, scheme)
			var flags []string
			for _, relay := range relays {
				flags = append(flags, "--drand", relay)
			}
			network := devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 1, Stakes: devnet.EqualStakes(5), FoundFlags: flags})
			c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()})
			check(t, err)
			defer c.Close()

			job := runPoll(ctx, t, c, network.Treasury)
			chain := network.Genesis.Drand
			dueMs := (chain.GenesisTime + int64(job.Drawn.Beacon.Round-1)*chain.Period) * 1000
			if wait := dueMs - job.Requested.TimeMs; wait < 1000 || wait >= 2000 {
				t.Errorf("round %d was due %d ms after the request", job.Drawn.Beacon.Round, wait)
			}
			t.Logf("drawn with round %d, %d ms after it was due", job.Drawn.Beacon.Round, job.Drawn.TimeMs-dueMs)
			report, err := audit.Live(ctx, c, job.Id, audit.Options{Depth: audit.Full})
			if err != nil || report.Verdict != audit.OK {
				t.Errorf("the audit: %+v, %v", report, err)
			}

			stopChain()
			id := request(ctx, t, c, network.Treasury, 15*time.Second)
			_, failure := await(ctx, c, id)
			job, err = c.Job(ctx, id)
			if job.GetFinal().GetFailure() != api.Failure_FAILURE_RANDOMNESS_TIMEOUT {
				t.Errorf("with the chain stopped: %v, %v", failure, err)
			}
		})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func request(ctx context.Context, t *testing.T, c *client.Client, key ed25519.PrivateKey, open time.Duration) uint64 {
	id, err := c.Request(ctx, key, &api.JobSpec{
		Questions: []*api.Question{{Options: []string{"yes", "no"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 2,
		Registrar: key.Public().(ed25519.PublicKey),
		MaxVoters: 1, MaxWeight: 1,
		ClosesMs:       time.Now().Add(open).UnixMilli(),
		KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
	})
	check(t, err)
	return id
}

func runPoll(ctx context.Context, t *testing.T, c *client.Client, key ed25519.PrivateKey) *api.Job {
	id := request(ctx, t, c, key, 30*time.Second)
	poll, err := c.Open(ctx, id)
	check(t, err)
	ballot, err := poll.Make(c.Issue(key, id, 0, 1), []client.Answer{{1}})
	check(t, err)
	_, err = c.Cast(ctx, ballot.Data)
	check(t, err)
	result, err := await(ctx, c, id)
	check(t, err)
	return result.Job
}

func await(ctx context.Context, c *client.Client, id uint64) (*client.Result, error) {
	observer := c.NewObserver()
	defer observer.Close()
	return observer.Await(ctx, id)
}

// startChain founds a chain with a period of one second, which runs until it is
// stopped, and returns its relays. It has two nodes because drand takes no fewer.
func startChain(ctx context.Context, t *testing.T, scheme string) (relays []string, stop func()) {
	leader, follower := startNode(ctx, t, scheme), startNode(ctx, t, scheme)
	proposal := filepath.Join(t.TempDir(), "proposal.toml")
	leader.dkg(ctx, t, "generate-proposal", "--joiner", leader.private, "--joiner", follower.private, "--out", proposal)
	leader.dkg(ctx, t, "init", "--proposal", proposal, "--scheme", scheme, "--threshold", "2",
		"--period", "1s", "--catchup-period", "0s", "--genesis-delay", "10s")
	follower.dkg(ctx, t, "join")
	leader.dkg(ctx, t, "execute")

	relays = []string{"http://" + leader.public, "http://" + follower.public}
	eventually(ctx, t, func() error {
		chain, err := drand.Describe(ctx, http.DefaultClient, relays)
		if err == nil {
			time.Sleep(time.Until(time.Unix(chain.GenesisTime, 0)))
		}
		return err
	})
	return relays, func() {
		leader.stop()
		follower.stop()
	}
}

type node struct {
	private, public, controlPort string
	// stop returns once the daemon is gone.
	stop func()
}

func startNode(ctx context.Context, t *testing.T, scheme string) node {
	n, folder := node{private: freeAddress(t), public: freeAddress(t)}, t.TempDir()
	_, n.controlPort, _ = net.SplitHostPort(freeAddress(t))
	run(t, n.command(ctx, []string{"generate-keypair"}, "--folder", folder, "--id", "default", "--scheme", scheme, n.private))
	daemon := n.command(ctx, []string{"start"}, "--folder", folder, "--private-listen", n.private, "--public-listen", n.public)
	check(t, daemon.Start())
	n.stop = sync.OnceFunc(func() {
		daemon.Process.Kill()
		daemon.Wait()
	})
	t.Cleanup(n.stop)
	eventually(ctx, t, func() error { return n.command(ctx, []string{"show", "public"}, "--id", "default").Run() })
	return n
}

func (n node) command(ctx context.Context, verbs []string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, *drandBinary, append(append(verbs, "--control", n.controlPort), args...)...)
}

func (n node) dkg(ctx context.Context, t *testing.T, verb string, args ...string) {
	run(t, n.command(ctx, []string{"dkg", verb, "--id", "default"}, args...))
}

func run(t *testing.T, cmd *exec.Cmd) {
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args, err, output)
	}
}

// ports gives each port out once. Asked for any free one, the kernel may name the
// same twice before a daemon has taken it, or lend it to an outgoing connection.
var ports = struct {
	sync.Mutex
	next func(*devnet.Node) (string, error)
}{next: devnet.FreePorts("127.0.0.1", 3000+os.Getpid()%100*20)}

func freeAddress(t *testing.T) string {
	ports.Lock()
	defer ports.Unlock()
	address, err := ports.next(nil)
	check(t, err)
	return address
}

func eventually(ctx context.Context, t *testing.T, try func() error) {
	t.Helper()
	for err := try(); err != nil; err = try() {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
