package sim

import (
	"testing"
)

func playSeeds(t *testing.T, draw func(uint64) *Schedule, seeds ...uint64) {
	for _, seed := range seeds {
		if found := Run(draw(seed), nil).Violations; len(found) > 0 {
			t.Errorf("seed %d: %v", seed, found)
		}
	}
}

// In each seed one replica of three refuses falsely, and another is out about the close.
func TestALiarAndAnAbsentReplicaHoldNoSealForARefusedBallot(t *testing.T) {
	playSeeds(t, Draw, 41029599, 41040796, 41081105)
}

// Each poll closes 3 s after its request, and its leader stops applying as that comes.
func TestALaggingLeaderLeavesAShortPollItsDraw(t *testing.T) {
	playSeeds(t, DrawHarsh, 42014980, 42042642)
}

func TestAnOutageBeforeAGatewaysFirstBeatDoesNotNameIt(t *testing.T) {
	playSeeds(t, DrawHarsh, 42010089, 42052642)
}

// A lone replica lags as it restarts.
func TestALoneReplicaThatLagsAsItRestartsNamesNoGateway(t *testing.T) {
	playSeeds(t, DrawHarsh, 42010552)
}

// The only gateway has room for three or six ballots. One replica lies, and others hang.
func TestBundlesPassByALeaderThatLies(t *testing.T) {
	playSeeds(t, Draw, 43019110)
	playSeeds(t, DrawHarsh, 44070226, 44035092, 44099615)
}

func TestRefusedBallotsLeaveALoneGatewaysQueuePastALiar(t *testing.T) {
	playSeeds(t, DrawHarsh, 44025467, 44026070, 44068326, 44073402)
}
