package audit

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A replay goes through a poll's rows, its roll's changes and its moves in the order
// of the log, and judges each by what came before it. It reads no ballot.
type replay struct {
	*examination
	check    *check
	timeline timeline

	census       *records.Census
	turnout      *api.Turnout
	turns        intake.Turns
	rollSize     uint32
	generations  map[uint32]uint32
	proxiesEndMs int64
	// changed and moved count those that have been applied.
	changed, moved int
}

// replayRows reports whether the rules allow the rows, and the seal is theirs.
func (e *examination) replayRows(c *check, rows []evidence.TakenRow) bool {
	r := &replay{
		examination: e, check: new(check), timeline: e.timeline(),
		census: records.NewCensus(e.record.Spec()), turnout: new(api.Turnout), rollSize: e.roll.made.Size, generations: map[uint32]uint32{},
	}
	proto.Merge(r.turnout, e.frozen.turnout)
	for _, serial := range e.frozen.serials {
		r.turns.Add(serial, 0)
	}
	claimed := e.record.GetFinal().GetTurnout().GetRows()
	if uint64(len(rows)) < claimed {
		c.find(BallotDropped, "the record counts %d rows, and only %d are here", claimed, len(rows))
		return false
	}
	for _, row := range rows {
		r.advanceTo(row.Leaf)
		r.checkLeaf(row)
		r.take(row)
	}
	r.advanceTo(math.MaxUint64)
	if uint64(len(rows)) > claimed {
		r.check.find(BallotDropped, "the log acknowledges %d rows, and only %d were counted", len(rows), claimed)
	} else {
		r.conclude()
	}
	if c.join(r.check); len(r.check.findings) == 0 {
		e.turns = &r.turns
	}
	return e.turns != nil
}

// advanceTo applies the moves and the changes that come before a leaf.
func (r *replay) advanceTo(leaf uint64) {
	for ; r.moved < len(r.timeline.moves) && r.timeline.moves[r.moved] < leaf; r.moved++ {
		r.changeRollBefore(r.timeline.moves[r.moved])
		r.checkMove()
	}
	r.changeRollBefore(leaf)
}

func (r *replay) changeRollBefore(leaf uint64) {
	for ; r.changed < len(r.roll.changes) && r.roll.changes[r.changed].leaf < leaf; r.changed++ {
		change := r.roll.changes[r.changed]
		if change.Revision <= r.record.GetFinal().GetRoll().GetRevision() {
			r.rollSize = change.Size
		}
		r.proxiesEndMs = cmp.Or(change.ProxiesEndMs, r.proxiesEndMs)
		for _, g := range change.Generations {
			if change.guarded && r.turns.Has(g.Serial, 0) {
				r.check.find(BrokenRule, "revision %d of the roll withdrew the pass of voter number %d, which had voted", change.Revision, g.Serial)
			}
			r.generations[g.Serial] = g.Generation
		}
	}
}

func (r *replay) checkMove() {
	spec := r.record.Spec()
	from, to := spec.ClosesMs, r.record.Moves[r.moved].GetClosesMs()
	if r.moved > 0 {
		from = r.record.Moves[r.moved-1].GetClosesMs()
	}
	switch {
	case to < r.record.EarliestFrom(from) && !r.everybodyHasVoted(r.record.Moves[r.moved].GetTimeMs()):
		r.check.find(BrokenRule, "move %d went before the earliest close, and not everybody had voted", r.moved+1)
	case to < from && records.TooFew(r.turnout, spec):
		r.check.find(BrokenRule, "move %d closed the poll early, before it had its minimum", r.moved+1)
	}
}

func (r *replay) everybodyHasVoted(atMs int64) bool {
	if r.record.Spec().Electorate != nil {
		return r.allOfContestVoted(atMs)
	}
	return !r.roll.made.BeganEmpty && r.record.Spec().Changes == 0 && r.turns.HasAllBelow(r.rollSize)
}

