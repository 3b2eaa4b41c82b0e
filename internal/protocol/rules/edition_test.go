package rules_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestANewNetworkBeginsInTheEditionOfItsGenesis(t *testing.T) {
	if got := newWorld(t, newGenesis(bfv.Toy, 0)).state.Stats().Edition; got != rules.SecondEdition {
		t.Errorf("it begins in edition %d, not %d", got, rules.SecondEdition)
	}
}

// oldWorld is a network that version 2.0 founded.
func oldWorld(t *testing.T) *world {
	g := newGenesis(bfv.Toy, 4)
	g.Edition = 0
	return newWorld(t, g)
}

func (w *world) upgrade() {
	w.must(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: rules.SecondEdition}}})
}

func TestTheFirstEditionRemembersNoMoreThanItDid(t *testing.T) {
	w := oldWorld(t)
	refuse := func(wantRemembered int) {
		t.Helper()
		tooSoon := w.spec()
		tooSoon.KeygenWindowMs = 1000
		for _, command := range []*rulespb.Command{w.request("alice", tooSoon), w.cancel("alice", 9)} {
			if err := w.submit(command, 0).Err; err == nil || rules.Lasts(err) != (wantRemembered > 0) {
				t.Errorf("got %v, which lasts: %v", err, rules.Lasts(err))
			}
		}
		if got := len(w.disk.saved().Answers); got != wantRemembered {
			t.Errorf("%d answers are remembered, not %d", got, wantRemembered)
		}
	}
	refuse(0)
	w.upgrade()
	refuse(2)
}

func TestAKeeperThatComesBackMustHandOverAgain(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		w := oldWorld(t)
		for _, name := range []string{"op1", "op2", "op3"} {
			w.must(w.register(name, 10, 1))
		}
		id := w.must(w.request("alice", w.spec())).Job
		w.must(w.cancel("alice", id))
		w.must(w.register("op4", 10, 1))
		w.must(w.request("alice", w.spec()))
		w.must(w.leave("op1")) // it stays while that poll may draw it
		w.must(w.write(keyOf("op1"), &api.Write{Action: &api.Write_Entrust{Entrust: &api.Entrust{Job: id, Keeper: keyOf("op4")}}}))
		w.must(w.leave("op4"))
		handed := &api.HandedOver{KeepsUntilMs: w.state.Operator(keyOf("op4")).KeepsUntilMs}
		w.must(w.write(keyOf("op4"), &api.Write{Action: &api.Write_HandedOver{HandedOver: handed}}))
		w.now = w.now.Add(time.Hour)
		w.apply(nil, 0)
		if upgraded {
			w.upgrade()
		}
		w.must(w.register("op4", 10, 2))
		w.must(w.leave("op4"))
		if held := w.state.Operator(keyOf("op4")) != nil; held != upgraded {
			t.Errorf("with the second edition: %v; held back until it hands over: %v", upgraded, held)
		}
	}
}

// The first edition remembered no amendment, and any write may carry one. So only the log can tell whether it was made.
func TestAnAmendmentThatWasMadeIsNeverRefusedForGood(t *testing.T) {
	w := oldWorld(t)
	amend := func(number uint64) *rulespb.Command { return w.amend(number, genesis.Nominal()) }
	first, second := amend(1), amend(2)
	w.must(first)
	w.upgrade()
	w.must(second)
	w.must(amend(3))
	w.must(second)
	if err := w.submit(first, 0).Err; rules.Lasts(err) {
		t.Errorf("a write that was made is told for good: %v", err)
	}
	w.now = w.now.Add(records.MaxLifetime)
	err := w.submit(amend(2), 0).Err
	if _, forTheLog := errors.AsType[*rules.UnlessLoggedError](err); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE || !forTheLog {
		t.Errorf("another write of old settings gets %v, which is for the log to settle: %v", err, forTheLog)
	}
}

