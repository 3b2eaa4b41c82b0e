package rules_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// work is what the first shard's carrier makes of some writes, of which the results come last. Keepers 1 and 3 have just signed.
func (w *world) work(writes ...*rulespb.Command) *rulespb.Command {
	return w.workFor(w.disk.job, writes...)
}

func (w *world) workFor(job func(id uint64) *api.Job, writes ...*rulespb.Command) *rulespb.Command {
	command := &rulespb.Work{Work: &api.Work{Words: []*api.WorkWord{{Keeper: 1, TimeMs: w.now.UnixMilli()}, {Keeper: 3, TimeMs: w.now.UnixMilli()}}}}
	for _, each := range writes {
		write := each.GetWrite()
		if command.Writes = append(command.Writes, write); write.Write.GetPublish() != nil {
			command.Work.Publishes = append(command.Work.Publishes, new(api.SignedWrite))
			continue
		}
		id, _ := records.ContributionJob(write.Write)
		statement, _ := records.AttachmentDigest(w.genesis.ID(), write, job(id)) // the rules say why there is none
		command.Work.Pieces = append(command.Work.Pieces, &api.Work_Piece{Statement: statement[:]})
	}
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: command}}
}

func isUncarried(command *rulespb.Command, result rules.Result) bool {
	write := command.GetWrite().GetWrite()
	return (write.GetDeal() != nil || write.GetGiveShare() != nil) && api.ReasonOf(result.Err) == api.Reason_REASON_UNAVAILABLE
}

const bareVerdict = "a piece is told no more than that"

// relay sends a write by way of its job's boxes, and answers as an earlier edition would: with no leaf of theirs.
func (w *world) relay(write *rulespb.Command, refused rules.Result) rules.Result {
	id, _ := records.ContributionJob(write.GetWrite().Write)
	command := w.work(write)
	command.GetWork().Work.Shard, command.GetWork().Attestations = w.disk.job(id).Requested.Shard, make([]*rulespb.Attestation, 2)
	result := w.apply(command, 0)
	w.require(result.Err == nil, "the work is refused: %v", result.Err)
	events := slices.DeleteFunc(slices.Concat(refused.Events, result.Events), func(e *api.Event) bool { return e.GetWorked() != nil })
	if verdict := result.Verdicts[0]; verdict != api.Reason_REASON_UNSPECIFIED {
		return rules.Result{Err: api.Refuse(verdict, bareVerdict), Events: events}
	}
	return rules.Result{Outcome: &api.Outcome{Job: id}, Events: events}
}

// callShards makes the leader's empty calls since the last entry. They stop short of any deadline, which is left for the test to pass.
func (w *world) callShards(until time.Time) {
	if w.shardsAreSilent || len(w.applied) == 0 || w.state.Stats().Edition < rules.FifthEdition {
		return
	}
	awaiting := map[uint32]bool{}
	for _, job := range w.state.OpenJobs() {
		if job.Stage == api.Stage_STAGE_KEYGEN || job.Stage == api.Stage_STAGE_DECRYPTING {
			awaiting[job.Requested.Shard] = true
		}
	}
	defer func(now time.Time) { w.now = now }(w.now)
	for w.now = w.applied[len(w.applied)-1].entry.Time; len(awaiting) > 0 && w.now.Before(until) && w.now.Before(w.state.NextDeadline()); w.now = w.now.Add(intake.WorkLag) {
		for _, shard := range slices.Sorted(maps.Keys(awaiting)) {
			call := w.work()
			call.GetWork().Work.Shard = shard
			w.applyAlone(call, 0)
		}
	}
}

func (w *world) drawn(spec *api.JobSpec) uint64 {
	id := w.must(w.request("alice", spec)).Job
	w.must(draw(id))
	return id
}

func TestWorkIsOnlyATickBeforeEdition5(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	id := w.drawn(w.specV3())
	dealings := w.work(w.deal(w.member(id, 1), id, 0), w.deal(w.member(id, 2), id, 0))
	w.expectRefusal(dealings, "Malformed")
	w.must(w.deal(w.member(id, 1), id, 0))
	w.must(beginEdition(rules.FifthEdition))
	w.expectVerdicts(dealings, "", "")
	if named := w.log[len(w.log)-2].GetWorked(); w.disk.job(id).Keyed == nil || len(named.GetPieces()) != 1 || named.Pieces[0].Member != 2 || named.Holders != 0b101 {
		t.Errorf("the boxes are said to hold %v", named)
	}
}

func TestAPieceCountsOnlyForTheJobThatItWasCheckedFor(t *testing.T) {
	g := shardedGenesis(2)
	g.Edition = rules.FifthEdition
	w := boxedWorld(t, g)
	first, second := w.drawn(w.specV3()), w.drawn(w.specV3())
	deal := func(id, member uint64) *rulespb.Command { return w.deal(w.member(id, member), id, 0) }

	command := w.work(deal(first, 1), deal(first, 2), deal(second, 1), w.anchor(w.member(first, 1), first, 0), deal(99, 1), deal(first, 3))
	command.GetWork().Writes[0].KeyPart = deal(first, 2).GetWrite().KeyPart
	command.GetWork().Work.Pieces[1].Statement = hashOf("another history")
	w.expectVerdicts(command, "BadCertificate", "BadCertificate", "BadCertificate", "Malformed", "NotFound", "")
	if len(w.disk.job(first).Dealings) != 1 || len(w.disk.job(second).Dealings) != 0 {
		t.Error("a dealing was taken that no box of its shard had checked")
	}
}

