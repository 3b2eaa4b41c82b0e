package sim

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// These are the kinds of schedule that sweeps still fail. Most have several seeds, since a change to a core can make one play out otherwise.

// Each poll closes under 3 s after its draw, and some members watch a replica that is silent.
func TestBugMembersWhoWatchASilentReplicaMissAShortKeyWindow(t *testing.T) {
	if bugtest.Open(t, `failed as KeyGenTimeout, though \d members were live`) {
		return
	}
	playSeeds(t, DrawHarsh, 44000355, 44036927)
}

// The same, but the replica only lags, and so can send them on.
func TestMembersWhoWatchALaggingReplicaMeetAShortKeyWindow(t *testing.T) {
	playSeeds(t, DrawHarsh, 44064208)
}

func TestBugALiarBesideAnotherReplicasFaultHoldsWorkUp(t *testing.T) {
	if bugtest.Open(t, `owed a receipt and never acknowledged|failed as DecryptionTimeout, though|could not be requested|; its deadline was`) {
		return
	}
	playSeeds(t, DrawHarsh, 44001725, 44021756, 44061350, 44064393, 44074094, 44079317)
}

// The only gateway has room for six ballots. The second shard fails W after the first.
func TestADeadShardsBallotsLeaveASmallGatewayRoom(t *testing.T) {
	playSeeds(t, DrawHarsh, 44077101)
}