func TestAnExpiredWriteForAJobIsSettledByItsEffect(t *testing.T) {
	w := newWorkplace(t)
	job := w.drawn(func(spec *api.JobSpec) { spec.RollSize = 10 })
	w.dealBy(job, "op1", "op2", "op3")
	enlarge := func(size uint32) *rulespb.Command {
		return w.write(keyOf("registrar"), &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: job.Id, RollSize: size}}})
	}
	made := []*rulespb.Command{w.revoke("registrar", job.Id, []uint64{1}), enlarge(11)}
	unsent := []*rulespb.Command{w.revoke("registrar", job.Id, []uint64{1, 2}), enlarge(12), w.cancel("alice", job.Id)}
	for _, write := range made {
		w.must(write)
	}
	for _, wait := range []time.Duration{2 * time.Minute, time.Hour} { // while the job is open, and once it has ended
		w.now = w.now.Add(wait)
		w.apply(nil, 0)
		for _, write := range made {
			unless, ok := errors.AsType[*rules.UnlessLoggedError](w.submit(write, 0).Err)
			w.require(ok && unless.Overtaken && unless.Name == [32]byte(write.GetWrite().Id), "after %v, a write that was made is not looked for in the log", wait)
		}
		for _, write := range unsent {
			if err := w.submit(write, 0).Err; !rules.Lasts(err) {
				t.Errorf("after %v, a write that was never sent gets %v, which does not last", wait, err)
			}
		}
	}
}

func TestOnlyTheFirstRequestWithANonceIsMade(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 0))
	request := func(by string) api.Reason {
		command := w.request(by, w.spec())
		command.GetWrite().Write.Nonce = make([]byte, 16)
		return api.ReasonOf(w.submit(command, 0).Err)
	}
	if got := request("nobody"); got != api.Reason_REASON_INSUFFICIENT_FUNDS || request("nobody") != got {
		t.Errorf("a request that was refused has used up its nonce, or got %v", got)
	}
	if got := request("alice"); got != 0 {
		t.Fatalf("another's request has used up the nonce: %v", got)
	}
	w.now = w.now.Add(19 * time.Minute)
	if got := request("alice"); got != api.Reason_REASON_DUPLICATE {
		t.Errorf("the second request got %v", got)
	}
}

// Replicas store their changes after different numbers of entries, and must store the same.
func TestANonceThatIsForgottenAndUsedAgainIsStored(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 0))
	request := func() api.Reason {
		command := w.request("alice", w.spec())
		command.GetWrite().Write.Nonce = make([]byte, 16)
		return api.ReasonOf(w.apply(command, 0).Err)
	}
	first := request()
	w.now = w.now.Add(21 * time.Minute)
	second := request()
	if third := request(); first != 0 || second != 0 || third != api.Reason_REASON_DUPLICATE {
		t.Errorf("got %v, %v and %v", first, second, third)
	}
}

func TestARevocationThatReplacesTakesASpareSerialOrIsNotMade(t *testing.T) {
	w := oldWorld(t)
	spec := w.spec()
	spec.RollSize = spec.MaxVoters - 2
	id := w.must(w.request("alice", spec)).Job
	replace := func(serials ...uint64) *rulespb.Command {
		command := w.revoke("registrar", id, serials)
		command.GetWrite().Write.GetRevoke().Replaces = true
		return command
	}
	first := replace(1)
	if err := w.submit(first, 0).Err; err == nil || rules.Lasts(err) {
		t.Errorf("the first edition gave %v, which lasts: %v", err, rules.Lasts(err))
	}
	w.upgrade()
	w.must(first)
	if err := w.submit(replace(2, 3), 0).Err; api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB || !rules.Lasts(err) {
		t.Errorf("two for the last spare serial got %v, which lasts: %v", err, rules.Lasts(err))
	}
	w.must(replace(2))
	enlarge := w.write(keyOf("registrar"), &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: spec.RollSize + 1}}})
	if err := w.submit(enlarge, 0).Err; api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB || !rules.Lasts(err) {
		t.Errorf("a larger roll, with no spare serial left, got %v", err)
	}
	w.must(first)                                  // it was made, though none is left now
	w.must(w.revoke("registrar", id, []uint64{3})) // a stolen pass can still be withdrawn
}

func TestANonceCanSayThatARevocationReplaces(t *testing.T) {
	w := oldWorld(t)
	spec := w.spec()
	spec.RollSize = spec.MaxVoters - 1
	replace := func(id, serial uint64) error {
		command, nonce := w.revoke("registrar", id, []uint64{serial}), records.NewReplacingNonce()
		command.GetWrite().Write.Nonce = nonce[:]
		return w.submit(command, 0).Err
	}
	first, second := w.must(w.request("alice", spec)).Job, w.must(w.request("alice", spec)).Job
	if err := errors.Join(replace(first, 1), replace(first, 2)); err != nil {
		t.Errorf("the first edition must take no notice, as version 2.0 takes none: %v", err)
	}
	w.upgrade()
	if one, two := replace(second, 1), replace(second, 2); one != nil || api.ReasonOf(two) != api.Reason_REASON_INVALID_JOB {
		t.Errorf("two for the last spare serial got %v and %v", one, two)
	}
}

