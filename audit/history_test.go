package audit_test

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing/fstest"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A history is what the log has of a poll of version 3, for a corrupt ledger to change and sign.
type history struct {
	*rowPoll
	entries []*entry
	// job shares its milestones with the entries.
	job *api.Job
	// top has the files that no leaf is in, and ballots has those by digest.
	top     fstest.MapFS
	ballots map[string][]byte
	// size is the least that the forged log has. Two checkpoints of one size show a fork by themselves.
	size int64
}

type entry struct {
	*api.Event
	rows []*api.Row
}

func (p *rowPoll) history() *history {
	h := &history{rowPoll: p, top: fstest.MapFS{}, ballots: map[string][]byte{}, size: 256}
	archive, network, entries := openZip(p.archive), must(evidence.NewNetwork(p.site.Genesis)), map[uint64]*entry{}
	fs.WalkDir(archive, ".", func(name string, file fs.DirEntry, _ error) error {
		if file.IsDir() {
			return nil
		}
		data, list := must(fs.ReadFile(archive, name)), &api.ListRowsResponse{Proof: new(api.LogProof)}
		switch {
		case path.Base(name) == "rows.json":
			must(0, api.FromJSON(data, list))
		case path.Base(name) == "proof.json" || path.Dir(name) == "roll":
			must(0, api.FromJSON(data, list.Proof))
		case path.Ext(name) == ".ballot" && path.Dir(path.Dir(name)) == "bundles":
			h.rowFor(data)
			return nil
		default:
			h.top[name] = &fstest.MapFile{Data: data}
			return nil
		}
		events := must(network.Events(list.Proof))
		for _, event := range events {
			entries[event.Index] = &entry{Event: event.Event}
		}
		for _, row := range list.Rows {
			entries[row.Leaf].rows = append(entries[row.Leaf].rows, row.Row)
		}
		if name == "proof.json" {
			h.job = must(evidence.ReadRecord(p.ID, events))
		}
		return nil
	})
	for _, index := range slices.Sorted(maps.Keys(entries)) {
		h.entries = append(h.entries, entries[index])
	}
	return h
}

// rowFor keeps a ballot for the archive.
func (h *history) rowFor(data []byte) *api.Row {
	row := records.Row(must(ballot.RowOf(data)))
	h.ballots[string(row.Digest)] = data
	return row
}

// leafOf returns the entry with the nth event of some kind.
func leafOf[T any](h *history, kind func(*api.Event) *T, n int) *entry {
	return slices.DeleteFunc(slices.Clone(h.entries), func(e *entry) bool { return kind(e.Event) == nil })[n]
}

func (h *history) request() *entry { return leafOf(h, (*api.Event).GetRequested, 0) }
func (h *history) keyed() *entry   { return leafOf(h, (*api.Event).GetKeyed, 0) }
func (h *history) move() *entry    { return leafOf(h, (*api.Event).GetMoved, 0) }
func (h *history) seal() *entry    { return leafOf(h, (*api.Event).GetSealed, 0) }
func (h *history) final() *entry   { return leafOf(h, (*api.Event).GetFinal, 0) }
func (h *history) making() *entry  { return leafOf(h, (*api.Event).GetRollMade, 0) }

func (h *history) revision(n int) *entry { return leafOf(h, (*api.Event).GetRollChanged, n-1) }

func (h *history) find(serial, turn uint32) (*entry, int) {
	for _, e := range h.entries {
		if at := slices.IndexFunc(e.rows, func(row *api.Row) bool { return row.Serial == serial && row.Turn == turn }); at >= 0 {
			return e, at
		}
	}
	panic("no such row")
}

func (h *history) bundleOf(serial, turn uint32) *entry {
	e, _ := h.find(serial, turn)
	return e
}

func (h *history) row(serial, turn uint32) *api.Row {
	e, at := h.find(serial, turn)
	return e.rows[at]
}

// swap puts another ballot in a row's place, and in the seal.
func (h *history) swap(serial, turn uint32, data []byte) {
	e, at := h.find(serial, turn)
	e.rows[at] = h.rowFor(data)
	h.reseal()
}

// add puts a ballot in a new bundle, before some entry.
func (h *history) add(before *entry, data []byte) {
	h.put(&entry{proto.CloneOf(h.bundleOf(0, 0).Event), []*api.Row{h.rowFor(data)}}, before)
}

func (h *history) take(e *entry) {
	h.entries = slices.DeleteFunc(h.entries, func(other *entry) bool { return other == e })
}

func (h *history) put(e, before *entry) {
	h.take(e)
	h.entries = slices.Insert(h.entries, slices.Index(h.entries, before), e)
}

