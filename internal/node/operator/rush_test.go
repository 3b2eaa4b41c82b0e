package operator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARushPutsAnErasureOffOnlyWhileItLastsAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct{ rush, least, most time.Duration }{
			{0, 0, 0},
			{12 * time.Second, 12 * time.Second, 22 * time.Second},
			{time.Hour, 20 * time.Second, 40 * time.Second},
		} {
			began := time.Now()
			err := sitOutRush(t.Context(), func() bool { return time.Since(began) < c.rush })
			if waited := time.Since(began); err != nil || waited < c.least || waited > c.most {
				t.Errorf("in a rush of %v it waited %v: %v", c.rush, waited, err)
			}
		}
	})
}
