package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reads"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// requestDense requests polls that the rules accept, and whose records take far more memory
// than bytes: each has 256 questions with no words. Each closes before it can have a key.
// Drawing them takes all the processors, so its tests do not run beside others.
func requestDense(c *cluster, polls int) {
	// The clocks wait for the requests, which on a crowded machine would come after the close.
	now := c.now()
	closes := now.Add(15 * time.Second)
	c.heldAt.Store(&now)
	inParallel(c.t, polls, polls, func(i int) error {
		spec := c.spec(closes)
		spec.Title, spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = fmt.Sprint(i), 11, 6, 1, 1
		spec.Questions = slices.Repeat([]*api.Question{{Options: []string{""}, Max: 1}}, 256)
		_, err := c.submit(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil))
		return err
	})
	c.heldAt.Store(nil)
	c.skipped.Add(int64(closes.Sub(c.now()) - 2*time.Second))
	eventually(c.t, "they have failed", func() bool { return int(c.status(0).GetOpenJobs()) == 0 })
}

// Package wire refused what an honest replica then sent. The watch is the one that every gateway keeps.
func TestDensePollsStopEveryWatchForGood(t *testing.T) {
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.Profile = "standard" })
	c.register(11)
	var newest atomic.Uint64
	var synced atomic.Bool
	go c.client.Watch(c.ctx, new(api.WatchJobsRequest), func(response *api.WatchJobsResponse) error {
		synced.Store(true)
		for _, update := range response.Updates {
			newest.Store(max(newest.Load(), update.Job.Id))
		}
		return nil
	})
	eventually(t, "the watch has begun", synced.Load)

	requestDense(c, 100)
	honest := c.request(c.spec(c.now().Add(time.Hour))).makeKey().job.Id

	// A watch that broke resumes like this, and had the same message refused each time.
	ctx, cancel := context.WithTimeout(hedge.Pin(c.ctx, 0), 5*time.Minute)
	defer cancel()
	stream := must(c.client.WatchJobs(ctx, &api.WatchJobsRequest{AfterRevision: 1}))
	for seen := map[uint64]bool{}; uint64(len(seen)) < honest; {
		if !stream.Receive() {
			t.Fatalf("a watch that resumes ends after %d polls of %d: %v", len(seen), honest, stream.Err())
		}
		for _, update := range stream.Msg().Updates {
			seen[update.Job.Id] = true
		}
	}
	eventually(t, "the watch that ran throughout hears of the last poll", func() bool { return newest.Load() >= honest })
}

// The same polls spoil the list from which a member learns what to repair and to hand over.
func TestDensePollsMakeListsUnreadable(t *testing.T) {
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.Profile = "standard" })
	member := keyfile.Public(c.register(11)[0].key)
	requestDense(c, 100)
	for what, request := range map[string]*api.ListJobsRequest{
		"an operator's own polls": {Operator: member, Limit: 100},
		"all polls":               {},
	} {
		if _, err := c.client.ListJobs(hedge.Pin(c.ctx, 0), request); err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// A page that is cut short must lead on to the rest.
func TestPagesOfDensePollsLeaveNoneOut(t *testing.T) {
	const polls = 100
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.Profile = "standard" })
	c.register(11)
	requestDense(c, polls)
	request, next := new(api.ListJobsRequest), uint64(polls)
	for more := true; more; more = request.Before != 0 {
		page := must(c.client.ListJobs(hedge.Pin(c.ctx, 0), request))
		for _, job := range page.Jobs {
			if job.Id != next {
				t.Fatalf("poll %d comes in place of %d", job.Id, next)
			}
			next--
		}
		request.Before = page.Next
	}
	if next != 0 {
		t.Errorf("the list ends before poll %d", next)
	}
}

// An audit asks for 500 batches with their proofs, which for full ones is more than a message may hold.
func TestAPageOfBatchesEndsAtItsBytes(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 1, 3, nil)
	p := c.keyed(c.spec(c.now().Add(time.Hour)))
	for serial := range uint32(3) {
		c.logBatch(p, []uint64{1, 0, 0, 0}, serial)
	}
	c.upgrade()
	n, _ := c.takeOver(0)
	list, leaves, err := n.state.ListBatches(&api.ListBatchesRequest{Job: p.job.Id}, reads.MaxBatchesPage, 1)
	if err != nil || len(list.Batches) != 1 || len(leaves) != 1 {
		t.Errorf("a page of one byte has %d batches (%v)", len(leaves), err)
	}
}
