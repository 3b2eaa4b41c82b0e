package box_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func tuned(tune func(*box.Tunables)) bubble.Config {
	return bubble.Config{Shards: 1, Box: func(_ *bubble.Node, c *box.Config) { tune(c.Tunables) }}
}

func changeable(spec *api.JobSpec) { spec.Changes = 2 }

func TestBoxesAddUpEachVotersLastBallot(t *testing.T) {
	for name, config := range map[string]bubble.Config{
		"inside the replicas":   {},
		"with running sums":     tuned(func(t *box.Tunables) { t.AddAfter = 2 }),
		"with no room for them": tuned(func(t *box.Tunables) { t.AddAfter, t.SumBytes = 2, 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			run(t, config, func(r *rig) {
				plain, grouped := r.request(12*time.Second), r.request(12*time.Second, changeable, func(spec *api.JobSpec) {
					spec.Breakdowns = []*api.Breakdown{{Name: "number", Groups: []string{"even", "odd"}}}
					spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = []uint32{0}, 2, 1
				})
				first := grouped.ballot(0, 0)
				second := grouped.change(first, 1)
				r.cast(1, 2, first, plain.ballot(0, 2), grouped.ballot(1, 0))
				r.cast(2, 3, grouped.ballot(2, 1), second, plain.ballot(1, 2))
				r.cast(1, 3, grouped.change(second, 2), grouped.ballot(3, 0), plain.ballot(2, 0))
				r.bundle(1, 2, plain.ballot(3, 1), plain.ballot(0, 1), grouped.change(second, 0)) // which the ledger never sees

				job := plain.wantCounts(1, 0, 2)
				grouped.wantCounts(2, 1, 1, 0, 1, 1, 2, 0, 0)
				if took := job.Closed.TimeMs - job.Sealed.TimeMs; took > 150 {
					r.t.Errorf("the total came %d ms after the seal, at a round trip of 20 ms", took)
				}
			})
		})
	}
}

func TestABoxBelievesNoGateway(t *testing.T) {
	run(t, bubble.Config{Shards: 2}, func(r *rig) {
		_, ownKey, _ := ed25519.GenerateKey(nil)
		p, ofShard1 := r.request(15*time.Second, changeable), r.request(15*time.Second)
		owned := r.request(15*time.Second, func(spec *api.JobSpec) {
			spec.Gateways = []*api.Gateway{{Key: keyfile.Public(ownKey), Url: "http://127.254.0.1:80", Address: "127.254.0.1:81"}}
		})
		good, taken, other := p.ballot(0, 0), p.ballot(1, 1), p.ballot(2, 1)
		r.cast(1, 2, taken, other)
		r.cast(2, 3, ofShard1.ballot(0, 2))
		written := r.disk(1).Written.Load()

		parts := func(data []byte) ballot.Parts { return must(ballot.Split(p.Job.Params(), data)) }
		unsigned := slices.Clone(good)
		unsigned[len(unsigned)-40]++
		forgedPass, _, err := p.Make(ballot.IssuePass(ownKey, p.Job.Network(), p.pass(3).Terms), []question.Answer{{0}})
		r.check(err)
		for verdict, bad := range map[string][]byte{
			"BAD_PROOF":       p.Seal(p.pass(3), parts(good).Ciphertext, parts(good).Proof),
			"BAD_SIGNATURE":   unsigned,
			"INELIGIBLE":      forgedPass,
			"MALFORMED":       good[:50],
			"NOT_ALLOWED":     ofShard1.ballot(1, 0),
			"BAD_CERTIFICATE": p.change(taken, 0), // with no receipt
			"NOT_FOUND":       append([]byte{99}, good[1:]...),
		} {
			r.want("[REASON_UNSPECIFIED REASON_"+verdict+"]", 1, good, bad)
		}
		// The registrar knows the pass, and so can make a parent of its own.
		invented := p.ballot(1, 2)
		forged := r.receipt(p.Number, 1, 0)
		forged.Row.Row, forged.BallotDigest = rowsOf(invented)[0], rowsOf(invented)[0].Digest
		for _, receipt := range []*api.Receipt{r.receipt(p.Number, 1, 0), r.receipt(p.Number, 2, 0), forged, {}} {
			if got := r.offer(1, &api.StoreRequest{Ballots: [][]byte{p.change(invented, 2)}, Parents: []*api.Receipt{receipt}}); got != "[REASON_BAD_CERTIFICATE]" {
				r.t.Errorf("to a change of an invented parent, the box says %s", got)
			}
		}
		r.want("REASON_MALFORMED", 1)
		r.want("REASON_MALFORMED", 1, slices.Repeat([][]byte{good}, intake.MaxRows+1)...)

		own := r.newGateway(ownKey)
		own.want("REASON_NOT_ALLOWED", 1, owned.ballot(0, 0), good)
		r.newGateway(r.Treasury).want("REASON_NOT_ALLOWED", 1, owned.ballot(0, 0))
		r.newGateway(nil).want("REASON_NOT_ALLOWED", 1, good)
		if more := r.disk(1).Written.Load() - written; more > 0 {
			r.t.Errorf("stores that were refused took %d bytes of the disk", more)
		}

		own.cast(1, 3, owned.ballot(0, 0))
		r.want("held", 1, good)
		if stranger := r.newGateway(nil); stranger.fetch(taken) != 0 || stranger.fetch(good) == 0 {
			r.t.Error("a stranger must get the ballots that were taken, and no others")
		}
		p.wantCounts(0, 2, 0)
		ofShard1.wantCounts(0, 0, 1)
		owned.wantCounts(1, 0, 0)
		r.want("[REASON_TOO_LATE]", 1, good)
	})
}

