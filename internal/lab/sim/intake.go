package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// This file has a replica's answers to gateways and boxes.

const tickEvery, beatsEvery = 100 * time.Millisecond, 240 * time.Millisecond

func (r *replica) startTicking() {
	r.after(r.w.between(0, tickEvery), func() {
		r.every(beatsEvery, r.logBeats)
		r.every(tickEvery, func() {
			r.node.SetStrict(!r.starved && backlog.AnyShortWindow(r.ledger.jobs, r.now()))
			r.node.SetLenient(backlog.AllHaveLongWindows(r.ledger.jobs, r.now()))
			r.mindSolitude()
			r.notify()
			r.tellParts(r.table.Given())
			r.draw()
		})
	})
}

func (r *replica) mindSolitude() {
	summon, command := r.solitude.Tick(r.now(), len(r.w.replicas) == 1 && r.fit() && len(r.ledger.rules.OpenJobs()) > 0, r.called)
	if r.called = false; summon {
		r.endStreams()
	}
	if command != nil {
		r.propose(command, func(rules.Result) {})
	}
}

func beatsCommand(beats ...*api.Beat) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: beats}}}
}

func (r *replica) logBeats() {
	for _, gathered := range r.beats.Take(func([]byte) bool { return true }) {
		// They come in a map's order, which no seed decides.
		slices.SortStableFunc(gathered.Beats, func(a, b *api.Beat) int { return bytes.Compare(a.Gateway, b.Gateway) })
		r.propose(beatsCommand(gathered.Beats...), func(rules.Result) {})
	}
}

func submitBeat(beat *api.Beat, news bool) request[*struct{}] {
	return func(r *replica, reply func(*struct{}, error)) {
		switch lie := r.falseRefusal(); {
		case sendsOn(r, reply):
		case lie != nil || r.does(AnswersFalsely):
			reply(nil, lie)
		case r.status.Leader < 0:
			reply(nil, errUnavailable)
		case news:
			r.commit(beatsCommand(beat), func(result rules.Result) { reply(nil, result.Err) })
		default:
			r.screen(beatsCommand(beat), func(_ *api.Outcome, err error) {
				if err == nil {
					r.beats.Add(beat)
				}
				reply(nil, err)
			})
		}
	}
}

func submitBundle(bundle *api.Bundle) request[*api.SubmitBundleResponse] {
	return func(r *replica, reply func(*api.SubmitBundleResponse, error)) {
		switch lie := r.falseVerdicts(bundle); {
		case sendsOn(r, reply):
		case lie != nil:
			reply(&api.SubmitBundleResponse{Verdicts: lie}, nil)
		default:
			r.commit(&rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: bundle}}, func(result rules.Result) {
				reply(&api.SubmitBundleResponse{Verdicts: result.Verdicts}, result.Err)
			})
		}
	}
}

func submitTotal(keeper uint32, sealed *api.Job, summed *api.Summed, total []byte) request[struct{}] {
	return func(r *replica, reply func(struct{}, error)) {
		agreed := r.totals.Add(summed.Job, r.w.scope.Summed(sealed, summed), &api.BoxSignature{Keeper: keeper}, r.w.genesis.Signers)
		if lie := r.falseRefusal(); agreed == nil || lie != nil || r.does(AnswersFalsely) {
			reply(struct{}{}, lie)
			return
		}
		command := &rulespb.Command_Total{Total: &rulespb.Total{Summed: summed, Signatures: agreed, Total: total}}
		r.commit(&rulespb.Command{Kind: command}, func(result rules.Result) { reply(struct{}{}, result.Err) })
	}
}

// getFates gives one replica's word on some voters.
func getFates(voters []awaited.Voter) request[*[]fate] {
	return func(r *replica, reply func(*[]fate, error)) {
		if sendsOn(r, reply) {
			return
		}
		withJob(r, voters[0].Poll, api.Stage_STAGE_DECRYPTING, reply, func(job *api.Job) {
			var fates []fate
			for _, who := range voters {
				fates = append(fates, r.falseFate(job, r.w.fateAt(who, r.ledger.size())))
			}
			prove(r, []uint64{r.ledger.size() - 1}, &fates, reply)
		})
	}
}
