package sim

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/holds"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// This file follows package ledger's sealer. Releases and lapses have real signatures.

func (r *replica) startSealing() {
	w := r.w
	config := holds.Config{Signers: w.genesis.Signers, Alone: len(w.replicas) == 1, Lapse: func(gateway []byte, from, until time.Time) *api.Lapse {
		return w.seals.Lapse(w.replicaKeys[r.index], uint32(r.index+1), gateway, from, until)
	}}
	r.listener, r.sealing = holds.New(config), holds.UnderWay{}
	r.after(w.between(0, holds.TickEvery), func() {
		r.every(holds.TickEvery, func() {
			r.listen()
			r.node.SetStrict(!r.starved && backlog.AnyShortWindow(r.ledger.jobs, r.now()))
			r.notify()
			r.draw()
		})
	})
}

func (r *replica) listen() {
	view := holds.View{InTouch: r.serving(), Leader: uint32(r.status.Leader + 1), Starved: r.starved, Called: r.called}
	for _, gateway := range r.w.genesis.Gateways {
		view.Gateways = append(view.Gateways, holds.Key(gateway.Key))
	}
	r.called = false
	for _, job := range r.ledger.jobs {
		view.Busy = view.Busy || !job.Stage.Final()
		if job.Stage == api.Stage_STAGE_VOTING {
			view.Voting = append(view.Voting, job)
		}
	}
	self, lapses := uint32(r.index+1), r.listener.Tick(r.now(), view)
	r.listener.Told(r.now(), self, lapses)
	var missing []uint64
	for _, job := range r.listener.Missing(r.now()) {
		if r.listener.Counted(job.Id, r.ledger.serials[job.Id]) {
			missing = append(missing, job.Id)
		}
	}
	if r.listener.Summon() {
		r.endStreams()
	}
	if command := r.listener.Unheard(); command != nil {
		r.propose(command, func(rules.Result) {})
	}
	if len(lapses) > 0 || missing != nil {
		r.tellAll(func(peer *replica) {
			peer.listener.Told(peer.now(), self, lapses)
			peer.listener.PeerMisses(peer.now(), self, missing)
			peer.seal()
		})
	}
	r.seal()
}

func (r *replica) seal() {
	command := r.sealing.Begin(r.listener.Seal(r.now(), r.leads()))
	if command == nil {
		return
	}
	r.propose(&rulespb.Command{Kind: &rulespb.Command_Seal{Seal: command}}, func(rules.Result) { r.sealing.End(command) })
	r.after(barrierTimeout, func() { r.sealing.End(command) })
}

func (r *replica) keepHolds(gateway []byte, request *api.KeepHoldsRequest, reply func([]uint64, error)) {
	r.listener.Ticketed(r.now(), holds.Key(gateway), request.Process, request.Ticketed)
	r.listener.Named(holds.Key(gateway), request.Lines)
	for _, said := range request.Released {
		job := r.ledger.rules.Job(said.Job)
		switch {
		case job.GetStage() != api.Stage_STAGE_VOTING:
			continue
		case records.GatewayIndex(job.Requested.Gateways, gateway) < 0:
			reply(nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this is not one of the job's gateways"))
			return
		case !r.listener.Wants(job.Id, holds.Key(gateway), said.Report):
			continue
		case said.Report: // no gateway here forges one
			r.listener.Reported(job, holds.Key(gateway), said.Release)
			continue
		case !r.w.signed(gateway, job, said.Release):
			reply(nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the gateway did not sign this release"))
			return
		}
		r.listener.Released(job, holds.Key(gateway), said.Release)
		r.listener.Restarted(job.Id, holds.Key(gateway), said.RestartedMs)
		r.after(0, r.seal)
	}
	reply(r.falsePolls(r.listener.Heard(r.now(), holds.Key(gateway))), nil)
}

// signed checks a release once for all replicas.
func (w *world) signed(gateway []byte, job *api.Job, release *api.Release) bool {
	type claim struct {
		gateway holds.Key
		job     uint64
		release *api.Release
	}
	key := claim{holds.Key(gateway), job.Id, release}
	w.commands.passed[key] = w.commands.passed[key] || w.seals.ReleaseClaim(gateway, job, release).Holds()
	return w.commands.passed[key]
}
