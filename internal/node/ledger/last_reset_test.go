package ledger

import (
	"encoding/binary"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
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
		response, _ := c.client.GetCheckpoint(hedge.Pin(c.ctx, 2), &api.GetCheckpointRequest{ResetWithinMs: (2 * time.Hour).Milliseconds()})
		return response.GetWasReset()
	})
	c.stopAll()
	var noted time.Time
	if err := readNote(c.path(2, "keys"), lastResetFile, &noted); err != nil || !noted.Equal(reset) {
		t.Errorf("it has noted %v (%v), and two have vouched only for %v", noted, err, reset)
	}
}

// Two have keys folders from before the reset. They take the third's word that there has been one, but not for when.
func TestOneReplicaKeepsAResetFromBeingForgotten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.stopAll()
	if err := noteReset(c.path(0, "keys")); err != nil {
		t.Fatal(err)
	}
	c.startAll()
	for i := 1; i < 3; i++ {
		eventually(t, "it has noted a reset long ago", func() bool {
			var noted time.Time
			return readNote(c.path(i, "keys"), lastResetFile, &noted) == nil && noted.Equal(longAgo)
		})
		for within, want := range map[int64]bool{math.MaxInt64: true, (10 * 365 * 24 * time.Hour).Milliseconds(): false} {
			response, err := c.client.GetCheckpoint(hedge.Pin(c.ctx, i), &api.GetCheckpointRequest{ResetWithinMs: within})
			if err == nil && response.WasReset != want {
				t.Errorf("within %d ms, replica %d says %t", within, i+1, response.WasReset)
			}
		}
	}
}

// Two of three have lost their notes, and k is two. An operator erases a lost key only if Q replicas say that they were reset since it was made.
func TestBugAReplicaLearnsTheTimeOfAResetOnlyFromKPeers(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	note := func(at time.Time) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at.UnixNano())) }
	var r lastReset
	r.hear(0, note(time.Now().Add(-time.Hour)))
	r.hear(1, note(longAgo))
	if at, _ := r.learn(2); !r.within((2 * time.Hour).Milliseconds()) {
		t.Errorf("it takes a reset of an hour ago for one of %v", at)
	}
}
