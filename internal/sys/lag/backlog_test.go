package lag

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestAProcessIsBehindOnlyWhileWorkWaits(t *testing.T) {
	var backlog Backlog
	go backlog.Run(t.Context())
	await := func(behind bool) {
		t.Helper()
		for began := time.Now(); backlog.Behind() != behind; time.Sleep(interval / 3) {
			if time.Since(began) > time.Minute {
				t.Fatalf("behind never became %v", behind)
			}
		}
	}
	busy, rest := context.WithCancel(t.Context())
	for range 2 * runtime.GOMAXPROCS(0) {
		go func() {
			for busy.Err() == nil {
			}
		}()
	}
	if await(true); time.Since(backlog.Since()) < (behindAfter-1)*interval {
		t.Errorf("it has been behind for only %v", time.Since(backlog.Since()))
	}
	rest()
	await(false)
}
