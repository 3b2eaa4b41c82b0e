package rules_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func named(name, note string, command *rulespb.Command) *rulespb.Command {
	nonce := records.NamingNonce(hashOf(name), hashOf(note))
	command.GetWrite().Write.Nonce = nonce[:]
	return command
}

func (w *world) wantPaidAt(leaf uint64, command *rulespb.Command) {
	w.t.Helper()
	err := w.apply(command, 0).Err
	refusal, _ := errors.AsType[*api.Refusal](err)
	w.require(refusal.GetReason() == api.Reason_REASON_DUPLICATE && refusal.GetFirstLeaf() == leaf && rules.Lasts(err), "got %v, and not a lasting refusal that names leaf %d", err, leaf)
}

func TestANamePaysOnceForGood(t *testing.T) {
	w := worldOfContests(t, 5)
	for range 2 { // edition 5 knows no names
		w.must(named("may", "", w.transfer("alice", "bob", 1)))
	}
	w.must(beginEdition(rules.SixthEdition))

	for name, write := range map[string]func() *rulespb.Command{
		"may":  func() *rulespb.Command { return w.transfer("alice", "bob", 1) },
		"poll": func() *rulespb.Command { return w.request("alice", w.specV3()) },
		"roll": func() *rulespb.Command { return w.emptyRoll() },
	} {
		leaf, first := uint64(len(w.log)), named(name, "", write())
		w.must(first)
		w.must(first)
		w.wantPaidAt(leaf, named(name, "", write()))
		w.now = w.now.Add(time.Hour)
		w.apply(nil, 0)
		w.wantPaidAt(leaf, named(name, "", write()))
		w.wantPaidAt(leaf, named(name, "another note", w.transfer("alice", "bob", 1<<40)))
		w.must(named(name, "", w.transfer("bob", "alice", 1)))
	}

	// A write that was refused has not used its name.
	if err := w.apply(named("june", "", w.transfer("alice", "bob", 1<<40)), 0).Err; api.ReasonOf(err) != api.Reason_REASON_INSUFFICIENT_FUNDS {
		t.Errorf("got %v", err)
	}
	w.must(named("june", "", w.transfer("alice", "bob", 1)))
}

func (w *world) emptyRoll() *rulespb.Command {
	return w.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyOf("registrar")}}})
}

func TestAnyNonceMakesOneRollAndManyTransfers(t *testing.T) {
	w := worldOfSixth(t)
	same := func(command *rulespb.Command) *rulespb.Command {
		command.GetWrite().Write.Nonce = make([]byte, len(records.Nonce{}))
		return command
	}
	leaf := uint64(len(w.log))
	w.must(same(w.emptyRoll()))
	w.wantPaidAt(leaf, same(w.emptyRoll()))
	w.must(same(w.transfer("alice", "bob", 1)))
	w.must(same(w.transfer("alice", "bob", 1)))
}
