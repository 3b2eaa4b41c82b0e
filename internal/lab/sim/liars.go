package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (m *machine) does(lie Lie) bool { return m.w.Lie == lie && m == m.w.liar }

func (w *world) planLie() {
	switch w.Lie {
	case "":
		return
	case HoldsAnothersPoll:
		w.liar = w.addMachine(history.Client, "stranger", 0, w.holdAsStranger)
		w.liar.start()
	case RefusesFalsely, AnswersFalsely, Forges:
		w.liar = w.machines[w.rand.IntN(len(w.replicas))]
	case AddsFalsely:
		// It is not one of the Q that a total needs.
		w.liar = w.boxes[0][w.rand.IntN(len(w.replicas))].machine
		w.history.Faults = append(w.history.Faults, history.Fault{Do: workload.Pause, Nodes: []string{w.liar.name}})
	case HoldsForEver, ClearsFalsely, Replays:
		// It is the first poll's voters' first. To the checker, a gateway that does not do its duty is under a fault.
		w.liar = w.gateways[1%len(w.gateways)].machine
		fault := history.Fault{Do: workload.Slow, Nodes: []string{w.liar.name}, Betrays: w.Lie == ClearsFalsely, Holds: w.Lie == HoldsForEver}
		w.history.Faults = append(w.history.Faults, fault)
	}
	w.tracef(w.liar.name, "LIAR: it %s", w.Lie)
	for _, p := range w.polls {
		for tenths := -1.0; w.Lie == Forges && tenths < 4; tenths++ {
			w.at(p.Closes+(tenths+w.rand.Float64())/10, func() { w.forge(p) })
		}
	}
}

// holdAsStranger beats with a key that no poll names, and always awaits somebody.
func (w *world) holdAsStranger(p *process) {
	key, pl := public(newKey("stranger")), newPool(p, false)
	p.every(heartbeat, func() {
		beat := &api.Beat{Gateway: key, TimeMs: w.time().UnixMilli(), LogRead: w.cosigned, Polls: w.awaitingAll()}
		pinned(pl, w.rand.IntN(len(w.replicas)), submitBeat(beat, true), func(*struct{}, error) {})
	})
}

func (w *world) awaitingAll() (polls []*api.Beat_Poll) {
	for i := range w.polls {
		polls = append(polls, &api.Beat_Poll{Job: uint64(standingRoll + 1 + i), Awaited: 1})
	}
	return polls
}

// falseBeat has a dishonest gateway await somebody for ever, or never.
func (g *gateway) falseBeat(beat *api.Beat) *api.Beat {
	if g.does(HoldsForEver) {
		beat.Polls = g.w.awaitingAll()
	} else if g.does(ClearsFalsely) {
		beat.Polls = nil
	}
	return beat
}

// cheatOn has a new ballot stored along with old ones, and sends that bundle again and again, some of it after the seal.
func (g *gateway) cheatOn(v *visit) {
	if !g.does(Replays) || v.kind.Invalid() {
		return
	}
	w, votes, logRead := g.w, []*vote{v.vote}, g.log.read
	g.hoard = append(g.hoard, v.vote)
	for range w.rand.IntN(4) {
		votes = append(votes, g.hoard[max(0, len(g.hoard)-1-w.rand.IntN(5))])
	}
	// It could also date a late ballot as it likes, but a gateway is trusted for that.
	votes = slices.DeleteFunc(votes, func(other *vote) bool { return other.poll != v.poll || (w.Moved < 0 && other != v.vote) })
	g.lane(v.poll.shard()).store(votes, func(bundle *api.Bundle) {
		for _, within := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
			g.after(w.between(0, within), func() {
				pinned(g.pool, w.rand.IntN(len(w.replicas)), submitBundle(dated(bundle, logRead)), func(*api.SubmitBundleResponse, error) {})
			})
		}
	})
}

// forgeReceipt passes another ballot's off as this one's.
func forgeReceipt(other *api.Receipt, v *vote) *api.Receipt {
	proof := proto.CloneOf(other.Row)
	proof.Row = v.row
	return evidence.RowReceipt(proof, nil)
}

// falseCiphertext has a dishonest box leave every vote out of its total.
func (b *box) falseCiphertext(v *vote) *bfv.Ciphertext {
	if b.does(AddsFalsely) {
		return must(bfv.NewCiphertext(profile, v.poll.params.Slots))
	}
	return v.ciphertext
}

var falseReasons = []api.Reason{
	api.Reason_REASON_TOO_LATE, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_NOT_FOUND, api.Reason_REASON_GONE,
	api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED, api.Reason_REASON_DUPLICATE, api.Reason_REASON_TOO_EARLY,
}

