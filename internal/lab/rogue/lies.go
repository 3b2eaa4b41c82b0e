package rogue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

type namedLie struct {
	name string
	tell lie
}

// ballotLies are told to voters as they cast.
func (g *gateway) ballotLies() []namedLie {
	refuse := func(reason api.Reason) lie {
		return swallowing(func(context.Context, *casting) error { return api.Refuse(reason, "so says a dishonest gateway") })
	}
	return []namedLie{
		{"swallows the ballot, and says nothing", swallowing(func(ctx context.Context, _ *casting) error {
			<-ctx.Done()
			return ctx.Err()
		})},
		{"swallows the ballot, and holds the voter with a false ticket", swallowing(func(ctx context.Context, cast *casting) error {
			g.hold(cast, g.seized.Ticket(g.scene.Network.Genesis.Gateways[0].Key, g.targets[liedTo].record, cast.Body, time.Now()))
			for cast.Alive(); sleep.For(ctx, 200*time.Millisecond) == nil; {
				cast.Alive()
			}
			return ctx.Err()
		})},
		{"always has room, and never takes the ballot", swallowing(func(_ context.Context, cast *casting) error {
			if !cast.isStub() {
				return api.Refuse(api.Reason_REASON_OVERLOADED, "so says a dishonest gateway")
			}
			g.hold(cast, "no ticket at all")
			cast.answer = &api.CastResponse{Room: true}
			return nil
		})},
		{"tells the voter to come back in an hour", swallowing(func(_ context.Context, cast *casting) error {
			g.hold(cast, "no ticket at all")
			cast.answer = &api.CastResponse{PauseMs: 3_600_000}
			return nil
		})},
		{"swallows the ballot, and forges a receipt", swallowing(g.forgeReceipt)},
		{"says that the voter has already voted", refuse(api.Reason_REASON_ALREADY_VOTED)},
		{"says that the poll has closed", refuse(api.Reason_REASON_TOO_LATE)},
		{"says that the ballot is bad", refuse(api.Reason_REASON_BAD_PROOF)},
		{"has the ballot counted, and says that it came too late", func(_ context.Context, request any, truth func() (any, error)) (bool, error) {
			if _, ok := request.(*casting); !ok {
				return false, nil
			}
			truth()
			return true, api.Refuse(api.Reason_REASON_TOO_LATE, "so says a dishonest gateway")
		}},
	}
}

// hold gives a ticket only before the close. A late voter who had one would be told NotCounted in
// place of TooLate. No client can prevent that, since a gateway may put any date on its own word.
func (g *gateway) hold(cast *casting, ticket string) {
	if time.Now().UnixMilli() >= g.targets[liedTo].record.ClosesMs() {
		ticket = ""
	}
	cast.Held(rpc.InLine, ticket)
}

// forgeReceipt gives a voter their own row, with the proof of somebody else's.
func (g *gateway) forgeReceipt(_ context.Context, cast *casting) error {
	parse := ballot.StubOf
	if cast.isStub() {
		parse = ballot.ParseStub
	}
	stub, err := parse(cast.Body)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	row, other := records.Row(stub.Row()), g.receipt.GetRow()
	cast.answer = &api.CastResponse{Receipt: &api.Receipt{
		Job: row.Job, Serial: row.Serial, BallotDigest: row.Digest, Proof: g.receipt.GetProof(),
		Row: &api.RowProof{Row: row, Leaf: other.GetLeaf(), Place: other.GetPlace(), Path: other.GetPath()},
	}}
	return nil
}

// rewriting is the lie that changes a job's events in its log proof.
func rewriting(change func(*api.Event, *api.GetJobResponse) bool) lie {
	return altering(func(response *api.GetJobResponse) (lied bool) {
		for _, leaf := range response.GetProof().GetLeaves() {
			if event := new(api.Event); proto.Unmarshal(leaf.GetData(), event) == nil && change(event, response) {
				leaf.Data, _ = proto.Marshal(event) // it has just been decoded
				lied = true
			}
		}
		return lied
	})
}

// A reading is what a client does with a poll. It returns nil if what it believed is true.
type reading func(context.Context, *client.Client) error

var errFooled = errors.New("it believed the lie")

