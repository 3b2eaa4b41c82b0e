package sim

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/drawing"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A drawer feeds package drawing's table, as package ledger's does. Its parts prove nothing, but a cut loses them.
type drawer struct {
	table     *drawing.Table
	proposing map[uint64]bool
}

func (r *replica) startDrawing() {
	w := r.w
	r.proposing = map[uint64]bool{}
	r.table = drawing.New(drawing.Config{
		Self: r.index, Replicas: len(w.replicas),
		Part: func(*api.Requested) []byte { return []byte("part") },
		Combine: func(_ *api.Requested, parts [][]byte) (*api.Beacon, []int) {
			if given := slices.DeleteFunc(slices.Clone(parts), func(part []byte) bool { return part == nil }); len(given) < w.genesis.Attesters() {
				return nil, nil
			}
			return new(api.Beacon), nil
		},
	})
}

func (r *replica) draw() {
	waiting := r.ledger.rules.AwaitingBeacon()
	r.tellParts(r.table.Update(waiting, r.ledger.rules.Stats().Jobs, r.cosigned))
	for worked := true; worked; {
		worked, _ = r.table.Combine()
	}
	for _, job := range waiting {
		if !r.open() || !r.table.Proposes(job.Id, r.status.Leader, r.w.time()) || r.proposing[job.Id] {
			continue
		}
		r.proposing[job.Id] = true
		draw := &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: job.Id, Beacon: &api.Beacon{Signature: hashOf("beacon", r.w.Seed, job.Id)}}}}
		r.propose(&rulespb.Command{Kind: &rulespb.Command_Draw{Draw: draw}}, func(rules.Result) { delete(r.proposing, job.Id) })
	}
}

func (r *replica) tellParts(parts []drawing.Part) {
	if len(parts) == 0 || r.astray() {
		return
	}
	r.tellAll(func(peer *replica) {
		peer.table.Receive(r.index, parts)
		peer.draw()
	})
}
