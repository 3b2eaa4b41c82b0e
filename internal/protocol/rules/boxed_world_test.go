package rules_test

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// boxedGenesis has gateways named a and b, and keepers k1 to k3.
func boxedGenesis() *genesis.Genesis {
	g := newGenesis(bfv.Toy, 5)
	g.Edition = rules.ThirdEdition
	for i := range g.Replicas {
		g.Replicas[i].Keeper = keyOf(fmt.Sprint("k", i+1))
	}
	for _, name := range []string{"a", "b"} {
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: keyOf(name), URL: "https://" + name, Address: name + ":1"})
	}
	return g
}

// boxedWorld has five operators, and gateways that have just begun to beat.
func boxedWorld(t failer, g *genesis.Genesis) *world {
	w := newWorld(t, g)
	for i := range 5 {
		w.must(w.register(fmt.Sprint("op", i+1), 10, 1))
	}
	if g.Edition >= rules.ThirdEdition {
		w.pass(time.Second, "a", "b")
	}
	return w
}

func (c *commands) specV3() *api.JobSpec {
	spec := c.spec()
	spec.Version, spec.DecryptWindowMs = records.Version, 100_000
	return spec
}

// keyed requests a poll, and brings it to its voting.
func (w *world) keyed(spec *api.JobSpec) uint64 {
	w.t.Helper()
	id := w.must(w.request("alice", spec)).Job
	w.makeKey(id)
	return id
}

func (w *world) makeKey(id uint64) {
	w.t.Helper()
	w.must(draw(id))
	w.must(w.deal(w.member(id, 1), id, 0))
	w.must(w.deal(w.member(id, 2), id, 0))
}

// rowOf is that of a ballot that weighs 1, and picks the option of its serial plus its turn, modulo three.
func rowOf(id uint64, serial, turn uint32) *api.Row {
	return &api.Row{Job: id, Serial: serial, Turn: turn, Weight: 1, Digest: hashOf("ballot", id, serial, turn)}
}

// countRows adds up each voter's last ballot.
func countRows(rows []*api.Row) []uint64 {
	last := make(map[uint32]*api.Row)
	for _, taken := range rows {
		last[taken.Serial] = taken
	}
	counts := make([]uint64, options)
	for _, taken := range last {
		counts[(taken.Serial+taken.Turn)%options] += taken.Weight
	}
	return counts
}

// bundle comes from a gateway that has read the whole log.
func (w *world) bundle(gateway string, rows ...*api.Row) *rulespb.Command {
	bundle := &api.Bundle{Rows: rows, Gateway: keyOf(gateway), LogRead: uint64(len(w.log))}
	bundle.Helds = []*api.Held{{Keeper: 1, TimeMs: w.now.UnixMilli()}, {Keeper: 3, TimeMs: w.now.UnixMilli()}}
	for _, id := range intake.JobsOf(rows) {
		bundle.Contexts = append(bundle.Contexts, intake.Context(w.disk.job(id)))
	}
	return &rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: bundle}}
}

// expectVerdicts takes "" for a row that is taken.
func (w *world) expectVerdicts(command *rulespb.Command, want ...string) {
	w.t.Helper()
	result := w.submit(command, 0)
	got := make([]string, len(result.Verdicts))
	for i, verdict := range result.Verdicts {
		if verdict != api.Reason_REASON_UNSPECIFIED {
			got[i] = verdict.Name()
		}
	}
	w.require(result.Err == nil && slices.Equal(got, want), "the verdicts are %q (%v), not %q", got, result.Err, want)
}

func (w *world) expectRefusal(command *rulespb.Command, want string) {
	w.t.Helper()
	err := w.submit(command, 0).Err
	w.require(api.ReasonOf(err).Name() == want, "got %v, not %s", err, want)
}

func (w *world) beat(gateway string, run uint64, polls ...*api.Beat_Poll) *rulespb.Command {
	beat := &api.Beat{Gateway: keyOf(gateway), Run: run, TimeMs: w.now.UnixMilli(), LogRead: uint64(len(w.log)), Polls: polls}
	return &rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: []*api.Beat{beat}}}}
}

// pass lets time go by, with a tick each second and a beat from run 1 of some gateways, which await nobody.
func (w *world) pass(d time.Duration, beating ...string) {
	w.t.Helper()
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(min(time.Second, end.Sub(w.now)))
		w.apply(nil, 0)
		for _, gateway := range beating {
			w.must(w.beat(gateway, 1))
		}
	}
}

