package rogue

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A conduct is what the rogues do with one poll's batches. They answer every
// probe, so that the gateways keep coming back.
type conduct struct {
	name string
	// answer is given the true signature.
	answer func(ctx context.Context, signature []byte, serials []uint32) ([]byte, error)
	// liars is how many of them then give out false pieces: those with the lowest
	// numbers, whom a reader asks first.
	liars int
}

var conducts = [...]conduct{
	{name: "call good ballots bad", answer: refuse(api.Reason_REASON_BAD_PROOF)},
	{name: "say that the poll has closed", answer: refuse(api.Reason_REASON_TOO_LATE)},
	{name: "say that their quota is used up", answer: refuse(api.Reason_REASON_OVERLOADED)},
	{name: "give false signatures", answer: func(_ context.Context, signature []byte, _ []uint32) ([]byte, error) {
		return flipped(signature), nil
	}},
	{name: "never answer", answer: func(ctx context.Context, _ []byte, _ []uint32) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}},
	{name: "dawdle", answer: func(_ context.Context, signature []byte, _ []uint32) ([]byte, error) {
		time.Sleep(400 * time.Millisecond)
		return signature, nil
	}},
	{name: "sign, and three give false pieces", answer: sign, liars: 3},
	// More than three lost pieces can cost a batch. The audit must say no worse than that.
	{name: "sign, and all five give false pieces", answer: sign, liars: rogues},
}

func sign(_ context.Context, signature []byte, _ []uint32) ([]byte, error) { return signature, nil }

func refuse(reason api.Reason) func(context.Context, []byte, []uint32) ([]byte, error) {
	return func(_ context.Context, _ []byte, serials []uint32) ([]byte, error) {
		refusal := api.Refuse(reason, "so says a dishonest member")
		refusal.Serials = serials
		return nil, refusal
	}
}

// serve keeps the rogues' streams to the honest gateways until stopServing. That is
// after ctx has ended, since the audit must meet them too.
func (g *gang) serve(ctx context.Context) {
	ctx, g.stopServing = context.WithCancel(context.WithoutCancel(ctx))
	gateways := records.Gateways(g.scene.Network.Genesis.Gateways, nil)
	for i, identity := range g.identities {
		m := &member{g, i, identity}
		for _, gateway := range gateways[:len(gateways)-1] {
			handlers := stream.Handlers{stream.Certify: m.certify, stream.GetPiece: m.getPiece}
			go stream.NewLink(stream.NewDialer(identity, nil, true), gateway, handlers, func() {}).Run(ctx)
		}
	}
}

// A member is one rogue, as the gateways see it.
type member struct {
	*gang
	index    int
	identity ed25519.PrivateKey
}

type pieceKey struct {
	rogue int
	batch string
}

// pollOf returns -1 for a job that is not of the trial.
func (g *gang) pollOf(job uint64) int {
	return slices.IndexFunc(g.scene.Plan.Polls, func(p *plan.Poll) bool { return g.scene.Tracker.Job(p.Index).GetId() == job })
}

func (m *member) certify(ctx context.Context, call *stream.Call) error {
	job, ballots, err := stream.DecodeBatch(call.Body)
	poll := m.pollOf(job)
	if err != nil || len(ballots) == 0 || poll < 0 {
		return call.Reply(nil)
	}
	signature, serials, err := m.keep(ctx, poll, ballots)
	if err == nil && poll < len(conducts) {
		m.attempts[poll].Add(1)
		signature, err = conducts[poll].answer(ctx, signature, serials)
	}
	if err != nil {
		return err
	}
	return call.Reply(signature)
}

// keep does what an honest member would.
func (m *member) keep(ctx context.Context, poll int, ballots [][]byte) (signature []byte, serials []uint32, err error) {
	t, err := m.target(ctx, poll)
	if err != nil {
		return nil, nil, err
	}
	var verified []*ballot.Ballot
	for _, data := range ballots {
		b, err := t.Verify(data)
		if err != nil {
			return nil, nil, err
		}
		verified, serials = append(verified, b), append(serials, b.Serial)
	}
	batch, _, err := t.NewBatch(verified)
	if err != nil {
		return nil, nil, err
	}
	piece, root := pieces.Append(nil, ballots, trial.Members, trial.Threshold, t.record.MemberNumber(keyfile.Public(m.identity)))
	batch.PiecesRoot = root
	id := batch.ID()
	m.pieces.Store(pieceKey{m.index, string(id[:])}, piece)
	return ballot.SignBatch(m.identity, id), serials, nil
}

func (m *member) getPiece(_ context.Context, call *stream.Call) error {
	request := new(api.GetPieceRequest)
	if err := call.Decode(request); err != nil {
		return err
	}
	kept, ok := m.pieces.Load(pieceKey{m.index, string(request.GetBatchDigest())})
	if !ok {
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "no such piece")
	}
	piece := slices.Clone(kept.([]byte))
	if poll := m.pollOf(request.GetJob()); poll >= 0 && poll < len(conducts) && m.rank(poll) < conducts[poll].liars {
		m.falsePieces[poll].Add(1)
		piece[len(piece)/2] ^= 1
	}
	return call.Reply(piece)
}

// rank returns how many rogues have a lower number than this one in a poll.
func (m *member) rank(poll int) (lower int) {
	job := m.scene.Tracker.Job(poll)
	for _, other := range m.identities {
		if job.MemberNumber(keyfile.Public(other)) < job.MemberNumber(keyfile.Public(m.identity)) {
			lower++
		}
	}
	return lower
}
