package limit

import (
	"container/heap"
	"container/list"
	"sync"
	"time"
)

const (
	// stale is the age at which a hold gives way to those that have only just begun. By size
	// alone, many callers who each stall on a little would keep out every large request.
	stale = time.Second
	// suspects is how many of the largest holders are looked at for a stale hold.
	suspects = 31
)

// A Budget is an amount that callers hold parts of. It is safe for concurrent use.
type Budget struct {
	size, each int
	// lenders are set by [Budget.BorrowFrom], and borrowed is how much of size is theirs.
	lenders  []*Budget
	borrowed int

	mu     sync.Mutex
	used   int
	owners map[Caller]*owner
	byHeld owners
	// hand is the place in byHeld at which [Hold.lookForAPlace] last looked.
	hand     int
	shortage shortage
}

// An owner is a caller that has holds.
type owner struct {
	held  int
	holds list.List // oldest first
	// leaving counts its holds that were evicted and have not been released. Their
	// room has gone to others, so until they are, it cannot Grow.
	leaving int
	index   int
}

// A Hold is one request's or connection's part of a budget.
type Hold struct {
	budget *Budget
	caller Caller
	evict  func()
	since  time.Time
	// claim is set for a connection that is read through an [Input].
	claim *claim

	// The budget's lock guards the rest.
	owner   *owner        // nil once released
	element *list.Element // nil once evicted or released
	amount  int
}

// NewBudget returns a budget of which no one caller may hold more than each.
func NewBudget(size, each int) *Budget {
	return &Budget{size: size, each: each, owners: map[Caller]*owner{}}
}

// Used is what all callers hold now.
func (b *Budget) Used() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// BorrowFrom lets a budget of new connections have the places that are free behind it. Those fill only from this one,
// so all together never hold more than before. It must be called before the budget is used.
func (b *Budget) BorrowFrom(lenders ...*Budget) { b.lenders = lenders }

// borrow brings the size up to date.
func (b *Budget) borrow() {
	free := 0
	for _, lender := range b.lenders {
		free += lender.size - lender.Used()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.size, b.each, b.borrowed = b.size-b.borrowed+free, b.each-b.borrowed+free, free
}

func (b *Budget) capacity() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}

// mostHeld is what the largest holder holds.
func (b *Budget) mostHeld() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.byHeld) == 0 {
		return 0
	}
	return b.byHeld[0].held
}

// Hold returns a hold of nothing, which must be released. If its room goes to another
// caller, evict is called on that one's goroutine, and must bring the release about.
func (b *Budget) Hold(caller Caller, evict func()) *Hold { return b.hold(caller, evict, nil) }

func (b *Budget) hold(caller Caller, evict func(), claim *claim) *Hold {
	h := &Hold{budget: b, caller: caller, evict: evict, since: time.Now(), claim: claim}
	b.mu.Lock()
	defer b.mu.Unlock()
	h.owner = b.owners[caller]
	if h.owner == nil {
		h.owner = new(owner)
		b.owners[caller] = h.owner
		heap.Push(&b.byHeld, h.owner)
	}
	h.element = h.owner.holds.PushBack(h)
	return h
}

// Grow reports whether the hold could be made so much larger. In a full budget it can,
// at the cost of callers that hold much, or have held it long.
func (h *Hold) Grow(amount int) bool { return h.grow(amount, false, h.rival) }

// Seize is Grow for what must never be turned away, or whoever filled the budget could
// keep the rest out. If need be it evicts its own caller's oldest hold.
func (h *Hold) Seize(amount int) { h.grow(amount, true, h.anyRival) }

func (h *Hold) grow(amount int, seize bool, rival func(amount int) *Hold) bool {
	b := h.budget
	var evicted []*Hold
	b.mu.Lock()
	may := func() bool { return h.element != nil && (seize || h.owner.leaving == 0) }
	for may() && !h.fits(amount) {
		victim := rival(amount)
		if victim == nil {
			break
		}
		victim.noteLoss()
		victim.remove()
		victim.owner.leaving++
		evicted = append(evicted, victim)
	}
	grown := may() && h.fits(amount)
	if grown {
		h.add(amount)
	} else if h.element != nil {
		h.noteLoss()
	}
	b.mu.Unlock()
	for _, victim := range evicted {
		victim.evict()
	}
	return grown
}

func (h *Hold) fits(amount int) bool {
	return h.budget.used+amount <= h.budget.size && h.owner.held+amount <= h.budget.each
}

// rival returns the hold that must give way to this one, if any. A caller is sure of
// an even share, or of half that once it has a stale hold.
func (h *Hold) rival(amount int) *Hold {
	b, own := h.budget, h.owner
	wanted, even := own.held+amount, b.size/len(b.owners)
	if wanted > b.each {
		return nil
	}
	for _, other := range b.byHeld[:min(len(b.byHeld), suspects)] {
		if other != own && other.held > even/2 && other.stalls() && (other.held > wanted || !own.stalls()) {
			return other.oldest()
		}
	}
	if wanted <= even/2 || (wanted <= even && !own.stalls()) {
		return b.byHeld[0].oldest() // the budget is full, so it has more than an even share
	}
	return nil
}

func (o *owner) oldest() *Hold { return o.holds.Front().Value.(*Hold) }
func (o *owner) stalls() bool  { return time.Since(o.oldest().since) >= stale }

func (h *Hold) anyRival(amount int) *Hold {
	most := h.budget.byHeld[0]
	if h.owner.held+amount > h.budget.each || most.held == 0 {
		most = h.owner
	}
	return most.oldest()
}

func (h *Hold) held() int {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	return h.amount
}

// Shrink gives back part of the hold.
func (h *Hold) Shrink(amount int) {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.add(-min(amount, h.amount))
}

// Touch makes the hold the last of its caller's to be evicted.
func (h *Hold) Touch() {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	if h.element != nil {
		h.owner.holds.MoveToBack(h.element)
	}
}

// Release gives back all of the hold. Doing so again does nothing.
func (h *Hold) Release() {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case h.owner == nil:
		return
	case h.element == nil:
		h.owner.leaving--
	default:
		h.remove()
	}
	if h.owner.holds.Len() == 0 && h.owner.leaving == 0 {
		heap.Remove(&b.byHeld, h.owner.index)
		delete(b.owners, h.caller)
	}
	h.owner = nil
}

func (h *Hold) remove() {
	h.add(-h.amount)
	h.owner.holds.Remove(h.element)
	h.element = nil
}

func (h *Hold) add(amount int) {
	if amount == 0 {
		return
	}
	h.amount += amount
	h.owner.held += amount
	h.budget.used += amount
	heap.Fix(&h.budget.byHeld, h.owner.index)
}

// owners is a heap, with the one that holds most on top.
type owners []*owner

func (o owners) Len() int           { return len(o) }
func (o owners) Less(i, j int) bool { return o[i].held > o[j].held }

func (o owners) Swap(i, j int) {
	o[i], o[j] = o[j], o[i]
	o[i].index, o[j].index = i, j
}

func (o *owners) Push(x any) {
	x.(*owner).index = len(*o)
	*o = append(*o, x.(*owner))
}

func (o *owners) Pop() any {
	last := (*o)[len(*o)-1]
	*o = (*o)[:len(*o)-1]
	return last
}
