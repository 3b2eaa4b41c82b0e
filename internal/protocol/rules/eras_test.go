package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// keptGenesis has a roster that can be handed over: people 0 to 3, of whom three must sign.
func keptGenesis(edition uint32) *genesis.Genesis {
	g, roster := boxedGenesis(), eratest.Roster(0, 3, 0, 1, 2, 3)
	g.Edition, g.Signers, g.Replicas, g.BeaconKey = edition, roster.Signers, roster.Replicas, roster.BeaconKey
	return g
}

func charterCommand(charter *api.Charter, ready ...*rulespb.Charter_Ready) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: &rulespb.Charter{Era: &api.Era{Charter: charter}, Ready: ready}}}
}

func (w *world) loss(size, rootOf int) *rulespb.Command {
	return charterCommand(w.genesis.Loss(w.now.UnixMilli(), w.genesis.Roster(), w.state.Settings(), uint64(size), [32]byte(hashOf("log", rootOf))))
}

func (w *world) handover(readyAgo time.Duration, people ...int) *rulespb.Command {
	charter := w.genesis.Handover(w.now.UnixMilli(), eratest.Roster(1, 3, people...), w.state.Settings(), w.state.Amended().GetNumber())
	return charterCommand(charter, &rulespb.Charter_Ready{TimeMs: w.now.Add(-readyAgo).UnixMilli()})
}

func (w *world) renew(operator int) *rulespb.Command {
	command := w.rotate(fmt.Sprint("op", operator), 2)
	command.GetWrite().Write.GetRotate().Key.LossMs = w.state.LossMs()
	return command
}

func TestALossEndsAllThatTheLostEntriesCouldHaveChanged(t *testing.T) {
	w := boxedWorld(t, keptGenesis(rules.ThirdEdition))
	roll := w.must(w.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyOf("registrar"), Size: 5}}})).Job
	voting := w.keyed(w.specV3())
	w.must(w.bundle("a", rowOf(voting, 0, 0)))
	drawing := w.must(w.request("alice", w.specV3())).Job
	w.expectRefusal(w.loss(len(w.log)+1, len(w.log)+1), "Stale")
	w.expectRefusal(w.loss(len(w.log), 0), "Stale")

	w.now = w.now.Add(48 * time.Hour) // past every deadline
	size, lossMs := len(w.log), uint64(w.now.UnixMilli())
	charter := w.loss(size, size)
	w.must(charter)
	w.require(w.log[size].GetEra().GetJobs() == drawing, "the charter's leaf is %v", w.log[size])
	for _, id := range []uint64{voting, drawing} {
		job := w.disk.job(id)
		w.require(job.Final.GetFailure() == api.Failure_FAILURE_LEDGER_RESET && job.Final.Absent == nil && job.Payment.Refund == job.Spec().Fee, "poll %d ended as %v", id, job.Final)
	}
	w.expectRefusal(charter, "TooLate")
	w.expectRefusal(w.changeRoll("alice", &api.ChangeRoll{Roll: roll, Size: 6}), "TooLate")
	w.expectRefusal(w.cancel("alice", drawing+1), "NotFound")
	w.expectRefusal(w.amend(1, genesis.Nominal()), "TooLate")
	w.expectRefusal(w.rotate("op1", 2), "Stale")

	for operator := 1; operator <= 3; operator++ {
		w.expectRefusal(w.request("alice", w.specV3()), "NetworkFull")
		w.must(w.renew(operator))
	}
	next := w.keyed(w.specV3())
	w.require(next == lossMs+1, "the next poll is %d", next)
	for _, member := range w.disk.job(next).Drawn.Committee {
		w.require(member.Key.Epoch == 2, "%s was drawn with a key from before the loss", nameOf(member.Operator))
	}
}

func TestNoPollIsSoldUntilHalfOfTheStakeHasANewKey(t *testing.T) {
	w := boxedWorld(t, keptGenesis(rules.ThirdEdition))
	w.must(w.write(keyOf("op5"), &api.Write{Action: &api.Write_Register{Register: &api.Register{Stake: 50}}}))
	w.must(w.loss(len(w.log), len(w.log)))
	for operator := 1; operator <= 4; operator++ {
		w.must(w.renew(operator))
	}
	w.expectRefusal(w.request("alice", w.specV3()), "NetworkFull")
	w.must(w.renew(5))
	w.must(w.request("alice", w.specV3()))
}

func TestALossOnACopyFromBeforeTheUpgradeBeginsTheThirdEdition(t *testing.T) {
	w := boxedWorld(t, keptGenesis(rules.SecondEdition))
	id := w.keyed(w.spec())
	w.must(w.loss(len(w.log), len(w.log)))
	w.require(w.state.Stats().Edition == rules.ThirdEdition && w.disk.job(id).Final.GetFailure() == api.Failure_FAILURE_LEDGER_RESET, "the edition is %d", w.state.Stats().Edition)
}

func TestAHandoverLeavesPollsOpen(t *testing.T) {
	w := boxedWorld(t, keptGenesis(rules.ThirdEdition))
	id := w.must(w.request("alice", w.specV3())).Job
	w.expectRefusal(w.handover(0, 0, 1, 2, 4), "TooEarly")
	w.makeKey(id)
	w.expectRefusal(w.handover(0, 0, 1, 4, 5), "NotAllowed")
	w.expectRefusal(w.handover(2*time.Minute, 0, 1, 2, 4), "Stale")
	overtaken := w.handover(0, 0, 1, 2, 4)
	w.must(w.amend(1, w.state.Settings()))
	w.expectRefusal(overtaken, "TooLate")

	command := w.handover(0, 4, 2, 1, 0)
	w.must(command)
	w.require(w.log[len(w.log)-1].GetEra() != nil, "a leaf follows the handover in its entry")
	w.require(w.state.Era().EraID() == genesis.CharterID(command.GetCharter().Era.Charter), "the new era is not in force")
	w.must(w.amend(3, w.state.Settings()))
	w.require(w.disk.restore(w.genesis).Era().EraID() == w.state.Era().EraID(), "an amendment lost the era")
	w.must(w.bundle("a", rowOf(id, 0, 0)))
	w.require(w.disk.job(id).Turnout.Ballots == 1, "the poll took no ballot after the handover")
}
