package sched

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// smallTask is the memory that a task may take with only a slot. Such tasks never wait behind large ones.
const smallTask = 32 << 20

// A Room bounds the memory of the large tasks that run at once.
type Room struct {
	size int64
	free *semaphore.Weighted
}

// NewRoom returns one of so many bytes.
func NewRoom(bytes int64) *Room { return &Room{bytes, semaphore.NewWeighted(bytes)} }

// Do calls work once there is room for so many bytes, unless ctx ends first. Work that needs more than all of it runs alone.
func (r *Room) Do(ctx context.Context, bytes int64, work func() error) error {
	if bytes > smallTask {
		bytes = min(bytes, r.size)
		if err := r.free.Acquire(ctx, bytes); err != nil {
			return err
		}
		defer r.free.Release(bytes)
	}
	return work()
}