// falseRefusal returns nil, unless this replica lies.
func (r *replica) falseRefusal() error {
	if !r.does(RefusesFalsely) || r.w.chance(0.1) {
		return nil
	}
	return api.Refuse(pick(r.w.rand, falseReasons...), "a lie of %s", r.name)
}

// falseVerdicts has a liar drop a bundle, and say that its rows were refused, or taken.
func (r *replica) falseVerdicts(bundle *api.Bundle) (verdicts []api.Reason) {
	if r.does(RefusesFalsely) || (r.does(AnswersFalsely) && r.w.chance(0.5)) {
		for range bundle.Rows {
			verdicts = append(verdicts, api.ReasonOf(r.falseRefusal()))
		}
	}
	return verdicts
}

// falseFate has a liar leave rows out, and say that the poll is full, until a seal would show that up.
func (r *replica) falseFate(job *api.Job, f fate) fate {
	if (r.does(RefusesFalsely) || r.does(AnswersFalsely)) && !hasEnded(job) {
		return fate{bar: pick(r.w.rand, api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_OVER_WEIGHT)}
	}
	return f
}

// shownOfLog returns how many leaves a replica gives its followers. A liar keeps them all back.
func (r *replica) shownOfLog() uint64 {
	if r.does(AnswersFalsely) {
		return 0
	}
	return r.cosigned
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

// drops reports whether a liar says that it has made a member's write, and has not.
func (r *replica) drops(write *rulespb.Write) bool {
	_, contributes := records.ContributionJob(write.Write)
	return r.does(AnswersFalsely) && contributes && r.w.chance(0.5)
}

// forge proposes, with all that one keeper can sign, beats that clear a poll, a row of its own, and a total of nothing.
// A gateway has signed the bundle for it.
func (w *world) forge(p *poll) {
	r := w.replicas[w.liar.index]
	job := r.ledger.rules.Job(p.job)
	if job.GetStage() != api.Stage_STAGE_VOTING {
		return
	}
	key, nowMs, read := w.replicaKeys[r.index], w.time().UnixMilli(), r.ledger.size()
	if w.Workload.Network.Shards > 0 {
		key = newKey("box", int(p.shard()), r.index)
	}
	var commands []*rulespb.Command
	for _, g := range w.gateways {
		beat := &api.Beat{Gateway: g.key, Run: uint64(g.started), TimeMs: nowMs + 2000, LogRead: read}
		beat.Signature = ed25519.Sign(key, w.scope.Beat(beat))
		commands = append(commands, beatsCommand(beat))
	}
	rows := []*api.Row{{Job: p.job, Serial: uint32(p.Serials() - 1), Weight: 1, Digest: hashOf("forged")}}
	bundle := &api.Bundle{Shard: p.shard(), Rows: rows, Contexts: [][]byte{intake.Context(job)}, Gateway: w.gateways[0].key, LogRead: read}
	store := intake.StoreOf(bundle.Shard, rows, bundle.Contexts)
	bundle.Signature = ed25519.Sign(w.gatewayKeys[0], w.scope.Bundle(store, read))
	hash := sha256.Sum256(zeroShare)
	total := &rulespb.Total{Summed: &api.Summed{Job: p.job, TotalDigest: hash[:], TotalHash: hash[:], TotalC1Digest: hash[:], TotalC0: zeroShare}, Total: zeroShare}
	// Its own word once, or Q times, or under Q names.
	count, step := pick(w.rand, 1, w.genesis.Signers, w.genesis.Signers), w.rand.IntN(2)
	for i := range count {
		keeper := uint32(1 + step*i + (1-step)*r.index)
		if job.Sealed == nil {
			bundle.Helds = append(bundle.Helds, &api.Held{Keeper: keeper, TimeMs: nowMs, Signature: ed25519.Sign(key, w.scope.Held(store, nowMs))})
		} else {
			total.Signatures = append(total.Signatures, &api.BoxSignature{Keeper: keeper, Signature: ed25519.Sign(key, w.scope.Summed(job, total.Summed))})
		}
	}
	commands = append(commands, &rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: bundle}})
	if job.Sealed != nil {
		commands = []*rulespb.Command{{Kind: &rulespb.Command_Total{Total: total}}}
	}
	for _, command := range commands {
		w.commands.forged[command] = true
		r.do(func() {
			r.order(command, func(result rules.Result) { r.tracef("has forged a command: %v", result.Err) })
		})
	}
}
