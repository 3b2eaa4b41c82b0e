package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A hoard keeps back one kind of the members' writes, until it is released.
type hoard struct {
	holds    func(*api.Write) bool
	first    chan *api.SubmitRequest
	released chan struct{}
}

func newHoard(holds func(*api.Write) bool) *hoard {
	return &hoard{holds: holds, first: make(chan *api.SubmitRequest, 1), released: make(chan struct{})}
}

// keepBack has the liars hoard the writes that come to them.
func (t *town) keepBack(hoards ...*hoard) (stop func()) {
	return tell(&t.lies.toCallers, func(ctx context.Context, request any, _ func() (any, error)) error {
		submit, _ := request.(*api.SubmitRequest)
		w := opened(submit.GetWrite()).Write
		for _, h := range hoards {
			if h.holds(w) {
				return h.keep(ctx, submit)
			}
		}
		return nil
	})
}

func (h *hoard) keep(ctx context.Context, submit *api.SubmitRequest) error {
	select {
	case h.first <- submit:
	default:
	}
	select {
	case <-h.released:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// take returns an honest member's write, and its attachment.
func (h *hoard) take(what string) (*rulespb.Write, []byte, error) {
	select {
	case submit := <-h.first:
		return opened(submit.Write), submit.Attachment, nil
	case <-time.After(patience):
		return nil, nil, fmt.Errorf("no member sent %s", what)
	}
}

// trueWords returns those of all the honest boxes, for work that is true.
func (t *town) trueWords(ctx context.Context, w *rulespb.Write, attachment []byte) ([]*api.WorkWord, error) {
	words, verdicts, err := t.askBoxes(ctx, w, attachment)
	if err == nil && len(words) < len(t.honest()) {
		err = fmt.Errorf("only %d honest boxes sign for work that is true; their verdicts are %v", len(words), verdicts)
	}
	return words, err
}

// forgeKey attacks each kind of work of one poll, which must then give the right result.
func (t *town) forgeKey(ctx context.Context) error {
	id, err := t.nextJob(ctx)
	if err != nil {
		return err
	}
	dealings := newHoard(func(w *api.Write) bool { return w.GetDeal().GetJob() == id })
	shares := newHoard(func(w *api.Write) bool { return w.GetGiveShare().GetJob() == id })
	t.switchboard.herd(devnet.Operator)
	defer t.keepBack(dealings, shares)()
	if _, err := t.request(ctx, shortPoll); err != nil {
		return err
	}
	if err := t.forgeDealings(ctx, id, dealings); err != nil {
		return err
	}
	poll, err := voting.New(t.client).Open(ctx, id)
	if err != nil {
		return err
	}
	if err := errors.Join(t.vote(ctx, poll, 0, 0), t.vote(ctx, poll, 1, 0), t.vote(ctx, poll, 2, 1)); err != nil {
		return err
	}
	if err := t.forgeTotals(ctx, poll); err != nil {
		return err
	}
	if err := t.forgeShare(ctx, id, shares); err != nil {
		return err
	}
	return t.expectResult(ctx, "  the poll then gives its voters' result", id, 2, 1)
}

func (t *town) expectResult(ctx context.Context, what string, id uint64, counts ...uint64) error {
	if _, err := t.job(ctx, id, api.Stage_STAGE_COMPLETE); err != nil {
		return err
	}
	report, err := audit.Live(ctx, t.client, id, audit.Options{})
	if err != nil {
		return err
	}
	t.Expect(report.Established && slices.Equal(report.Counts, counts), what, "%v; the full audit says %s %v", report.Counts, report.Verdict, report.Findings)
	return nil
}

// ownDealing is a dealing with a true proof, whose secret its maker knows, in a member's name.
func (t *town) ownDealing(ctx context.Context, job *api.Job, member int, key ed25519.PrivateKey) (*rulespb.Write, []byte, error) {
	network, err := records.NewNetwork(t.Genesis)
	if err != nil {
		return nil, nil, err
	}
	var keys []*bfv.OperatorKey
	for _, m := range job.Drawn.Committee {
		data, err := t.client.Blob(ctx, m.Key.Hash)
		key, parseErr := bfv.ParseOperatorKeyFor(bfv.V3, network.Profile, data)
		if err := errors.Join(err, parseErr); err != nil {
			return nil, nil, err
		}
		keys = append(keys, key)
	}
	crypto, err := network.Job(job)
	if err != nil {
		return nil, nil, err
	}
	dealing, err := crypto.Deal(member, keys)
	if err != nil {
		return nil, nil, err
	}
	w := t.write(job.Drawn.Committee[member-1].Operator, key, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: job.Id, Hash: hashOf(dealing)}}})
	parts, err := crypto.Params().SplitDealing(dealing)
	w.KeyPart, w.SlicesHash = parts.KeyPart, hashOf(records.SliceHashes(parts.Slices))
	return w, dealing, err
}

