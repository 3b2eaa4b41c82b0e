package rules_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A workplace has four operators, and polls that seat them all.
type workplace struct{ *world }

func newWorkplace(t *testing.T, gateways ...string) workplace {
	g := newGenesis(bfv.Toy, 4)
	g.Gateways = networkGateways(gateways...)
	w := workplace{newWorld(t, g)}
	for i := range 4 {
		w.must(w.register(fmt.Sprint("op", i+1), 10, 1))
	}
	return w
}

func (w workplace) drawn(change func(*api.JobSpec)) *api.Job {
	spec := w.spec()
	spec.Committee, spec.Threshold, spec.Fee, spec.MinBallots = 4, 3, 0, 10
	spec.ClosesMs, spec.KeygenWindowMs = w.now.Add(10*time.Minute).UnixMilli(), 60_000
	if change != nil {
		change(spec)
	}
	id := w.must(w.request("alice", spec)).Job
	w.must(draw(id))
	return w.state.Job(id)
}

func (w workplace) dealBy(job *api.Job, names ...string) {
	for _, name := range names {
		w.must(w.deal(keyOf(name), job.Id, 1))
	}
}

// sealed has each gateway release a job, and name some operators as out of reach.
func (w workplace) sealed(job *api.Job, named ...[]string) *api.Final {
	w.now = time.UnixMilli(job.Spec().ClosesMs)
	command := w.seal(job.Id, slices.Repeat([]string{"released"}, len(named)))
	for i, names := range named {
		for _, name := range names {
			command.GetSeal().Jobs[0].Holds[i].Release.Unreached |= 1 << (job.MemberNumber(keyOf(name)) - 1)
		}
	}
	w.must(command)
	return w.disk.job(job.Id).Final
}

func (w workplace) poll(change func(*api.JobSpec), named ...[]string) *api.Final {
	job := w.drawn(change)
	w.dealBy(job, "op1", "op2", "op3")
	return w.sealed(job, named...)
}

// drawable reports whether op4 counts as present in the registry for a committee of some size.
func (w workplace) drawable(committee uint32) bool {
	spec := w.spec()
	spec.Committee, spec.Threshold, spec.Fee = committee, committee/2+1, 0
	id := w.must(w.request("alice", spec)).Job
	hash := w.state.Job(id).Requested.RegistryHash
	w.must(w.cancel("alice", id))
	entries := unmarshal(w.disk.rows[row{"registry", string(hash)}], new(api.Registry)).Entries
	at, _ := records.FindEntry(entries, keyOf("op4"))
	return !entries[at].Away
}

var op4 = []string{"op4"}

func TestOneThatNeverReachesTheGatewaysIsSetAside(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	for range 3 {
		w.require(w.drawable(3), "op4 was set aside too soon")
		w.poll(nil, op4, op4)
	}
	w.must(w.heartbeat("op4"))
	w.require(!w.drawable(3), "op4 is still drawn")
	w.require(w.drawable(4), "op4 is not drawn, though too few remain")

	w.now = w.now.Add(time.Hour)
	w.must(w.heartbeat("op4"))
	w.require(w.drawable(3), "op4 gets no second chance")
	w.poll(nil, op4, op4)
	until := w.state.Operator(keyOf("op4")).AsideUntilMs
	w.require(until == w.now.Add(2*time.Hour).UnixMilli(), "one more miss did not set op4 aside for twice as long")

	job := w.drawn(nil)
	w.dealBy(job, "op1", "op2", "op3")
	w.must(w.batch(job.Id, job.Spec(), []uint64{0}, nil, []uint64{1, 2, 3, 4}))
	w.sealed(job, op4, op4)
	w.require(w.drawable(3) && w.state.Operator(keyOf("op4")).Misses == 0, "signing a batch did not clear op4")
}

func TestMissesCountOnlyInARun(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	for range 3 {
		w.poll(nil, op4, op4)
		w.now = w.now.Add(31 * 24 * time.Hour)
	}
	for range 3 {
		w.poll(func(spec *api.JobSpec) { spec.ClosesMs = w.now.Add(time.Minute).UnixMilli() }, op4, op4)
	}
	w.require(w.state.Operator(keyOf("op4")).Misses == 1, "op4 is %v", w.state.Operator(keyOf("op4")))
}

