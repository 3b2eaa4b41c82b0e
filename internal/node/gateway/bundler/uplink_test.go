package bundler

import (
	"testing"
	"testing/synctest"
	"time"
)

// A link carries 16 ballots in 12 s. The last sets out just before the others arrive.
func TestAQuickStoreIsNotCreditedWithASlowOnesBallots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, crawled := range []bool{true, false} {
			u := uplink{allowed: firstAllowance}
			slow := u.begin(15)
			time.Sleep(11 * time.Second)
			quick := u.begin(1)
			slow(true)
			time.Sleep(time.Second)
			if allowed := quick(crawled); allowed != 2 {
				t.Errorf("crawled %v: %d ballots may set out, want 2", crawled, allowed)
			}
			next := u.begin(2)
			time.Sleep(uplinkTime / 20)
			if allowed := next(crawled); allowed != 40 {
				t.Errorf("crawled %v: %d ballots may set out once the link is quick, want 40", crawled, allowed)
			}
		}
	})
}
