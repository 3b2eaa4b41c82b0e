package rules_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func worldOfEdition(t failer, edition uint32) *world {
	g := boxedGenesis()
	g.Edition = edition
	return boxedWorld(t, g)
}

func beginEdition(number uint32) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: number}}}
}

// acrossTheUpgrade brings one poll to its voting in edition 4, and another in edition 5.
func (w *world) acrossTheUpgrade(spec func() *api.JobSpec) (old, fifth uint64) {
	old = w.keyed(spec())
	w.must(beginEdition(rules.FifthEdition))
	return old, w.keyed(spec())
}

func TestAReplacedPassChangesNoVoteOfAPollOfEdition5(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	roll := w.must(w.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyOf("registrar"), Size: 5}}})).Job
	old, fifth := w.acrossTheUpgrade(func() *api.JobSpec {
		spec := w.specV3()
		spec.Roll, spec.Changes = roll, 2
		return spec
	})
	w.expectVerdicts(w.bundle("a", rowOf(old, 0, 0), rowOf(fifth, 0, 0), rowOf(fifth, 1, 0)), "", "", "")
	w.must(w.changeRoll("alice", raising(roll, 0, 0, 1)))
	w.expectVerdicts(w.bundle("a", rowOf(old, 0, 1), rowOf(fifth, 0, 1), rowOf(fifth, 1, 1), rowOf(fifth, 0, 0)), "", "Revoked", "", "AlreadyVoted")
	if refused := w.log[len(w.log)-2].GetRefused().GetRevoked(); len(refused) != 1 || refused[0].Turn != 1 {
		t.Errorf("the log refuses %v", refused)
	}
	for id, want := range map[uint64]uint32{old: 0, fifth: rules.FifthEdition} {
		if job := w.disk.job(id); job.Edition != want || w.log[job.Leaves[0]].JobEdition != want {
			t.Errorf("poll %d is of edition %d, and its request of %d", id, job.Edition, w.log[job.Leaves[0]].JobEdition)
		}
	}
}

func TestAnExtensionExtendsThePromiseInEdition5(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	old, fifth := w.acrossTheUpgrade(func() *api.JobSpec {
		spec := w.specV3()
		spec.RollSize, spec.LatestCloseMs = 3, spec.ClosesMs+time.Hour.Milliseconds()
		return spec
	})
	for _, id := range []uint64{old, fifth} {
		w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
		w.must(w.move(id, 1, time.Hour))
	}
	w.pass(time.Minute, "a", "b")
	w.must(w.move(old, 2, 5*time.Second))
	w.expectRefusal(w.move(fifth, 2, 5*time.Second), "InvalidJob")
	w.expectVerdicts(w.bundle("a", rowOf(fifth, 2, 0)), "")
	w.must(w.move(fifth, 2, 5*time.Second))
}

func TestAPollIsSetAsideOnlyIfItSaidSoAndIsShort(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	spec := func(maySetAside bool) *api.JobSpec {
		spec := w.specV3()
		spec.MaySetAside = maySetAside
		return spec
	}
	w.expectRefusal(w.request("alice", spec(true)), "Malformed")
	if _, err := w.state.Quote(spec(true), w.now); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("edition 4 quotes it, with %v", err)
	}
	w.must(beginEdition(rules.FifthEdition))
	plain, enough, closed, short := w.keyed(spec(false)), w.keyed(spec(true)), w.keyed(spec(true)), w.keyed(spec(true))
	w.expectVerdicts(w.bundle("a", rowOf(plain, 0, 0), rowOf(enough, 0, 0), rowOf(enough, 1, 0), rowOf(closed, 0, 0), rowOf(short, 0, 0)), "", "", "", "", "")
	w.expectRefusal(w.cancel("alice", plain), "TooLate")
	w.expectRefusal(w.cancel("alice", enough), "TooLate")
	w.expectRefusal(w.cancel("bob", short), "NotAllowed")
	w.must(w.cancel("alice", short))
	if job := w.disk.job(short); !job.WasSetAside() || job.Sealed.Turnout.Ballots != 1 || job.Closed != nil || job.Payment.Refund != job.Spec().Fee {
		t.Errorf("it ended as %v", job)
	}
	if end := w.log[len(w.log)-2]; end.GetFinal() == nil || len(end.Signed) != 1 {
		t.Errorf("the cancellation is not signed in %v", end)
	}
	w.expectVerdicts(w.bundle("a", rowOf(short, 1, 0)), "TooLate")
	w.passTo(closed, 0)
	w.expectRefusal(w.cancel("alice", closed), "TooLate")
}