func TestOneThatNeverDealsIsSetAside(t *testing.T) {
	w := newWorkplace(t)
	for range 3 {
		job, other := w.drawn(nil), w.drawn(nil)
		w.dealBy(job, "op1", "op2")
		w.dealBy(other, "op3") // which is absent from the first, but busy
		w.now = w.now.Add(10 * time.Minute)
		w.apply(nil, 0)
	}
	for name, want := range map[string]uint32{"op1": 0, "op3": 0, "op4": 3} {
		w.require(w.state.Operator(keyOf(name)).Misses == want, "%s is %v", name, w.state.Operator(keyOf(name)))
	}
	w.require(!w.drawable(3), "op4 is still drawn")
}

func TestNoRequesterOrOneGatewayMakesAMiss(t *testing.T) {
	timeOut := func(change func(*api.JobSpec)) func(workplace) {
		return func(w workplace) {
			w.now = time.UnixMilli(w.drawn(change).DeadlineMs)
			w.apply(nil, 0)
		}
	}
	closeSoon := func(spec *api.JobSpec) { spec.ClosesMs = epoch.Add(59 * time.Second).UnixMilli() }
	for name, attack := range map[string]func(workplace){
		"one gateway of two": func(w workplace) { w.poll(nil, op4, nil) },
		"a short poll":       func(w workplace) { w.poll(closeSoon, op4, op4) },
		"a short window":     timeOut(func(spec *api.JobSpec) { spec.KeygenWindowMs = 59_000 }),
		"an early close":     timeOut(closeSoon),
		"two gateways, and an honest one listed as the requester's own": func(w workplace) {
			settings := w.state.Settings()
			settings.Gateways = networkGateways("a", "b", "gw1")
			w.must(w.amend(1, settings))
			w.poll(func(spec *api.JobSpec) { withGateways(spec, 1) }, op4, op4, nil)
		},
		"one gateway, and the requester's own": func(w workplace) {
			settings := w.state.Settings()
			settings.Gateways = settings.Gateways[:1]
			w.must(w.amend(1, settings))
			w.poll(func(spec *api.JobSpec) { withGateways(spec, 2) }, op4, op4, op4)
		},
	} {
		w := newWorkplace(t, "a", "b")
		attack(w)
		w.require(w.state.Operator(keyOf("op4")).Misses == 0, "%s made a miss", name)
	}
}

func TestAPollThatItsCommitteeFailedSaysSo(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	two := []string{"op3", "op4"}
	final := w.poll(nil, two, two)
	w.require(final.Failure == api.Failure_FAILURE_COMMITTEE_UNREACHABLE && len(final.Absent) == 2, "the poll ended as %v", final)
	for _, absent := range final.Absent {
		w.require(slices.Contains(two, nameOf(w.member(1, uint64(absent)))), "member %d is blamed", absent)
	}
	final = w.poll(nil, two, op4)
	w.require(final.Failure == api.Failure_FAILURE_TOO_FEW_BALLOTS && final.Absent == nil, "with enough members in reach it ended as %v", final)
}

// The least window is 10 s. A close that comes sooner cuts the key window short all the same.
func TestAKeyWindowOf100msIsAcceptedAndBlamesLiveMembers(t *testing.T) {
	w := newWorkplace(t)
	spec := w.spec()
	spec.ClosesMs = w.now.Add(100 * time.Millisecond).UnixMilli()
	result := w.submit(w.request("alice", spec), 0)
	if result.Err != nil {
		return
	}
	id := result.Outcome.Job
	w.must(draw(id))
	w.now = time.UnixMilli(spec.ClosesMs)
	w.apply(nil, 0)
	if final := w.disk.job(id).Final; len(final.GetAbsent()) > 0 {
		t.Errorf("the least window is %d ms; a poll whose key window was 100 ms was taken, charged for, and failed as %s, naming members %v",
			w.genesis.MinWindowMs, final.Failure.Name(), final.Absent)
	}
}

