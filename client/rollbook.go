package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A rollBook is what a Network knows of one standing roll. All its [StandingRoll]s share it, and [Network.Settle] keeps it up.
type rollBook struct {
	// turn lets one write be made at a time. Side by side, all but one would be refused as Stale.
	turn *semaphore.Weighted
	// admitted is nil until this program has shown a list. It changes only in a turn.
	admitted atomic.Pointer[admitted]
	// seating is likewise, for an election's list.
	seating atomic.Pointer[seating]
	// weighing needs a turn, once the roll has been opened.
	weighing weighing

	mu   sync.Mutex
	roll *organising.VoterRoll
	// ahead has the changes that may have been made, and that roll lacks.
	ahead []*api.ChangeRoll
}

// rollBooks goes by the registrar too, since a reset can give a number to another roll.
type rollBooks struct{ books sync.Map }

func (all *rollBooks) of(id uint64, registrar []byte) *rollBook {
	book, _ := all.books.LoadOrStore([2]any{id, string(registrar)}, &rollBook{turn: semaphore.NewWeighted(1)})
	return book.(*rollBook)
}

func (b *rollBook) known() *organising.VoterRoll {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.roll
}

// knownFor refuses a voter number whose link may have been withdrawn.
func (b *rollBook) knownFor(serial uint32) (*organising.VoterRoll, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, change := range b.ahead {
		if slices.ContainsFunc(change.Generations, func(g *api.Generation) bool { return g.Serial == serial }) {
			return nil, errors.New("this member's link may have been withdrawn: settle that change first")
		}
	}
	return b.roll, nil
}

// advance takes the roll that was read when from was known. A change that was settled meanwhile is not undone.
func (b *rollBook) advance(from, to *organising.VoterRoll) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.roll == from || to.Revision > b.roll.Revision {
		b.take(to)
	}
}

func (b *rollBook) take(roll *organising.VoterRoll) {
	b.roll = roll
	b.ahead = slices.DeleteFunc(b.ahead, func(change *api.ChangeRoll) bool { return change.Follows < roll.Revision })
}

// note is given how a try at a change ended.
func (b *rollBook) note(change *api.ChangeRoll, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, isUnsettled := errors.AsType[*UnsettledError](err)
	isSame := func(other *api.ChangeRoll) bool {
		return other.Follows == change.Follows && other.ProxiesEndMs == change.ProxiesEndMs && slices.EqualFunc(other.Generations, change.Generations, func(a, b *api.Generation) bool { return proto.Equal(a, b) })
	}
	switch {
	case b.roll == nil || change == nil || change.Follows < b.roll.Revision:
	case err == nil && change.Follows == b.roll.Revision:
		b.take(b.roll.After(change))
	case err == nil || isUnsettled:
		b.ahead = append(slices.DeleteFunc(b.ahead, isSame), change)
	default:
		b.ahead = slices.DeleteFunc(b.ahead, isSame)
	}
}