func TestASealOfEdition5CountsWhomTheCapKeptOut(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	id := w.keyed(w.specV3())
	heavy := rowOf(id, 2, 0)
	heavy.Weight = 19
	w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0), heavy), "", "", "OverWeight")
	w.passTo(id, time.Second, "a", "b")
	if job := w.decrypt(id); len(job.Sealed.Troubles) != 1 || job.Sealed.Troubles[0].GivenUp != 1 || job.Sealed.Troubles[0].Gateway != nil || job.OverWeight != 0 {
		t.Errorf("the seal has %v, and the record still counts %d", job.Sealed.Troubles, job.OverWeight)
	}
}

func TestFieldsOfEdition5AreRefusedBeforeIt(t *testing.T) {
	for _, edition := range []uint32{rules.ThirdEdition, rules.FourthEdition} {
		w := worldOfEdition(t, edition)
		for _, add := range []func(*api.JobSpec){
			func(spec *api.JobSpec) { spec.DrawWindowMs = time.Hour.Milliseconds() },
			func(spec *api.JobSpec) { spec.Electorate = new(api.Electorate) },
			func(spec *api.JobSpec) { spec.Questions[0].Base = new(api.Question_Base) },
		} {
			for _, version := range []uint32{0, records.Version, records.LatestVersion} {
				spec := w.specV3()
				spec.Version = version
				add(spec)
				w.expectRefusal(w.request("alice", spec), "Malformed")
			}
		}
		bare := w.specV3()
		bare.Version = records.LatestVersion
		w.expectRefusal(w.request("alice", bare), "InvalidJob")
		w.expectRefusal(w.setElectorate(w.keyed(w.specV3()), 0, 1), "Malformed")
	}
}

func TestADrawWindowTakesThePlaceOfTheNetworks(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	request := func(window time.Duration) *rulespb.Command {
		spec := w.specV3()
		spec.DrawWindowMs = window.Milliseconds()
		return w.request("alice", spec)
	}
	w.expectRefusal(request(-time.Second), "InvalidJob")
	w.expectRefusal(request(records.MaxDuration+time.Second), "InvalidJob")
	usual, patient, untilItsClose := w.must(request(0)).Job, w.must(request(45*time.Second)).Job, w.must(request(time.Hour)).Job
	if job := w.disk.job(untilItsClose); job.DeadlineMs != job.ClosesMs() {
		t.Errorf("its draw is due at %d, and it closes at %d", job.DeadlineMs, job.ClosesMs())
	}
	w.pass(44 * time.Second)
	w.must(draw(usual, patient))
	if w.disk.job(usual).Final.GetFailure() != api.Failure_FAILURE_RANDOMNESS_TIMEOUT || w.disk.job(patient).Drawn == nil {
		t.Errorf("the polls are %v and %v", w.disk.job(usual).Stage, w.disk.job(patient).Stage)
	}
}

func TestAPaddedCommandIsATickFromEdition5(t *testing.T) {
	for edition, paid := range map[uint32]uint64{rules.FourthEdition: 7, rules.FifthEdition: 0} {
		w := worldOfEdition(t, edition)
		result := w.state.Apply(rules.Entry{Time: w.now, Command: w.transfer("alice", "carol", 7), Padded: true})
		if got := w.state.Balance(keyOf("carol")); got != paid || (result.Err == nil) != (paid > 0) {
			t.Errorf("edition %d paid %d, with %v", edition, got, result.Err)
		}
	}
}