// Two members of four keep their streams and sign nothing, so each poll fails with voters in
// line. Both gateways name them each time. They must not go on being drawn for ever.
func TestMembersThatSinkEveryPollAreNeverSetAside(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	const polls = 20
	for range polls {
		job := w.drawn(nil)
		w.dealBy(job, "op1", "op2", "op3")
		w.now = time.UnixMilli(job.Spec().ClosesMs + job.Spec().DecryptWindowMs/4)
		reports := w.seal(job.Id, []string{"held", "held"})
		for _, hold := range reports.GetSeal().Jobs[0].Holds {
			hold.Report = &api.Release{Unreached: 1<<(job.MemberNumber(keyOf("op3"))-1) | 1<<(job.MemberNumber(keyOf("op4"))-1)}
		}
		w.must(reports)
		w.now = w.now.Add(time.Minute)
		w.apply(nil, 0)
		if final := w.disk.job(job.Id).Final; final.GetFailure() != api.Failure_FAILURE_COMMITTEE_UNREACHABLE || len(final.Absent) != 2 {
			t.Fatalf("the poll ended as %v", final)
		}
	}
	if op := w.state.Operator(keyOf("op4")); op.AsideUntilMs == 0 {
		t.Errorf("op4 was named in %d polls in a row that failed as CommitteeUnreachable; it has %d misses and is not set aside", polls, op.Misses)
	}
}

// docs/jobs.md: a miss is counted only if the poll waited a minute or more for the member, "so no
// organiser can make a miss with a short poll or window". Here the window is ten seconds, and the
// ledger is out from its sixth second, for a minute. That minute is taken for waiting.
func TestAnOutageMakesAMissOfAShortWindow(t *testing.T) {
	w := newWorkplace(t)
	for range 3 {
		spec := w.spec() // its key window is ten seconds
		spec.Committee, spec.Threshold, spec.Fee = 4, 3, 0
		id := w.must(w.request("alice", spec)).Job
		w.must(draw(id))
		w.dealBy(w.state.Job(id), "op1", "op2")
		w.now = w.now.Add(6 * time.Second)
		w.apply(nil, 0)
		w.now = w.now.Add(time.Minute)
		w.apply(nil, time.Minute)
		w.now = w.now.Add(24 * time.Hour)
	}
	if op := w.state.Operator(keyOf("op4")); op.Misses != 0 {
		t.Errorf("an operator that had six seconds each time has %d misses; set aside: %v", op.Misses, op.AsideUntilMs != 0)
	}
}

func TestALateDrawBlamesNobody(t *testing.T) {
	w := newWorkplace(t)
	spec := w.spec()
	spec.ClosesMs = w.now.Add(20 * time.Second).UnixMilli()
	id := w.must(w.request("alice", spec)).Job
	w.now = time.UnixMilli(spec.ClosesMs - 100)
	w.must(draw(id))
	w.now = time.UnixMilli(spec.ClosesMs)
	w.apply(nil, 0)
	if final := w.disk.job(id).Final; final.GetFailure() != api.Failure_FAILURE_LEDGER_UNAVAILABLE || final.Absent != nil {
		t.Errorf("a poll that was drawn 100 ms before its close ended as %v", final)
	}
}

// A requester can swamp members with other polls, so that gateways report them as slow.
// A slow network holds draws back, and its members are slow too.
func TestADrawThatTookMostOfTheKeyWindowBlamesNobody(t *testing.T) {
	// The key window is 24 s.
	for _, test := range []struct {
		waited, had time.Duration
		want        api.Failure
	}{
		{15 * time.Second, 11 * time.Second, api.Failure_FAILURE_LEDGER_UNAVAILABLE},
		{15 * time.Second, 12 * time.Second, api.Failure_FAILURE_KEYGEN_TIMEOUT},
		{10 * time.Second, 11 * time.Second, api.Failure_FAILURE_KEYGEN_TIMEOUT},
	} {
		w := newWorkplace(t)
		spec := w.spec()
		spec.ClosesMs, spec.KeygenWindowMs = w.now.Add(test.waited+test.had).UnixMilli(), 24_000
		id := w.must(w.request("alice", spec)).Job
		w.now = w.now.Add(test.waited)
		w.must(draw(id))
		w.now = w.now.Add(test.had)
		w.apply(nil, 0)
		if final := w.disk.job(id).Final; final.GetFailure() != test.want {
			t.Errorf("a poll that was drawn after %v, and %v before its close, ended as %v", test.waited, test.had, final)
		}
	}
}

