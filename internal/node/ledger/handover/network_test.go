package handover_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// longestPause bounds a voter's wait for a receipt across a handover in which nothing else fails.
const longestPause = 3 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An electorate votes in one poll, and keeps its receipts.
type electorate struct {
	t    *testing.T
	n    *bubble.Network
	poll *bubble.Poll

	mu       sync.Mutex
	counts   [3]uint64
	receipts []*api.Receipt
	serial   uint32
	longest  time.Duration
}

func openPoll(t *testing.T, n *bubble.Network, closesIn time.Duration) *electorate {
	spec := n.Spec(closesIn)
	spec.MaxVoters, spec.MaxWeight = 1000, 1000
	e := &electorate{t: t, n: n, poll: n.Request(spec)}
	for range 4 {
		e.vote()
	}
	return e
}

func (e *electorate) vote() {
	e.mu.Lock()
	serial, began := e.serial, time.Now()
	e.serial++
	e.mu.Unlock()
	receipt, err := e.poll.Vote(serial, voting.Answer{int(serial % 3)})
	if err != nil {
		e.t.Errorf("voter %d: %v", serial, err)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.counts[serial%3]++
	e.receipts, e.longest = append(e.receipts, receipt), max(e.longest, time.Since(began))
}

// during has two voters come each second. It returns the longest that any waited.
func (e *electorate) during(f func()) time.Duration {
	e.longest = 0
	func() {
		var voters sync.WaitGroup
		defer voters.Wait()
		ctx, stop := context.WithCancel(e.t.Context())
		defer stop()
		voters.Go(func() {
			for sleep.For(ctx, 500*time.Millisecond) == nil {
				voters.Go(e.vote)
			}
		})
		f()
		time.Sleep(2 * time.Second)
	}()
	return e.longest
}

func (e *electorate) handOver(h *bubble.Handover) {
	e.t.Helper()
	pause := e.during(h.Begin)
	e.t.Logf("from %d of %d to %d of %d: a voter waited up to %v", h.From.Signers, len(h.From.Replicas), h.To.Signers, len(h.To.Replicas), pause)
	if pause > longestPause {
		e.t.Errorf("that is over %v", longestPause)
	}
	h.Finish()
}

// check is by a client that has only the genesis file.
func (e *electorate) check() {
	e.t.Helper()
	time.Sleep(time.Until(e.poll.Closes))
	stranger := e.n.NewClient()
	var result *observing.Result
	e.n.Await(func(ctx context.Context) (err error) {
		result, err = observing.New(stranger).Result(ctx, e.poll.ID)
		return err
	})
	if !slices.Equal(result.Counts, e.counts[:]) {
		e.t.Errorf("poll %d counted %v, and %v have receipts", e.poll.ID, result.Counts, e.counts)
	}
	report, err := audit.Live(e.n.Context(), stranger, e.poll.ID, audit.Options{Depth: audit.Full})
	if err != nil || report.Verdict != audit.OK {
		e.t.Errorf("the audit of poll %d gave %+v, %v", e.poll.ID, report, err)
	}
	for _, receipt := range e.receipts {
		if _, err := must(evidence.NewNetwork(e.n.Genesis)).KeptReceipt(receipt); err != nil {
			e.t.Fatalf("a receipt of poll %d: %v", e.poll.ID, err)
		}
	}
	if _, err := stranger.Checkpoint(e.n.Context(), e.receipts[0].Proof.Checkpoint); err != nil {
		e.t.Errorf("the first receipt does not tie to today's log: %v", err)
	}
}

// checkNetwork runs a new poll, whose draw takes the new beacon, and audits the whole log.
func checkNetwork(t *testing.T, n *bubble.Network) {
	t.Helper()
	openPoll(t, n, 20*time.Second).check()
	if report, err := audit.Log(n.Context(), n.NewClient(), nil); err != nil || len(report.Findings) > 0 {
		t.Errorf("the audit of the log gave %+v, %v", report, err)
	}
}

func threeOfFour(shards int) bubble.Config {
	return bubble.Config{Replicas: 4, Shards: shards, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
}

// blameless fails a test in which a replica takes another for a liar, as it might for a command that the charter has overtaken.
type blameless struct {
	slog.Handler
	t *testing.T
}

func (b blameless) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "refused a") {
		b.t.Errorf("a replica %s", record.Message)
	}
	return b.Handler.Handle(ctx, record)
}

