package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestARequestThatCannotBeServedIsRefusedUnpaid(t *testing.T) {
	wide := &api.Question{Max: 1}
	for i := range 257 {
		wide.Options = append(wide.Options, fmt.Sprint(i))
	}
	g := boxedGenesis()
	g.Gateways = nil
	w := newWorld(t, g)
	for i := range 5 {
		w.must(w.register(fmt.Sprint("op", i+1), 10, 1))
	}
	for name, spoil := range map[string]func(*api.JobSpec){
		"no gateway":           func(s *api.JobSpec) { s.Gateways = nil },
		"too few operators":    func(s *api.JobSpec) { s.Committee, s.Threshold = 6, 4 },
		"version 2":            func(s *api.JobSpec) { s.Version = 0 },
		"257 slots, at 2 of 3": func(s *api.JobSpec) { s.Questions[0] = wide },
	} {
		spec := withGateways(w.specV3(), 1)
		spoil(spec)
		_, quoted := w.state.Quote(spec, w.now)
		err := w.submit(w.request("alice", spec), 0).Err
		if err == nil || quoted == nil || err.Error() != quoted.Error() || w.state.Balance(keyOf("alice")) != 1000 {
			t.Errorf("%s: the quote got %v, and the request %v", name, quoted, err)
		}
	}
	w.must(w.request("alice", withGateways(w.specV3(), 1)))
}

func TestDeadOperatorsAreNotSoldAsACommittee(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	pair := func() *api.JobSpec {
		spec := w.specV3()
		spec.Committee = 2
		return spec
	}
	w.must(w.away("op1", "op2", "op3"))
	w.expectRefusal(w.request("alice", pair()), "NetworkFull")

	w.now = w.now.Add(72*time.Hour - time.Second)
	w.apply(nil, 0)
	w.expectRefusal(w.request("alice", pair()), "NetworkFull")
	w.pass(time.Second)
	job := w.disk.job(w.keyed(pair()))
	if job.MemberNumber(keyOf("op4")) == 0 || job.MemberNumber(keyOf("op5")) == 0 {
		t.Errorf("after three days the committee is %v", job.Drawn.Committee)
	}
	w.expectRefusal(w.request("alice", w.specV3()), "NetworkFull")
	w.must(w.heartbeat("op1"))
	w.keyed(w.specV3())
}

func TestKeepersArePaidForTheBallotsRoom(t *testing.T) {
	g := boxedGenesis()
	g.MemberCharge = 30_000
	w := boxedWorld(t, g)
	job := w.disk.job(w.keyed(w.specV3()))
	charge := w.log[job.Leaves[0]].Charge
	if burnt := charge.Amount - 3*charge.EachKeeper; charge.EachKeeper == 0 || burnt > g.DrawCharge+2 || w.state.Balance(keyOf("k2")) != charge.EachKeeper {
		t.Errorf("the charge is %v", charge)
	}
}

func TestAStoredSliceFreesTheEpochKey(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	id := w.keyed(w.specV3())
	member := w.member(id, 1)
	w.expectRefusal(w.anchor(member, id, 0), "NotAllowed")
	w.must(w.rotate(nameOf(member), 2))
	w.must(w.write(member, &api.Write{Action: &api.Write_NoteStored{NoteStored: &api.NoteStored{Job: id}}}))
	if freed := w.log[len(w.log)-1].GetFreed(); freed.GetEpoch() != 1 || len(freed.Anchors) != 1 {
		t.Errorf("the last leaf is %v", w.log[len(w.log)-1])
	}
}
