package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/leap"
)

func TestALoneReplicaThatRestartsOnAFastClockStampsNothing(t *testing.T) {
	t.Parallel()
	c := foundCluster(t, 1, nil)
	r, booted := c.replicas[0], time.Now().Add(-2*time.Hour)
	var synchronised atomic.Bool
	opened := make(chan *node, 1)
	r.opened = func(n *node) { opened <- n }
	r.machine = func() leap.Machine {
		return leap.Machine{Boot: "one", Up: time.Since(booted), Synchronised: synchronised.Load()}
	}
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("it never " + what)
			}
		}
	}
	c.start(0)
	n := <-opened
	await("noted its clock", func() bool {
		_, err := os.Stat(filepath.Join(r.dir, "data", leap.NoteName))
		return err == nil && n.healthy() == nil
	})
	r.stop()

	booted = booted.Add(time.Hour) // so the wall clock has gained an hour on the machine's
	c.start(0)
	n = <-opened
	await("doubted its clock", func() bool { return strings.Contains(fmt.Sprint(n.whyNotServing()), "has leapt") })
	if n.mayStamp(nil) {
		t.Error("it would move ledger time on")
	}
	synchronised.Store(true)
	await("believed its time service", func() bool { return n.healthy() == nil })
}