func TestARushIsLookedAtAfterAPauseAndSealedTwoThousandAtATime(t *testing.T) {
	g := boxedGenesis()
	g.Edition, g.Accounts[0].Balance = rules.FifthEdition, 1<<40
	w := boxedWorld(t, g)
	state := w.state // the world's checks would take minutes
	apply := func(command *rulespb.Command) (sealed int) {
		for _, event := range state.Apply(rules.Entry{Time: w.now, Command: command}).Events {
			if event.GetSealed() != nil {
				sealed++
			}
		}
		return sealed
	}
	spec := w.specV3()
	for id := uint64(1); id <= 2001; id++ {
		apply(w.request("alice", spec))
		apply(draw(id))
		committee := state.Job(id).Drawn.Committee
		apply(w.workFor(state.Job, w.deal(committee[0].Operator, id, 0), w.deal(committee[1].Operator, id, 0)))
	}
	for ; w.now.UnixMilli() < spec.ClosesMs; w.now = w.now.Add(time.Second) {
		apply(w.beat("a", 1))
		apply(w.beat("b", 1))
	}
	got := []int{apply(w.beat("a", 1)), apply(w.beat("b", 1))}
	pause := state.NextDeadline().Sub(w.now)
	w.now = w.now.Add(pause)
	if got = append(got, apply(nil), apply(nil)); !slices.Equal(got, []int{0, 0, 2000, 1}) || pause != 40*time.Millisecond {
		t.Errorf("the entries sealed %v, with a pause of %v", got, pause)
	}
}

func TestACrowdStopsGOnlyOnTheWordOfMostGateways(t *testing.T) {
	for name, c := range map[string]struct {
		crowded     []string
		ownGateways uint64
		want        time.Duration
	}{
		"both say so":            {[]string{"a", "b"}, 0, 5*time.Minute + 4*time.Minute},
		"one says so":            {[]string{"a"}, 0, 5 * time.Minute},
		"it has its own gateway": {[]string{"a", "b"}, 1, 5 * time.Minute},
	} {
		g := boxedGenesis()
		g.Edition = rules.FifthEdition
		w := &closing{world: boxedWorld(t, g), says: map[string]*api.Beat{}}
		w.start("a", "b")
		spec := withGateways(w.specV3(), c.ownGateways)
		spec.ClosesMs, spec.DecryptWindowMs = w.now.Add(10*time.Second).UnixMilli(), (16 * time.Minute).Milliseconds()
		w.keyed(spec)
		w.awaits("a", 1)
		for _, gateway := range c.crowded {
			w.says[gateway].Service.ShardsCrowded = []uint32{0}
		}
		w.until(c.want.Seconds(), "a", "b")
		if sealed := w.disk.job(1).Sealed; !sealed.GetCutShort() || sealed.TimeMs != w.at(c.want.Seconds()) || records.LoggedLastMoment(w.disk.job(1)) != sealed.TimeMs {
			t.Errorf("%s: the seal is %v", name, sealed)
		}
		var logged []*api.Crowded
		for _, event := range w.log {
			if crowd := event.GetCrowded(); crowd != nil {
				logged = append(logged, crowd)
			}
		}
		for i, crowd := range logged {
			if crowd.FromMs != logged[0].FromMs || crowd.UntilMs-crowd.FromMs != 3000*int64(i+1) {
				t.Fatalf("%s: leaf %d of the crowd is %v", name, i, crowd)
			}
		}
		if (len(logged) >= int(c.want/(3*time.Second))) != (len(c.crowded) == 2) {
			t.Errorf("%s: the crowd has %d leaves", name, len(logged))
		}
	}
}