// passTo is pass until some time after a job's close.
func (w *world) passTo(id uint64, afterClose time.Duration, beating ...string) {
	w.t.Helper()
	w.pass(time.UnixMilli(w.disk.job(id).ClosesMs()).Add(afterClose).Sub(w.now), beating...)
}

// total is a noiseless encryption of a job's votes.
func (w *world) total(id uint64, version int) *rulespb.Command {
	elements := make([]field.Element, w.profile.Degree()+options)
	c0 := elements[w.profile.Degree():]
	for i, count := range w.votes(id) {
		c0[i] = count * (field.Q / (w.specOf(id).MaxWeight + 1))
	}
	summed := &api.Summed{Job: id, TotalDigest: hashOf("total", id, version), TotalHash: hashOf("blob", id, version), TotalC0: field.AppendPacked(nil, c0)}
	return &rulespb.Command{Kind: &rulespb.Command_Total{Total: &rulespb.Total{Summed: summed, Total: field.AppendPacked(nil, elements)}}}
}

// decrypt takes a sealed job to its result.
func (w *world) decrypt(id uint64) *api.Job {
	w.t.Helper()
	w.must(w.total(id, 0))
	w.must(w.share(w.member(id, 2), id, 0))
	w.must(w.share(w.member(id, 3), id, 0))
	w.must(w.publish("bob", id, w.votes(id)))
	w.checkUnchanged()
	return w.disk.job(id)
}

func (c *commands) changeRoll(payer string, change *api.ChangeRoll) *rulespb.Command {
	change.Registrar = keyOf("registrar")
	return c.write(keyOf(payer), &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}})
}

func (c *commands) move(id uint64, number uint32, ahead time.Duration) *rulespb.Command {
	move := &api.Move{Job: id, Number: number, ClosesMs: c.now.Add(ahead).UnixMilli()}
	return c.write(keyOf("alice"), &api.Write{Action: &api.Write_Move{Move: move}})
}

// checkRows is checkBallots for a job whose ballots go to boxes.
func (w *world) checkRows(j *api.Job) {
	spec, next := j.Spec(), make(map[uint32]uint32)
	var weight uint64
	var digest []byte
	for _, event := range w.log {
		if event.Job == j.Id {
			for _, entry := range records.Counted(event.GetBatch()) {
				next[entry.Serial], weight = 1, weight+entry.Weight
			}
		}
	}
	for _, taken := range w.disk.taken(j.Id) {
		w.require(taken.Turn == next[taken.Serial] && taken.Turn <= spec.Changes, "job %d took voter %d out of turn", j.Id, taken.Serial)
		next[taken.Serial]++
		if digest = intake.Chain(digest, taken); taken.Turn == 0 {
			weight += taken.Weight
		}
	}
	turnout := j.Turnout
	w.require(int(turnout.Ballots) == len(next) && turnout.Weight == weight && bytes.Equal(turnout.RowsDigest, digest), "job %d has the wrong turnout", j.Id)
	w.require(turnout.Ballots <= spec.MaxVoters && weight <= spec.MaxWeight, "job %d has more than its sums have room for", j.Id)
	if j.Sealed != nil {
		w.require((j.Sealed.TimeMs >= j.ClosesMs() || j.WasSetAside()) && bytes.Equal(j.Sealed.Turnout.RowsDigest, digest), "job %d was sealed early, or took a row since", j.Id)
	}
	w.require(j.Closed == nil || (j.Sealed != nil && !records.TooFew(turnout, spec)), "job %d must not be decrypted", j.Id)
	w.require(j.Closed != nil || len(j.Shares) == 0, "job %d took a share with no total", j.Id)
	w.require(j.Stage != api.Stage_STAGE_COMPLETE || slices.Equal(j.Final.Counts, w.votes(j.Id)), "job %d has the wrong result", j.Id)

	var milestones []evidence.Event
	for _, leaf := range j.Leaves {
		milestones = append(milestones, evidence.Event{Event: w.log[leaf], Index: leaf})
	}
	_, err := evidence.ReadRecord(j.Id, milestones)
	w.require(err == nil, "a client would refuse job %d: %v", j.Id, err)
}
