package line

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A ballot is answered OverWeight while it is in a batch. The batch must then be made anew
// without it: the ledger refuses any batch with a new ballot that does not fit, attached or not.
func TestBugABatchKeepsABallotThatWasRefusedAsOverWeight(t *testing.T) {
	b := newBench(t, roomy) // the poll holds a weight of 1,000
	b.cast(0)
	b.drain()
	b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_BAD_PROOF)})
	b.admit(1, &Ballot{Serial: 1, Weight: 600, Digest: digest(1, 0)})
	b.cast(2)
	b.until(spacing)
	b.expect("0 BadProof", "prepare [1 2]")
	batch := b.last()
	b.certify(batch)
	b.expect("submit [1 2] less [] try 0")

	// Another gateway has had a weight of 501 counted.
	b.Submitted(b.now, batch, nil, refusal(api.Reason_REASON_OVER_WEIGHT, 1))
	b.expect("look up [1 2]")
	b.weight = 500
	b.LookedUp(b.now, 1, b.logged([]uint32{9}), nil)
	b.Confirmed(b.now, 1, new(evidence.Fates), nil)
	b.until(2 * spacing)
	if got := b.drain(); !slices.Contains(got, "1 OverWeight") || !slices.Contains(got, "prepare [2]") || batch.stage != gone {
		t.Errorf("got %q: ballot 2 stays in a batch that the ledger will never take", got)
	}
}

// A look-up says only what was so when the replica read it. The weight that is left may be newer.
func TestBugACountedBallotIsRefusedAsOverWeight(t *testing.T) {
	b := newBench(t, roomy) // nobody has issued too much: the weights are 600, 1 and 399 more
	heavy, _ := b.admit(1, &Ballot{Serial: 1, Weight: 600, Digest: digest(1, 0)})
	b.drain()
	first := b.last()
	b.certify(first)
	b.cast(2)
	b.until(spacing)
	b.drain()
	second := b.last()
	b.certify(second)
	b.until(slow) // the ledger is slow
	b.expect("submit [2] less [] try 0", "look up [1 2]")

	// The replica reads the look-up, and finds nothing yet. Then both batches are counted.
	stale := new(evidence.Fates)
	ofFirst := b.logged([]uint32{1})
	b.weight += 599
	ofFirst.Batches[0].TotalWeight = b.weight
	ofSecond := b.logged([]uint32{2})

	// Each answer has a goroutine of its own, so they come in any order.
	b.Submitted(b.now, second, ofSecond, nil)
	b.LookedUp(b.now, 1, stale, nil)
	b.Submitted(b.now, first, ofFirst, nil)
	if got := b.drain(); !heavy.Answered() || !slices.Contains(got, "1 receipt") {
		t.Errorf("ballot 1 is counted, and the gateway did %q", got)
	}
}

// The replica shows the poll's latest batch, and leaves out the earlier one that counted the ballot.
func TestOneReplicaCannotHaveACountedBallotRefusedAsOverWeight(t *testing.T) {
	b := newBench(t, roomy)
	heavy, _ := b.admit(1, &Ballot{Serial: 1, Weight: 600, Digest: digest(1, 0)})
	b.until(slow)
	b.expect("prepare [1]", "look up [1]")
	b.weight = 599
	elsewhere, latest := b.logged([]uint32{1}), b.logged([]uint32{2})
	b.LookedUp(b.now, 1, latest, nil)
	b.expect("confirm [1]")
	b.Confirmed(b.now, 1, nil, refusal(api.Reason_REASON_UNAVAILABLE))
	b.until(2 * slow)
	b.LookedUp(b.now, 1, latest, nil)
	b.expect("look up [1]", "confirm [1]")
	b.Confirmed(b.now, 1, elsewhere, nil)
	if b.expect("1 receipt"); !heavy.Answered() {
		t.Error("it still waits")
	}
}

// Q replicas agreed only that one of the two was counted. The answer that was kept may be a liar's.
func TestAnAnswerThatDecidesOneHeavyBallotRefusesNoOther(t *testing.T) {
	b := newBench(t, roomy)
	b.admit(1, &Ballot{Serial: 1, Weight: 450, Digest: digest(1, 0)})
	b.admit(1, &Ballot{Serial: 2, Weight: 450, Digest: digest(2, 0)})
	b.until(slow)
	b.drain()
	b.weight = 900
	b.LookedUp(b.now, 1, b.logged([]uint32{3}), nil)
	b.expect("confirm [1 2]")
	b.Confirmed(b.now, 1, b.logged([]uint32{1}), nil)
	b.expect("1 receipt")
}

func TestABallotThatIsRefusedWhileItIsPreparedSpoilsNoBatch(t *testing.T) {
	b := newBench(t, roomy)
	b.cast(0)
	b.admit(1, &Ballot{Serial: 1, Weight: 600, Digest: digest(1, 0)})
	b.cast(2)
	b.drain()
	b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_BAD_PROOF)})
	b.until(slow)
	b.expect("0 BadProof", "prepare [1 2]", "look up [1 2]")
	b.weight = 500
	b.LookedUp(b.now, 1, b.logged([]uint32{9}), nil)
	b.Confirmed(b.now, 1, new(evidence.Fates), nil)
	b.expect("confirm [1]", "1 OverWeight")
	b.prepared(b.last())
	b.expect("prepare [2]")
}
