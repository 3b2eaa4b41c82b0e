package store

import (
	"errors"
	"testing"
)

func TestAfterALossNothingFromBeforeItGoesForOneRetention(t *testing.T) {
	const lossMs, retentionMs = 1000, 500
	r := newRig(t)
	unsigned, lost, later := sample(1, 0), sample(1, 1), sample(lossMs+1, 0)
	r.keep(10, unsigned, lost)
	r.tell(func(n News) { n.Begin(1, nil) })
	r.take(others, unsigned)
	r.take(mine, lost)

	config := configOf(r.disk, "box")
	config.Stamp.EraMs, config.Stamp.LossMs, config.RetentionMs = lossMs, lossMs, retentionMs
	r.Close()
	if r.Store, r.log = must(Open(config)), r.log[:2]; r.Progress().N != 0 {
		t.Fatal("it kept the index of the lost log")
	}
	r.tell(func(n News) { n.End(1, lossMs+retentionMs) })
	r.Mark()
	r.keep(lossMs+10, later)
	r.tidyAt(lossMs + retentionMs - 1)
	r.want(true, "within the retention", unsigned, lost)
	r.want(false, "in a later poll that never took it", later)
	if charged, _ := r.Untaken(gateway); charged != 0 {
		t.Errorf("their gateway is charged %d bytes", charged)
	}
	r.tidyAt(lossMs + retentionMs + 1)
	r.want(false, "after the retention", unsigned, lost)
}

func TestAFolderFollowsItsBoxToAnotherSeatAndNeverBack(t *testing.T) {
	r := newRig(t)
	r.tell(func(n News) { n.Begin(1, nil) })
	handed := configOf(r.disk, "box")
	handed.Stamp = Stamp{Keeper: 2, EraMs: 1000}
	r.Close()
	must(Open(handed)).Close()
	if _, err := Open(configOf(r.disk, "box")); err == nil || errors.Is(err, ErrForeign) {
		t.Fatalf("a box that has lost its records must wait for them, and is told: %v", err)
	}
	if r.Store = must(Open(handed)); r.Progress().N != 1 {
		t.Error("a handover cost it its index")
	}
}