func TestARefusalOfARegistrarsWriteKeepsItsReasonOnceThePollHasEnded(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 4))
	spec := w.spec()
	spec.RollSize = spec.MaxVoters - 2
	id := w.must(w.request("alice", spec)).Job
	enlarge := func(who string, size uint32) *rulespb.Command {
		return w.write(keyOf(who), &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: size}}})
	}
	first := map[*rulespb.Command]api.Reason{}
	for _, command := range []*rulespb.Command{
		enlarge("alice", spec.MaxVoters), enlarge("registrar", spec.MaxVoters+1),
		w.revoke("alice", id, []uint64{1}), w.revoke("registrar", id, nil), w.revoke("registrar", id, []uint64{uint64(spec.MaxVoters)}),
	} {
		first[command] = api.ReasonOf(w.submit(command, 0).Err)
	}
	record := w.state.Job(id)
	for command, want := range first {
		if _, err := rules.AnswerFinal(record, command.GetWrite(), false); api.ReasonOf(err) != want || !rules.Lasts(err) {
			t.Errorf("it was refused as %v, and now gets %v", want, err)
		}
	}
}

func TestARefusedRevocationIsAnsweredAsDoneOnceAnotherHasDoneIt(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 4))
	id := w.must(w.request("alice", w.spec())).Job
	replace := w.revoke("registrar", id, []uint64{1})
	replace.GetWrite().Write.GetRevoke().Replaces = true
	refusal := w.submit(replace, 0).Err
	w.must(w.revoke("registrar", id, []uint64{1, 2}))
	if again := w.submit(replace, 0).Err; api.ReasonOf(again) != api.ReasonOf(refusal) {
		t.Errorf("it got %v, and then %v", refusal, again)
	}
}

func TestARefusedRevocationKeepsItsAnswerThroughTheClose(t *testing.T) {
	w := newWorkplace(t)
	job := w.drawn(func(*api.JobSpec) {})
	w.dealBy(job, "op1", "op2", "op3")
	w.must(w.batch(job.Id, job.Spec(), []uint64{0}, nil, []uint64{1, 2, 3, 4}))
	revoke := func(serials ...uint64) *rulespb.Command {
		command := w.revoke("registrar", job.Id, serials)
		command.GetWrite().Write.ExpiresMs = job.Spec().ClosesMs + time.Minute.Milliseconds()
		return command
	}
	w.now = time.UnixMilli(job.Spec().ClosesMs).Add(-time.Second)
	voted, repeats := revoke(1, 0), revoke(2, 2, 2)
	for _, wait := range []time.Duration{0, 0, 2 * time.Second} {
		w.now = w.now.Add(wait)
		err := w.submit(voted, 0).Err
		if api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED || !rules.Lasts(err) {
			t.Fatalf("at %v, revoking a pass that has voted got %v", w.now, err)
		}
		if refusal, _ := errors.AsType[*api.Refusal](err); wait == 0 && !slices.Equal(refusal.Serials, []uint32{0}) {
			t.Errorf("while the poll is open, the refusal names %v", refusal.Serials)
		}
		if err := w.submit(repeats, 0).Err; api.ReasonOf(err) != api.Reason_REASON_MALFORMED || !rules.Lasts(err) {
			t.Errorf("at %v, a list of repeats got %v", w.now, err)
		}
		w.submit(revoke(2), 0)
	}
}

// Version 2.0 keeps no such refusal, and the replicas' states must not differ.
func TestTheFirstEditionRemembersNoRefusedRevocation(t *testing.T) {
	w := oldWorld(t)
	id := w.must(w.request("alice", w.spec())).Job
	if _, err := w.state.Check(w.revoke("registrar", id, []uint64{2, 2, 2}), rules.Stored{}, w.now); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("it would be logged, or got %v", err)
	}
}

// Once it has expired its refusal is forgotten, and it looks like a write that found its work done, and was told so.
func TestARefusedRevocationIsNotAnsweredAsDoneOnceItHasExpired(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 4))
	id := w.must(w.request("alice", w.spec())).Job
	replace := w.revoke("registrar", id, []uint64{1})
	replace.GetWrite().Write.GetRevoke().Replaces = true
	refusal := w.submit(replace, 0).Err
	w.must(w.revoke("registrar", id, []uint64{1, 2}))
	w.now = w.now.Add(records.MaxLifetime)
	if w.submit(replace, 0).Err == nil {
		t.Errorf("it got %v, and is now answered as done", refusal)
	}
}