func (t *town) forgeDealings(ctx context.Context, id uint64, dealings *hoard) error {
	defer close(dealings.released)
	honest, dealing, err := dealings.take("a dealing")
	if err != nil {
		return err
	}
	job, err := t.job(ctx, id, api.Stage_STAGE_KEYGEN)
	if err != nil {
		return err
	}
	own, ownDealing, err1 := t.ownDealing(ctx, job, job.MemberNumber(honest.Signer), t.replicaKeys[0])
	words, err2 := t.trueWords(ctx, honest, dealing)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if err := t.expectUnsigned(ctx, "A: a dealing of the liar's, in a member's name", badSignature, own, ownDealing, job, words); err != nil {
		return err
	}
	params, err := records.Params(t.long.Crypto().Job.Params().Profile, job.Spec())
	parts, splitErr := params.SplitDealing(dealing)
	if err := errors.Join(err, splitErr); err != nil {
		return err
	}
	honest.KeyPart, honest.SlicesHash = parts.KeyPart, hashOf(records.SliceHashes(parts.Slices))
	truePiece := t.pieceOf(honest, job)
	if err := t.swapParts(ctx, "key part", job, honest, dealing, truePiece, own.KeyPart, truePiece.SlicesHash); err != nil {
		return err
	}
	return t.swapParts(ctx, "slices", job, honest, dealing, truePiece, truePiece.KeyPart, own.SlicesHash)
}

// swapParts commits a true dealing with other parts: under a statement that fits them, under the true one, and as replicas attested it before edition 5.
func (t *town) swapParts(ctx context.Context, what string, job *api.Job, honest *rulespb.Write, dealing []byte, truePiece *api.Work_Piece, keyPart, slicesHash []byte) error {
	words, err := t.trueWords(ctx, honest, dealing) // they are good for only so long
	swapped := proto.CloneOf(honest)
	swapped.KeyPart, swapped.SlicesHash = keyPart, slicesHash
	if err := errors.Join(err, t.attest(swapped, job, t.Genesis.Attesters())); err != nil {
		return err
	}
	restated, hidden := t.pieceOf(swapped, job), proto.CloneOf(truePiece)
	hidden.KeyPart, hidden.SlicesHash = keyPart, slicesHash
	// The first two have all their signatures. The third's refusal shows that they have been applied.
	t.expectRefused(ctx, "a true dealing with the liar's "+what, badCertificate, encode(t.carried(hidden, t.wordsOf(t.liarKeys(), hidden), words)),
		encode(command(swapped)), encode(t.carried(restated, t.wordsOf(t.liarKeys(), restated), words)))
	after, err := t.job(ctx, job.Id, api.Stage_STAGE_KEYGEN)
	t.Expect(len(after.GetDealings()) == 0, "  the same under the true statement, or attested by k", "the poll has %d dealings", len(after.GetDealings()))
	return err
}

