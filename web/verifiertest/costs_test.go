package verifiertest

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Each prover leaves nothing unspent, everything, and amounts on both sides of the slack's top bit.
func TestBothProversAndVerifiersTakeLargeCosts(t *testing.T) {
	needNode(t)
	ctx := t.Context()
	s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir()}
	s.Network = devnettest.Start(t, devnet.Config{Binary: s.binary, Profile: "standard", Gateways: 2, Stakes: devnet.EqualStakes(3)})
	c := must(client.New(client.Config{Genesis: s.Genesis, Gateways: s.GatewayURLs()}))
	defer c.Close()

	const limit = 100_000_000_001
	answers := []voting.Answer{{0, 1}, {}, {2}, {1, 2}, {3}, {1, 2, 3}}
	voters, closes := uint32(2*len(answers)), time.Now().Add(time.Hour).UnixMilli()
	id := must(organising.New(c).Request(ctx, s.Treasury, &api.JobSpec{
		Questions: []*api.Question{{
			Options: []string{"A", "B", "C", "D"}, Max: 4, MaxCost: limit, Costs: []uint64{limit - 1, 1, limit - 1<<36, 1<<32 - 1},
			Categories: []*api.Question_Category{{Options: []uint32{1, 3}, MaxCost: 1 << 32}},
		}},
		Version: 3, Committee: 3, Threshold: 2, Fee: 1001, Registrar: keyfile.Public(s.Treasury), MaxVoters: voters, MaxWeight: uint64(voters), MinBallots: 2,
		ClosesMs: closes, KeygenWindowMs: 120_000, DecryptWindowMs: 120_000,
	}))
	poll, job := must(voting.New(c).Open(ctx, id)), must(c.Job(ctx, id))
	var votes []map[string]any
	for i, answer := range answers {
		pass := organising.New(c).PassFor(s.Treasury, job, organising.Voter{Serial: uint32(2 * i), Weight: 1})
		if _, err := poll.Make(pass, []voting.Answer{{0, 3}}); err == nil {
			t.Fatal("a ballot was made that spends too much")
		}
		must(voting.New(c).Cast(ctx, must(poll.Make(pass, []voting.Answer{answer})).Data))
		pass = organising.New(c).PassFor(s.Treasury, job, organising.Voter{Serial: uint32(2*i + 1), Weight: 1})
		votes = append(votes, map[string]any{"pass": pass.Text(), "answers": []voting.Answer{answer}})
	}
	setup := map[string]any{"gateways": s.GatewayURLs(), "genesis": string(s.Genesis.Marshal()), "castByMs": closes, "votes": votes}
	s.succeed("node", must(filepath.Abs("vote.js")), string(must(json.Marshal(setup))))
	must(0, organising.New(c).Move(ctx, s.Treasury, job, time.Now().Add(15*time.Second)))
	s.succeed(s.binary, "poll", "watch", "1")
	if counts := must(observing.New(c).Result(ctx, id)).Counts; !slices.Equal(counts, []uint64{2, 6, 6, 4}) {
		t.Errorf("the counts are %v", counts)
	}
	s.succeed(s.binary, "export", "1", "--output", "1.zip")
	s.compare(0, "1.zip")
}
