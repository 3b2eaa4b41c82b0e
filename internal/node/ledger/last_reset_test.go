package ledger

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// The third has a keys folder from before the reset.
func TestAReplacedReplicaLearnsOfAReset(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.stopAll()
	reset := time.Now().Add(-time.Hour)
	// The later time may be a lie.
	err := errors.Join(writeNote(c.path(0, "keys"), lastResetFile, reset), writeNote(c.path(1, "keys"), lastResetFile, time.Now()))
	if err != nil {
		t.Fatal(err)
	}
	c.startAll()
	eventually(t, "it tells of the reset", func() bool {
		response, _ := c.client.GetCheckpoint(hedge.Pin(c.ctx, 2), &api.GetCheckpointRequest{ResetWithinMs: math.MaxInt64})
		return response.GetWasReset()
	})
	c.stopAll()
	var noted time.Time
	if err := readNote(c.path(2, "keys"), lastResetFile, &noted); err != nil || !noted.Equal(reset) {
		t.Errorf("it has noted %v (%v), and two have vouched only for %v", noted, err, reset)
	}
}
