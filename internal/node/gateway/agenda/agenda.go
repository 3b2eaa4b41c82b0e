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
)

const (
	// Hold is the longest wait. A caller who has heard nothing for longer knows that the gateway is gone.
	Hold = 10 * time.Second
	// endedOfARoll and endedInAll bound the polls that stay listed after their end. The rules bound the open ones.
	endedOfARoll, endedInAll = 50, 8192
)

type item = api.GetAgendaResponse_Item

// A Board has every roll's agenda. It is safe for concurrent use.
type Board struct {
	mu    sync.Mutex
	rolls map[uint64]*agenda
	// ended has the oldest first.
	ended []place
}

type place struct{ roll, poll uint64 }

// An agenda is kept while it has an item or a waiter.
type agenda struct {
	// list is replaced, and never changed. That closes changed.
	list    *api.GetAgendaResponse
	changed chan struct{}
	waiters int
}

// New returns an empty board.
func New() *Board { return &Board{rolls: map[uint64]*agenda{}} }

// Note lists a poll as it is now. It calls latest under its lock, so that an old record cannot overtake a new one.
func (b *Board) Note(latest func() *api.Job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	record := latest()
	at := place{record.RollID(), record.Id}
	if record.Stage.Final() && at.roll == at.poll {
		b.put(at, nil)
		return
	}
	isNews := b.put(at, &item{Id: record.Id, Stage: record.Stage, Title: record.Spec().GetTitle(), OpensMs: record.Spec().GetOpensMs(), ClosesMs: record.ClosesMs()})
	if isNews && record.Stage.Final() {
		b.ended = append(b.ended, at)
	}
	if len(b.ended) > endedInAll {
		b.put(b.ended[0], nil)
		b.ended = b.ended[1:]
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
	close(a.changed)
	a.list, a.changed = list, make(chan struct{})
	return true
}

func listOf(items []*item) *api.GetAgendaResponse {
	slices.SortFunc(items, func(a, b *item) int { return cmp.Compare(b.Id, a.Id) })
	list, hash, ended := new(api.GetAgendaResponse), sha256.New(), 0
	for _, it := range items {
		if it.Stage.Final() {
			if ended++; ended > endedOfARoll {
				continue
			}
		}
		list.Items = append(list.Items, it)
		fmt.Fprintln(hash, it.Id, int32(it.Stage), it.ClosesMs) // the rest never changes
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
