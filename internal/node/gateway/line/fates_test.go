package line

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A look-up names 4,096 ballots, the late ones first. A poll may have just so many of those.
func TestBugLateBallotsCrowdThoseInLineOutOfEveryLookUp(t *testing.T) {
	b := newBench(t, Config{Capacity: 32768, Workers: 1})
	b.until(time.Minute - 1)
	b.cast(0)
	b.drain()
	b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_BAD_PROOF)})
	b.cast(1, 2, 3) // 1 and 2 are in line at another gateway too, which has them counted
	b.until(time.Minute)
	b.expect("0 BadProof", "prepare [1 2 3]")
	batch := b.last()
	for serial := uint32(100); ; serial++ {
		if _, err := b.admit(1, &Ballot{Serial: serial, Weight: 1}); err != nil {
			break
		}
	}
	b.certify(batch)
	elsewhere := b.logged([]uint32{1, 2})
	latest := b.logged([]uint32{50})

	// The ledger answers at once, and truly, until the poll's last time.
	for b.now.Before(epoch.Add(70 * time.Second)) {
		for _, action := range b.Actions() {
			switch a := action.(type) {
			case Submit:
				b.Submitted(b.now, a.Batch, nil, refusal(api.Reason_REASON_ALREADY_VOTED, 1, 2))
			case LookUp:
				fates := &evidence.Fates{Batches: latest.Batches}
				if slices.Contains(a.Serials, 1) || slices.Contains(a.Serials, 2) {
					fates.Batches = slices.Concat(elsewhere.Batches, latest.Batches)
				}
				b.LookedUp(b.now, 1, fates, nil)
			case Prepare:
				return // ballot 3 is on its way again
			}
		}
		b.until(b.now.Sub(epoch) + 50*time.Millisecond)
	}
	t.Errorf("with %d late ballots waiting, no look-up ever named those in line, and ballot 3 was not sent again in the 10 s before the seal", b.lane(1).late)
}

func TestBallotsTakeTurnsToBeLookedUp(t *testing.T) {
	b := newBench(t, Config{Capacity: 32768})
	const ballots = 2*maxLookedUp + 1
	for serial := range uint32(ballots) {
		b.cast(serial)
	}
	named := map[uint32]bool{}
	for look := range 3 {
		b.until(time.Duration(look+1) * slow)
		for _, serial := range b.Actions()[0].(LookUp).Serials {
			named[serial] = true
		}
		b.LookedUp(b.now, 1, new(evidence.Fates), nil)
	}
	if len(named) != ballots {
		t.Errorf("three look-ups named %d of %d ballots", len(named), ballots)
	}
}
