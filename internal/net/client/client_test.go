package client_test

import (
	"context"
	"errors"
	"flag"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestMain(m *testing.M) {
	// These tests mostly wait for polls to close, so overlap them even on two cores.
	flag.Set("test.parallel", "12")
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A world is a real network, and a client of its one honest gateway.
type world struct {
	*devnet.Network
	honest string
	client *client.Client
}

func (w *world) via(gateways ...string) *client.Client {
	return must(client.New(client.Config{Genesis: w.Genesis, Gateways: gateways, CastViaGateways: true}))
}

func (w *world) spec(open time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Questions:       []*api.Question{{Options: []string{"yes", "no"}, Min: 1, Max: 1}},
		Committee:       3,
		Threshold:       2,
		Registrar:       keyfile.Public(w.Treasury),
		MaxVoters:       100,
		MaxWeight:       100,
		MinBallots:      1,
		ClosesMs:        time.Now().Add(open).UnixMilli(),
		KeygenWindowMs:  60_000,
		DecryptWindowMs: 60_000,
		Fee:             10,
	}
}

func (w *world) open(ctx context.Context, open time.Duration) *voting.Poll {
	return must(voting.New(w.client).Open(ctx, must(organising.New(w.client).Request(ctx, w.Treasury, w.spec(open)))))
}

func (w *world) ballot(poll *voting.Poll, serial uint32) []byte {
	return must(poll.Make(organising.New(w.client).Issue(w.Treasury, poll.Job.GetId(), serial, 1), []voting.Answer{{0}})).Data
}

// soon is long enough for a slow machine to make a key and take a vote.
const soon = 30 * time.Second

// closing returns a poll that closes soon, with one vote for its first option.
func (w *world) closing(ctx context.Context) uint64 {
	poll := w.open(ctx, soon)
	must(voting.New(w.client).Cast(ctx, w.ballot(poll, 0)))
	return poll.Job.GetId()
}

func (w *world) rawLedger() apiconnect.LedgerServiceClient {
	return apiconnect.NewLedgerServiceClient(http.DefaultClient, w.honest)
}

func (w *world) raw(ctx context.Context, id uint64) *api.GetJobResponse {
	return must(w.rawLedger().GetJob(ctx, &api.GetJobRequest{Id: id, WithProof: true, WithKey: true, WithTotal: true}))
}

// despite runs do with a lying gateway beside the honest one, in both orders
// and until the liar has had its say.
func (w *world) despite(t *testing.T, lie lie, do func(*client.Client)) {
	liar, told := w.liar(t, lie)
	for round := 0; round < 2 || told.Load() == 0; round++ {
		if round == 100 {
			t.Fatalf("%s was never called", lie.call)
		}
		gateways := []string{liar, w.honest}
		do(w.via(gateways[round%2], gateways[1-round%2]))
	}
}

// caught checks that do does not believe a lying gateway that has no rival.
func (w *world) caught(t *testing.T, lie lie, do func(*client.Client) error) {
	t.Helper()
	liar, _ := w.liar(t, lie)
	if err := do(w.via(liar)); !errors.Is(err, client.ErrFalseAnswer) {
		t.Errorf("got %v, want a false answer", err)
	}
}

func TestClient(t *testing.T) {
	w := &world{Network: devnettest.Start(t, devnet.Config{Ledgers: 3, Gateways: 1, Stakes: devnet.EqualStakes(3)})}
	w.honest = w.GatewayURLs()[0]
	w.client = w.via(w.honest)
	for name, test := range map[string]func(*testing.T){
		"open":     w.testOpen,
		"cast":     w.testCast,
		"writes":   w.testWrites,
		"result":   w.testResult,
		"observer": w.testObserver,
		"silence":  w.testSilentWatch,
		"streams":  w.testObserverKeepsItsStreamsApart,

		"challenge":      w.testChallengeCannotBeCast,
		"logged ballot":  w.testBallotKeepsItsVoteOutOfLogs,
		"stageless job":  w.testUpdateWithNoStage,
		"invented share": w.testInventedShare,
		"false slices":   w.testFalseSlicesFrameNobody,

		"distant observer": w.testDistantObserverIsReadyByTheClose,
		"recheck":          w.testTheFirstShareAlonePutsOffTheRecheck,
		"latest record":    w.testFewReadsAskForTheLatest,
		"one replica":      w.testOneReplicaSignsNoReceipt,
		"fork":             w.testAForkNamesItsSigners,
		"hung gateways":    w.testThreeGatewaysOfFourHang,
		"poll's gateways":  w.testABallotGoesToItsPollsGateways,
		"old checkpoint":   w.testAnOldCheckpointIsNotTheLatest,
		"slow quote":       w.testAQuoteSharesNothingWithASlowAttempt,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (w *world) testOpen(t *testing.T) {
	ctx := t.Context()
	poll, other := w.open(ctx, time.Hour), w.raw(ctx, w.open(ctx, time.Hour).Job.GetId())
	id := poll.Job.GetId()
	swapOptions := func(spec *api.JobSpec) { slices.Reverse(spec.Questions[0].Options) }
	same := func(c *client.Client) {
		got := must(voting.New(c).Open(ctx, id))
		if !proto.Equal(got.Job.Spec(), poll.Job.Spec()) || got.Crypto().Key.Digest() != poll.Crypto().Key.Digest() {
			t.Error("opened another poll than the log's")
		}
	}
	for name, change := range map[string]func(*api.GetJobResponse){
		"another key":  func(r *api.GetJobResponse) { r.Key = other.Key },
		"another poll": func(r *api.GetJobResponse) { r.Job, r.Proof, r.Key = other.Job, other.Proof, other.Key },
		"no proof":     func(r *api.GetJobResponse) { r.Proof = nil },
		"no milestone": func(r *api.GetJobResponse) { r.Proof.Leaves = r.Proof.Leaves[:2] },
		"another poll's key event": func(r *api.GetJobResponse) {
			r.Proof.Leaves[2], r.Key = w.raw(ctx, other.Job.Id).Proof.Leaves[2], other.Key
		},
		"a signature too few": func(r *api.GetJobResponse) { r.Proof.Checkpoint = checkpointtest.DropSigner(r.Proof.Checkpoint) },
		"one signer twice":    func(r *api.GetJobResponse) { r.Proof.Checkpoint = checkpointtest.RepeatSigner(r.Proof.Checkpoint) },
		"changed checkpoint": func(r *api.GetJobResponse) {
			r.Proof.Checkpoint = strings.Replace(r.Proof.Checkpoint, "\n", "\n1", 1)
		},
		"changed questions": func(r *api.GetJobResponse) {
			changeEvent(r.Proof, func(e *api.Event) {
				if e.GetRequested() != nil {
					swapOptions(e.GetRequested().Spec)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w.caught(t, alters("GetJob", change), func(c *client.Client) error { return second(voting.New(c).Open(ctx, id)) })
			w.despite(t, alters("GetJob", change), same)
		})
	}
	// What the gateway says beside the proof is not looked at.
	liar, _ := w.liar(t, alters("GetJob", func(r *api.GetJobResponse) { swapOptions(r.Job.Requested.Spec) }))
	same(w.via(liar))
	w.despite(t, refuses("GetJob", api.Reason_REASON_NOT_FOUND), same)
}

func second[T any](_ T, err error) error { return err }

func (w *world) testCast(t *testing.T) {
	ctx := t.Context()
	poll := w.open(ctx, time.Hour)
	var serial uint32
	fresh := func() []byte {
		serial++
		return w.ballot(poll, serial)
	}
	othersReceipt := must(voting.New(w.client).Cast(ctx, fresh()))
	ofNextBallot := func() *api.CastResponse {
		forged := proto.CloneOf(othersReceipt)
		forged.Serial = serial + 1
		return &api.CastResponse{Receipt: forged}
	}
	casts := func(c *client.Client) {
		data := fresh()
		receipt, digest := must(voting.New(c).Cast(ctx, data)), voting.BallotDigest(data)
		if !slices.Equal(receipt.BallotDigest, digest[:]) || !proto.Equal(receipt.ByLeaf(), must(voting.New(w.client).Cast(ctx, data)).ByLeaf()) {
			t.Errorf("serial %d got another receipt than its own", serial)
		}
	}
	for _, lie := range []lie{
		refuses("cast", api.Reason_REASON_TOO_LATE),
		refuses("cast", api.Reason_REASON_ALREADY_VOTED),
		refuses("cast", api.Reason_REASON_OVERLOADED),
		invents("cast", &api.CastResponse{Receipt: othersReceipt}),
		stalls("cast"),
		swallows,
		losesReply("cast"),
	} {
		w.despite(t, lie, casts)
	}
	if got := must(w.client.Job(ctx, poll.Job.GetId())).GetTurnout().GetBallots(); got != serial {
		t.Errorf("%d ballots were counted of %d", got, serial)
	}

	castsFresh := func(c *client.Client) error { return second(voting.New(c).Cast(ctx, fresh())) }
	w.caught(t, invents("cast", ofNextBallot()), castsFresh)
	for _, lie := range []lie{invents("cast", &api.CastResponse{}), refuses("cast", api.Reason_REASON_ALREADY_VOTED)} {
		brief, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		refusedAs(t, second(voting.New(w.via(w.urlOfLiar(t, lie))).Cast(brief, fresh())), api.Reason_REASON_UNAVAILABLE)
	}

	// With no word from the other gateway, one refusal that could be proved and is not settles nothing.
	for _, reason := range []api.Reason{api.Reason_REASON_TOO_LATE, api.Reason_REASON_REVOKED} {
		refusing, _ := w.liar(t, refuses("cast", reason))
		forging, _ := w.liar(t, invents("cast", &api.CastResponse{}))
		if err := castsFresh(w.via(refusing, forging)); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("on one gateway's %s, a good ballot got %v", reason.Name(), err)
		}
	}

	// A second ballot is refused even by a gateway that shows the first's receipt.
	liar, _ := w.liar(t, invents("cast", &api.CastResponse{Receipt: othersReceipt}))
	for _, c := range []*client.Client{w.client, w.via(liar)} {
		if _, err := voting.New(c).Cast(ctx, w.ballot(poll, 1)); api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
			t.Errorf("a second ballot got %v", err)
		}
	}
	if _, err := voting.New(w.client).Cast(ctx, []byte("junk")); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("junk got %v", err)
	}
}

// The client once had at most three attempts under way, and so never reached a fourth gateway.
func (w *world) testThreeGatewaysOfFourHang(t *testing.T) {
	poll := w.open(t.Context(), time.Hour)
	for place := range 4 {
		var gateways, givers []string
		var uploads atomic.Int32
		for range 3 {
			hung, _ := w.liar(t, stalls("stub"), lie{"cast", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
				uploads.Add(1)
				<-r.Context().Done()
			}})
			gateways = append(gateways, hung)
		}
		ctx := voting.WithCastTrace(t.Context(), voting.CastTrace{
			GaveTicket: func(gateway string) { givers = append(givers, gateway) },
		})
		must(voting.New(w.via(slices.Insert(gateways, place, w.honest)...)).Cast(ctx, w.ballot(poll, uint32(place))))
		// A hung attempt is not made again until every gateway has had one.
		if uploads.Load() > 3 || len(givers) == 0 || givers[0] != w.honest {
			t.Errorf("it made %d uploads in vain, and had tickets from %v", uploads.Load(), givers)
		}
	}
}

func (w *world) testABallotGoesToItsPollsGateways(t *testing.T) {
	data := w.ballot(w.open(t.Context(), time.Hour), 0)
	linked, asked := w.liar(t, stalls("cast"))
	c := must(client.New(client.Config{Genesis: w.Genesis, Gateways: []string{linked}}))
	must(voting.New(c).Cast(t.Context(), data))
	if asked.Load() > 0 {
		t.Error("the ballot went to a gateway that is not the poll's")
	}
}

func (w *world) testWrites(t *testing.T) {
	ctx := t.Context()
	payee := keyfile.Public(must(keyfile.Generate(t.TempDir() + "/payee.key")))
	var paid uint64
	for _, lie := range []lie{losesReply("Submit"), stalls("Submit"), invents("Submit", &api.SubmitResponse{})} {
		w.despite(t, lie, func(c *client.Client) {
			must(0, c.Transfer(ctx, w.Treasury, payee, 1))
			paid++
		})
	}
	if balance := must(w.client.Balance(ctx, payee)); balance != paid {
		t.Errorf("%d transfers of 1 gave %d", paid, balance)
	}

	// A claim may point at an earlier transfer just like this one, or beyond the log.
	like := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: payee, Amount: 1}}}
	earlier := must(ledgerclient.ViaGateways(w.Genesis, []string{w.honest}, http.DefaultClient).Write(ctx, w.Treasury, like, nil))
	for _, outcome := range []*api.Outcome{earlier, {Leaf: 1 << 40}} {
		claim := invents("Submit", &api.SubmitResponse{Outcome: outcome})
		w.caught(t, claim, func(c *client.Client) error { return c.Transfer(ctx, w.Treasury, payee, 1) })
	}

	w.despite(t, stalls("Submit"), func(c *client.Client) { must(organising.New(c).Request(ctx, w.Treasury, w.spec(time.Hour))) })

	id := w.open(ctx, time.Hour).Job.GetId()
	claim := invents("Submit", &api.SubmitResponse{Outcome: &api.Outcome{Job: id}})
	w.caught(t, claim, func(c *client.Client) error {
		return second(organising.New(c).Request(ctx, w.Treasury, w.spec(2*time.Hour)))
	})
	w.caught(t, claim, func(c *client.Client) error { return organising.New(c).Cancel(ctx, w.Treasury, id) })
	must(0, organising.New(w.client).Cancel(ctx, w.Treasury, id))
	// A gateway opens a poll from its own copy, which may be a moment behind the log.
	open := func() error { return second(voting.New(w.client).Open(ctx, id)) }
	for giveUp := time.Now().Add(soon); open() == nil && time.Now().Before(giveUp); {
		time.Sleep(50 * time.Millisecond)
	}
	for _, err := range []error{open(), second(observing.New(w.client).Result(ctx, id))} {
		if failed, ok := errors.AsType[*client.FailedError](err); !ok || failed.Job.Final.Failure != api.Failure_FAILURE_CANCELLED {
			t.Errorf("got %v, want a cancelled poll", err)
		}
	}
}