// lieToReaders lies to a voter who opens the poll, to someone who wants its result, and to an auditor.
func (g *gateway) lieToReaders(ctx context.Context) error {
	t, other := g.targets[liedTo], g.targets[crowded]
	falseKey, falseDigest := other.Key.Bytes(), other.Key.Digest()
	open := func(ctx context.Context, c *client.Client) error {
		p, err := voting.New(c).Open(ctx, t.Number)
		if err == nil && (p.Crypto().Key.Digest() != t.Key.Digest() || !proto.Equal(p.Job.Spec(), t.record.Spec())) {
			return errFooled
		}
		return err
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	probe := func(name string, read reading, tell lie) { probes.Go(func() { g.probe(ctx, name, read, tell) }) }
	probe("hands a voter a false key", open, altering(func(r *api.GetJobResponse) bool { r.Key = falseKey; return true }))
	probe("hands a voter a false key, and a record to match", open, rewriting(func(e *api.Event, r *api.GetJobResponse) bool {
		if e.GetKeyed() != nil {
			e.GetKeyed().KeyDigest, r.Job.Keyed.KeyDigest, r.Key = falseDigest[:], falseDigest[:], falseKey
		}
		return e.GetKeyed() != nil
	}))
	probe("hands a voter another poll's key, with its true proof", open, func(_ context.Context, request any, _ func() (any, error)) (bool, error) {
		get, ok := request.(*api.GetJobRequest)
		if ok {
			get.Id = other.Number
		}
		return ok, nil
	})
	probe("shows a voter the options in another order", open, rewriting(func(e *api.Event, r *api.GetJobResponse) bool {
		for _, question := range e.GetRequested().GetSpec().GetQuestions() {
			slices.Reverse(question.Options)
			r.Job.Requested = e.GetRequested()
		}
		return e.GetRequested() != nil
	}))
	probes.Go(func() { g.awaitPastSilence(ctx, t) })

	final, err := trial.Reach(ctx, g.scene, liedTo, api.Stage_STAGE_COMPLETE)
	if err != nil {
		return err
	}
	result := func(ctx context.Context, c *client.Client) error {
		r, err := observing.New(c).Result(ctx, t.Number)
		if err == nil && !slices.Equal(r.Counts, final.GetFinal().GetCounts()) {
			return errFooled
		}
		return err
	}
	probe("reports a false result", result, rewriting(func(e *api.Event, r *api.GetJobResponse) bool {
		if e.GetFinal() != nil {
			e.GetFinal().Counts[0]++
			r.Job.Final = e.GetFinal()
		}
		return e.GetFinal() != nil
	}))
	probe("hands out a false total", result, altering(func(r *api.GetJobResponse) bool { r.Total = flipped(r.Total); return true }))
	probe("hands out false slices", result, altering(func(r *api.GetSlicesResponse) bool { r.Slices[0] = flipped(r.Slices[0]); return true }))

	fullAudit := func(ctx context.Context, c *client.Client) error {
		report, err := audit.Live(ctx, c, t.Number, audit.Options{Depth: audit.Full})
		switch {
		case err != nil:
			return err
		case report.Verdict == audit.Unavailable:
			return errors.New("the audit says unavailable")
		case report.Verdict == audit.Faulty || report.Ballots != int(final.GetTurnout().GetBallots()):
			return errFooled
		}
		return nil
	}
	probe("gives an auditor false dealings and proofs", fullAudit, altering(func(r *api.GetBlobsResponse) bool { r.Blobs[0] = flipped(r.Blobs[0]); return true }))
	probe("gives an auditor altered ballots", fullAudit, altering(func(r *api.GetBallotsResponse) bool { r.Ballots[0] = flipped(r.Ballots[0]); return true }))
	probe("hides rows from an auditor", fullAudit, altering(func(r *api.ListRowsResponse) bool { r.Rows, r.Proof, r.Next = nil, nil, 0; return true }))
	probe("gives an auditor altered rows", fullAudit, altering(func(r *api.ListRowsResponse) bool {
		for _, proved := range r.Rows {
			proved.Row.Weight++
		}
		return len(r.Rows) > 0
	}))
	return nil
}

// probe tells a lie to a client that knows no other gateway, which must get
// nothing; and to one that also knows honest ones, which must get the truth.
func (g *gateway) probe(ctx context.Context, name string, read reading, tell lie) {
	l := g.newLiar(tell)
	try := func(honest ...string) error {
		// A client that has others may happen not to ask the liar.
		for before, place := l.told.Load(), uint64(0); ctx.Err() == nil; place++ {
			c, err := g.client(l, place, honest...)
			if err != nil {
				return err
			}
			err = read(ctx, c)
			if c.Close(); err != nil || l.told.Load() > before {
				return err
			}
		}
		return ctx.Err()
	}
	alone := try()
	told := l.told.Load()
	accompanied := try(honestURLs(g.scene)...)
	seen := fmt.Sprintf("alone: %.60v; beside honest gateways: ", alone)
	if errors.Is(alone, client.ErrFalseAnswer) {
		seen = "alone: a false answer; beside honest gateways: "
	}
	if accompanied == nil {
		seen += "the truth"
	} else {
		seen += accompanied.Error()
	}
	g.Expect(told > 0 && alone != nil && !errors.Is(alone, errFooled) && accompanied == nil, "it "+name, "%s", seen)
}

// awaitPastSilence waits for a result through a gateway whose watch has no news,
// and which goes on proving that the poll is as it first was.
func (g *gateway) awaitPastSilence(ctx context.Context, t *target) {
	stale, err := g.scene.Ledger.GetJob(ctx, &api.GetJobRequest{Id: t.Number, WithProof: true})
	l := g.newLiar(altering(func(r *api.GetJobResponse) bool {
		r.Job, r.Proof, r.Total = stale.GetJob(), stale.GetProof(), nil
		return true
	}))
	c, clientErr := g.client(l, 0, honestURLs(g.scene)...)
	if err = errors.Join(err, clientErr); err == nil {
		defer c.Close()
		observer := observing.New(c).NewObserver()
		defer observer.Close()
		_, err = observer.Await(ctx, t.Number)
	}
	g.Expect(err == nil, "it keeps an observer in the past", "%d stale records; the result came %.1f s after the close%s",
		l.told.Load(), g.scene.Log.Now()-g.scene.Plan.Polls[liedTo].Closes, trial.Problem(err))
}
