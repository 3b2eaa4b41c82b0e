package gateway

import (
	"testing"
	"time"
)

// On waking, a ballot may be answered before the next beat, or after it.
func TestAPauseShowsBeforeAndAfterTheNextBeat(t *testing.T) {
	var p pulse
	now := time.Unix(1000, 0)
	for i, step := range []struct {
		after       time.Duration
		beats, want bool
	}{
		{0, false, false}, {0, true, false}, {heartbeat, true, false},
		{3 * time.Second, false, true}, {0, true, true}, {heartbeat, true, true}, {heartbeat, true, false},
	} {
		now = now.Add(step.after)
		if step.beats {
			p.beat(now)
		}
		if p.stoodStill(now) != step.want {
			t.Errorf("at step %d, it is not %v that the gateway stood still", i, step.want)
		}
	}
}
