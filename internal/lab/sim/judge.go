package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
)

// judge gives the run to package judge, and adds what only a run of cores can show.
func (w *world) judge() []*check.Poll {
	w.endHistory()
	run := &judge.Run{History: &w.history, Log: w.log, Jobs: map[int]*api.Job{}, Casts: w.casts}
	if w.liar != nil {
		run.Liar = w.liar.name
	}
	for _, p := range w.polls {
		if p.refused && p.job != 0 {
			w.violate("refusals: the request for poll %d was refused, and made", p.Index)
		}
		run.Jobs[p.Index], _ = w.replicas[0].ledger.job(p.job)
		w.audit(p, run.Jobs[p.Index].GetClosed())
	}
	w.checkCharges()
	judgement, violations := run.Judge()
	for _, violation := range violations {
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

// audit stands in for the real one, which needs real proofs. What the members
// decrypt must be, to the byte, of the sum of each voter's last ballot with a receipt.
func (w *world) audit(p *poll, closed *api.Closed) {
	audit := history.Audit{Poll: p.Index, Verdict: history.AuditOK}
	if closed != nil {
		last := map[int]judge.Cast{}
		for _, c := range w.casts {
			if c.Poll == p.Index && c.Receipt != "" && c.Turn >= last[c.Serial].Turn {
				last[c.Serial] = c
			}
		}
		sum := must(bfv.NewCiphertext(profile, p.params.Slots))
		for _, v := range p.votes {
			if last[int(v.who.Serial)].Ballot == history.Short(v.row.Digest) {
				sum.Add(v.ciphertext)
			}
		}
		if !bytes.HasSuffix(w.replicas[0].ledger.totals[p.job], sum.Bytes()) {
			audit.Verdict, audit.Detail = history.AuditFraud, "its total is not the sum of the ballots with receipts"
		}
	}
	w.history.Audits = append(w.history.Audits, audit)
}

// checkDelay demands that no poll outlasts its close by more than G, whatever its gateways do.
func (w *world) checkDelay(l *ledger, now time.Time) {
	for _, job := range l.jobs {
		if job.Stage == api.Stage_STAGE_VOTING && job.Sealed == nil && now.UnixMilli() >= job.ClosesMs()+job.Spec().DecryptWindowMs/2 {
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
