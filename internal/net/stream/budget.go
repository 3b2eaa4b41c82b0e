package stream

import "golang.org/x/sync/semaphore"

// A Budget bounds the memory that the calls on many streams hold together. A call
// that finds no room is refused as Overloaded, and its body is not kept. A nil
// Budget has room for all.
type Budget struct{ room *semaphore.Weighted }

// NewBudget returns a budget of so many bytes.
func NewBudget(bytes int64) *Budget { return &Budget{semaphore.NewWeighted(bytes)} }

func (b *Budget) take(bytes int) bool { return b == nil || b.room.TryAcquire(int64(bytes)) }

func (b *Budget) giveBack(bytes int) {
	if b != nil {
		b.room.Release(int64(bytes))
	}
}