func TestAKeeperRetires(t *testing.T) {
	for _, shards := range []int{0, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			config := threeOfFour(shards)
			config.Replica = func(_ *bubble.Node, cfg *ledger.Config) { cfg.Log = slog.New(blameless{cfg.Log.Handler(), t}) }
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				ended, open := openPoll(t, n, 12*time.Second), openPoll(t, n, time.Minute)
				ended.poll.Result()
				h := n.PrepareHandover(2)
				open.handOver(h)
				// Or anybody could keep the replicas asking each other for the next era.
				seats := handover.Dial(h.Dialer, h.To.Replicas...)
				defer seats.Close()
				_, err := seats[0].Handover.GetReady(n.Context(), &api.GetReadyRequest{Era: new(h.ID())[:]})
				wantError(t, err, "has begun")
				ended.check()
				open.check()
				checkNetwork(t, n)
				for _, node := range n.Replicas {
					if secrets := must(filepath.Glob(filepath.Join(node.KeysDir, "*.key"))); len(secrets) != 2 {
						t.Errorf("%s should be left with its identity and one share, and has %v", node.Name, secrets)
					}
				}
				n.Kill()
				n.Start()
				open.check()
			})
		})
	}
}

func TestAKeeperIsLostWithItsKeys(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		ended, open := openPoll(t, n, 12*time.Second), openPoll(t, n, time.Minute)
		ended.poll.Result()
		n.Replicas[0].Cut() // so that it answers with silence
		h := n.PrepareHandover(1)
		h.LoseLeavers()
		time.Sleep(5 * time.Second)
		open.handOver(h)
		ended.check()
		open.check()
	})
}

// A restart takes seconds on a crowded machine, and the ledger should wait out only one.
func TestAllReplicasRestartTogether(t *testing.T) {
	t.Parallel()
	const restartTakes = 3 * time.Second
	var mu sync.Mutex
	var restarts []time.Time
	started := map[*bubble.Node]bool{}
	config := threeOfFour(0)
	config.Replica = func(node *bubble.Node, _ *ledger.Config) {
		mu.Lock()
		again := started[node]
		if started[node] = true; again {
			restarts = append(restarts, time.Now())
		}
		mu.Unlock()
		if again {
			time.Sleep(restartTakes)
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		h := n.PrepareHandover(4)
		h.LoseLeavers()
		h.Begin()
		h.Finish()
		mu.Lock()
		defer mu.Unlock()
		if len(restarts) != 4 {
			t.Fatalf("%d replicas restarted", len(restarts))
		}
		if apart := restarts[3].Sub(restarts[0]); apart >= restartTakes {
			t.Errorf("the last restarted %v after the first", apart)
		}
	})
}

func leader(n *bubble.Network) int { return int(must(n.Ledger.Status(n.Context())).Leader) }

// The thief's replica runs on in the old era, with its keys and its data from before the charter.
func TestAStolenReplicaThatLeadsIsReplaced(t *testing.T) {
	t.Parallel()
	var barred atomic.Int64
	config := threeOfFour(0)
	config.Replica = func(node *bubble.Node, cfg *ledger.Config) {
		if number := int(barred.Load()); number != 0 && number != node.Index+1 {
			cfg.Barred = []int{number}
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		open := openPoll(t, n, 80*time.Second)
		number := leader(n)
		stolen := n.Replicas[number-1]
		barred.Store(int64(number))
		open.during(func() {
			for _, node := range n.Replicas {
				if node != stolen {
					node.Restart()
				}
			}
		})
		stolen.Kill()
		home, loot := filepath.Dir(stolen.KeysDir), t.TempDir()
		must(0, os.CopyFS(loot, os.DirFS(home)))
		stolen.Start()
		open.handOver(n.PrepareHandover(number))

		must(0, os.CopyFS(home, os.DirFS(loot)))
		must(0, os.Chmod(filepath.Join(stolen.KeysDir, "identity.key"), 0o600))
		defer stolen.Kill()
		open.during(stolen.Start)
		open.check()
		checkNetwork(t, n)
	})
}

