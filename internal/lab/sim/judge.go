package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// judge gives the history to the lab's checker, and adds what a history does not show.
func (w *world) judge() []*check.Poll {
	w.endHistory()
	for _, p := range w.polls {
		if p.refused && p.job != 0 {
			w.violate("refusals: the request for poll %d was refused, and made", p.Index)
		}
		revoked := w.checkBatches(p)
		w.checkWeights(p)
		w.checkRevoked(p, revoked)
		w.audit(p)
		if job, err := w.replicas[0].ledger.job(p.job); err == nil && job.Sealed != nil {
			w.checkSeal(p, job)
			w.checkMark(p, job)
		}
	}
	w.checkCharges()
	judgement := check.History(&w.history)
	for _, violation := range judgement.Violations {
		w.violate("%s", violation)
	}
	w.checkGates(judgement)
	return judgement.Polls
}

// noteShut begins again while a leader's disk hangs. The gate needs its word, which it gives only once that is durable.
func (r *replica) noteShut() {
	r.shut.To = r.w.seconds()
	if slices.ContainsFunc(r.w.replicas, func(peer *replica) bool { return peer != nil && peer.data.on && peer.leads() }) {
		r.shut.From = r.shut.To
	}
}

// checkGates demands that the recovery gate keeps no replica for long once it could pass, even if the
// ledger can do without it.
func (w *world) checkGates(judgement *check.Judgement) {
	const tripsAndElection = 2.0
	for _, r := range w.restarted {
		if kept := judgement.KeptAtGate(r.name, r.shut); kept > tripsAndElection {
			w.violate("the gate: %s could have passed it, and was kept for %.2f s", r.name, kept)
		}
	}
}

// checkCharges demands that polls cost what was quoted. There are too few here for the price to double.
func (w *world) checkCharges() {
	var quoted uint64
	for _, p := range w.polls {
		if p.job != 0 {
			quoted += p.quoted
		}
	}
	if charged := w.history.Balances[1].Charged["requester"]; charged != quoted {
		w.violate("charges: the requester was quoted %d, and charged %d", quoted, charged)
	}
}

// checkBatches demands that each batch skips just the serials that are spent, and counts at least as many.
func (w *world) checkBatches(p *poll) (revoked []uint32) {
	spent := map[uint32]bool{}
	for _, event := range eventsAt(w.log, p.leaves) {
		for _, serial := range event.GetRevoked().GetSerials() {
			spent[serial], revoked = true, append(revoked, serial)
		}
		batch := event.GetBatch()
		if batch == nil {
			continue
		}
		var clashes []uint32
		for _, entry := range batch.Certificate.Entries {
			if spent[entry.Serial] {
				clashes = append(clashes, entry.Serial)
			}
			spent[entry.Serial] = true
		}
		if !slices.Equal(clashes, batch.Skipped) {
			w.violate("clashes: leaf %d skips %v, and those that were spent are %v", event.Index, batch.Skipped, clashes)
		}
		if fresh := len(batch.Certificate.Entries) - len(clashes); fresh < max(1, len(clashes)) {
			w.violate("clashes: leaf %d has %d new ballots and %d old", event.Index, fresh, len(clashes))
		}
	}
	return revoked
}

// checkRevoked also tells the checker, which knows of no revoking, that those ballots must not count.
func (w *world) checkRevoked(p *poll, revoked []uint32) {
	for i := range w.history.Casts {
		cast := &w.history.Casts[i]
		if cast.Poll != p.Index || cast.Kind.Invalid() || !slices.Contains(revoked, uint32(cast.Serial)) {
			continue
		}
		cast.Kind = plan.Ineligible
		if !slices.Contains([]string{"Revoked", "TooLate", "NotCounted"}, cast.Refusal) {
			w.violate("revoking: voter %d of poll %d was told %q", cast.Serial, p.Index, cast.Refusal+cast.Receipt)
		}
	}
}

// checkWeights demands that no ballot is refused as too heavy which the poll still has room for, or
// has counted. It tells the checker that those which did not fit must not count.
func (w *world) checkWeights(p *poll) {
	for i := range w.history.Casts {
		cast := &w.history.Casts[i]
		switch {
		case cast.Poll != p.Index:
		case w.doesNotFit(p.votes[cast.Number]):
			cast.Kind = plan.Ineligible
		case cast.Refusal == "OverWeight":
			w.violate("weights: voter %d of poll %d was wrongly refused as OverWeight", cast.Serial, p.Index)
		}
	}
}

// doesNotFit reports whether a ballot has not been counted, and weighs more than its poll has room for.
func (w *world) doesNotFit(v *vote) bool {
	room := v.poll.spec.MaxWeight
	for _, event := range eventsAt(w.log, v.poll.leaves) {
		for _, entry := range records.Counted(event.GetBatch()) {
			if bfv.Digest(entry.BallotDigest) == v.Digest {
				return false
			}
			room -= entry.Weight
		}
	}
	return w.OverIssued && v.Weight > room
}

// audit stands in for the real one, which needs real proofs. The committed total must
// be, to the byte, the sum of the ballots that have receipts. Nobody's pieces are simulated.
func (w *world) audit(p *poll) {
	sum, added := must(bfv.NewCiphertext(profile, p.params.Slots)), map[*vote]bool{}
	for _, cast := range w.history.Casts {
		if cast.Poll == p.Index && cast.Receipt != "" && !added[p.votes[cast.Number]] {
			added[p.votes[cast.Number]] = true
			sum.Add(must(bfv.ParseCiphertext(profile, p.params.Slots, p.votes[cast.Number].ciphertext)))
		}
	}
	audit := history.Audit{Poll: p.Index, Verdict: history.AuditOK}
	job, _ := w.replicas[0].ledger.job(p.job)
	if closed := job.GetClosed(); closed != nil && bfv.Digest(closed.TotalDigest) != sum.Digest() {
		audit.Verdict, audit.Detail = history.AuditFraud, "its total is not the sum of the ballots with receipts"
	}
	w.history.Audits = append(w.history.Audits, audit)
}

