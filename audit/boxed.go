package audit

// The checks of a version 3 poll's record that need no row, and so are made at any depth.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// hasRows tells the polls of archive format 2 from those of format 1.
func hasRows(job *api.Job) bool { return job.Boxed() }

// isVersion2 reports whether a poll has that version's passes and cryptography, and so may have batches.
func isVersion2(job *api.Job) bool { return job.Spec().GetVersion() == 0 }

// A timeline has the places of a poll's milestones in the log.
type timeline struct {
	requested, keyed, carried uint64
	moves                     []uint64
	// ended is that of the seal, or with no seal that of Final.
	ended uint64
}

// timelineOf gives zero for a leaf that the record lacks, which checkLog reports.
func timelineOf(job *api.Job) (t timeline) {
	leaves := job.GetLeaves()
	next := func(reached bool) (leaf uint64) {
		if reached && len(leaves) > 0 {
			leaf, leaves = leaves[0], leaves[1:]
		}
		return leaf
	}
	t.requested = next(true)
	next(job.GetDrawn() != nil)
	t.keyed = next(job.GetKeyed() != nil)
	for range job.GetMoves() {
		t.moves = append(t.moves, next(true))
	}
	t.ended = next(true)
	return t
}

// checkVersion3 finds what a poll of version 3 cannot have.
func (e *examination) checkVersion3(c *check) {
	final := e.record.GetFinal()
	if final.GetTurnout().GetBatches() > 0 || !slices.Equal(final.GetBatchesSigned(), make([]uint32, len(e.record.GetDrawn().GetCommittee()))) {
		c.find(BrokenRule, "the record counts batches, and a poll of version 3 has none")
	}
	for _, share := range final.GetShares() {
		if len(share.GetAnchorHash()) > 0 {
			c.find(BrokenRule, "member %d's share names an anchor", share.GetMember())
		}
	}
}

// checkBoxedRules is what edition 3 adds to checkRules.
func (e *examination) checkBoxedRules(c *check) {
	final, sealed, closed := e.record.GetFinal(), e.record.GetSealed(), e.record.GetClosed()
	if sealed == nil && !e.failedByReset() && proto.Size(final.GetTurnout()) > 0 {
		c.find(BrokenRule, "the poll has a turnout, and no seal")
	}
	if closed != nil && (closed.TimeMs < sealed.GetTimeMs() || closed.TimeMs >= e.record.EndsMs()) {
		c.find(BrokenRule, "the total was taken before the seal, or after the last deadline")
	}
	if closed != nil && !slices.Equal(closed.Withheld, sealed.GetWithheld()) {
		c.find(BrokenRule, "the seal withholds groups %v, counted from 0, and the total %v", sealed.GetWithheld(), closed.Withheld)
	}
	e.checkBoxedFailure(c)
}

func (e *examination) checkBoxedFailure(c *check) {
	sealed := e.record.GetSealed()
	switch e.record.GetFinal().GetFailure() {
	case api.Failure_FAILURE_COMMITTEE_UNREACHABLE:
		c.find(BrokenRule, "the poll failed as CommitteeUnreachable, though its committee takes no ballots")
	case api.Failure_FAILURE_LEDGER_UNAVAILABLE:
		if e.record.GetKeyed() != nil && sealed == nil {
			c.find(BrokenRule, "the poll failed as LedgerUnavailable with a key, and was never sealed")
		}
	case api.Failure_FAILURE_DECRYPTION_TIMEOUT:
		waited := e.record.GetClosed().GetTimeMs() - sealed.GetTimeMs()
		if lost := (sealed.GetTimeMs()-e.record.ClosesMs())/2 + waited; 2*lost > e.record.Spec().GetDecryptWindowMs() {
			c.find(BrokenRule, "the poll blames its members, though the wait of %d ms for the total took over half of their time", waited)
		}
	}
}

// checkMoves leaves to the replay what the turnout was at each.
func (e *examination) checkMoves(c *check) {
	spec := e.record.Spec()
	_, latest := spec.CloseRange()
	since, closes := e.record.GetKeyed().GetTimeMs(), spec.GetClosesMs()
	for i, move := range e.record.GetMoves() {
		switch at, to := move.GetTimeMs(), move.GetClosesMs(); {
		case i >= rules.MaxMoves:
			c.find(BrokenRule, "the close was moved more than %d times", rules.MaxMoves)
		case at < since || at >= closes:
			c.find(BrokenRule, "move %d was made before the key or the last move, or after the close", i+1)
		case to < at+intake.W.Milliseconds():
			c.find(BrokenRule, "move %d gave voters less than %v of notice", i+1, intake.W)
		case to > latest || (to < e.record.EarliestFrom(closes) && spec.GetChanges() > 0):
			c.find(BrokenRule, "move %d is to a close that the request does not allow", i+1)
		case to < closes && records.TooFew(e.record.GetFinal().GetTurnout(), spec):
			c.find(BrokenRule, "move %d closed early a poll that never had its minimum", i+1)
		}
		since, closes = move.GetTimeMs(), move.GetClosesMs()
	}
}

