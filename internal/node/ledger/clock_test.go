package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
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

func TestAMemberErasesAFailedPollsSecretAfterALeap(t *testing.T) {
	c := newCluster(t, 3, nil)
	keys := c.runOperator()
	c.runOperator()
	c.runOperator()
	id := c.accept(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: c.spec(c.now().Add(time.Hour))}}, nil)).Job
	isKept := func() bool { return home.Exists(filepath.Join(keys, fmt.Sprintf("poll-%d.key", id))) }
	eventually(t, "the member has the poll's secret", isKept)
	c.skipped.Add(int64(24 * time.Hour)) // at the replicas alone
	eventually(t, "the poll has failed", func() bool {
		response, _ := c.client.GetJob(c.ctx, &api.GetJobRequest{Id: id})
		return response.GetJob().GetFinal() != nil
	})
	for ended := time.Now(); isKept(); time.Sleep(50 * time.Millisecond) {
		if time.Since(ended) > 10*time.Second {
			t.Fatal("the member still has the secret")
		}
	}
}
