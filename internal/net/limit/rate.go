package limit

import (
	"sync"
	"time"
)

const (
	// burst is how many seconds of a rate may be spent at once.
	burst = 5
	// repayEvery is how often debts are paid off, if anybody looks.
	repayEvery = 50 * time.Millisecond
	// maxDebtors bounds a rate's own memory.
	maxDebtors = 1 << 16
)

// A Rate is an amount a second. What a caller spends is its debt, and the rate pays
// all debts off in even shares. The nil Rate has no limit. It is safe for concurrent use.
type Rate struct {
	all, each float64

	mu     sync.Mutex
	debts  map[Caller]float64
	total  float64
	repaid time.Time
}

// NewRate returns a rate of which no one caller gets more than each.
func NewRate(all, each float64) *Rate {
	return &Rate{all: all, each: each, debts: map[Caller]float64{}, repaid: time.Now()}
}

// Take spends an amount and returns zero, or else returns how long the caller must
// wait. One that owes nothing may spend any amount, and is never refused an amount of zero.
func (r *Rate) Take(caller Caller, amount int) (wait time.Duration) {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.repay()
	debt, share := r.debts[caller], r.each
	if r.total > burst*r.all {
		share = min(share, r.all/float64(len(r.debts)))
	}
	switch {
	case debt > burst*share:
		return max(time.Duration((debt/share-burst)*float64(time.Second)), repayEvery)
	case debt == 0 && amount > 0 && len(r.debts) >= maxDebtors:
		return repayEvery
	}
	r.add(caller, float64(amount))
	return 0
}

// Spend adds to a debt whatever it is already, or with a negative amount takes from it.
func (r *Rate) Spend(caller Caller, amount int) {
	if r == nil || amount == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.repay() // or the time since anybody looked would pay for this too
	if len(r.debts) < maxDebtors || r.debts[caller] > 0 {
		r.add(caller, float64(amount))
	}
}

// add returns the change in the debt, which never falls below nothing.
func (r *Rate) add(caller Caller, amount float64) float64 {
	debt := r.debts[caller]
	if debt+amount > 0 {
		r.debts[caller] = debt + amount
	} else {
		amount = -debt
		delete(r.debts, caller)
	}
	r.total += amount
	return amount
}

func (r *Rate) repay() {
	elapsed := time.Since(r.repaid)
	if elapsed < repayEvery {
		return
	}
	r.repaid = r.repaid.Add(elapsed)
	funds, most := r.all*elapsed.Seconds(), r.each*elapsed.Seconds()
	// What the small debtors leave of their shares goes round again.
	for round := 0; round < 3 && len(r.debts) > 0 && funds > 0 && most > 0; round++ {
		share := min(funds/float64(len(r.debts)), most)
		for caller := range r.debts {
			funds += r.add(caller, -share)
		}
		most -= share
	}
	if len(r.debts) == 0 {
		r.total = 0 // and not what rounding has left
	}
}
