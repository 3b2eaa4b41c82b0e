// Package agenda keeps each roll's list of polls, and wakes those who wait for one to change.
//
// It is fed from the log that a gateway follows anyway. So the open pages of a meeting cost
// the ledger nothing, and share one answer (journal/a-meetings-pages.md).
package agenda

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// Hold is the longest wait. A caller who has heard nothing for longer knows that the gateway is gone.
	Hold = 10 * time.Second
	// endedOfARoll and endedInAll bound the polls that stay listed after their end. The rules bound the open ones.
	endedOfARoll, endedInAll = 50, 8192
	// mostListed is the longest list that a client takes.
	mostListed = 512
)

type item = api.GetAgendaResponse_Item

// A Board has every roll's agenda. It is safe for concurrent use.
type Board struct {
	mu    sync.Mutex
	rolls map[uint64]*agenda
	// ended has the oldest first. So has spared, for the contests that outlasted it because their elections were open.
	ended, spared []place
	// closed has each contest that has ended before its election.
	closed map[uint64]Closed
}

type place struct{ roll, poll uint64 }

// An agenda is kept while it has an item or a waiter.
type agenda struct {
	// list is replaced, and never changed. That closes changed.
	list    *api.GetAgendaResponse
	changed chan struct{}
	waiters int
	// groupCounts are those of the roll's breakdowns, once a poll has had limits.
	groupCounts []uint32
}

// New returns an empty board.
func New() *Board { return &Board{rolls: map[uint64]*agenda{}, closed: map[uint64]Closed{}} }

// Note lists a poll as it is now. It calls latest under its lock, so that an old record cannot overtake a new one.
func (b *Board) Note(latest func() *api.Job) { b.NoteContest(latest, nil) }

// NoteContest is [Board.Note] with the nonce of the poll's election, which is then remembered.
func (b *Board) NoteContest(latest func() *api.Job, election []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	record := latest()
	at, spec := place{record.RollID(), record.Id}, record.Spec()
	if record.Stage.Final() && at.roll == at.poll {
		b.put(at, nil)
		return
	}
	a, listed := b.of(at.roll), (*item)(nil)
	if i := slices.IndexFunc(a.list.Items, func(it *item) bool { return it.Id == at.poll }); i >= 0 {
		listed = a.list.Items[i]
	}
	if listed.GetStage() > record.Stage { // the follower has forgotten it, and the caller's record is old
		return
	}
	if election == nil {
		election = listed.GetElection()
	}
	limits := spec.GetElectorate().GetLimits()
	if limits != nil {
		a.groupCounts = records.Breakdowns(spec.Breakdowns)
	}
	isNews := b.put(at, &item{
		Id: record.Id, Stage: record.Stage, Title: spec.GetTitle(), OpensMs: spec.GetOpensMs(), ClosesMs: record.ClosesMs(), Limits: limits, Election: election,
	})
	if isNews && record.Stage.Final() && !listed.GetStage().Final() {
		b.ended = append(b.ended, at)
	}
	b.dropOldest()
}

func (b *Board) dropOldest() {
	if len(b.ended) > endedInAll {
		if oldest := b.ended[0]; b.closed[oldest.poll] != (Closed{}) {
			b.spared = append(b.spared, oldest)
		} else {
			b.put(oldest, nil)
		}
		b.ended = b.ended[1:]
	}
	if len(b.spared) > endedInAll {
		b.put(b.spared[0], nil)
		b.spared = b.spared[1:]
	}
}

// put replaces or removes a poll's item, and reports whether that changed its roll's list.
func (b *Board) put(at place, next *item) bool {
	a := b.of(at.roll)
	defer b.tidy(at.roll)
	items := slices.DeleteFunc(slices.Clone(a.list.Items), func(it *item) bool { return it.Id == at.poll })
	if next != nil {
		items = append(items, next)
	}
	list := listOf(items)
	if bytes.Equal(list.Digest, a.list.Digest) {
		return false
	}
	list.GroupCounts = a.groupCounts
	b.indexClosed(at.roll, a.list.Items, list.Items)
	close(a.changed)
	a.list, a.changed = list, make(chan struct{})
	return true
}

func listOf(items []*item) *api.GetAgendaResponse {
	slices.SortFunc(items, func(a, b *item) int { return cmp.Compare(b.Id, a.Id) })
	closes, roomForEnded, roomForContests := lastCloses(items), endedOfARoll, mostListed-endedOfARoll
	for _, it := range items {
		if !it.Stage.Final() {
			roomForContests--
		}
	}
	list, hash := new(api.GetAgendaResponse), sha256.New()
	for _, it := range items {
		switch {
		case !it.Stage.Final():
		case closes[string(it.Election)] != 0 && roomForContests > 0:
			roomForContests--
		case roomForEnded > 0:
			roomForEnded--
		default:
			continue
		}
		list.Items = append(list.Items, it)
		fmt.Fprintln(hash, it.Id, int32(it.Stage), it.ClosesMs, len(it.Election)) // the rest never changes
	}
	list.Digest = hash.Sum(nil)
	return list
}

func (b *Board) of(roll uint64) *agenda {
	if b.rolls[roll] == nil {
		b.rolls[roll] = &agenda{list: listOf(nil), changed: make(chan struct{})}
	}
	return b.rolls[roll]
}

func (b *Board) tidy(roll uint64) {
	if a := b.rolls[roll]; a.waiters == 0 && len(a.list.Items) == 0 {
		delete(b.rolls, roll)
	}
}

// IsStanding reports whether a number is known to be that of a standing roll, and so of no poll.
func (b *Board) IsStanding(roll uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.rolls[roll]
	return a != nil && len(a.list.Items) > 0 && a.list.Items[0].Id != roll
}

// Items returns a roll's list as it is now. It must not be changed.
func (b *Board) Items(roll uint64) []*api.GetAgendaResponse_Item {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a := b.rolls[roll]; a != nil {
		return a.list.Items
	}
	return nil
}

// NextToClose returns the roll's unsealed poll whose close comes first after some time, or failing that any other. It is zero if there is none.
func (b *Board) NextToClose(roll uint64, afterMs int64) uint64 {
	var next *item
	for _, it := range b.Items(roll) {
		if it.Stage == api.Stage_STAGE_VOTING && (next == nil || next.ClosesMs <= afterMs || (afterMs < it.ClosesMs && it.ClosesMs < next.ClosesMs)) {
			next = it
		}
	}
	return next.GetId()
}

// Await returns a roll's list once it lacks a digest, or after [Hold], or when ctx ends. It must not be changed.
func (b *Board) Await(ctx context.Context, roll uint64, unless []byte) *api.GetAgendaResponse {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.of(roll)
	defer b.tidy(roll)
	if changed := a.changed; bytes.Equal(a.list.Digest, unless) {
		a.waiters++
		b.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(Hold):
		case <-ctx.Done():
		}
		b.mu.Lock()
		a.waiters--
	}
	return a.list
}