func TestOnlyWorkThatMustLastIsKeptAsABlob(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	secret, _ := bfv.GenerateOperatorSecret(bfv.Toy, [32]byte{})
	locked := w.specV3()
	locked.LockKey = secret.PublicFor(bfv.V3).Bytes()
	for spec, lasts := range map[*api.JobSpec]bool{w.specV3(): false, locked: true} {
		id := w.drawn(spec)
		dealing := w.deal(w.member(id, 1), id, 0)
		command := w.work(dealing)
		if lasts {
			w.expectVerdicts(command, "BadCertificate")
			command = w.work(dealing)
			command.GetWork().Attestations = make([]*rulespb.Attestation, 2)
		}
		twin := w.disk.restore(w.genesis)
		result := twin.Apply(rules.Entry{Time: w.now, Command: command})
		kept := slices.Contains(twin.TakeChanges().Keep, [32]byte(dealing.GetWrite().Write.GetDeal().Hash))
		if named := result.Events[0].GetWorked().Pieces[0]; kept != lasts || named.Lasting != lasts {
			t.Errorf("it must last: %t; it is kept: %t, and named as %v", lasts, kept, named)
		}
	}
}

func TestAPieceThatFailsLastLeavesNoLeaf(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	id := w.drawn(w.specV3())
	spoilt, logged := w.deal(w.member(id, 1), id, 0), len(w.log)
	spoilt.GetWrite().KeyPart = []byte{1}
	w.expectVerdicts(w.work(spoilt), "Malformed")
	if len(w.log) != logged {
		t.Errorf("the log gained %v", w.log[logged:])
	}
}

func TestEdition5TakesNoWorkOnTheReplicasWord(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	sharing := w.keyed(w.specV3())
	w.must(w.bundle("a", rowOf(sharing, 0, 0), rowOf(sharing, 1, 0)))
	w.passTo(sharing, time.Second, "a", "b")
	w.must(w.total(sharing, 0))
	dealing := w.drawn(w.specV3())
	taken := w.deal(w.member(dealing, 1), dealing, 0)
	w.must(taken)
	w.must(beginEdition(rules.FifthEdition))
	if result := w.apply(taken, 0); result.Err != nil {
		t.Errorf("a dealing that was taken before is now told %v", result.Err)
	}
	for _, write := range []*rulespb.Command{w.deal(w.member(dealing, 2), dealing, 0), w.share(w.member(sharing, 2), sharing, 0)} {
		if outcome, err := w.state.Check(write, rules.Stored{}, w.now); outcome != nil || err != nil {
			t.Errorf("a relay is told %v, %v", outcome, err)
		}
		for _, attestations := range []int{0, 2} {
			write.GetWrite().Attestations = make([]*rulespb.Attestation, attestations)
			if err := w.apply(write, 0).Err; api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
				t.Errorf("with %d attestations it is told %v", attestations, err)
			}
		}
		w.expectVerdicts(w.work(write), "")
	}
}

func TestNobodyIsNamedForAShardThatHasNeverCarriedWork(t *testing.T) {
	const lost, named = api.Failure_FAILURE_LEDGER_UNAVAILABLE, api.Failure_FAILURE_KEYGEN_TIMEOUT
	for name, c := range map[string]struct {
		// The window is ten seconds. The shard's first words come after serves, if ever.
		begins, serves time.Duration
		want           api.Failure
	}{
		"it is dead":                   {0, time.Hour, lost},
		"it comes only at the end":     {0, 9 * time.Second, lost},
		"it serves in good time":       {0, 3 * time.Second, named},
		"the members did not need it":  {8 * time.Second, time.Hour, named},
		"nor before its first service": {8 * time.Second, 9 * time.Second, named},
	} {
		w := worldOfEdition(t, rules.FourthEdition)
		w.shardsAreSilent = true
		id := w.drawn(w.specV3())
		for passed := time.Duration(0); w.disk.job(id).Final == nil; passed += time.Second {
			if passed == c.begins {
				w.must(beginEdition(rules.FifthEdition))
			}
			if passed >= c.serves {
				w.must(w.work())
			}
			w.pass(time.Second)
		}
		if got := w.disk.job(id).Final.Failure; got != c.want {
			t.Errorf("%s: the poll failed as %s", name, got.Name())
		}
	}
}

func TestNobodyIsNamedForADeadShardAfterALateDraw(t *testing.T) {
	for serves, want := range map[bool]api.Failure{false: api.Failure_FAILURE_LEDGER_UNAVAILABLE, true: api.Failure_FAILURE_KEYGEN_TIMEOUT} {
		w := worldOfEdition(t, rules.FifthEdition)
		w.shardsAreSilent = !serves
		// The close cuts the key window short, and the draw comes halfway to it.
		spec := w.specV3()
		spec.ClosesMs = w.now.Add(16 * time.Second).UnixMilli()
		id := w.must(w.request("alice", spec)).Job
		w.pass(8 * time.Second)
		w.must(draw(id))
		w.pass(9 * time.Second)
		if got := w.disk.job(id).GetFinal().GetFailure(); got != want {
			t.Errorf("with a shard that serves (%v), the poll failed as %s", serves, got.Name())
		}
	}
}
