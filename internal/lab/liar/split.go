package liar

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
)

const cosignTopic = "cosign"

// A split gives the victim another entry than the rest, and has the liars sign whatever it signs.
type split struct {
	*town
	format         *checkpoint.Format
	forAll, forOne []byte

	swapped atomic.Bool
	// withheld keeps the liars' signatures from the rest. The victim stops serving once it sees their checkpoint.
	withheld atomic.Bool
	// backed lets the victim have them. The rest stop signing and serving once they see its checkpoint.
	backed atomic.Bool
	// latest is the victim's last head, with its signature and the liars'.
	latest atomic.Pointer[checkpoint.Checkpoint]
}

func (s *split) pass(l link, m message) bool {
	if l.peer != s.victim().Index {
		return !l.outward || !s.withheld.Load() || m.control.GetNote().GetTopic() != cosignTopic
	}
	for _, entry := range m.raft.GetEntries() {
		if bytes.Equal(commandOf(entry), s.forAll) {
			entry.Data = slices.Concat(entry.Data[:entryCommand], s.forOne)
			s.swapped.Store(true)
		}
	}
	note := m.control.GetNote()
	if note.GetTopic() != cosignTopic {
		return true
	}
	if !s.swapped.Load() {
		return !l.outward || !s.withheld.Load() // a victim that lags must not see the liars' checkpoint either
	}
	signed, err := cosign.Decode(note.Data, s.Replicas)
	if !l.outward && l.liar == 0 && err == nil && len(signed.Signatures) > 0 {
		s.signToo(signed.Signatures[len(signed.Signatures)-1])
	}
	return false
}

func (s *split) signToo(own cosign.Signature) {
	gathered := &checkpoint.Checkpoint{Head: own.Head, Signatures: make([][]byte, s.Replicas)}
	gathered.Signatures[s.victim().Index] = own.Bytes
	for i, key := range s.liarKeys() {
		_, sign, _ := s.format.Signer(key) // it is a replica's
		gathered.Signatures[i] = sign(own.Head)
		if !s.backed.Load() {
			continue
		}
		reply := cosign.Message{Signatures: []cosign.Signature{{Head: own.Head, Bytes: gathered.Signatures[i]}}}
		note := &peerpb.Control_Note{Note: &peerpb.Note{Topic: cosignTopic, Data: reply.Encode()}}
		s.masks[i].toPeer[s.victim().Index].Load().send(message{control: &peerpb.Control{Kind: note}}) // it signs again at the next tick
	}
	s.latest.Store(gathered)
}

// splitHistories has one honest replica count a ballot in a poll that the others
// see cancelled. That gets a receipt only where the liars are enough to fork.
func (t *town) splitHistories(ctx context.Context) error {
	id, err := t.request(ctx, longPoll)
	if err != nil {
		return err
	}
	poll, err := voting.New(t.client).Open(ctx, id)
	if err != nil {
		return err
	}
	bundle, err1 := t.stuffing(poll, t.quorumKeys())
	format, err2 := checkpoint.NewFormat(t.network, t.Genesis.Roster())
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	cancel := t.signedBy(t.Treasury, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}})
	s := &split{town: t, format: format, forAll: encode(command(cancel)), forOne: encode(bundle)}

	// Any other node that saw both histories would stop, and the acts that follow need them.
	t.switchboard.herd(devnet.Operator, devnet.Gateway)
	defer tell(&t.lies.toPeers, s.pass)()
	defer t.victim().Kill()
	if err := s.diverge(ctx, id); err != nil {
		return err
	}
	if t.canFork() {
		return s.expectNamed(ctx, id)
	}
	s.expectNoReceipt(ctx, id)
	return nil
}

// diverge returns once the victim has signed a log with the ballot, and the others have cancelled its poll.
func (s *split) diverge(ctx context.Context, id uint64) error {
	s.proposals.Lock()
	defer s.proposals.Unlock()
	before, err := s.copyLog(ctx)
	if err != nil {
		return err
	}
	s.withheld.Store(true)
	s.backed.Store(!s.canFork())
	return s.slipIn(ctx, func() (bool, error) {
		job, err := s.job(ctx, id, api.Stage_STAGE_VOTING)
		latest := s.latest.Load()
		return job.GetStage().Final() && latest != nil && latest.Head.N > int64(len(before.events)), err
	}, s.forAll)
}

func (s *split) receipt(ctx context.Context, id uint64) (*api.Receipt, error) {
	response, err := s.ledger.GetReceipt(hedge.Pin(ctx, s.victim().Index), &api.GetReceiptRequest{Job: id, Serial: freeSerial})
	return response.GetReceipt(), err
}

func (s *split) expectNoReceipt(ctx context.Context, id uint64) {
	const what = "split histories: the lesser gets no checkpoint"
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	counted, err := s.ledger.GetJob(hedge.Pin(ctx, s.victim().Index), &api.GetJobRequest{Id: id, AtLeast: api.Stage_STAGE_VOTING})
	receipt, _ := s.receipt(ctx, id)
	_, refusal := s.format.Open(s.format.Encode(*s.latest.Load()))
	ballots := counted.GetJob().GetTurnout().GetBallots()
	s.Expect(err == nil && ballots == 1 && receipt == nil && errors.Is(refusal, checkpoint.ErrUnderSigned), what,
		"one replica counted %d ballot, and gave a receipt: %v; %v", ballots, receipt != nil, refusal)
}

// fork gives the victim a checkpoint, but only once the liar has one in which the poll is cancelled.
func (s *split) fork(ctx context.Context, id uint64) error {
	cancelled, err := s.job(ctx, id, api.Stage_STAGE_FAILED)
	if err != nil {
		return err
	}
	defer s.backed.Store(true)
	return until(ctx, "the cancellation is cosigned", func() (bool, error) {
		page, err := s.ledger.GetLeaves(hedge.Pin(ctx, 0), &api.GetLeavesRequest{From: slices.Max(cancelled.Leaves), Limit: 1})
		return len(page.GetProof().GetLeaves()) > 0, err
	})
}

func (s *split) expectNamed(ctx context.Context, id uint64) error {
	if err := s.fork(ctx, id); err != nil {
		return err
	}
	var receipt *api.Receipt
	err := until(ctx, "the victim gives a receipt", func() (_ bool, err error) {
		receipt, err = s.receipt(ctx, id)
		return true, err
	})
	if err != nil {
		return err
	}
	s.withheld.Store(false)
	_, err = voting.CheckReceipt(s.Genesis, proto.CloneOf(receipt))
	s.Expect(err == nil, "split histories: one liar can fork a bare majority", "a ballot that is not counted has a receipt; its error: %v", err)

	auditor, err := s.newClient(ctx, s.GatewayURLs()...)
	if err != nil {
		return err
	}
	report, err := audit.Live(ctx, auditor, id, audit.Options{Receipt: receipt, Timeout: 10 * time.Second})
	if err != nil {
		return err
	}
	// Checkpoints of one size show the fork by themselves. Otherwise the receipt does.
	named := slices.ContainsFunc(report.Findings, func(f audit.Finding) bool {
		return strings.HasSuffix(f.Detail, "both are signed by replica 1") || strings.HasSuffix(f.Detail, "both histories are signed by replica 1")
	})
	s.Expect(report.Verdict == audit.Faulty && named, "  the audit, given that receipt, names the liar", "%v", report.Findings)
	return nil
}
