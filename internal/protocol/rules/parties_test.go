package rules_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func onlyOf(settings genesis.Settings, operators ...string) genesis.Settings {
	settings.Parties, settings.PartiesOnly = nil, true
	for _, name := range operators {
		settings.Parties = append(settings.Parties, genesis.Party{Name: name, Replica: keyOf("replica " + name), Operator: keyOf(name)})
	}
	return settings
}

func (w *world) expectCommittee(operators ...string) {
	id := w.must(w.request("alice", w.specV3())).Job
	w.must(draw(id))
	job := w.disk.job(id)
	for _, name := range operators {
		w.require(job.MemberNumber(keyOf(name)) != 0, "%s is not in %v", name, job.Drawn.Committee)
	}
}

func TestOnlyThePartiesOperatorsAreDrawn(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	w.must(w.register("alice", 500, 1)) // before the names are in force
	w.must(w.amend(1, onlyOf(w.state.Settings(), "op1", "op2", "op3")))
	w.expectCommittee("op1", "op2", "op3")
	w.expectRefusal(w.register("bob", 10, 1), "NotAllowed")
	w.expectRefusal(w.register("alice", 10, 2), "NotAllowed")
}

func TestAHandoverSwapsAPartysOperator(t *testing.T) {
	w := boxedWorld(t, keptGenesis(rules.FifthEdition))
	w.must(w.amend(1, onlyOf(w.state.Settings(), "op1", "op2", "op3")))
	charter := w.genesis.Handover(w.now.UnixMilli(), eratest.Roster(1, 3, 0, 1, 2, 4), onlyOf(w.state.Settings(), "op1", "op2", "bob"), 1)
	w.must(charterCommand(charter, &rulespb.Charter_Ready{TimeMs: w.now.UnixMilli()}))
	w.require(w.log[len(w.log)-1].GetEra() != nil, "the charter's leaf is not the last of its entry")
	w.must(w.register("bob", 10, 1))
	w.expectCommittee("op1", "op2", "bob")
}

func TestEarlierEditionsKnowNoSettingOfTheFifth(t *testing.T) {
	for _, change := range []func(*genesis.Settings){
		func(s *genesis.Settings) { *s = onlyOf(*s, "op1") },
		func(s *genesis.Settings) { s.Parties = []genesis.Party{{Name: "\n"}} },
		func(s *genesis.Settings) { s.DormantAfterMs = 1 },
	} {
		w := boxedWorld(t, keptGenesis(rules.FourthEdition))
		settings := w.state.Settings()
		change(&settings)
		charter := w.genesis.Handover(w.now.UnixMilli(), eratest.Roster(1, 3, 0, 1, 2, 4), settings, 0)
		for _, command := range []*rulespb.Command{w.amend(1, settings), charterCommand(charter)} {
			if err := w.apply(command, 0).Err; err == nil || !strings.Contains(err.Error(), "have one that this edition does not know") {
				t.Errorf("%s: %v", settings.Text(), err)
			}
		}
	}
}

func TestUnsoundPartiesAreRefused(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	tooFew := onlyOf(w.state.Settings(), "op1", "op2")
	tooFew.MinCommittee = 3
	for _, settings := range []genesis.Settings{tooFew, onlyOf(w.state.Settings()), onlyOf(w.state.Settings(), "op1", "op1"), onlyOf(w.state.Settings(), "op\u202e1")} {
		w.expectRefusal(w.amend(1, settings), "Malformed")
	}
}

func TestKeepersCanTakeDeadOperatorsOutOfTheDrawSooner(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	pair := w.specV3()
	pair.Committee, pair.ClosesMs = 2, w.now.Add(time.Hour).UnixMilli()
	w.must(w.away("op1", "op2", "op3"))
	w.pass(2*time.Second, "a", "b")
	w.expectRefusal(w.request("alice", pair), "NetworkFull")

	settings := w.state.Settings()
	settings.DormantAfterMs = 1000
	w.must(w.amend(1, settings))
	w.pass(time.Second, "a", "b")
	settings.DormantAfterMs = 0
	w.must(w.amend(2, settings)) // they stay out
	if job := w.disk.job(w.keyed(pair)); job.MemberNumber(keyOf("op4")) == 0 || job.MemberNumber(keyOf("op5")) == 0 {
		t.Errorf("the committee is %v", job.Drawn.Committee)
	}
}

func TestAnOperatorNamesItself(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	naming := func(signer string, register *api.Register) *rulespb.Command {
		return w.write(keyOf(signer), &api.Write{Action: &api.Write_Register{Register: register}})
	}
	w.expectRefusal(naming("op1", &api.Register{Name: "Library"}), "Malformed")
	w.must(beginEdition(rules.FifthEdition))
	w.must(naming("op1", &api.Register{Name: "Library"}))
	w.must(w.rotate("op1", 2))
	w.expectRefusal(naming("bob", &api.Register{Name: "Library"}), "NotAllowed")
	w.expectRefusal(naming("op1", &api.Register{Name: "Two\nlines"}), "Malformed")
	w.expectRefusal(naming("op1", &api.Register{Name: "School", Stake: 20}), "Malformed")
	if name := w.state.Operator(keyOf("op1")).Name; name != "Library" {
		t.Errorf("its name is %q", name)
	}
}