func TestANetworkGrowsFromOne(t *testing.T) { seatInTurn(t, [][]int{{2, 3, 4}, {5}, {1}}) }

func TestANetworkGrowsFromOneAndReplacesEveryKeeper(t *testing.T) {
	bugtest.Heavy(t)
	seatInTurn(t, [][]int{{2, 3, 4}, {5}, {6, 7}, {1}, {2, 3}, {4}, {5}, {6, 7}})
}

func seatInTurn(t *testing.T, steps [][]int) {
	t.Parallel()
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		ended, open := openPoll(t, n, 12*time.Second), openPoll(t, n, time.Duration(1+len(steps))*20*time.Second)
		ended.poll.Result()
		for _, seats := range steps {
			open.handOver(n.PrepareHandover(seats...))
		}
		ended.check()
		open.check()
		checkNetwork(t, n)
	})
}

func TestALoneReplicaThatHasDroppedItsLogGrows(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.RetentionMs = (2 * time.Minute).Milliseconds() }}, func(t *testing.T, n *bubble.Network) {
		time.Sleep(3 * time.Minute)
		open := openPoll(t, n, 40*time.Second)
		open.handOver(n.PrepareHandover(2, 3, 4))
		open.check()
	})
}

func hasEntered(h *bubble.Handover, node *bubble.Node) bool {
	return must(eras.Known(h.From, node.KeysDir)).Present().ID == h.ID()
}

// The crashes come from the first word that a replica is ready, until the newcomer is at the gate.
func TestCrashesAtEachStep(t *testing.T) {
	victims := map[string]func(*bubble.Network, *bubble.Handover) []*bubble.Node{
		"leader":   func(n *bubble.Network, _ *bubble.Handover) []*bubble.Node { return n.Replicas[leader(n)-1:][:1] },
		"newcomer": func(_ *bubble.Network, h *bubble.Handover) []*bubble.Node { return h.Newcomers },
		"all": func(n *bubble.Network, h *bubble.Handover) []*bubble.Node {
			return slices.Concat(n.Replicas, h.Newcomers)
		},
	}
	first, step := 200*time.Millisecond, 200*time.Millisecond
	if testing.Short() {
		first, step = 600*time.Millisecond, time.Second
	}
	for name, choose := range victims {
		for after := first; after < 1200*time.Millisecond; after += step {
			t.Run(fmt.Sprint(name, " at ", after), func(t *testing.T) {
				t.Parallel()
				bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
					open, h := openPoll(t, n, 35*time.Second), n.PrepareHandover(4)
					awaitLevel(n, h, h.From)
					struck := choose(n, h)
					open.during(func() {
						var crash sync.WaitGroup
						defer crash.Wait()
						for _, node := range struck {
							crash.Go(func() {
								time.Sleep(after)
								node.Kill()
								t.Logf("%s had entered: %v", node.Name, hasEntered(h, node))
								time.Sleep(time.Second)
								node.Start()
							})
						}
						h.Begin()
					})
					h.Finish()
					open.check()
				})
			})
		}
	}
}

func awaitLevel(n *bubble.Network, h *bubble.Handover, g *genesis.Genesis) {
	n.Await(func(ctx context.Context) error {
		_, err := handover.Level(ctx, h.Dialer, g)
		return err
	})
}

func gather(n *bubble.Network, h *bubble.Handover) (handover.Seats, *api.SubmitCharterRequest) {
	for _, node := range h.Newcomers {
		node.Start()
	}
	seats, request := handover.Dial(h.Dialer, h.To.Replicas...), &api.SubmitCharterRequest{Era: h.Era}
	for _, seat := range seats {
		n.Await(func(ctx context.Context) error {
			ready, err := seat.Handover.GetReady(ctx, &api.GetReadyRequest{Era: new(h.ID())[:]})
			if err == nil {
				request.Ready = append(request.Ready, ready)
			}
			return err
		})
	}
	return seats, request
}

