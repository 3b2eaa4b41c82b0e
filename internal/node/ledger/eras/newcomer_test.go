package eras

import (
	"errors"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
)

func TestPastKeepersCannotLeadANewcomerAstray(t *testing.T) {
	g, _, falseLoss := newLoss()
	signed := eratest.Signed(g.Handover(500, eratest.Roster(2, 2, 2, 3, 4), g.Settings, 0), 0, 1)
	next, agreed := eratest.Begin(g, new(checkpointtest.Log), signed)
	book, err := Open(g, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if passage, err := book.TakeAfter([]*api.LogProof{agreed}, []*api.LogProof{falseLoss}); err != nil || passage.To.ID != next.EraID() {
		t.Errorf("it was led to the era of %d (%v)", passage.To.TimeMs(), err)
	}
}

func TestTheFloorTakesTheChartersEntryIfThatIsKnown(t *testing.T) {
	g, _, _ := newLoss()
	_, record := eratest.Begin(g, new(checkpointtest.Log), eratest.Signed(g.Handover(500, g.Roster(), g.Settings, 0), 0, 1))
	for known, want := range map[uint64]uint64{0: 20, 17: 17, 23: 23} {
		dir := t.TempDir()
		book, err := Open(g, dir)
		if err := errors.Join(err, floor.Replace(dir, floor.Contents{Entry: 20})); err != nil {
			t.Fatal(err)
		}
		passage, _ := book.Take(record)
		passage.Entry = known
		if err := book.Enter(passage); err != nil {
			t.Fatal(err)
		}
		if found, err := floor.ReadAll(dir); err != nil || found.Entry != want {
			t.Errorf("given entry %d, the floor has %d (%v)", known, found.Entry, err)
		}
	}
}
