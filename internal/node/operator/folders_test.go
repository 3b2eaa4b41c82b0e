package operator

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProbeThatHangsIsAnsweredForAndNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probes, disk := 0, make(chan struct{})
		f := &folder{name: "keys", probe: func() error {
			probes++
			<-disk
			return nil
		}}
		began := time.Now()
		for range 3 {
			if err := f.trouble(); err == nil || !strings.Contains(err.Error(), "hangs") {
				t.Errorf("got %v", err)
			}
		}
		close(disk)
		synctest.Wait()
		if probes != 1 || time.Since(began) != stuckAfter {
			t.Errorf("three questions took %d probes and %v", probes, time.Since(began))
		}
		if err := f.trouble(); err != nil {
			t.Errorf("once the disk has gone on: %v", err)
		}
	})
}

func TestAGlanceProbesOnlyAfterASignOfTrouble(t *testing.T) {
	probes, full := 0, errors.New("the quota is used up")
	f := &folder{name: "keys", path: t.TempDir(), probe: func() error {
		probes++
		return full
	}}
	if err := f.glance(); err != nil || probes > 0 {
		t.Errorf("with room on the disk: %v, after %d probes", err, probes)
	}
	f.timed(func() error { return full })
	for range 2 {
		if f.glance() == nil {
			t.Error("a failed write went unnoticed")
		}
	}
	full = nil
	if err := f.glance(); err != nil {
		t.Errorf("once there is room: %v", err)
	}
	f.path, full = filepath.Join(f.path, "gone"), errors.New("no such folder")
	if f.glance() == nil {
		t.Error("a folder that shows no room went unnoticed")
	}
}