// checkLeaf checks that a row was taken while the poll took ballots, on the word of Q of its boxes.
func (r *replay) checkLeaf(row evidence.TakenRow) {
	spec, sealed := r.record.Spec(), r.record.GetSealed()
	switch {
	case row.Leaf > r.timeline.ended || (sealed != nil && row.TimeMs > sealed.TimeMs):
		r.check.find(BallotAdded, "%s was taken after the seal", ballotOf(row.Row))
	case row.Leaf < max(r.timeline.keyed, r.timeline.carried) || row.TimeMs < spec.OpensMs || row.TimeMs >= records.LoggedLastMoment(r.record):
		r.check.find(BallotAdded, "%s was taken outside the time for voting", ballotOf(row.Row))
	}
	if then := r.lineage.At(row.Leaf).Network; row.Shard != r.record.Requested.Shard || bits.OnesCount32(row.Holders) != then.Signers || bits.Len32(row.Holders) > len(then.Replicas) {
		r.check.find(WrongCertificate, "%s was not held by %d boxes of the poll's shard", ballotOf(row.Row), then.Signers)
	}
}

// take counts even a row that the rules refuse, as the ledger did, so that one fault is not named as many.
func (r *replay) take(row evidence.TakenRow) {
	spec := r.record.Spec()
	switch {
	case !r.census.HasCell(row.Cell):
		r.check.find(BallotAdded, "%s is in no group of the roll", ballotOf(row.Row))
		return
	case r.turns.Has(row.Serial, row.Turn):
		r.check.find(BallotAdded, "%s was counted twice", ballotOf(row.Row))
	case row.Turn > spec.Changes || row.Turn != r.turns.Next(row.Serial):
		r.check.find(BallotAdded, "%s is out of turn, or is more changes than the poll allows", ballotOf(row.Row))
	case !records.Admits(spec, r.rollSize, row.Serial):
		r.check.find(BallotAdded, "voter number %d was not on the roll", row.Serial)
	case !records.InElectorate(spec, row.Cell):
		r.check.find(BallotAdded, "voter number %d is not in the contest's electorate", row.Serial)
	case r.record.NeedsCurrentPass(row.Turn) && row.Generation < r.generations[row.Serial]:
		r.check.find(BallotAdded, "voter number %d voted with a pass that had been withdrawn", row.Serial)
	case r.record.NeedsCurrentPass(row.Turn) && records.HasLapsed(row.Generation, r.proxiesEndMs, r.record.ClosesMs(), row.TimeMs):
		r.check.find(BallotAdded, "voter number %d voted by a proxy that had ended", row.Serial)
	case row.Turn > 0:
	case r.turnout.Ballots >= spec.MaxVoters || r.census.Weight(row.Row) > spec.MaxWeight-r.turnout.Weight:
		r.check.find(BrokenRule, "%s took the poll beyond its most voters or weight", ballotOf(row.Row))
	}
	r.turns.Add(row.Serial, row.Turn)
	r.census.Count(r.turnout, row.Row, row.TimeMs >= r.record.ClosesMs())
}

// conclude compares the replay with the record's turnout and seal.
func (r *replay) conclude() {
	c, claimed, sealed := r.check, r.record.GetFinal().GetTurnout(), r.record.GetSealed()
	switch {
	case !bytes.Equal(r.turnout.RowsDigest, claimed.GetRowsDigest()):
		c.find(WrongSeal, "the seal does not name the rows that the log acknowledges")
	case !checkTurnout(c, r.turnout, claimed) || !checkParts(c, r.turnout, claimed) || sealed == nil:
	case !bytes.Equal(r.turns.Tree().Root(), sealed.TurnsRoot):
		c.find(WrongSeal, "the seal does not name the turns that were taken")
	case len(sealed.Troubles) > 0 && r.everybodyHasVoted(sealed.TimeMs) && records.NoTurnLeft(r.record.Spec(), r.rollSize, &r.turns):
		c.find(WrongSeal, "the seal warns of voters shut out, though everybody had voted")
	case !records.TooFew(r.turnout, r.record.Spec()) && !isVersion2(r.record):
		plan, withheld, err := r.census.Plan()
		if err != nil || !equal(plan.Digest(), sealed.PlanDigest) || !slices.Equal(withheld, sealed.Withheld) {
			c.find(WrongSeal, "the seal does not name the sums that its rows allow, which withhold groups %v, counted from 0", withheld)
		}
	}
}
