package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

// After a power cut, members once spent a poll's last seconds on ballots that had a minute left.
func TestOnlyABacklogWithTimeToSpareGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p priority
		const old, closing, far = 3 * time.Second, 4 * time.Second, time.Minute
		for _, step := range []struct {
			batch           string
			age, left       time.Duration
			congested, want bool
		}{
			{"a far one, alone", old, far, true, false},
			{"a closing one with troubles of its own", old, closing, false, false},
			{"a far one, after that", old, far, true, false},
			{"a closing one in a backlog", old, closing, true, false},
			{"a far one in the same backlog", old, far, true, true},
			{"a far one whose committee is well", old, far, false, false},
			{"one that is neither", old, relaxedBeyond, true, false},
			{"a far one that has waited long", maxDeferral, far, true, false},
		} {
			if got := p.givesWay(step.age, step.left, step.congested); got != step.want {
				t.Errorf("%s: givesWay is %v", step.batch, got)
			}
		}
		time.Sleep(time.Second)
		if p.givesWay(old, far, true) {
			t.Error("a batch gave way when none was urgent any more")
		}
	})
}
