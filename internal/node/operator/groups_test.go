package operator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A blank vote's ciphertext is the same in every group. So two histories can have
// one total and withhold different groups. Between them they would release all the
// groups but the first, which has one voter.
func TestOneTotalIsNotDecryptedForTwoSetsOfGroups(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.openInThreeGroups()
	for serial, group := range []uint32{0, 1, 1, 2, 2} {
		p.castFromSeed(group, client.Answer{1}, byte(serial))
	}
	common := n.backUpLedger()
	p.castFromSeed(2, client.Answer{}, 100)
	second := n.backUpLedger()

	p.switchHistory(common)
	p.castFromSeed(1, client.Answer{}, 100)
	n.eventually("the first history has its result", func() bool { return p.job().Stage == api.Stage_STAGE_COMPLETE })
	first := p.job().Closed

	p.switchHistory(second)
	refused := func(node *devnet.Node) bool { return n.logged(node, keyring.ErrOtherTotal.Error()) }
	n.eventually("the members have decided", func() bool { return len(p.job().Shares) > 0 || (refused(p.members[0]) && refused(p.members[1])) })
	job := p.job()
	if !bytes.Equal(job.Closed.TotalDigest, first.TotalDigest) || slices.Equal(job.Closed.Withheld, first.Withheld) {
		t.Fatalf("the attack's histories are %v and %v", first, job.Closed)
	}
	if len(job.Shares) > 0 {
		t.Errorf("one total has shares without groups %v, and without groups %v", first.Withheld, job.Closed.Withheld)
	}
}

func (n *network) openInThreeGroups() *testPoll {
	id, err := n.client.Request(n.ctx, n.Treasury, &api.JobSpec{
		Title:     "A test",
		Questions: []*api.Question{{Text: "Which?", Options: []string{"this", "that"}, Max: 1}},
		Groups:    []string{"lone", "north", "south"}, GroupMinimum: 2,
		Committee: 2, Threshold: 2, Registrar: keyfile.Public(n.Treasury), MaxVoters: 10, MaxWeight: 10, MinBallots: 1, Fee: 100,
		ClosesMs: time.Now().Add(briefly).UnixMilli(), KeygenWindowMs: briefly.Milliseconds(), DecryptWindowMs: time.Hour.Milliseconds(),
	})
	n.check(err)
	p := &testPoll{network: n, id: id}
	p.Poll, err = n.client.Open(n.ctx, id)
	n.check(err)
	for _, member := range p.job().Drawn.Committee {
		p.members = append(p.members, n.Operator(member.Operator))
	}
	return p
}

func (p *testPoll) castFromSeed(group uint32, answer client.Answer, seed byte) {
	pass, crypto := p.client.IssueInGroup(p.Treasury, p.id, p.votes, 1, group), p.Crypto()
	p.votes++
	ciphertext, proof, err := crypto.Job.EncryptVote(crypto.Key, pass.AsVoter(), []client.Answer{answer}, [bfv.SeedSize]byte{seed})
	p.check(err)
	_, err = p.client.Cast(p.ctx, ballot.Seal(pass, ciphertext, proof))
	p.check(err)
}

func (n *network) backUpLedger() string {
	backup := filepath.Join(n.t.TempDir(), "backup")
	n.restart(func(node *devnet.Node) { n.check(os.CopyFS(backup, os.DirFS(node.DataDir))) }, n.Ledgers...)
	return backup
}

// switchHistory puts the ledger back to a backup, and has everybody forget the log that they have seen.
func (p *testPoll) switchHistory(backup string) {
	others := slices.Concat(p.members, p.network.Gateways)
	for _, node := range others {
		node.Stop()
		p.check(os.RemoveAll(filepath.Join(node.KeysDir, "log-head")))
	}
	p.restart(func(node *devnet.Node) {
		p.wipe(node)
		p.check(os.CopyFS(node.DataDir, os.DirFS(backup)))
		p.check(os.Remove(filepath.Join(node.KeysDir, "floor")))
	}, p.Ledgers...)
	for _, node := range others {
		p.check(node.Start())
	}
	unaware, err := client.New(client.Config{Genesis: p.Genesis, Gateways: p.GatewayURLs()})
	p.check(err)
	p.client = unaware
	p.t.Cleanup(unaware.Close)
}
