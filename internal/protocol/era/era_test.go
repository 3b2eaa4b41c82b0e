package era_test

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// founded has keepers 0 to 3, of whom three must sign.
func founded() *genesis.Genesis {
	g := genesis.New("eras", "toy")
	checkpointtest.Enrol(g, 3, 4)
	beacontest.Enrol(g, 0)
	return g
}

func grown(log *checkpointtest.Log, size int64) *checkpointtest.Log {
	for n := log.Head().N; n < size; n++ {
		log.Append(fmt.Append(nil, n))
	}
	return log
}

func logOf(size int64) *checkpointtest.Log { return grown(new(checkpointtest.Log), size) }

func handover(g *genesis.Genesis, timeMs int64, people ...int) *api.Charter {
	return g.Handover(timeMs, eratest.Roster(byte(timeMs), 3, people...), g.Settings, 0)
}

func loss(g *genesis.Genesis, timeMs int64, log *checkpointtest.Log, people ...int) *api.Charter {
	return g.Loss(timeMs, eratest.Roster(byte(timeMs), 3, people...), g.Settings, uint64(log.Head().N), log.Head().Hash)
}

func follower(t *testing.T, g *genesis.Genesis, records ...*api.LogProof) *era.Chain {
	t.Helper()
	chain, err := era.NewChain(g)
	if err == nil {
		_, err = chain.Take(records...)
	}
	if err != nil {
		t.Fatal(err)
	}
	return chain
}

func TestAnEraKeepsTheNetworksIDAndTakesNoOtherErasCheckpoint(t *testing.T) {
	g, log := founded(), logOf(5)
	same := g.Loss(10, g.Roster(), g.Settings, 5, log.Head().Hash)
	next, record := eratest.Begin(g, log, eratest.Signed(same, 0, 1, 2))
	if next.ID() != g.ID() || string(next.Marshal()) != string(g.Marshal()) || next.EraID() == g.EraID() {
		t.Fatal("an era must have the network's id and file, and an id of its own")
	}
	chain, old := follower(t, g, record), eratest.Checkpoint(g, grown(log, 50))
	if _, err := chain.Present().Format.Open(old); !errors.Is(err, checkpoint.ErrForeign) {
		t.Errorf("a checkpoint of the lost era, by the same keys, gives %v", err)
	}
	if signedIn, err := chain.Of(old); err != nil || signedIn.ID != g.ID() {
		t.Errorf("the old checkpoint's era is %v, %v", signedIn, err)
	}
	if _, err := follower(t, g).Of(record.Checkpoint); !errors.Is(err, era.ErrUnknown) {
		t.Errorf("without the record, the new era's checkpoint gives %v", err)
	}
}

func TestFalseRecordsMoveNobody(t *testing.T) {
	g := founded()
	made := func(signed *api.Era, spoil func(next *genesis.Genesis, log *checkpointtest.Log, record *api.LogProof)) *api.LogProof {
		log := logOf(5)
		next, record := eratest.Begin(g, log, signed)
		if spoil != nil {
			spoil(next, log, record)
		}
		return record
	}
	passing, losing := handover(g, 10, 0, 1, 2, 4), loss(g, 10, logOf(5), 4, 5, 6, 7)
	forged, twice := eratest.Signed(passing, 0, 1, 2), eratest.Signed(passing, 0, 1)
	forged.Signatures[1].Signature[0] ^= 1
	twice.Signatures = append(twice.Signatures, twice.Signatures[1])
	for name, record := range map[string]*api.LogProof{
		"nothing":                nil,
		"no charter":             logOf(5).Prove(eratest.Checkpoint(g, logOf(5)), 1),
		"too few keepers":        made(eratest.Signed(passing, 0, 1, 4), nil),
		"one keeper twice":       made(twice, nil),
		"a forged signature":     made(forged, nil),
		"only the new keepers":   made(eratest.Signed(losing, 4, 5, 6, 7), nil),
		"a loss at another size": made(eratest.Signed(loss(g, 10, logOf(4), 0, 1, 2, 3), 0, 1, 2), nil),
		"a handover that only its newcomers cosigned": made(eratest.Signed(passing, 0, 1, 2), func(next *genesis.Genesis, log *checkpointtest.Log, r *api.LogProof) {
			r.Checkpoint = eratest.Checkpoint(next, log)
		}),
		"a loss that the old era cosigned": made(eratest.Signed(losing, 0, 1, 2), func(_ *genesis.Genesis, log *checkpointtest.Log, r *api.LogProof) {
			r.Checkpoint = eratest.Checkpoint(g, log)
		}),
		"a charter that was never logged": made(eratest.Signed(passing, 0, 1, 2), func(_ *genesis.Genesis, _ *checkpointtest.Log, r *api.LogProof) {
			r.Checkpoint = eratest.Checkpoint(g, logOf(6))
		}),
	} {
		chain := follower(t, g)
		if moved, err := chain.Take(record); moved || !errors.Is(err, era.ErrBadRecord) || len(chain.Records()) > 0 {
			t.Errorf("%s: moved %v, with %v", name, moved, err)
		}
	}
}

