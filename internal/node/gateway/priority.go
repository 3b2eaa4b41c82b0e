package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// A batch is urgent with less than urgentWithin to its close, and can wait with
	// more than relaxedBeyond. It does so until it is maxDeferral old, at most.
	urgentWithin  = 6 * time.Second
	relaxedBeyond = 10 * time.Second
	maxDeferral   = 10 * time.Second
)

// A priority lets the backlog of the polls that are about to close go to the members
// before that of the rest. Members that have just come back cannot take all at
// once, and only for the former is a late receipt a lost vote. The zero value is ready.
type priority struct {
	urgentAt atomic.Pointer[time.Time] // when an urgent batch last asked
}

// givesWay reports whether a batch should ask no further member for now. Each
// batch must call it every reviewEvery, for as long as it lacks signatures.
func (p *priority) givesWay(age, left time.Duration, congested bool) bool {
	if !congested {
		return false
	}
	if left < urgentWithin && age > overdueAfter {
		p.urgentAt.Store(new(time.Now()))
	}
	urgentAt := p.urgentAt.Load()
	return left > relaxedBeyond && age < maxDeferral && urgentAt != nil && time.Since(*urgentAt) < 3*reviewEvery
}
