package agenda

// A member's ballot has their closed contests too. So an election's ended contests stay listed while another takes ballots.

import (
	"github.com/quorumglass/quorumglass/api"
)

func isUnsealed(it *item) bool { return it.Stage <= api.Stage_STAGE_VOTING }

// lastCloses has, by nonce, the latest close among the unsealed contests of each election that has any.
func lastCloses(items []*item) map[string]int64 {
	closes := map[string]int64{}
	for _, it := range items {
		if it.Election != nil && isUnsealed(it) {
			closes[string(it.Election)] = max(closes[string(it.Election)], it.ClosesMs)
		}
	}
	return closes
}

// IsOpen reports whether an election has an unsealed contest.
func (b *Board) IsOpen(roll uint64, nonce string) bool { return lastCloses(b.Items(roll))[nonce] != 0 }

// indexClosed takes a roll's list as it was, and as it is.
func (b *Board) indexClosed(roll uint64, before, now []*item) {
	for _, it := range before {
		delete(b.closed, it.Id)
	}
	closes := lastCloses(now)
	for _, it := range now {
		if !isUnsealed(it) && closes[string(it.Election)] != 0 {
			b.closed[it.Id] = Closed{roll, it.Stage}
		}
	}
}

// Closed describes a contest that has been sealed or has failed, while another of its election has not.
type Closed struct {
	Roll  uint64
	Stage api.Stage
}

// Closed is zero for any other poll.
func (b *Board) Closed(poll uint64) Closed {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.closed[poll]
}

// ClosedEarly returns a roll's contests of that kind. It leaves out those that were only sealed first, of several that close together.
func (b *Board) ClosedEarly(roll uint64) (polls []uint64) {
	items := b.Items(roll)
	closes := lastCloses(items)
	for _, it := range items {
		if lastMs := closes[string(it.Election)]; lastMs != 0 && !isUnsealed(it) && (it.ClosesMs < lastMs || it.Stage == api.Stage_STAGE_FAILED) {
			polls = append(polls, it.Id)
		}
	}
	return polls
}