func await(ctx context.Context, c *client.Client, id uint64) (*observing.Result, error) {
	observer := observing.New(c).NewObserver()
	defer observer.Close()
	return observer.Await(ctx, id)
}

func wantOneYes(t *testing.T) func(*observing.Result, error) {
	return func(result *observing.Result, err error) {
		t.Helper()
		if err != nil || !slices.Equal(result.Counts, []uint64{1, 0}) {
			t.Errorf("got %v, %v", result, err)
		}
	}
}

// liesAboutResults spoil each thing that goes into checking a result.
var liesAboutResults = map[string]lie{
	"counts": alters("GetJob", func(r *api.GetJobResponse) {
		changeEvent(r.Proof, func(e *api.Event) { slices.Reverse(e.GetFinal().GetCounts()) })
	}),
	"total":  alters("GetJob", func(r *api.GetJobResponse) { clear(r.Total) }),
	"slices": alters("GetSlices", func(r *api.GetSlicesResponse) { slices.Reverse(r.Slices) }),
	"blobs":  alters("GetBlobs", func(r *api.GetBlobsResponse) { r.Blobs[0][0] ^= 1 }),
}

func (w *world) testResult(t *testing.T) {
	ctx := t.Context()
	id := w.closing(ctx)
	wantOneYes(t)(await(ctx, w.client, id))
	for name, lie := range liesAboutResults {
		t.Run(name, func(t *testing.T) {
			w.caught(t, lie, func(c *client.Client) error { return second(observing.New(c).Result(ctx, id)) })
			w.despite(t, lie, func(c *client.Client) { wantOneYes(t)(observing.New(c).Result(ctx, id)) })
		})
	}
	// Nor can a gateway make a sound poll look faulty, or hide what another has.
	for _, lie := range []lie{
		liesAboutResults["counts"], liesAboutResults["total"], liesAboutResults["blobs"],
		alters("GetJob", func(r *api.GetJobResponse) { r.Key = nil }),
		alters("GetBallots", func(r *api.GetBallotsResponse) { r.Ballots[0][200] ^= 1 }),
		refuses("GetBallots", api.Reason_REASON_GONE),
		invents("ListRows", &api.ListRowsResponse{}),
	} {
		w.despite(t, lie, func(c *client.Client) {
			if report, err := audit.Live(ctx, c, id, audit.Options{}); err != nil || report.Verdict != audit.OK {
				t.Errorf("with lies in %s: got %+v, %v", lie.call, report, err)
			}
		})
	}
	w.despite(t, liesAboutResults["slices"], func(c *client.Client) {
		if report := must(audit.Live(ctx, c, id, audit.Options{Depth: audit.Quick})); report.Verdict == audit.Faulty {
			t.Errorf("false slices gave %+v", report)
		}
	})
}

