package verifiertest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The poll has what version 3 adds to questions, and uses two of three breakdowns, out of order.
func TestARealPollOfVersion3(t *testing.T) {
	needNode(t)
	ctx := t.Context()
	s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir()}
	s.Network = devnettest.Start(t, devnet.Config{Binary: s.binary, Profile: "standard", Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(3)})
	c := must(client.New(client.Config{Genesis: s.Genesis, Gateways: s.GatewayURLs()}))
	defer c.Close()

	three := []string{"A", "B", "C"}
	id := must(organising.New(c).Request(ctx, s.Treasury, &api.JobSpec{
		Questions: []*api.Question{
			{Kind: api.Question_KIND_MOTION, Options: three, Min: 1, Max: 1, Majority: &api.Question_Majority{Numerator: 2, Denominator: 3}},
			{Options: three, Max: 2, Optional: true, Costs: []uint64{5, 7, 9}, MaxCost: 14, Categories: []*api.Question_Category{{Options: []uint32{0, 1}, Max: 1}}},
			{Options: three, Max: 3, Costs: []uint64{5, 7, 9}, Funds: 12},
			{Kind: api.Question_KIND_BORDA, Options: three, Min: 1, Points: []uint32{5, 2}, Seats: 2},
		},
		Breakdowns:     []*api.Breakdown{{Name: "Site", Groups: three}, {Name: "Unused", Groups: three[:2]}, {Name: "Age", Groups: three[:2]}},
		UsedBreakdowns: []uint32{2, 0}, GroupMinimum: 2, CellMinimum: 2,
		Version: 3, Committee: 3, Threshold: 2, Fee: 1001,
		Registrar: keyfile.Public(s.Treasury), MaxVoters: 5, MaxWeight: 1 << 40, MinBallots: 2,
		ClosesMs: time.Now().Add(time.Hour).UnixMilli(), KeygenWindowMs: 120_000, DecryptWindowMs: 120_000,
	}))
	poll := must(voting.New(c).Open(ctx, id))
	job := must(c.Job(ctx, id))
	answers := [][]voting.Answer{{{0}, {0, 2}, {0, 1, 2}, {2, 1, -1}}, {{2}, {}, {}, {-1, -1, 1}}}
	for serial, cell := range []uint32{0, 4, 6, 9, 11} {
		pass := organising.New(c).PassFor(s.Treasury, job, organising.Voter{Serial: uint32(serial), Group: cell, Weight: 1 << (9 * serial)})
		receipt := must(voting.New(c).Cast(ctx, must(poll.Make(pass, answers[serial%2])).Data))
		must(0, os.WriteFile(filepath.Join(s.dir, "receipt.json"), must(api.ToJSON(receipt, "")), 0o600))
	}
	must(0, organising.New(c).Move(ctx, s.Treasury, job, time.Now().Add(15*time.Second)))
	s.succeed(s.binary, "poll", "watch", "1")

	s.succeed(s.binary, "export", "1", "--output", "1.zip")
	s.compare(0, "1.zip", "--receipt", "receipt.json")
	s.compare(0, "1", "--quick")
	s.repack("1.zip", "dropped.zip", "/1-0.ballot")
	s.compare(6, "dropped.zip")
	s.checkThroughALiar()
}