func (h *history) signAs(e *entry, registrar ed25519.PrivateKey, w *api.Write) {
	signed := h.site.sign(registrar, w)
	e.Signed = []*api.Signed{records.Abridge(signed.Signer, w, signed.Signature)}
}

// moveTo has the requester ask for another close.
func (h *history) moveTo(e *entry, closesMs int64) {
	e.GetMoved().ClosesMs = closesMs
	h.signAs(e, nil, &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: h.ID, Number: e.GetMoved().Number, ClosesMs: closesMs}}})
}

// rechange has a registrar ask for another change in the place of one.
func (h *history) rechange(revision int, registrar ed25519.PrivateKey, edit func(*api.ChangeRoll)) {
	e := h.revision(revision)
	w := must(records.ActionOf(e.Signed[0]))
	edit(w.GetChangeRoll())
	if e.GetRollChanged().Generations = w.GetChangeRoll().Generations; w.GetChangeRoll().Size != 0 {
		e.GetRollChanged().Size = w.GetChangeRoll().Size
	}
	e.GetRollChanged().ProxiesEndMs = w.GetChangeRoll().ProxiesEndMs
	h.signAs(e, registrar, w)
}

// editTurnout changes it in every milestone.
func (h *history) editTurnout(edit func(*api.Turnout)) {
	turnout := h.job.Sealed.Turnout
	edit(turnout)
	if h.job.Final.Turnout = turnout; h.job.Closed != nil {
		h.job.Closed.Turnout = turnout
	}
}

// reseal makes the turnout and the seal those of the rows.
func (h *history) reseal() *history {
	var turns intake.Turns
	census := records.NewCensus(h.job.Spec())
	h.editTurnout(func(turnout *api.Turnout) {
		turnout.Reset()
		for _, e := range h.entries {
			for _, row := range e.rows {
				census.Count(turnout, row, e.GetBundled().TimeMs >= h.job.ClosesMs())
				turns.Add(row.Serial, row.Turn)
			}
		}
	})
	plan, withheld, err := census.Plan()
	digest := must(plan, err).Digest()
	h.job.Sealed.TurnsRoot, h.job.Sealed.PlanDigest, h.job.Sealed.Withheld = turns.Tree().Root(), digest[:], withheld
	return h
}

// sign returns the archive of a new log, under the replicas' real keys.
func (h *history) sign() fstest.MapFS {
	var log checkpointtest.Log
	for _, e := range h.entries {
		if bundled := e.GetBundled(); bundled != nil {
			bundled.Rows, bundled.Root = uint32(len(e.rows)), intake.NewRowTree(e.rows).Root()
		}
		log.Append(must(proto.Marshal(e.Event)))
	}
	for log.Head().N < h.size {
		log.Append(nil)
	}
	var keys []ed25519.PrivateKey
	for _, replica := range h.site.Replicas {
		keys = append(keys, must(replica.Identity()))
	}
	checkpoint := checkpointtest.Sign(h.site.Genesis, log.Head(), keys...)
	g := &forgery{files: maps.Clone(h.top)}
	h.job.Leaves, h.job.Turnout, h.job.Edition, h.job.GatewaysServed, h.job.VotersLeft = nil, h.job.Final.Turnout, 0, 0, 0
	for i, e := range h.entries {
		switch proof := log.Prove(checkpoint, uint64(i)); {
		case evidence.IsMilestone(e.Event):
			h.job.Leaves = append(h.job.Leaves, uint64(i))
		case e.GetBatch() != nil:
			g.writeJSON(fmt.Sprintf("batches/%06d/proof.json", e.GetBatch().Number), proof)
		case e.rows == nil:
			g.writeJSON(fmt.Sprintf("roll/%d.json", e.GetRollChanged().GetRevision()), proof)
		default:
			list, tree := &api.ListRowsResponse{Proof: proof}, intake.NewRowTree(e.rows)
			for place, row := range e.rows {
				if row.Job == h.ID {
					list.Rows = append(list.Rows, tree.Prove(uint64(i), place))
					g.write(fmt.Sprintf("bundles/%d/%d-%d.ballot", i, row.Serial, row.Turn), h.ballots[string(row.Digest)])
				}
			}
			g.writeJSON(fmt.Sprintf("bundles/%d/rows.json", i), list)
		}
	}
	g.writeJSON("poll.json", h.job)
	g.writeJSON("proof.json", log.Prove(checkpoint, h.job.Leaves...))
	g.writeJSON("checkpoint.json", &api.GetCheckpointResponse{Checkpoint: checkpoint})
	return g.files
}

// fileOf returns the path of a ballot.
func fileOf(files fstest.MapFS, name string) string { return must(files.Glob("bundles/*/" + name))[0] }