func TestPastKeepersCannotLeadAFollowerAstray(t *testing.T) {
	g, log := founded(), logOf(5)
	second, first := eratest.Begin(g, log, eratest.Signed(handover(g, 10, 4, 1, 2, 3), 0, 1, 2))
	third, next := eratest.Begin(second, log, eratest.Signed(handover(g, 20, 4, 5, 2, 3), 4, 1, 2))
	for _, timeMs := range []int64{5, 99} {
		other := logOf(3)
		_, stolen := eratest.Begin(g, other, eratest.Signed(loss(g, timeMs, other, 8, 9, 10, 11), 0, 1, 2))
		chain := follower(t, g, first, next, stolen)
		if chain.Present().ID != third.EraID() || follower(t, g, chain.Records()...).Present().ID != third.EraID() {
			t.Errorf("a charter dated %d, by keepers who have left, moved a follower, or one who took its records", timeMs)
		}
	}
	if moved, err := follower(t, g).Take(next); moved || err == nil {
		t.Error("a handover was taken without the one before it")
	}
}

func TestTheLaterOfTwoLossesFromOneCopyWins(t *testing.T) {
	g, a, b := founded(), logOf(5), logOf(5)
	_, earlier := eratest.Begin(g, a, eratest.Signed(loss(g, 10, a, 0, 1, 2, 3), 0, 1, 2))
	want, later := eratest.Begin(g, b, eratest.Signed(loss(g, 20, b, 0, 1, 2, 3), 1, 2, 3))
	for _, records := range [][]*api.LogProof{{earlier, later}, {later, earlier}} {
		chain := follower(t, g, records...)
		lineage, err := chain.Lineage(chain.Present())
		abandoned, _ := chain.Of(earlier.Checkpoint)
		if err != nil || chain.Present().ID != want.EraID() || len(lineage) != 2 || !lineage.MayHaveLost(abandoned) {
			t.Errorf("the follower is at %d, with %d eras and %v", chain.Present().TimeMs(), len(lineage), err)
		}
	}
}

func TestALineageLeavesOutTheErasThatALossTookAway(t *testing.T) {
	g, log, copied := founded(), logOf(5), logOf(5)
	passing := eratest.Signed(handover(g, 10, 4, 1, 2, 3), 0, 1, 2)
	second, kept := eratest.Begin(g, log, passing)
	eratest.Begin(g, copied, passing)
	_, taken := eratest.Begin(second, grown(log, 20), eratest.Signed(handover(g, 20, 4, 5, 2, 3), 4, 1, 2))
	losing := eratest.Signed(loss(g, 30, grown(copied, 10), 4, 5, 2, 3), 4, 5, 3)
	losing.Jobs = 7
	last, reset := eratest.Begin(second, copied, losing)

	chain := follower(t, g, kept, taken, reset)
	lineage, err := chain.Lineage(chain.Present())
	if err != nil {
		t.Fatal(err)
	}
	for leaf, want := range map[uint64]*genesis.Genesis{0: g, 5: g, 6: second, 9: second, 10: last, 25: last} {
		if got := lineage.At(leaf); got.ID != want.EraID() {
			t.Errorf("leaf %d is in the era of %d", leaf, got.TimeMs())
		}
	}
	for number, lost := range map[uint64]bool{7: false, 8: true, 30: true, 31: false} {
		if (lineage.LostAt(number) != nil) != lost {
			t.Errorf("poll %d is lost: want %v", number, lost)
		}
	}
	if lineage.LossMs() != 30 || !lineage.MayHaveLost(lineage[1]) || lineage.MayHaveLost(lineage[0]) || lineage[1:].MayHaveLost(lineage[2]) {
		t.Error("only what was signed before the loss can have been lost")
	}
}

func TestALaterCheckpointProvesACharterThatWasNeverCosigned(t *testing.T) {
	g, log := founded(), logOf(5)
	abandoned, _ := eratest.Begin(g, log, eratest.Signed(loss(g, 10, log, 0, 1, 2, 3), 0, 1, 2))
	_, record := eratest.Begin(abandoned, log, eratest.Signed(loss(g, 20, log, 0, 1, 2, 3), 0, 1, 2))
	chain := follower(t, g, record)
	if _, err := chain.Lineage(chain.Present()); !errors.Is(err, era.ErrUnknown) {
		t.Fatalf("a lineage with a gap gives %v", err)
	}
	if moved, err := chain.Take(log.Prove(record.Checkpoint, 5)); moved || err != nil {
		t.Fatalf("the missing link moved the follower (%v), or gave %v", moved, err)
	}
	restored := follower(t, g, chain.Records()...)
	if lineage, err := restored.Lineage(restored.Present()); err != nil || lineage.At(5).ID != abandoned.EraID() {
		t.Errorf("the lineage is %v, %v", lineage, err)
	}
}

func FuzzTake(f *testing.F) {
	g, log := founded(), logOf(5)
	next, record := eratest.Begin(g, log, eratest.Signed(handover(g, 10, 4, 1, 2, 3), 0, 1, 2))
	seed, _ := proto.Marshal(record)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		record, chain := new(api.LogProof), follower(t, g)
		_ = proto.Unmarshal(data, record) // a part of a record is as good
		if moved, _ := chain.Take(record); moved && chain.Present().ID != next.EraID() {
			t.Fatal("a follower entered an era that no keeper signed")
		}
	})
}
