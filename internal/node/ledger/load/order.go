package load

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A share takes several calls. If each waits behind the calls of all other polls, the polls of a rush
// advance together, and all are late. So a crowded replica serves members poll by poll. It goes by
// who calls, so nobody can name an early poll; and each seat has only a few such calls, so nobody can stay in front.

const (
	// callsPerShare leaves room for the total, the slices and the share to be tried twice.
	callsPerShare = 8
	// orderLife is how old the list of polls may be. With thousands it lives for lifePerPoll each, since that many take long to list.
	orderLife, lifePerPoll = 100 * time.Millisecond, 50 * time.Microsecond
)

// An Order ranks the calls of members who owe a share. It is safe for concurrent use, and its zero value is ready.
type Order struct {
	// looking is held by the one caller who lists the polls. The others go by the old list meanwhile.
	looking sync.Mutex
	stale   time.Time
	polls   map[uint64]*tally
	last    atomic.Uint64

	mu sync.Mutex
	// owed has each operator's seats that lack a share, by rank.
	owed map[string][]debt
}

type tally struct {
	rank uint64
	// calls counts those that were ranked, by the member's index.
	calls []int
}

type debt struct {
	*tally
	index int
}

// Rank returns the place of an operator's call, from 1 up, or 0 if it has none. A poll
// that is closed later always ranks behind, so each call waits for only so many others.
func (o *Order) Rank(now time.Time, operator []byte, open func() []*api.Job) uint64 {
	if o.looking.TryLock() {
		if !now.Before(o.stale) {
			jobs := open()
			o.stale = now.Add(max(orderLife, lifePerPoll*time.Duration(len(jobs))))
			o.look(jobs)
		}
		o.looking.Unlock()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, d := range o.owed[string(operator)] {
		if d.calls[d.index] < callsPerShare {
			d.calls[d.index]++
			return d.rank
		}
	}
	return 0
}

// Last returns a rank that is behind all those given so far.
func (o *Order) Last() uint64 { return o.last.Load() + 1 }

func (o *Order) look(open []*api.Job) {
	closed := slices.DeleteFunc(slices.Clone(open), func(job *api.Job) bool { return job.Stage != api.Stage_STAGE_DECRYPTING })
	slices.SortFunc(closed, func(a, b *api.Job) int {
		return cmp.Or(cmp.Compare(a.Closed.GetTimeMs(), b.Closed.GetTimeMs()), cmp.Compare(a.Id, b.Id))
	})
	known, owed := o.polls, map[string][]debt{}
	o.polls = map[uint64]*tally{}
	for _, job := range closed {
		committee := job.Drawn.GetCommittee()
		t := known[job.Id]
		if t == nil {
			t = &tally{rank: o.last.Add(1), calls: make([]int, len(committee))}
		}
		o.polls[job.Id] = t
		for i, member := range committee {
			if !slices.ContainsFunc(job.Shares, func(share *api.Share) bool { return int(share.Member) == i+1 }) {
				owed[string(member.Operator)] = append(owed[string(member.Operator)], debt{t, i})
			}
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owed = owed
}