// Gateway b has no run, and a says that its URL is dead. Any voter can have c give somebody up, which must not silence c.
func TestAGatewayThatGaveAVoterUpIsStillAWitness(t *testing.T) {
	for _, agrees := range []bool{false, true} {
		g := boxedGenesis()
		g.Edition = rules.FifthEdition
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: keyOf("c"), URL: "https://c", Address: "c:1"})
		w, spec := boxedWorld(t, g), (&commands{now: epoch}).specV3()
		spec.ClosesMs, spec.DecryptWindowMs = spec.ClosesMs+60_000, time.Hour.Milliseconds()
		id := w.keyed(spec)
		w.must(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)))
		for w.disk.job(id).Sealed == nil {
			w.now = w.now.Add(time.Second)
			for _, command := range []*rulespb.Command{w.beat("a", 1), w.beat("c", 1, &api.Beat_Poll{Job: id, GivenUp: 1})} {
				beat := command.GetBeats().Beats[0]
				if beat.Service = (&api.Service{SinceMs: 1, UntilMs: beat.TimeMs}); agrees || nameOf(beat.Gateway) == "a" {
					beat.Service.Breaks = []*api.Service_Break{{Gateway: keyOf("b"), FromMs: 1, UntilMs: beat.TimeMs}}
				}
				w.must(command)
			}
		}
		if waitedMs := w.disk.job(id).Sealed.TimeMs - spec.ClosesMs; (waitedMs == 0) != agrees {
			t.Errorf("the seal waited %d ms; that c found b dead too is %v", waitedMs, agrees)
		}
	}
}

// Gateway b loses the ledger 40 s before the close and goes on giving tickets, and a lies that its URL is dead.
// A ballot is owed only while some gateway is neither cut off nor lying. Here that is c, if the network has it.
func TestOneSoundGatewayKeepsALiarFromSealingEarly(t *testing.T) {
	for _, gateways := range [][]string{{"a", "b", "c"}, {"a", "b"}} {
		g := boxedGenesis()
		g.Edition, g.Gateways = rules.FifthEdition, networkGateways(gateways...)
		w, spec := boxedWorld(t, g), (&commands{now: epoch}).specV3()
		spec.ClosesMs, spec.DecryptWindowMs = spec.ClosesMs+60_000, time.Hour.Milliseconds()
		id := w.keyed(spec)
		w.must(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)))
		for w.disk.job(id).Sealed == nil {
			w.now = w.now.Add(time.Second)
			for _, gateway := range gateways {
				command := w.beat(gateway, 1)
				beat := command.GetBeats().Beats[0]
				if beat.Service = (&api.Service{SinceMs: 1, UntilMs: beat.TimeMs}); gateway == "a" {
					beat.Service.Breaks = []*api.Service_Break{{Gateway: keyOf("b"), FromMs: 1, UntilMs: beat.TimeMs}}
				}
				if gateway != "b" || beat.TimeMs < spec.ClosesMs-40_000 {
					w.must(command)
				}
			}
		}
		sealed, owed := w.disk.job(id).Sealed, records.Doubt(spec)*time.Duration(len(gateways)-2)
		namesB := slices.ContainsFunc(sealed.Troubles, func(t *api.Trouble) bool { return nameOf(t.Gateway) == "b" && t.Absent })
		if waited := time.Duration(sealed.TimeMs-spec.ClosesMs) * time.Millisecond; waited != owed || !sealed.Warns() || !namesB {
			t.Errorf("with gateways %v the seal waited %v, not %v, and has %v", gateways, waited, owed, sealed.Troubles)
		}
	}
}

func TestAResultThatIsRepeatedAfterItExpiresIsAnsweredFromTheRecord(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	id := w.keyed(w.specV3())
	w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
	w.passTo(id, time.Second, "a", "b")
	job := w.decrypt(id)
	again := w.write(keyOf("alice"), &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: job.Final.Counts}}})
	w.now = w.now.Add(time.Hour)
	archived, ok := errors.AsType[*rules.ArchivedError](w.apply(again, 0).Err)
	w.require(ok, "the ledger is not sent to the record")
	if outcome, err := archived.Answer(job, again.GetWrite(), false); outcome.GetFinal() == nil {
		t.Errorf("got %v, %v", outcome, err)
	}
}
