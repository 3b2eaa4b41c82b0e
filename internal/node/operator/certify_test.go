package operator_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
)

func TestCertify(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 3)
	p := n.open(2, 2, time.Hour, patience)
	member := p.ready(p.members[0])
	var good [][]byte
	var verified []*ballot.Ballot
	for serial := range uint32(ballot.MaxBatch) {
		good = append(good, p.ballot(serial))
		v, err := p.Crypto().Verify(good[serial])
		n.check(err)
		verified = append(verified, v)
	}

	batch, _, err := p.Crypto().NewBatch(verified)
	n.check(err)
	batch.PiecesRoot = pieces.Root(good, 2, 2)
	for range 2 { // the second time, from its memory of verified ballots
		signature, err := member.Certify(n.ctx, p.id, good)
		if n.check(err); !ballot.VerifyBatchSignature(ed25519.PublicKey(p.members[0].Identity), batch.ID(), signature) {
			t.Fatal("the signature is not of the batch")
		}
	}

	// These reuse serials that the member remembers as verified.
	forge := func(serial uint32) []byte {
		parts, err := ballot.Split(p.Crypto().Job.Params(), good[serial+1])
		n.check(err)
		return ballot.Seal(n.client.Issue(n.Treasury, p.id, serial, 1), parts.Ciphertext, parts.Proof)
	}
	spoiled := slices.Clone(good)
	spoiled[3], spoiled[40] = forge(3), forge(40)
	_, stranger, _ := ed25519.GenerateKey(nil)
	ineligible, _, err := p.Crypto().Make(n.client.Issue(stranger, p.id, 7, 1), []client.Answer{{0}})
	n.check(err)

	tests := map[string]struct {
		job     uint64
		ballots [][]byte
		want    api.Reason
		serials []uint32
	}{
		"probe":        {p.id, nil, 0, nil},
		"bad proofs":   {p.id, spoiled, api.Reason_REASON_BAD_PROOF, []uint32{3, 40}},
		"ineligible":   {p.id, [][]byte{good[0], ineligible}, api.Reason_REASON_INELIGIBLE, []uint32{7}},
		"cut short":    {p.id, [][]byte{good[5][:500]}, api.Reason_REASON_MALFORMED, []uint32{5}},
		"garbage":      {p.id, [][]byte{{1}}, api.Reason_REASON_MALFORMED, nil},
		"serial twice": {p.id, [][]byte{good[1], good[1]}, api.Reason_REASON_MALFORMED, nil},
		"too many":     {p.id, append(slices.Clone(good), p.ballot(100)), api.Reason_REASON_TOO_LARGE, nil},
		"no such job":  {p.id + 1, good[:1], api.Reason_REASON_NOT_FOUND, nil},
	}
	for name, test := range tests {
		signature, err := member.Certify(n.ctx, test.job, test.ballots)
		refusal, _ := errors.AsType[*api.Refusal](err)
		if refusal.GetReason() != test.want || !slices.Equal(refusal.GetSerials(), test.serials) || len(signature) > 0 {
			t.Errorf("%s: got %v naming %v, want %v naming %v", name, err, refusal.GetSerials(), test.want, test.serials)
		}
	}

	outsider := n.Operators[slices.IndexFunc(n.Operators, func(node *devnet.Node) bool { return !slices.Contains(p.members, node) })]
	if n.hub.Connected(ed25519.PublicKey(outsider.Identity)) {
		t.Error("an operator outside the committee has a stream")
	}
	n.check(n.client.Cancel(n.ctx, n.Treasury, p.id))
	n.eventually("a cancelled poll took no ballots", func() bool {
		_, err := member.Certify(n.ctx, p.id, good[:1])
		return api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND || api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE
	})
}

func TestNoSignatureWithoutADisk(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 2)
	p := n.open(2, 2, time.Hour, patience)
	folders, err := filepath.Glob(filepath.Join(p.members[0].DataDir, "pieces-*"))
	n.check(err)
	n.check(os.Mkdir(filepath.Join(folders[0], "1.pieces"), 0o700))
	_, err = p.ready(p.members[0]).Certify(n.ctx, p.id, [][]byte{p.ballot(0)})
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("a member that cannot store a batch answered %v", err)
	}
}

// A hostile gateway shuffles some voters' ballots into batch after batch. That
// must neither fill the members' disks nor cost those voters their votes.
func TestReshuffledBallotsAreBoundedAndStillCount(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 2)
	p := n.open(2, 2, time.Hour, patience)
	member := p.ready(p.members[0])
	var victims [][]byte
	for serial := range uint32(20) {
		victims = append(victims, p.ballot(serial))
	}
	for i := range uint32(piecestore.MaxShared + 1) {
		_, err := member.Certify(n.ctx, p.id, append(slices.Clone(victims), p.ballot(100+i)))
		if (err != nil) != (i == piecestore.MaxShared) {
			t.Fatalf("shuffle %d: got %v", i, err)
		}
	}
	var casts errgroup.Group
	for _, data := range victims {
		casts.Go(func() error { _, err := n.client.Cast(n.ctx, data); return err })
	}
	n.check(casts.Wait())
}