// A gateway stores ballots that it never bundles, while the ledger is down and so nothing can be deleted.
func TestAGatewayCannotFillTheDisk(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.Quota, t.SegmentAge = 1, time.Second }), func(r *rig) {
		p := r.request(time.Minute)
		hoard, next := p.ballot(0, 0), p.ballot(1, 0)
		r.want("held", 1, hoard)
		for _, replica := range r.Replicas {
			replica.Kill()
		}
		time.Sleep(2 * intake.HeldLife)
		r.want("[REASON_OVERLOADED]", 1, next)

		written := r.disk(1).Written.Load()
		r.want("held", 1, hoard)
		if more, checked := r.disk(1).Written.Load()-written, r.counter(1, "proofs_checked_total"); more == 0 || more > 200 || checked != 1 {
			r.t.Errorf("a copy took %d bytes, and %v proofs have been checked", more, checked)
		}

		for _, replica := range r.Replicas {
			replica.Start()
		}
		time.Sleep(intake.HeldLife)
		r.cast(2, 3, p.ballot(2, 0))
		r.until("the hoard is deleted", func(context.Context) bool { return r.fetch(hoard) == api.Reason_REASON_GONE })
		r.want("held", 1, next)
	})
}

// A copy moves a ballot's bytes to the quota of the gateway that sends it.
func TestAGatewayThatIsOverItsQuotaCannotFreeAnothers(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.Quota, t.OwnQuota = 1, 1 }), func(r *rig) {
		public, key, _ := ed25519.GenerateKey(nil)
		p := r.request(time.Minute, func(spec *api.JobSpec) {
			spec.Gateways = []*api.Gateway{{Key: public, Url: "http://own.test", Address: "own.test:1"}}
		})
		accomplice, hoard := r.newGateway(key), p.ballot(0, 0)
		r.want("held", 1, hoard)
		accomplice.want("held", 1, p.ballot(1, 0))
		accomplice.want("[REASON_OVERLOADED]", 1, hoard)
		r.want("[REASON_OVERLOADED]", 1, p.ballot(2, 0))
		r.want("held", 1, hoard)
	})
}

// liar answers every fetch with some other sound ballot, and says that it is level.
type liar struct {
	apiconnect.UnimplementedBoxServiceHandler
	ballot []byte
	lies   atomic.Int64
}

func (l *liar) Fetch(_ context.Context, request *api.FetchRequest) (*api.FetchResponse, error) {
	data := l.ballot
	if request.Bare {
		data = must(ballot.Bare(data))
	}
	answers := [][][]byte{slices.Repeat([][]byte{data}, len(request.Rows)), make([][]byte, len(request.Rows)), make([][]byte, len(request.Rows)+1), nil}
	return &api.FetchResponse{Ballots: answers[(l.lies.Add(1)-1)%4], Level: true}, nil
}

func TestALyingBoxGetsNothingIntoATotal(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(10 * time.Second)
		r.node(3).Kill()
		r.cast(1, 2, p.ballot(0, 0), p.ballot(1, 1))
		r.node(1).Kill()
		r.node(2).Kill()

		lying := &liar{ballot: p.ballot(0, 2)}
		_, handler := apiconnect.NewBoxServiceHandler(lying, rpc.HandlerOptions())
		listener := must(r.node(1).Host.Listen(r.Genesis.Shards[0].Boxes[0].Address))
		go transport.Serve(r.t.Context(), transport.NewServer(handler, must(r.node(1).Identity())), listener)
		r.restartOn(3, disktest.New())
		time.Sleep(20 * time.Second)
		if status := r.status(3); lying.lies.Load() < 4 || status.Level || status.Missing != 2 || r.counter(3, "totals_signed_total") > 0 {
			r.t.Fatalf("after %d lies the box says %v, or has signed a total", lying.lies.Load(), status)
		}
		r.node(2).Start()
		p.wantCounts(1, 1, 0)
	})
}

func TestASilentBoxDoesNotHoldUpAFetchFromOneThatReturns(t *testing.T) {
	run(t, apart, func(r *rig) {
		data := r.request(time.Minute).ballot(0, 0)
		r.cast(1, 2, data)
		r.node(1).Cut()
		r.node(2).Kill()
		began := time.Now()
		time.AfterFunc(time.Second, r.node(2).Start)
		if reason := r.fetch(data); reason != 0 || time.Since(began) > 3*time.Second {
			r.t.Errorf("after %v: %v", time.Since(began), reason)
		}
	})
}
