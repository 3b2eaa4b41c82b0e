package sim

import (
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// A record is what the world knows of its run.
type record struct {
	history               history.History
	names                 history.Names
	violations            []string
	unhealed, unavailable int
	warned                int
	restarted             []*replica // every process of a replica but its first
	liar                  *machine   // a replica

	// log has each leaf as the first replica applied it, of which some replica has Q signatures for the first cosigned.
	log      []*api.Event
	roots    []tlog.Hash
	cosigned uint64
}

func (w *world) beginHistory() {
	g, played := w.genesis, *w.Workload
	played.Faults = nil
	w.history.Run = history.Run{
		Part: "simulation", Start: w.clock.Start, Workload: &played, DrawCharge: g.DrawCharge,
		DrawWindow: float64(g.DrawWindowMs) / 1000, AwayAfter: float64(g.AwayAfterMs) / 1000, Retention: g.Retention().Seconds(),
	}
	w.names = history.Names{string(requester): "requester"}
	for _, m := range w.machines {
		if m.kind != history.Client {
			w.history.Run.Nodes = append(w.history.Run.Nodes, history.Node{Name: m.name, Kind: m.kind})
		}
	}
	for _, m := range w.members {
		w.names[string(m.key)] = m.name
	}
	w.noteBalances(false)
}

func (w *world) noteBalances(final bool) {
	accounts := map[string]uint64{}
	for key, name := range w.names {
		accounts[name] = w.replicas[0].ledger.rules.Balance([]byte(key))
	}
	charged, times := map[string]uint64{}, map[string]uint64{}
	for _, event := range w.log {
		if charge := event.GetCharge(); charge != nil {
			charged[w.names[string(charge.Account)]] += charge.Amount
			times[w.names[string(charge.Account)]]++
		}
	}
	w.history.Balances = append(w.history.Balances, history.Balances{Final: final, Accounts: accounts, Charged: charged, TimesCharged: times})
}

// noteLeaf hears of each leaf from each replica, and again after each restart.
func (w *world) noteLeaf(index uint64, event *api.Event, root tlog.Hash) {
	if index < uint64(len(w.log)) {
		if w.roots[index] != root {
			w.stop("the log has forked at leaf %d", index)
		}
		return
	}
	w.log, w.roots = append(w.log, event), append(w.roots, root)
	for _, p := range w.polls {
		if event.GetRequested().GetSpec() == p.spec {
			p.job = event.Job
		}
		if p.job != 0 && event.Job == p.job {
			p.leaves = append(p.leaves, index)
		}
	}
	if w.trace != nil && event.Job != 0 {
		w.tracef("log", "leaf %d, job %d: %s", index, event.Job, describe(event))
	}
}

func describe(event *api.Event) string {
	switch kind := event.Kind.(type) {
	case *api.Event_Batch:
		var serials []uint32
		for _, entry := range kind.Batch.Certificate.Entries {
			serials = append(serials, entry.Serial)
		}
		return fmt.Sprintf("a batch of %v, skipping %v", serials, kind.Batch.Skipped)
	case *api.Event_Revoked:
		return fmt.Sprint("revoked ", kind.Revoked.Serials)
	case *api.Event_Sealed:
		var holds []string
		for _, hold := range kind.Sealed.Holds {
			switch {
			case hold.Release != nil:
				holds = append(holds, "released")
			case seal.Ended(hold):
				holds = append(holds, "lapsed")
			default:
				holds = append(holds, "held")
			}
		}
		return fmt.Sprintf("sealed %v, cut short: %v", holds, kind.Sealed.CutShort)
	case *api.Event_Final:
		if kind.Final.Failure != api.Failure_FAILURE_UNSPECIFIED {
			return "failed: " + kind.Final.Failure.Name()
		}
		return fmt.Sprint("complete: ", kind.Final.Counts)
	}
	message := event.ProtoReflect()
	return string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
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

// endHistory asks every replica for every poll, and lists what the log has counted.
func (w *world) endHistory() {
	for _, p := range w.polls {
		for _, r := range w.replicas {
			if job, err := r.ledger.job(p.job); err == nil {
				w.sight(p, r.name, 1, job)
				w.sight(p, r.name, 2, job)
			}
		}
		counted := history.Counted{Poll: p.Index}
		for _, event := range eventsAt(w.log, p.leaves) {
			for _, entry := range event.GetBatch().GetCertificate().GetEntries() {
				if !slices.Contains(event.GetBatch().Skipped, entry.Serial) {
					counted.Serials, counted.Ballots = append(counted.Serials, int(entry.Serial)), append(counted.Ballots, history.Short(entry.BallotDigest))
				}
			}
		}
		w.history.Counted = append(w.history.Counted, counted)
	}
	w.noteBalances(true)
}
