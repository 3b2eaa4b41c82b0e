package leap

import (
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a machine whose clock is wrong by skew.
type rig struct {
	*Guard
	t            *testing.T
	dir          string
	booted       time.Time
	skew         time.Duration
	synchronised bool
}

func (r *rig) start() {
	machine := func() Machine { return Machine{r.booted.String(), time.Since(r.booted), r.synchronised} }
	r.Guard = Resume(func() time.Time { return time.Now().Add(r.skew) }, machine, r.dir)
	r.slept, r.sleptThen = func() time.Duration { return 0 }, 0
	if err := r.Note(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) restart(skew time.Duration) {
	time.Sleep(24 * time.Hour)
	r.skew, r.synchronised = skew, false
	r.start()
}

func (r *rig) reboot(skew time.Duration) {
	r.booted = time.Now().Add(24 * time.Hour)
	r.restart(skew)
}

func (r *rig) serves() {
	r.t.Helper()
	if ahead, err := time.Until(r.Now()), r.Check(); err != nil || ahead != r.skew {
		r.t.Errorf("it is %v ahead, and says %v", ahead, err)
	}
}

func (r *rig) waits() {
	r.t.Helper()
	if ahead, err := time.Until(r.Now()), r.Check(); err == nil || ahead > 0 {
		r.t.Errorf("it is %v ahead, and says %v", ahead, err)
	}
}

func onARig(t *testing.T, hasService bool, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, dir: t.TempDir(), booted: time.Now(), synchronised: hasService}
		r.start()
		r.serves()
		story(r)
	})
}

func TestALeapBetweenTwoRunsIsDoubted(t *testing.T) {
	onARig(t, false, func(r *rig) {
		r.restart(0)
		r.serves()
		for range 2 {
			r.restart(time.Hour)
			r.waits()
		}
		r.skew = 0
		r.serves()
	})
}

func TestAfterABootTheTimeServiceIsAwaited(t *testing.T) {
	onARig(t, true, func(r *rig) {
		r.reboot(time.Hour)
		time.Sleep(settingTime - time.Second)
		r.waits()
		r.skew, r.synchronised = 0, true
		r.serves()
	})
}

func TestATimeServiceThatHasGoneIsAwaitedOnce(t *testing.T) {
	onARig(t, true, func(r *rig) {
		r.reboot(0)
		time.Sleep(settingTime)
		r.serves()
		r.start()
		r.reboot(0)
		r.serves()
	})
}

func TestOnlyATimeServicesFirstStepIsFollowedAtOnce(t *testing.T) {
	onARig(t, false, func(r *rig) {
		r.reboot(-365 * 24 * time.Hour)
		r.skew, r.synchronised = 0, true
		r.serves()
		r.skew = time.Hour
		r.waits()
		r.start()
		r.serves()
	})
}