// checkBoxedSeal cannot tell whether the gateways had cleared the poll, since beats make no leaves.
func (e *examination) checkBoxedSeal(c *check) {
	spec, sealed, final := e.record.Spec(), e.record.GetSealed(), e.record.GetFinal()
	carried, last := isVersion2(e.record), records.LoggedLastMoment(e.record)
	switch closes, tooFew := e.record.ClosesMs(), records.TooFew(sealed.Turnout, spec); {
	case sealed.TimeMs < closes && !e.record.WasSetAside():
		c.find(WrongSeal, "the poll was sealed %d ms before its close", closes-sealed.TimeMs)
	case last < records.LastMoment(e.record, 0) || last > records.LatestSeal(e.record):
		c.find(WrongSeal, "the seal's last moment is %d ms after the close, which the poll's window does not allow", last-closes)
	case sealed.CutShort != (sealed.TimeMs >= last):
		c.find(WrongSeal, "the seal misstates whether the poll was cut short")
	case len(sealed.Holds)+len(sealed.SerialsHash) > 0 || (len(sealed.FrozenDigest) > 0 && !carried):
		c.find(WrongSeal, "the seal has parts that only a poll of version 2 can, before edition 3")
	case carried && (len(sealed.FrozenDigest) > 0) != (!tooFew && sealed.Turnout.GetBatches() > 0):
		c.find(WrongSeal, "the seal must name a frozen sum just if the poll has its minimum, and a batch")
	case !proto.Equal(sealed.Turnout, final.GetTurnout()) || sealed.RollRevision != final.GetRoll().GetRevision():
		c.find(WrongSeal, "the turnout or the roll changed after the seal")
	case (tooFew || carried) != (len(sealed.PlanDigest) == 0) || (tooFew && len(sealed.Withheld) > 0):
		c.find(WrongSeal, "the seal must name sums to decrypt just if the poll has its minimum")
	case !tooFew:
		for group, ballots := range sealed.Turnout.Groups {
			if ballots > 0 && ballots < spec.GetGroupMinimum() && !slices.Contains(sealed.Withheld, uint32(group)) {
				c.find(WrongSeal, "group %d, counted from 0, has only %d ballots, and is not withheld", group, ballots)
			}
		}
	}
	named := map[string]bool{}
	for _, t := range sealed.Troubles {
		if named[string(t.Gateway)] || !(t.Absent || t.Unreachable || t.GivenUp > 0 || t.Awaited > 0) {
			c.find(WrongSeal, "the seal names gateway %x twice, or for no trouble", t.Gateway)
		}
		named[string(t.Gateway)] = true
	}
	r := e.report
	r.ShutOut, r.CountedAfterClose, r.Revoked = seal.Examine(e.record, nil), final.GetTurnout().GetAfterClose(), final.GetRoll().GetRevoked()
	if e.record.WasSetAside() {
		c.show("the poll was sealed when it was set aside")
		return
	}
	c.show("the poll was sealed %d ms after its close; gateways in trouble: %d; ballots counted after the close: %d",
		sealed.TimeMs-e.record.ClosesMs(), len(sealed.Troubles), r.CountedAfterClose)
}

// isBoxedTotal reports whether some bytes are all that Closed says of the total, and are bound to the seal.
func (e *examination) isBoxedTotal(data []byte) bool {
	closed := e.record.GetClosed()
	total, err := records.Total(e.job.Crypto.Params(), e.record, data)
	if err != nil || (len(closed.TotalHash) > 0 && !equal(sha256.Sum256(data), closed.TotalHash)) {
		return false
	}
	return isVersion2(e.record) || equal(total.C1Digest(), closed.TotalC1Digest)
}

// checkCharge checks what it can without the settings, which only [Log] knows.
func (e *examination) checkCharge(c *check) {
	events, _ := e.network.Events(e.proof()) // what is wrong with the proof is for checkLog to say
	if len(events) == 0 || events[0].Charge == nil {
		return
	}
	switch charge, most := events[0].Charge, e.record.Spec().GetMaxCharge(); {
	case !bytes.Equal(charge.Account, e.record.GetRequested().GetRequester()):
		c.find(WrongFee, "the poll was charged to %x, who did not request it", charge.Account)
	case most != 0 && charge.Amount > most:
		c.find(WrongFee, "the charge was %d, and the request accepts only %d", charge.Amount, most)
	case charge.EachKeeper > charge.Amount/uint64(len(e.atRequest().Network.Replicas)):
		c.find(WrongFee, "the keepers got %d each, from a charge of only %d", charge.EachKeeper, charge.Amount)
	}
}
