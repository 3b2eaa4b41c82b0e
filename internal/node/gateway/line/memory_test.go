package line

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// A ballot is 34 KB, and a poll may stay open for months. Once it is answered it has no place, so nothing else bounds those that are kept.
func TestAQuietLaneKeepsNoBallotThatItHasAnswered(t *testing.T) {
	for name, countedElsewhere := range map[string]bool{"counted from here": false, "counted elsewhere": true} {
		b := newBench(t, roomy)
		var all []uint32
		var ballots []weak.Pointer[Ballot]
		for serial := range uint32(500) {
			ballot, _ := b.admit(1, &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)})
			all, ballots = append(all, serial), append(ballots, weak.Make(ballot))
		}
		if countedElsewhere {
			b.LookedUp(b.now, 1, b.logged(all), nil)
		}
		for b.drain(); len(b.batches) > 0; b.drain() {
			batch := b.last()
			b.batches = nil
			b.certify(batch)
			b.Submitted(b.now, batch, b.logged(serials(batch.Ballots)), nil)
			b.until(b.now.Sub(epoch) + spacing)
		}
		b.LookedUp(b.now, 1, b.logged(nil), nil) // one may be under way
		b.Starved(b.now.Add(time.Second), false)
		runtime.GC()
		kept := 0
		for _, ballot := range ballots {
			if ballot.Value() != nil {
				kept++
			}
		}
		if kept > 0 || b.Places() > 0 {
			t.Errorf("%s: %d ballots are in line, and %d in memory", name, b.Places(), kept)
		}
	}
}

// One ballot stays in line, the look-up for it hangs, and a voter sends one false proof after another.
func TestALookUpThatHangsKeepsFewAnsweredBallots(t *testing.T) {
	b := newBench(t, roomy)
	b.cast(0)
	b.drain()
	b.prepared(b.last())
	b.until(slow)
	for range 200 {
		b.cast(1)
		b.until(b.now.Sub(epoch) + spacing)
		b.drain()
		b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_MALFORMED)})
	}
	if l := b.lane(1); !l.looking || b.Places() != 1 || len(l.ballots) > 2*ballot.MaxBatch {
		t.Errorf("looking: %v; %d ballots are in line, and %d in memory", l.looking, b.Places(), len(l.ballots))
	}
}