// checkSeal demands that the seal names a gateway that held the poll, and none that did its duty.
func (w *world) checkSeal(p *poll, job *api.Job) {
	signs := seal.Examine(job, nil)
	faultless := len(w.Faults) == 0
	for _, g := range w.gateways {
		held, lapsed := slices.Contains(signs.Held, g.name), slices.Contains(signs.Lapsed, g.name)
		switch {
		case g.does(HoldsForEver) && !held && !lapsed:
			w.violate("sealing: %s held poll %d, and is not named", g.name, p.Index)
		case !g.honest():
		case lapsed && !g.everStruck:
			w.violate("sealing: %s was never at fault, and its hold on poll %d lapsed", g.name, p.Index)
		case held && faultless:
			w.violate("sealing: %s is named for holding poll %d, with no fault anywhere", g.name, p.Index)
		}
	}
	if faultless && (signs.Restarted != nil || signs.Lapsed != nil) {
		w.violate("sealing: with no fault, poll %d warns of gateways that failed: %+v", p.Index, signs)
	}
	if faultless && w.Lie == "" && signs.TurnedAway == 0 && signs.Possible() {
		w.violate("sealing: with no fault, no liar and room in line, poll %d has a warning: %+v", p.Index, signs)
	}
	if faultless && job.Closed != nil && job.Stage != api.Stage_STAGE_COMPLETE {
		w.violate("sealing: with no fault, poll %d ended as %s", p.Index, job.Final.GetFailure().Name())
	}
}

// checkMark demands a warning if a ballot was left in line at an honest gateway, and the
// seal's own mark if it came in time to two that kept their lines.
func (w *world) checkMark(p *poll, job *api.Job) {
	warns := seal.Examine(job, nil).Possible()
	if warns {
		w.warned++
	}
	for _, cast := range w.history.Casts {
		if cast.Poll != p.Index || cast.Kind != plan.Valid || cast.Refusal != "NotCounted" || job.Sealed.CutShort {
			continue
		}
		if !warns && !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return !g.honest() }) {
			w.violate("sealing: voter %d of poll %d was left in line, and the result has no warning", cast.Serial, p.Index)
		}
		lines := 0
		for _, g := range w.gateways {
			since := w.clock.Of(bigBang.Add(g.started))
			heldIt := func(try history.Try) bool { return try.Gateway == g.name && try.InLine != nil && try.Sent >= since }
			if g.honest() && (g.cameInTime[cast.Ballot] || slices.ContainsFunc(cast.Tries, heldIt)) && !g.hadOnlyATicket(p.votes[cast.Number]) {
				lines++
			}
		}
		if lines >= 2 {
			w.violate("sealing: voter %d of poll %d was left in %d lines, and it is not marked as cut short", cast.Serial, p.Index, lines)
		}
	}
}

// hadOnlyATicket reports whether a ballot's voter was here on another gateway's word alone. It then holds no poll here.
func (g *gateway) hadOnlyATicket(v *vote) bool {
	return g.showedTicket[pass{v.poll.job, v.Serial}] && !g.cameInTime[history.Short(v.Digest[:])]
}

// checkAnswer demands that an honest gateway's receipts hold, and that it left nobody in line who came to it in time, if its release sealed the poll.
func (w *world) checkAnswer(g *gateway, a line.Answer) {
	if !g.honest() {
		return
	}
	v := placeOf(a.Ballot)
	if a.Err == nil && !w.counts(a.Proof, v.vote) {
		w.violate("clashes: %s gave voter %d of poll %d a false receipt", g.name, v.Serial, v.poll.Index)
	}
	if api.ReasonOf(a.Err) != api.Reason_REASON_NOT_COUNTED || g.hadOnlyATicket(v.vote) {
		return
	}
	for _, event := range eventsAt(w.log, v.poll.leaves) {
		holds := event.GetSealed().GetHolds()
		if len(holds) == 0 || holds[g.index].Release == nil || w.revoked(v.vote) || w.doesNotFit(v.vote) {
			continue
		}
		if hadPlace, came := g.hadPlace[pass{v.poll.job, v.Serial}]; hadPlace || !came {
			w.violate("sealing: poll %d has the release of %s, where voter %d was in line", v.poll.Index, g.name, v.Serial)
		} else if holds[g.index].Release.TurnedAway == 0 {
			w.violate("sealing: %s had no place for voter %d of poll %d, and its release does not say so", g.name, v.Serial, v.poll.Index)
		}
	}
}

func (w *world) revoked(v *vote) bool {
	return slices.ContainsFunc(v.poll.leaves, func(leaf uint64) bool { return slices.Contains(w.log[leaf].GetRevoked().GetSerials(), v.Serial) })
}

// checkDelay demands that no poll outlasts its close by more than G, whatever its gateways do.
func (w *world) checkDelay(l *ledger, now time.Time) {
	for _, job := range l.jobs {
		spec := job.Spec()
		if job.Stage == api.Stage_STAGE_VOTING && now.UnixMilli() >= spec.ClosesMs+spec.DecryptWindowMs/2 {
			w.stop("sealing: job %d is still voting, half its decryption window after its close", job.Id)
		}
	}
}

// checkProved demands that a member does what cannot be undone only on cosigned leaves.
func (w *world) checkProved(who, deed string, job *api.Job, due bool) {
	if !due || slices.Max(job.Leaves) >= w.cosigned {
		w.stop("promise 3: %s %s for job %d with no proof that it should", who, deed, job.Id)
	}
}
