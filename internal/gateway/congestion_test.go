package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c congestion
		want := func(present bool, when string) {
			t.Helper()
			if synctest.Wait(); c.present() != present {
				t.Errorf("%s, present is %v", when, !present)
			}
		}
		stuck := c.track()
		time.Sleep(overdueAfter / 2)
		fresh := c.track()
		time.Sleep(overdueAfter / 2)
		want(false, "with one of two batches overdue")
		time.Sleep(overdueAfter)
		want(true, "with both overdue")
		stuck()
		fresh()
		want(true, "just afterward")
		time.Sleep(congestionLingers)
		want(false, "later on")
	})
}
