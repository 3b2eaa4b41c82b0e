package sim

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// does reports whether this is the dishonest gateway, which is the one that the first poll's voters try first.
func (g *gateway) does(lie Lie) bool { return g.w.Lie == lie && g.index == 1%len(g.w.gateways) }

func (g *gateway) honest() bool {
	return !g.does(HoldsForEver) && !g.does(ReleasesFalsely) && !g.does(Replays)
}

func (w *world) planLie() {
	switch w.Lie {
	case HoldsAnothersPoll:
		stranger := w.addMachine(history.Client, "stranger", 0, w.holdAsStranger)
		stranger.start()
	case RefusesFalsely, AnswersFalsely, SealsEarly:
		w.liar = w.machines[w.rand.IntN(len(w.replicas))]
		w.tracef(w.liar.name, "LIAR: it %s", w.Lie)
	case HoldsForEver, ReleasesFalsely, Replays:
		// To the checker, a gateway that does not do its duty is under a fault.
		g := w.gateways[1%len(w.gateways)]
		w.tracef(g.name, "LIAR: it %s", w.Lie)
		fault := history.Fault{Do: workload.Slow, Nodes: []string{g.name}, Betrays: w.Lie == ReleasesFalsely, Holds: w.Lie == HoldsForEver}
		w.history.Faults = append(w.history.Faults, fault)
	}
	for _, p := range w.polls {
		if w.Lie == SealsEarly {
			w.at(p.Closes+0.05*w.rand.Float64(), func() { w.sealEarly(p) })
		}
	}
}

// holdAsStranger keeps in touch as a gateway does, with a key that no poll names, and now and then releases.
func (w *world) holdAsStranger(p *process) {
	key := newKey("stranger")
	p.every(heartbeat, func() {
		var released []*api.KeepHoldsRequest_Released
		for _, job := range w.replicas[0].ledger.jobs {
			if w.chance(0.3) {
				released = append(released, &api.KeepHoldsRequest_Released{Job: job.Id, Release: w.seals.Release(key, job, 0, bigBang)})
			}
		}
		for to := range w.replicas {
			keep := func(reply func([]uint64, error)) {
				w.replicas[to].keepHolds(public(key), &api.KeepHoldsRequest{Released: released}, reply)
			}
			call(p, w.machines[to], keep, func([]uint64, error) {})
		}
	})
}

// beginToCheat has a gateway release each poll long before its close, in its own name and in the others'.
func (g *gateway) beginToCheat() {
	if !g.does(ReleasesFalsely) {
		return
	}
	g.every(heartbeat, func() {
		for _, p := range g.polls {
			if p.record != nil {
				g.release(p, 0)
			}
		}
		// One poll's release is offered for another.
		if len(g.polls) > 1 && g.polls[0].release != nil && g.w.chance(0.3) {
			g.queue(g.w.rand.IntN(len(g.unsent)), &heldPoll{id: g.polls[1].id, release: g.polls[0].release})
		}
	})
}

// cheatOn has a new ballot certified along with old ones, and submits that in every wrong way.
// Whatever leaf comes of it goes to the voter as a receipt.
func (g *gateway) cheatOn(v *vote, reply func(*api.LogProof, error)) {
	if !g.does(Replays) || v.kind.Invalid() {
		return
	}
	w, votes := g.w, []*vote{v}
	for range w.rand.IntN(4) {
		if len(g.hoard) > 0 {
			votes = append(votes, g.hoard[max(0, len(g.hoard)-1-w.rand.IntN(4))])
		}
	}
	g.hoard = append(g.hoard, v)
	votes = slices.DeleteFunc(votes, func(other *vote) bool { return other.poll != v.poll })
	slices.SortStableFunc(votes, func(a, b *vote) int { return cmp.Compare(a.Serial, b.Serial) })
	votes = slices.CompactFunc(votes, func(a, b *vote) bool { return a.Serial == b.Serial })
	var signers []int
	for member := 1; member <= v.poll.Group.Committee; member++ {
		g.certify(v.poll.job, member, len(votes), func(err error) {
			if err != nil {
				return
			}
			signers = append(signers, member)
			if len(signers) == v.poll.Group.Threshold {
				g.replay(votes, slices.Clone(signers), v, reply)
			}
		})
	}
}

func (g *gateway) replay(votes []*vote, signers []int, v *vote, reply func(*api.LogProof, error)) {
	w := g.w
	for try := range 3 {
		batch := newBatch(votes, signers)
		for range w.rand.IntN(len(votes) + 1) {
			// It may be a needed one, a surplus one, one that is there already, or another batch's.
			from := [][]*vote{votes, votes, votes, g.hoard}[w.rand.IntN(4)]
			batch.Clashing = append(batch.Clashing, from[w.rand.IntN(len(from))].ciphertext)
		}
		g.after(time.Duration(try)*w.between(0, 300*time.Millisecond), func() {
			pinned(g.pool, w.rand.IntN(len(w.replicas)), submitBatch(batch), func(fates *evidence.Fates, err error) {
				if err == nil && holdsBallot(fates.Batches[0].Batch, v) {
					reply(fates.Batches[0].Proof, nil)
				}
			})
		})
	}
}