// forgeTotals offers a thousand votes in place of a poll's total, while its shares are kept back.
func (t *town) forgeTotals(ctx context.Context, poll *voting.Poll) error {
	job, err := t.job(ctx, poll.Job.Id, api.Stage_STAGE_DECRYPTING)
	if err != nil {
		return err
	}
	stuffed, err := impostor.FalseTotal(poll.Crypto(), job)
	if err != nil {
		return err
	}
	signed := func(job *api.Job, keys []ed25519.PrivateKey, data []byte) []byte {
		total := &rulespb.Total{Total: data}
		for i, key := range keys {
			word := t.signer(key).Total(uint32(i+1), poll.Crypto().Job.Params(), job, stuffed)
			total.Summed, total.Signatures = word.Summed, append(total.Signatures, word.Signature)
		}
		return encode(&rulespb.Command{Kind: &rulespb.Command_Total{Total: total}})
	}
	t.expectRefused(ctx, "a total that only the liars' boxes have signed", badCertificate, signed(job, t.liarKeys(), stuffed.Bytes()))
	t.expectRefused(ctx, "  the same, in honest boxes' names", badCertificate, signed(job, t.borrowedKeys(t.Signers), stuffed.Bytes()))
	t.expectRefused(ctx, "a total of an open poll, signed by Q boxes", api.Reason_REASON_TOO_EARLY, signed(t.long.Job, t.quorumKeys(), stuffed.Bytes()))
	// The first of these has all its signatures. The second's refusal shows that it has been applied.
	t.expectRefused(ctx, "Q boxes' signatures, with another total", badCertificate, signed(job, t.quorumKeys(), stuffed.Bytes()), signed(job, t.quorumKeys(), stuffed.Bytes()[1:]))
	after, err := t.job(ctx, job.Id, api.Stage_STAGE_DECRYPTING)
	t.Expect(proto.Equal(after.GetClosed(), job.Closed), "a second total, signed by Q boxes", "the poll had %.4x, and has %.4x", job.Closed.GetTotalDigest(), after.GetClosed().GetTotalDigest())
	return err
}

// forgeShare has a member sign another value, with the proof and the boxes' words of its true one.
func (t *town) forgeShare(ctx context.Context, id uint64, shares *hoard) error {
	defer close(shares.released)
	honest, proof, err := shares.take("a share")
	if err != nil {
		return err
	}
	job, err := t.job(ctx, id, api.Stage_STAGE_DECRYPTING)
	if err != nil {
		return err
	}
	words, err := t.trueWords(ctx, honest, proof)
	if err != nil {
		return err
	}
	honest.Write.GetGiveShare().Value[0] ^= 1
	swapped := t.signedBy(t.keys[string(honest.Signer)], honest.Write)
	return t.expectUnsigned(ctx, "a share's value is swapped, with its member's help", api.Reason_REASON_BAD_PROOF, swapped, proof, job, words)
}

// dealTheKey is the control of the forged dealings: Q boxes can swap a key part.
func (t *town) dealTheKey(ctx context.Context) error {
	dealings := newHoard(func(w *api.Write) bool { return w.GetDeal() != nil })
	t.switchboard.herd(devnet.Operator)
	defer t.keepBack(dealings)()
	id, err := t.request(ctx, longPoll)
	if err != nil {
		return err
	}
	honest, _, err := dealings.take("a dealing")
	if err != nil {
		return err
	}
	job, err := t.job(ctx, id, api.Stage_STAGE_KEYGEN)
	if err != nil {
		return err
	}
	honest.KeyPart, honest.SlicesHash = make([]byte, t.long.Crypto().Job.Params().Profile.KeySize()), hashOf(nil)
	piece := t.pieceOf(honest, job)
	t.expectTaken(ctx, "a swapped key part, signed for by Q boxes", t.carried(piece, t.wordsOf(t.quorumKeys(), piece)), func() (bool, error) {
		job, err := t.job(ctx, id, api.Stage_STAGE_KEYGEN)
		return len(job.GetDealings()) > 0, err
	})
	return nil
}
