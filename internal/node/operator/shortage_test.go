package operator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStarvedDealingIsRememberedAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shortage
		s.watch(func() {})
		if s.note(time.Minute, 50*time.Second); s.lately() {
			t.Error("work that was only long was taken for starved")
		}
		if s.note(100*time.Millisecond, 10*time.Millisecond); !s.lately() {
			t.Error("starved work went unnoticed")
		}
		if time.Sleep(starvedMemory); s.lately() {
			t.Error("it is never forgotten")
		}
	})
}
