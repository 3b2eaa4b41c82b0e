package limit

import (
	"container/list"
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/lag"
)

const (
	// A process is crowded when so many goroutines are ready to run, for each
	// processor and at least.
	crowdPerProcessor, leastCrowd = 4, 32
	// lookEvery is how often a queue that is not empty looks whether the crowd has thinned.
	lookEvery = 500 * time.Microsecond
	// Ranked requests leave one turn in so many to the others.
	unrankedEvery = 3
	// turnsPassing go before each stub that waits aside. That is about two uploads, as on a sorted connection.
	turnsPassing = 4
)

// A Queue keeps requests waiting while the process is crowded. Allowances take turns,
// and so do the callers of each. Requests with a rank go by that instead. Its length is bounded by their memory.
//
// The runtime has no priorities. If every request is let in, a message between
// replicas queues behind thousands at each of the dozen goroutines that it passes
// through, the quorum is lost, and the retries keep it lost. A request that waits
// here costs no processor time, and neither does its caller.
type Queue struct {
	// room is how many more goroutines the process could take now.
	room func() int

	mu      sync.Mutex
	places  int // what is left of the last look
	waiting int
	turns   turns
	ranked  []rankedCall // the lowest first
	served  int
	looking bool
	// aside has waitingAside of those that wait, by caller. passed counts the turns since the last of them.
	aside                turns
	waitingAside, passed int
}

type rankedCall struct {
	rank   uint64
	called chan struct{}
}

// NewQueue returns a queue for this process's processors.
func NewQueue() *Queue {
	return &Queue{room: func() int { return max(crowdPerProcessor*runtime.GOMAXPROCS(0), leastCrowd) - lag.Runnable() }}
}

// Waiting counts the requests in the queue.
func (q *Queue) Waiting() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting
}

// asideOf counts a caller's stubs that wait aside.
func (q *Queue) asideOf(caller Caller) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if line := q.aside.branches[caller]; line != nil {
		return line.Value.(*turns).order.Len()
	}
	return 0
}

// Crowd counts all that wait for a processor, in the queue and beyond it.
func (q *Queue) Crowd() int { return q.Waiting() + lag.Runnable() }

// Admit returns when it is a new connection's turn for its handshake, or with an error
// if it has been closed or ctx has ended. All new connections together take turns with the allowances.
func (q *Queue) Admit(ctx context.Context, conn *Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn.OnClose(cancel)
	return q.wait(ctx, nil, Remote(conn.RemoteAddr().String()), 0)
}

// wait returns when it is the caller's turn, or ctx has ended. The nil Queue has no wait.
func (q *Queue) wait(ctx context.Context, allowance *Allowance, caller Caller, rank uint64) error {
	if q == nil {
		return nil
	}
	called := q.join(allowance, caller, rank, inOrder)
	if called == nil {
		return nil
	}
	select {
	case <-called:
		return nil
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		if i := slices.Index(q.ranked, rankedCall{rank, called}); i >= 0 {
			q.ranked = slices.Delete(q.ranked, i, i+1)
			q.waiting--
		} else if q.turns.remove(allowance, caller, called) {
			q.waiting--
		}
		return ctx.Err()
	}
}

// A precedence orders the waits of one caller.
type precedence int

const (
	inOrder precedence = iota
	// The latest newcomer has every other turn, if it has only just come. So a backlog that a crowd has left delays nobody who comes after it.
	newcomer
	// What has begun goes before all else, and cannot leave the queue.
	begun
	// A stub lets others pass, whoever's they are. It cannot leave the queue either.
	aside
)