func TestAHandoverBetweenASealAndItsTotal(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(1), func(t *testing.T, n *bubble.Network) {
		open, h := openPoll(t, n, 20*time.Second), n.PrepareHandover(4)
		seats, request := gather(n, h)
		defer seats.Close()
		// Two boxes sign in the old era. The leaver's word must not count in the new.
		for _, box := range n.Boxes[:2] {
			box.Kill()
		}
		stage := func() *api.Job { return must(n.Client.Job(n.Context(), open.poll.ID)) }
		n.Await(func(context.Context) error {
			if stage().Sealed == nil {
				return errors.New("the poll is not sealed")
			}
			return nil
		})
		time.Sleep(time.Second)
		h.Newcomers[1].Cut()
		_, _ = seats[0].Handover.SubmitCharter(n.Context(), request) // it may restart before it answers
		h.Begin()
		n.Boxes[0].Start()
		time.Sleep(10 * time.Second)
		if job := stage(); job.Closed != nil || job.Final != nil {
			t.Fatalf("with two boxes and the leaver's, the poll is at %v", job.Stage)
		}
		h.Newcomers[1].Heal()
		open.check()
		n.Boxes[1].Start()
		h.Finish()
		open.check()
	})
}

func TestASecondCharterWaitsUntilAllAreLevel(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(1), func(t *testing.T, n *bubble.Network) {
		ended := openPoll(t, n, 12*time.Second)
		ended.poll.Result()
		first := n.PrepareHandover(1)
		first.Newcomers[1].Cut()
		first.Begin()
		second := n.PrepareHandover(2)
		for _, wait := range []time.Duration{30 * time.Second, 5 * time.Second} { // out of reach, and then catching up
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			if err := second.Try(ctx); err == nil || !strings.Contains(err.Error(), "its box in shard 0") {
				t.Fatalf("with a box that has yet to copy its ballots: %v", err)
			}
			first.Newcomers[1].Heal()
		}
		second.Begin()
		first.LoseLeavers()
		second.Finish()
		ended.check()
	})
}

func TestALeaverGivesWhatOnlyItStillHas(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		n.Replicas[0].Kill() // so that the leaver signs for every ballot
		ended := openPoll(t, n, 20*time.Second)
		ended.poll.Result()
		n.Start()
		h := n.PrepareHandover(4)
		seats, request := gather(n, h)
		defer seats.Close()
		h.Newcomers[0].Cut()
		_, _ = seats[0].Handover.SubmitCharter(n.Context(), request) // it may restart before it answers
		h.Begin()
		time.Sleep(5 * time.Second)
		for _, node := range n.Replicas[:3] {
			node.Kill()
			must(0, errors.Join(os.RemoveAll(keeper.BoxDir(node.DataDir)), os.RemoveAll(filepath.Join(node.DataDir, "blobs"))))
			node.Start()
		}
		h.Newcomers[0].Heal()
		h.Finish()
		ended.check()
	})
}

func TestAStreamOfRequestsDoesNotPutAHandoverOff(t *testing.T) {
	t.Parallel()
	bubble.Run(t, threeOfFour(0), func(t *testing.T, n *bubble.Network) {
		h := n.PrepareHandover(4)
		awaitLevel(n, h, h.From)
		var requests sync.WaitGroup
		defer requests.Wait()
		for i := range 100 {
			requests.Go(func() {
				time.Sleep(time.Duration(i) * 40 * time.Millisecond)
				if _, err := organising.New(n.Client).Request(n.Context(), n.Treasury, n.Spec(time.Hour)); err != nil {
					t.Errorf("request %d: %v", i, err)
				}
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		if h.Begin(); time.Since(began) > 2500*time.Millisecond {
			t.Errorf("the charter waited %v, and the requests came for 3 s more", time.Since(began))
		}
	})
}