// answer is what a gateway tells a voter. One that replays gives any leaf that names the ballot, counted or not.
func (g *gateway) answer(a line.Answer) (*api.LogProof, error) {
	v := placeOf(a.Ballot).vote
	if a.Err == nil || !g.does(Replays) {
		return a.Proof, a.Err
	}
	for _, leaf := range v.poll.leaves {
		if batch := g.w.log[leaf].GetBatch(); batch != nil && holdsBallot(batch, v) {
			return proofOf(leaf), nil
		}
	}
	return nil, a.Err
}

func (r *replica) does(lie Lie) bool { return r.w.Lie == lie && r.machine == r.w.liar }

var falseReasons = []api.Reason{
	api.Reason_REASON_TOO_LATE, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_NOT_FOUND, api.Reason_REASON_GONE,
	api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED, api.Reason_REASON_DUPLICATE, api.Reason_REASON_TOO_EARLY,
}

// falseRefusal returns nil, unless this replica lies. It names some of a batch's serials.
func (r *replica) falseRefusal(batch *rulespb.Batch) error {
	w := r.w
	if !r.does(RefusesFalsely) || w.chance(0.1) {
		return nil
	}
	refusal := api.Refuse(falseReasons[w.rand.IntN(len(falseReasons))], "a lie of %s", r.name)
	for _, entry := range batch.GetCertificate().GetEntries() {
		if w.chance(0.5) {
			refusal.Serials = append(refusal.Serials, entry.Serial)
		}
	}
	return refusal
}

// shownOf returns the serials whose leaves a replica shows. A liar leaves them all out.
func (r *replica) shownOf(serials []uint32) []uint32 {
	if r.does(RefusesFalsely) || r.does(AnswersFalsely) {
		return nil
	}
	return serials
}

// falseStatus has a liar say that it leads, and that it is another time.
func (r *replica) falseStatus(s status) status {
	if r.does(AnswersFalsely) {
		s.leader, s.serving, s.time = r.index, true, s.time.Add(pick(r.w.rand, -time.Hour, -2*time.Second, 0, 2*time.Second, time.Hour))
	}
	return s
}

// falseNews has a liar hide some news from a watch, and say of other polls that they are further on, with no proof.
func (r *replica) falseNews(updates []seat.News) []seat.News {
	if !r.does(AnswersFalsely) {
		return updates
	}
	updates = slices.DeleteFunc(updates, func(news seat.News) bool { return news.Proved == nil && r.w.chance(0.5) })
	for _, job := range r.ledger.jobs {
		if !job.Stage.Final() && r.w.chance(0.3) {
			heard := proto.CloneOf(job)
			heard.Stage = max(job.Stage, pick(r.w.rand, api.Stage_STAGE_VOTING, api.Stage_STAGE_DECRYPTING, api.Stage_STAGE_COMPLETE))
			updates = append(updates, seat.News{Heard: heard})
		}
	}
	return updates
}

// falsePolls has a liar tell a gateway that a poll which does not exist awaits its release.
func (r *replica) falsePolls(awaited []uint64) []uint64 {
	if r.does(AnswersFalsely) && r.w.chance(0.2) {
		return append(awaited, 1000+r.w.rand.Uint64N(3))
	}
	return awaited
}

// drops reports whether a liar says that it has made a member's write, and has not.
func (r *replica) drops(write *rulespb.Write) bool {
	_, contributes := records.ContributionJob(write.Write)
	return r.does(AnswersFalsely) && contributes && r.w.chance(0.5)
}

// sealEarly proposes seals at the close with all that one replica can sign.
func (w *world) sealEarly(p *poll) {
	r := w.replicas[w.liar.index]
	job := r.ledger.rules.Job(p.job)
	if job == nil {
		return
	}
	key, self := w.replicaKeys[r.index], uint32(r.index+1)
	lapses := func(gateway []byte, names func(i int) uint32, count int) *api.Hold {
		hold := new(api.Hold)
		for i := range count {
			hold.Lapses = append(hold.Lapses, w.seals.Lapse(key, names(i), gateway, bigBang.Add(-time.Hour), w.time()))
		}
		return hold
	}
	own, others := func(int) uint32 { return self }, func(i int) uint32 { return uint32(i + 1) }
	for _, forge := range []func(gateway []byte) *api.Hold{
		func([]byte) *api.Hold { return &api.Hold{Release: w.seals.Release(key, job, 0, bigBang)} },
		func(gateway []byte) *api.Hold { return lapses(gateway, own, 1) },
		func(gateway []byte) *api.Hold { return lapses(gateway, own, w.genesis.Signers) },
		func(gateway []byte) *api.Hold { return lapses(gateway, others, w.genesis.Signers) },
	} {
		named := &rulespb.Seal_Job{Job: job.Id}
		for _, gateway := range job.Requested.Gateways {
			named.Holds = append(named.Holds, forge(gateway.Key))
		}
		command := &rulespb.Command{Kind: &rulespb.Command_Seal{Seal: &rulespb.Seal{Jobs: []*rulespb.Seal_Job{named}}}}
		r.do(func() { r.order(command, func(result rules.Result) { r.tracef("forged a seal: %v", result.Err) }) })
	}
}
