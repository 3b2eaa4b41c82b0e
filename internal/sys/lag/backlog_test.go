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
		for began := time.Now(); (time.Since(backlog.Since()) >= 5*interval) != behind; time.Sleep(interval / 3) {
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
	await(true)
	rest()
	await(false)
}
