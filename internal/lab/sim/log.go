package sim

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// This file reads the world's one copy of the log, as far as some node has it.

type leaf = judge.Leaf

// noteLeaf hears of each leaf from each replica, and again after each restart.
func (w *world) noteLeaf(l leaf, root tlog.Hash) {
	if l.Index < uint64(len(w.log)) {
		if w.roots[l.Index] != root {
			w.stop("the log has forked at leaf %d", l.Index)
		}
		return
	}
	w.log, w.roots = append(w.log, l), append(w.roots, root)
	for _, p := range w.polls {
		if l.GetRequested().GetSpec() == p.spec {
			p.job = l.Job
		}
		if p.job != 0 && l.Job == p.job && evidence.IsMilestone(l.Event.Event) {
			p.milestones, p.records = append(p.milestones, l.Event), append(p.records, nil)
		}
	}
	if w.trace != nil {
		w.tracef("log", "leaf %d, job %d: %s", l.Index, l.Job, l)
	}
}

func (w *world) pollOf(job uint64) *poll {
	if at := slices.IndexFunc(w.polls, func(p *poll) bool { return p.job == job }); at >= 0 && job != 0 {
		return w.polls[at]
	}
	return nil
}

// recordAt returns a poll as a proof of the log's first leaves would show it, or nil.
func (w *world) recordAt(p *poll, size uint64) *api.Job {
	for last, event := range slices.Backward(p.milestones) {
		if event.Index >= size {
			continue
		}
		if p.records[last] == nil {
			p.records[last] = must(evidence.ReadRecord(p.job, p.milestones[:last+1]))
		}
		return p.records[last]
	}
	return nil
}

func hasEnded(record *api.Job) bool { return record.GetSealed() != nil || record.GetFinal() != nil }

func receiptOf(l leaf, place int) *api.Receipt {
	return evidence.RowReceipt(intake.NewRowTree(l.Rows).Prove(l.Index, place), nil)
}

// A fate is the receipt of the ballot that took a voter's turn, or why none ever will, or neither.
type fate struct {
	receipt *api.Receipt
	bar     api.Reason
}

// fateAt returns what the log's first leaves say of a voter.
func (w *world) fateAt(who awaited.Voter, size uint64) fate {
	record := w.recordAt(w.pollOf(who.Poll), size)
	room, revoked := record.Spec().GetMaxWeight(), false
	for _, l := range w.log[:size] {
		for place, row := range l.Rows {
			if row.Job == who.Poll && row.Serial == who.Serial && row.Turn == who.Turn {
				return fate{receipt: receiptOf(l, place)}
			} else if row.Job == who.Poll && row.Turn == 0 {
				room -= row.Weight
			}
		}
		if l.Job == who.Poll && l.GetSealed() != nil {
			break
		}
		revoked = revoked || (who.Turn == 0 && l.Revokes(record.RollID(), who.Serial, who.Generation))
	}
	switch {
	case revoked:
		return fate{bar: api.Reason_REASON_REVOKED}
	case hasEnded(record):
		return fate{bar: api.Reason_REASON_TOO_LATE}
	case who.Turn == 0 && who.Weight > room:
		return fate{bar: api.Reason_REASON_OVER_WEIGHT}
	}
	return fate{}
}