// join returns nil if there is no need to wait.
func (q *Queue) join(allowance *Allowance, caller Caller, rank uint64, as precedence) chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.looking {
		if q.places <= 0 {
			q.places = q.room()
		}
		if q.places > 0 {
			q.places--
			return nil
		}
		q.looking = true
		go q.look()
	}
	called := make(chan struct{})
	switch {
	case as == begun:
		q.turns.push(allowance, caller, begun, called)
	case as == aside:
		q.aside.push(caller, called)
		q.waitingAside++
	case as == newcomer:
		q.turns.push(allowance, caller, called).newUntil = time.Now().Add(stale)
	case rank == 0:
		q.turns.push(allowance, caller, called)
	default:
		at := sort.Search(len(q.ranked), func(i int) bool { return q.ranked[i].rank > rank })
		q.ranked = slices.Insert(q.ranked, at, rankedCall{rank, called})
	}
	q.waiting++
	return called
}

// next removes the request whose turn it is. One must be waiting.
func (q *Queue) next() chan struct{} {
	others := q.waiting - q.waitingAside
	if q.passed++; q.waitingAside > 0 && (others == 0 || q.passed > turnsPassing) {
		q.passed, q.waitingAside = 0, q.waitingAside-1
		return q.aside.pop().(chan struct{})
	}
	q.served++
	if len(q.ranked) == 0 || (len(q.ranked) < others && q.served%unrankedEvery == 0) {
		return q.turns.pop().(chan struct{})
	}
	first := q.ranked[0]
	q.ranked = q.ranked[1:]
	return first.called
}

func (q *Queue) look() {
	for looking := true; looking; {
		time.Sleep(lookEvery)
		q.mu.Lock()
		// At least one, so that a crowd of the process's own shuts nobody out for good.
		q.call(max(q.room(), 1))
		looking = q.waiting > 0
		q.looking = looking
		q.mu.Unlock()
	}
}

// lookNow does not wait for the next look.
func (q *Queue) lookNow() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.call(q.room())
}

// call gives some places to those whose turn it is. It needs q.mu held.
func (q *Queue) call(places int) {
	for q.places = places; q.places > 0 && q.waiting > 0; q.places-- {
		close(q.next())
		q.waiting--
	}
}

// turns is a tree of keys in which the branches of each take turns. The zero value is empty.
type turns struct {
	key      any
	order    list.List // of *turns
	branches map[any]*list.Element
	// newUntil is set for a newcomer's leaf, and newestNext for its parent.
	newUntil   time.Time
	newestNext bool
}

// push returns the new leaf.
func (t *turns) push(path ...any) *turns {
	if len(path) == 0 {
		return t
	}
	if t.branches == nil {
		t.branches = map[any]*list.Element{}
	}
	if t.branches[path[0]] == nil {
		if t.branches[path[0]] = t.order.PushBack(&turns{key: path[0]}); path[0] == begun {
			t.order.MoveToFront(t.branches[begun])
		}
	}
	return t.branches[path[0]].Value.(*turns).push(path[1:]...)
}

// pop removes the leaf whose turn it is, and returns its key.
func (t *turns) pop() any {
	next := t.order.Front()
	if next == nil {
		return t.key
	}
	if next.Value.(*turns).key != begun {
		if last := t.order.Back(); t.newestNext && time.Now().Before(last.Value.(*turns).newUntil) {
			next = last
		}
		t.newestNext = !t.newestNext
		t.order.MoveToBack(next)
	}
	defer t.prune(next)
	return next.Value.(*turns).pop()
}

// draw brings a leaf to the front, by a random branch at each level.
func (t *turns) draw() {
	for _, branch := range t.branches {
		t.order.MoveToFront(branch)
		branch.Value.(*turns).draw()
		return
	}
}

// remove reports whether the leaf was still there.
func (t *turns) remove(path ...any) bool {
	if len(path) == 0 {
		return true
	}
	branch := t.branches[path[0]]
	if branch == nil {
		return false
	}
	defer t.prune(branch)
	return branch.Value.(*turns).remove(path[1:]...)
}

func (t *turns) prune(element *list.Element) {
	if branch := element.Value.(*turns); branch.order.Len() == 0 {
		t.order.Remove(element)
		delete(t.branches, branch.key)
	}
}
