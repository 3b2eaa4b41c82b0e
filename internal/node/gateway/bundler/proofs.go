package bundler

// Q boxes check every proof, so a gateway does only where they have not signed, or it has met a false one.
// A box's word refuses nobody. It signs for all of a store or none, so a false proof costs the rest one more store.

import (
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// proofsAtOnce is how many a processor checks in one turn.
const proofsAtOnce = 16

// prove checks those of some ballots' proofs that it has not checked before. The source drops the false ones.
func (b *Bundler) prove(ballots []*Ballot) {
	var checks sync.WaitGroup
	defer checks.Wait()
	unchecked := slices.DeleteFunc(slices.Clone(ballots), func(b *Ballot) bool { return b.checked })
	for some := range slices.Chunk(unchecked, proofsAtOnce) {
		if b.processors.Acquire(b.ctx, 1) != nil {
			return
		}
		checks.Go(func() {
			defer b.processors.Release(1)
			errs := make([]error, len(some))
			for i, ballot := range some {
				errs[i], ballot.checked = ballot.CheckProof(), true
				if errs[i] != nil {
					b.lastFalse.Store(new(time.Now()))
				}
			}
			b.cfg.Source.Proved(some, errs)
		})
	}
}

// dropsFalse is [Bundler.prove] for a store that is not signed. It reports whether that has left fewer to store.
func (b *Bundler) dropsFalse(ballots []*Ballot) bool {
	b.prove(unsettled(ballots))
	return slices.ContainsFunc(ballots, (*Ballot).isDone)
}

// suspects returns those of some ballots that are checked before any box sees them. For V after a false
// proof that is all, or whoever has many polls could spoil a store with each.
func (b *Bundler) suspects(ballots []*Ballot) []*Ballot {
	last := b.lastFalse.Load()
	wary := last != nil && time.Since(*last) < intake.V
	return slices.DeleteFunc(unsettled(ballots), func(ballot *Ballot) bool { return !wary && !ballot.Suspect })
}
