package backlog

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

const (
	// doorSlack is the room that a door leaves, for the requests that come in by other replicas.
	doorSlack = 32
	// DoorPatience is how long a request may wait at one.
	DoorPatience = 10 * time.Second
)

// A Door holds a burst of requests back, in order, while the line for draws is nearly so long that the rules would
// refuse them. A network that draws fast then refuses nobody. It is safe for concurrent use.
type Door struct {
	room func() int
	turn *sched.Scheduler

	mu     sync.Mutex
	inside int
}

// NewDoor returns a door that asks room how many more requests the rules would take.
func NewDoor(room func() int) *Door { return &Door{room: room, turn: newTurn()} }

// Enter returns when there is room, or there is no hope of it. Call leave once the request has been applied or has failed.
func (d *Door) Enter(ctx context.Context) (leave func()) {
	enter := sync.OnceFunc(func() { d.count(+1) })
	await(ctx, d.turn, time.Time{}, DoorPatience, func() bool {
		inside, room := d.count(0), d.room() // in this order, so that one that is applied meanwhile is not missed
		return room <= 0 || room-inside > doorSlack
	}, enter)
	enter()
	return func() { d.count(-1) }
}

func (d *Door) count(change int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside += change
	return d.inside
}
