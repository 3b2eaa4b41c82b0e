package operator

import (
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
