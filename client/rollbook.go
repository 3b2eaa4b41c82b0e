package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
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
	// stakes needs a turn too.
	stakes stakes
	// opened has the keys. It is nil while the book is known only from a write that was settled.
	opened atomic.Pointer[StandingRoll]
	// owedProxies is the revision up to which those that were given are still to be ended, or 0.
	owedProxies atomic.Uint64

	mu   sync.Mutex
	roll *organising.VoterRoll
	// ahead has the changes that may have been made, and that roll lacks.
	ahead []pending
	// owed is what the contests have yet to be told.
	owed election.Sizes
	// links has, by voter number, those that this program has replaced.
	links map[uint32]newLink
}

// A pending change is one that has been signed.
type pending struct {
	*api.ChangeRoll
	sequel
}

// A newLink has the most weight that this program has given a generation, which is 0 if it has made no link of it.
type newLink struct {
	generation uint32
	weight     uint64
}

// rollBooks goes by the registrar too, since a reset can give a number to another roll.
type rollBooks struct{ books sync.Map }

func (all *rollBooks) of(id uint64, registrar []byte) *rollBook {
	book, _ := all.books.LoadOrStore([2]any{id, string(registrar)}, &rollBook{turn: semaphore.NewWeighted(1), stakes: stakes{}, links: map[uint32]newLink{}})
	return book.(*rollBook)
}

// readIn brings the book up to a roll's present revision.
func (b *rollBook) readIn(ctx context.Context, c *organising.Client, id uint64) error {
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.turn.Release(1)
	before := b.known()
	roll, err := c.GetRoll(ctx, id)
	if err == nil {
		b.advance(before, roll)
	}
	return err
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
	b.ahead = slices.DeleteFunc(b.ahead, func(change pending) bool {
		isDecided := change.Follows < roll.Revision
		if isDecided && change.showsIn(roll) {
			b.follow(change)
		}
		return isDecided
	})
}

// showsIn reports whether a roll's next revision did what this change would.
func (p pending) showsIn(roll *organising.VoterRoll) bool {
	isOther := func(g *api.Generation) bool {
		return roll.Generations[g.Serial] != g.Generation || roll.RaisedAt[g.Serial] != p.Follows+1
	}
	return !slices.ContainsFunc(p.Generations, isOther) && (p.Size == 0 || (p.Size == roll.Size && roll.GrewAt == p.Follows+1))
}

// follow takes up the sequel of a change that was made. It may be told of one again, or late.
func (b *rollBook) follow(change pending) {
	b.addOwed(change.Sizes)
	for _, g := range change.Generations {
		if b.links[g.Serial].generation < g.Generation {
			b.links[g.Serial] = newLink{generation: g.Generation}
			b.seating.Store(b.seating.Load().with(change.Seat))
		}
	}
}

// note is given how a try at a change ended.
func (b *rollBook) note(change pending, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, isUnsettled := errors.AsType[*UnsettledError](err)
	b.ahead = slices.DeleteFunc(b.ahead, func(other pending) bool { return proto.Equal(other.ChangeRoll, change.ChangeRoll) })
	if err == nil {
		b.follow(change)
	}
	switch {
	case b.roll == nil || change.Follows < b.roll.Revision:
	case err == nil && change.Follows == b.roll.Revision:
		b.take(b.roll.After(change.ChangeRoll))
	case err == nil || isUnsettled:
		b.ahead = append(b.ahead, change)
	}
}

func (b *rollBook) noteLink(member *api.Generation, weight uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if link, isKnown := b.links[member.Serial]; isKnown && link.generation == member.Generation {
		b.links[member.Serial] = newLink{link.generation, max(link.weight, weight)}
	}
}

// newLinks returns the weights of the present links that this program has replaced, by voter number.
func (b *rollBook) newLinks(roll *organising.VoterRoll) map[uint32]uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	weights := map[uint32]uint64{}
	for serial, link := range b.links {
		if link.generation == roll.Generations[serial] {
			weights[serial] = link.weight
		}
	}
	return weights
}

func (b *rollBook) owedSizes() election.Sizes {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.owed
}

func (b *rollBook) owe(sizes election.Sizes) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addOwed(sizes)
}

// addOwed keeps the larger of two sizes, unless it is from before a move.
func (b *rollBook) addOwed(sizes election.Sizes) {
	if len(sizes.Voters) == 0 {
		return
	}
	all := election.Sizes{Revision: max(b.owed.Revision, sizes.Revision), Voters: maps.Clone(sizes.Voters)}
	isLaterMove := sizes.MayFall && sizes.Revision >= b.owed.Revision
	all.MayFall = isLaterMove || b.owed.MayFall
	for id, size := range b.owed.Voters {
		if _, isGiven := sizes.Voters[id]; !isGiven || !isLaterMove {
			all.Voters[id] = max(size, all.Voters[id])
		}
	}
	b.owed = all
}

// payOwed does nothing until the roll has been opened. Its error is never that of one of its writes, which a caller would take for the change's.
func (b *rollBook) payOwed(ctx context.Context) error {
	r, owed := b.opened.Load(), b.owedSizes()
	if r == nil {
		return nil
	}
	if err := owed.Set(ctx, r.network.organiser, r.payer, r.registrar); err != nil {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the open contests have yet to be told their sizes (%v)", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owed.Revision == owed.Revision && maps.Equal(b.owed.Voters, owed.Voters) {
		b.owed = election.Sizes{}
	}
	return nil
}