func TestAReportIsNoMissForOneThatWorksElsewhere(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	job := w.drawn(nil)
	w.dealBy(job, "op1", "op2", "op3")
	w.now = time.UnixMilli(job.Spec().ClosesMs)
	w.dealBy(w.drawn(nil), "op4")
	reports := w.seal(job.Id, []string{"held", "held"})
	for _, hold := range reports.GetSeal().Jobs[0].Holds {
		hold.Report = &api.Release{Unreached: 1<<(job.MemberNumber(keyOf("op3"))-1) | 1<<(job.MemberNumber(keyOf("op4"))-1)}
	}
	w.must(reports)
	w.now = time.UnixMilli(records.SealsBy(job.Spec()))
	w.apply(nil, 0)
	if idle, busy := w.state.Operator(keyOf("op3")).Misses, w.state.Operator(keyOf("op4")).Misses; idle != 1 || busy != 0 {
		t.Errorf("the idle member has %d misses, and the busy one %d", idle, busy)
	}
}

// Members serve batches as they come, so a poll's own gateways can keep them from answering the network's.
func TestAReportIsNoMissInAPollWithGatewaysOfItsOwn(t *testing.T) {
	w := newWorkplace(t, "a", "b")
	job := w.drawn(func(spec *api.JobSpec) { spec.Gateways = records.Gateways(networkGateways("own"), nil) })
	w.dealBy(job, "op1", "op2", "op3")
	w.now = time.UnixMilli(job.Spec().ClosesMs)
	reports := w.seal(job.Id, []string{"held", "held", "held"})
	for _, hold := range reports.GetSeal().Jobs[0].Holds[:2] {
		hold.Report = &api.Release{Unreached: 0b1111}
	}
	w.must(reports)
	w.now = time.UnixMilli(records.SealsBy(job.Spec()))
	w.apply(nil, 0)
	for _, op := range w.state.Operators() {
		w.require(op.Misses == 0, "an organiser has made a miss: %v", op)
	}
}

func TestAWindowThatTheLedgerWasSwampedThroughBlamesNobody(t *testing.T) {
	// The spells are in tenths of the key window, from its start.
	for _, test := range []struct {
		spells [][2]int64
		want   api.Failure
	}{
		{[][2]int64{{-20, 9}, {3, 9}}, api.Failure_FAILURE_LEDGER_UNAVAILABLE},
		{[][2]int64{{-20, 9}, {5, 9}}, api.Failure_FAILURE_KEYGEN_TIMEOUT},
		{[][2]int64{{-20, 4}, {-20, 900}}, api.Failure_FAILURE_KEYGEN_TIMEOUT},
		{[][2]int64{{5, 900}, {5, 900}}, api.Failure_FAILURE_KEYGEN_TIMEOUT},
	} {
		w := newWorkplace(t)
		job, swamped := w.drawn(nil), new(rulespb.Swamped)
		at := func(tenths int64) int64 { return job.Drawn.TimeMs + tenths*(job.DeadlineMs-job.Drawn.TimeMs)/10 }
		for _, spell := range test.spells {
			swamped.Spells = append(swamped.Spells, &rulespb.Spell{SinceMs: at(spell[0]), UntilMs: at(spell[1])})
		}
		w.now = time.UnixMilli(at(9))
		for range 3 { // to repeat it adds nothing
			w.must(&rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: swamped}})
		}
		w.now = time.UnixMilli(job.DeadlineMs)
		w.apply(nil, 0)
		if final := w.disk.job(job.Id).Final; final.GetFailure() != test.want {
			t.Errorf("after spells of %v the poll ended as %v", test.spells, final)
		}
	}
}

// A poll that is held open to the last moment leaves its members only the second half of the window.
func TestASpellFromTheSealOnBlamesNobody(t *testing.T) {
	// The spells are in seconds from the close, of a window of 100 s.
	for spell, want := range map[[2]int64]api.Failure{
		{52, 78}: api.Failure_FAILURE_LEDGER_UNAVAILABLE,
		{52, 76}: api.Failure_FAILURE_DECRYPTION_TIMEOUT,
		{30, 70}: api.Failure_FAILURE_DECRYPTION_TIMEOUT,
	} {
		w := newWorkplace(t, "a")
		job := w.drawn(func(spec *api.JobSpec) { spec.MinBallots, spec.DecryptWindowMs = 1, 100_000 })
		w.dealBy(job, "op1", "op2", "op3")
		w.must(w.batch(job.Id, job.Spec(), []uint64{0}, nil, []uint64{1, 2, 3}))
		at := func(seconds int64) int64 { return job.Spec().ClosesMs + 1000*seconds }
		w.now = time.UnixMilli(at(50))
		w.apply(nil, 0)
		w.now = time.UnixMilli(at(80))
		swamped := &rulespb.Swamped{Spells: []*rulespb.Spell{{SinceMs: at(spell[0]), UntilMs: at(spell[1])}}}
		w.must(&rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: swamped}})
		w.now = time.UnixMilli(at(100))
		w.apply(nil, 0)
		if final := w.disk.job(job.Id).Final; final.GetFailure() != want {
			t.Errorf("after a spell of %v the poll ended as %v", spell, final)
		}
	}
}