func (w *world) testObserver(t *testing.T) {
	ctx := t.Context()
	ids := []uint64{w.closing(ctx), w.closing(ctx)} // each gateway is asked first for one
	var waiting sync.WaitGroup
	for name, lie := range liesAboutResults {
		liar, _ := w.liar(t, lie)
		if name == "blobs" { // an observer has a second way to the proofs
			liar, _ = w.liar(t, lie, alters("AwaitShares", func(r *api.AwaitSharesResponse) { r.Proofs[0][0] ^= 1 }))
		}
		observer := observing.New(w.via(liar, w.honest)).NewObserver()
		defer observer.Close()
		for _, id := range ids {
			waiting.Go(func() { wantOneYes(t)(observer.Await(ctx, id)) })
		}
		if name == "slices" || name == "blobs" {
			waiting.Go(func() {
				if _, err := await(ctx, w.via(liar), ids[0]); !errors.Is(err, client.ErrFalseAnswer) {
					t.Errorf("with false %s alone: got %v", name, err)
				}
			})
		}
	}
	waiting.Wait()
}

// A watch that withholds a poll's end, or makes one up, only delays the truth.
func (w *world) testSilentWatch(t *testing.T) {
	ctx := t.Context()
	id := w.closing(ctx)
	madeUp := &api.Job{Id: id, Stage: api.Stage_STAGE_COMPLETE, Final: &api.Final{Counts: []uint64{0, 1}}}
	var waiting sync.WaitGroup
	for _, lie := range []lie{
		streams(&api.WatchJobsResponse{Synced: true}),
		streams(&api.WatchJobsResponse{Synced: true, Updates: []*api.WatchJobsResponse_Update{{Job: madeUp}}}),
		refuses("WatchJobs", api.Reason_REASON_NOT_FOUND),
	} {
		liar, _ := w.liar(t, lie)
		waiting.Go(func() { wantOneYes(t)(await(ctx, w.via(liar), id)) })
		waiting.Go(func() {
			var last *api.Job
			for job, err := range w.via(liar).Follow(ctx, id) {
				last = must(job, err)
			}
			if !slices.Equal(last.GetFinal().GetCounts(), []uint64{1, 0}) {
				t.Errorf("followed to %v", last)
			}
		})
	}
	waiting.Wait()
}
