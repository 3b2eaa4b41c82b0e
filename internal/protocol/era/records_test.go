package era_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// lose logs a loss that keeps the roster, signed by the first three keepers.
func lose(g *genesis.Genesis, timeMs int64, log *checkpointtest.Log) (*genesis.Genesis, *api.LogProof) {
	return eratest.Begin(g, log, eratest.Signed(g.Loss(timeMs, g.Roster(), g.Settings, uint64(log.Head().N), log.Head().Hash), 0, 1, 2))
}

// wantRestored does what a replica does with its file, and it does not start if a record fails.
func wantRestored(t *testing.T, g *genesis.Genesis, chain *era.Chain) {
	t.Helper()
	if restored := follower(t, g, chain.Records()...); restored.Present().ID != chain.Present().ID || len(restored.All()) != len(chain.All()) {
		t.Errorf("its records give %d eras of %d, and lead to that of %d", len(restored.All()), len(chain.All()), restored.Present().TimeMs())
	}
}

func TestRecordsRestoreTwoChartersThatWereNeverCosigned(t *testing.T) {
	g, log := founded(), logOf(5)
	first, _ := lose(g, 10, log)
	second, _ := lose(first, 20, log)
	_, record := lose(second, 30, log)
	wantRestored(t, g, follower(t, g, record, log.Prove(record.Checkpoint, 6), log.Prove(record.Checkpoint, 5)))
}

func TestRecordsRestoreALinkThatALaterLossTookAway(t *testing.T) {
	g, log := founded(), logOf(5)
	first, _ := lose(g, 10, log)
	_, second := lose(first, 20, log)
	_, third := lose(g, 30, logOf(5))
	wantRestored(t, g, follower(t, g, second, log.Prove(second.Checkpoint, 5), third))
}

func TestRecordsRestoreAnyNumberOfEras(t *testing.T) {
	g, log := founded(), logOf(5)
	chain := follower(t, g)
	for timeMs := range int64(257) {
		_, record := lose(chain.Present().Network, timeMs+1, log)
		if _, err := chain.Take(record); err != nil {
			t.Fatal(err)
		}
	}
	wantRestored(t, g, chain)
}

func TestPastKeepersCannotCrowdOutAMissingLink(t *testing.T) {
	g, log := founded(), logOf(5)
	first, _ := lose(g, 10, log)
	_, record := eratest.Begin(first, log, eratest.Signed(loss(g, 20, log, 4, 5, 6, 7), 0, 1, 2))
	chain := follower(t, g, record)
	for i := range int64(70) {
		_, stolen := lose(g, 100+i, logOf(3))
		_, _ = chain.Take(stolen) // the last few are refused
	}
	_, err := chain.Take(log.Prove(record.Checkpoint, 5))
	if _, gap := chain.Lineage(chain.Present()); err != nil || gap != nil || len(chain.All()) != 3+64 {
		t.Errorf("the link gives %v, and the lineage %v, with %d eras known", err, gap, len(chain.All()))
	}
}
