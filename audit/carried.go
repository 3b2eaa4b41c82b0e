package audit

// What is special to a poll of version 2 that was open when edition 3 began. It has batches, and then rows.

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// A frozenCount is what a poll had counted before its first row. Only a carried poll's is not zero.
type frozenCount struct {
	turnout *api.Turnout
	serials []uint32
	// sum is nil unless every batch's ballots were verified, and they are what the seal names.
	sum []byte
}

// checkCarriedBallots counts the batches, and goes on from them with the rows.
func (e *examination) checkCarriedBallots(ctx context.Context, c *check, s source, report func(done, total int)) error {
	r, err := e.recountBatches(ctx, c, s, report)
	if r == nil || err != nil || !r.hasEveryBatch() {
		return err
	}
	r.checkBatchRules()
	r.checkSkips()
	e.frozen = frozenCount{turnout: r.turnout, serials: slices.Clone(e.report.Counted)}
	switch claimed := e.record.GetSealed().GetFrozenDigest(); {
	case r.summed < len(r.numbers):
	case len(claimed) == 0 && len(r.numbers) > 0: // it has no total, or else checkBoxedSeal has said so
	case len(claimed) > 0 && !equal(r.sum.Digest(), claimed):
		c.find(WrongTotal, "the sum that the ledger froze at the upgrade is not that of the acknowledged batches")
	default:
		e.frozen.sum = r.sum.Bytes()
	}
	// Its roll admits just the numbers below max_voters, and never shows that everybody has voted.
	e.roll = &rollHistory{made: &api.VoterRoll{BeganEmpty: true}}
	return e.checkRows(ctx, c, s, report)
}

// checkCarriedReceipt takes a receipt from either side of the upgrade.
func (e *examination) checkCarriedReceipt(c *check) {
	if e.search.wanted != nil {
		e.checkRowReceipt(c)
	} else {
		e.checkReceipt(c)
	}
}

// awaitedAtUpgrade reports whether a poll was carried before a milestone with some time, or with none if that is 0.
func awaitedAtUpgrade(job *api.Job, milestoneMs int64) bool {
	return job.GetCarried() != nil && (milestoneMs == 0 || milestoneMs >= job.Carried.TimeMs)
}

// timeline is [timelineOf] for any poll. The record does not say where Carried is among its leaves, so that takes the log.
func (e *examination) timeline() timeline {
	if e.record.GetCarried() == nil {
		return timelineOf(e.record)
	}
	var t timeline
	events, _ := e.network.Events(e.proof()) // what is wrong with the proof is for checkLog to say
	for _, event := range slices.Backward(events) {
		switch event.GetKind().(type) {
		case *api.Event_Keyed:
			t.keyed = event.Index
		case *api.Event_Carried:
			t.carried = event.Index
		case *api.Event_Sealed, *api.Event_Final:
			t.ended = event.Index
		}
	}
	return t
}
