package sim

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A record is what the world knows of its run.
type record struct {
	history               history.History
	names                 history.Names
	violations            []string
	unhealed, unavailable int
	overloaded            int
	casts                 []judge.Cast
	restarted             []*replica // every process of a replica but its first
	liar                  *machine

	// log has each leaf as the first replica applied it, of which some replica has Q signatures for the first cosigned.
	log      []leaf
	roots    []tlog.Hash
	cosigned uint64
}

func (w *world) beginHistory() {
	w.names = history.Names{string(requester): "requester", string(registrar): "registrar"}
	w.history.Run = judge.Begin(w.genesis, w.clock, w.Played(), w.names)
	for _, m := range w.machines {
		if m.kind != history.Client {
			node := history.Node{Name: m.name, Kind: m.kind}
			if m.kind == history.Box {
				node.Shard = m.index / len(w.replicas)
			}
			w.history.Run.Nodes = append(w.history.Run.Nodes, node)
		}
	}
	for _, m := range w.members {
		w.names[string(m.key)] = m.name
	}
	w.noteBalances(false)
}

func (w *world) noteBalances(final bool) {
	w.history.Balances = append(w.history.Balances, judge.Balances(w.log, w.names, w.replicas[0].ledger.rules.Balance, final))
}

// observe is told of each checkpoint at each replica. The observer watches them all,
// so it holds a key or a result half a round trip after the first could prove it.
func (w *world) observe(r *replica) {
	w.cosigned = max(w.cosigned, r.cosigned)
	for _, p := range w.polls {
		job, err := r.ledger.job(p.job)
		if err != nil || slices.Max(job.Leaves) >= r.cosigned {
			continue
		}
		if job.Keyed != nil && !p.opened {
			p.opened = true
			w.after(w.oneWay(), func() { w.vote(p) })
		}
		if job.Stage.Final() && !p.seen {
			p.seen = true
			proved := r.ledger.milestones(job)
			w.after(w.oneWay(), func() { w.noteEnd(p, job, proved) })
		}
	}
}

func (w *world) noteEnd(p *poll, job, proved *api.Job) {
	p.ended = true
	w.sight(p, history.Watch, 0, job)
	tally := history.Tally{Poll: p.Index, At: w.seconds(), Fingerprint: history.NewRecord(proved, w.clock, w.names).Fingerprint}
	if proved.Stage == api.Stage_STAGE_COMPLETE {
		tally.Counts = must(records.Tally(p.params, proved.Closed, proved.Shares))
	}
	w.history.Tallies = append(w.history.Tallies, tally)
}

func (w *world) sight(p *poll, source string, round int, job *api.Job) {
	record := history.NewRecord(job, w.clock, w.names)
	w.history.Sightings = append(w.history.Sightings, history.Sighting{Poll: p.Index, At: w.seconds(), Source: source, Round: round, Record: record})
}

// endHistory asks every replica for every poll.
func (w *world) endHistory() {
	for _, p := range w.polls {
		for _, r := range w.replicas {
			if job, err := r.ledger.job(p.job); err == nil {
				w.sight(p, r.name, 1, job)
				w.sight(p, r.name, 2, job)
			}
		}
	}
	w.noteBalances(true)
}