// The outage takes under half of a window of 100 s, and leaves the members less than their minute.
func TestTheTimeOfAnOutageCountsTowardsNoMiss(t *testing.T) {
	for outage, want := range map[time.Duration]uint32{30 * time.Second: 1, 45 * time.Second: 0} {
		w := newWorkplace(t)
		job := w.drawn(func(spec *api.JobSpec) { spec.KeygenWindowMs = 100_000 })
		w.now = w.now.Add(outage)
		w.apply(nil, outage)
		w.now = time.UnixMilli(job.DeadlineMs)
		w.apply(nil, 0)
		if got := w.state.Operator(keyOf("op4")).Misses; got != want {
			t.Errorf("after an outage of %v it has %d misses, not %d", outage, got, want)
		}
	}
}

func TestAnOutageLeavesAPollUndrawnOnlyInItsLastSecond(t *testing.T) {
	for _, c := range []struct {
		upgraded, drawn bool
		left            time.Duration
	}{{false, true, 900 * time.Millisecond}, {true, false, 900 * time.Millisecond}, {true, true, time.Second}} {
		w := oldWorld(t)
		for _, name := range []string{"op1", "op2", "op3"} {
			w.must(w.register(name, 10, 1))
		}
		if c.upgraded {
			w.upgrade()
		}
		spec := w.spec()
		spec.ClosesMs = w.now.Add(20 * time.Second).UnixMilli()
		late := w.must(w.request("alice", spec)).Job
		w.now = w.now.Add(20*time.Second - c.left)
		w.apply(draw(late), 20*time.Second-c.left)
		w.require(len(w.state.AwaitingBeacon()) == 0, "the leader would go on proposing the draw")
		w.now = w.now.Add(c.left)
		w.apply(nil, 0)
		job := w.disk.job(late)
		w.require((job.Drawn != nil) == c.drawn && job.Final.GetFailure() == api.Failure_FAILURE_LEDGER_UNAVAILABLE, "with %+v, the poll is %v", c, job)
	}
}

// Each time, the ledger serves for twice the network's least window, and no member answers.
func TestBugADeadCommitteeIsExcusedByTheLedgersOwnDelay(t *testing.T) {
	if bugtest.Open(t, `the poll ended as LedgerUnavailable, and names nobody`) {
		return
	}
	const served = 20 * time.Second
	sealedLate := func(w workplace) *api.Job {
		job := w.drawn(func(spec *api.JobSpec) { spec.MinBallots, spec.DecryptWindowMs = 1, 100_000 })
		w.dealBy(job, "op1", "op2", "op3")
		w.must(w.batch(job.Id, job.Spec(), []uint64{0}, nil, []uint64{1, 2, 3}))
		w.now = time.UnixMilli(records.SealsBy(job.Spec()))
		w.apply(nil, 0)
		w.now = w.now.Add(30 * time.Second)
		return job
	}
	for name, delay := range map[string]func(workplace){
		"a draw that was held back": func(w workplace) {
			spec := w.spec()
			spec.ClosesMs, spec.KeygenWindowMs = w.now.Add(25*time.Second+served).UnixMilli(), 60_000
			id := w.must(w.request("alice", spec)).Job
			w.now = w.now.Add(25 * time.Second)
			w.must(draw(id))
		},
		"an outage after a late seal": func(w workplace) {
			sealedLate(w)
			w.apply(nil, 30*time.Second)
		},
		"a jam after a late seal": func(w workplace) {
			jam := &rulespb.Spell{SinceMs: records.SealsBy(sealedLate(w).Spec()), UntilMs: w.now.UnixMilli()}
			w.must(&rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: &rulespb.Swamped{Spells: []*rulespb.Spell{jam}}}})
		},
	} {
		w := newWorkplace(t, "a")
		delay(w)
		w.now = w.now.Add(served)
		w.apply(nil, 0)
		if final := w.disk.job(1).Final; len(final.GetAbsent()) == 0 {
			t.Errorf("after %s, the poll ended as %v, and names nobody", name, final.GetFailure().Name())
		}
	}
}
