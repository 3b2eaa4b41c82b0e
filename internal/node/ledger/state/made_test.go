package state

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// ask is what a replica would say of a write, without logging it.
func (s *script) ask(command *rulespb.Command) (*api.Outcome, error) {
	command.GetWrite().Signer = command.GetWrite().Signed.Signer
	return s.machine.Check(s.t.Context(), command, s.now)
}

func (s *script) letWritesExpire() {
	s.now = s.now.Add(time.Minute)
	s.add(nil)
}

func TestAnExpiredWriteThatWasMadeGetsItsOutcome(t *testing.T) {
	s := newScript(t)
	s.accept(s.transfer("alice"))
	transfer, request, unsent := s.transfer("alice"), s.request(), []*rulespb.Command{s.transfer("alice"), s.request()}
	s.accept(transfer)
	s.accept(request)
	s.letWritesExpire()

	if outcome, err := s.ask(transfer); outcome.GetLeaf() != 1 {
		t.Errorf("the transfer in leaf 1 gets %v, %v", outcome, err)
	}
	if outcome, err := s.ask(request); outcome.GetJob() != 1 {
		t.Errorf("the request of job 1 gets %v, %v", outcome, err)
	}
	for _, write := range unsent {
		if _, err := s.ask(write); api.ReasonOf(err) != api.Reason_REASON_EXPIRED || !rules.Lasts(err) {
			t.Errorf("a write that was never sent gets %v, which lasts: %v", err, rules.Lasts(err))
		}
	}
}

// A clock that runs ahead of the last entry proves nothing: a copy may be on its way with an earlier stamp.
func TestNoWriteExpiresByAClock(t *testing.T) {
	s := newScript(t)
	transfer := s.transfer("alice")
	s.now = s.now.Add(time.Minute)
	if _, err := s.ask(transfer); err != nil {
		t.Errorf("got %v", err)
	}
}

// Version 2.0 kept no index of the writes that were made, and a snapshot brings none.
func TestADatabaseWithNoIndexCallsNoWriteExpiredThatWasMade(t *testing.T) {
	s := newScript(t)
	var last *rulespb.Command
	for range catchUpLeaves + 1 {
		last = s.transfer("alice")
		s.accept(last)
	}
	request, unsent := s.request(), s.transfer("alice")
	s.accept(request)
	s.letWritesExpire()
	must(0, s.machine.store.DeleteRange(indexPrefix(), noteLeaves.at(1), pebble.NoSync))
	must(0, s.machine.Load(s.machine.store))

	for range 2 {
		for _, write := range []*rulespb.Command{last, request, unsent} {
			if _, err := s.ask(write); rules.Lasts(err) {
				t.Errorf("with part of the index missing, this refusal is said to last: %v", err)
			}
		}
		s.add(nil)
	}
	for _, write := range []*rulespb.Command{last, request} {
		if outcome, err := s.ask(write); outcome == nil {
			t.Errorf("a write that was made gets %v", err)
		}
	}
	if _, err := s.ask(unsent); !rules.Lasts(err) {
		t.Errorf("once the index is whole, this refusal does not last: %v", err)
	}
}

// Version 2.1 says that it covers leaves, such as revocations, that it has not indexed.
func TestTheIndexOfVersion21IsBuiltAgain(t *testing.T) {
	s := newScript(t)
	write := s.transfer("alice")
	s.accept(write)
	must(0, s.machine.store.DeleteRange(indexPrefix(), noteLeaves.at(1), pebble.NoSync))
	must(0, s.machine.store.Set(noteLeaves.at(0), appendNumbers(nil, 1), pebble.NoSync))
	must(0, s.machine.Load(s.machine.store))
	s.letWritesExpire()
	if outcome, err := s.ask(write); outcome == nil {
		t.Errorf("a write that was made gets %v", err)
	}
}

func TestAnOperatorsExpiredWriteThatWasMadeIsAccepted(t *testing.T) {
	s := newScript(t)
	leave := func() *rulespb.Command {
		return s.write("op1", &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}})
	}
	made, unsent := []*rulespb.Command{s.attested(s.register("op1"), nil, 1, 2, 3), leave()}, s.register("op2")
	for _, write := range made {
		s.accept(write)
	}
	s.letWritesExpire()
	for _, write := range made {
		if outcome, err := s.ask(write); outcome == nil || err != nil {
			t.Errorf("%T gets %v, %v", write.GetWrite().Write.Action, outcome, err)
		}
	}
	if _, err := s.ask(unsent); api.ReasonOf(err) != api.Reason_REASON_EXPIRED || rules.Lasts(err) {
		t.Errorf("a write that was never sent gets %v, which lasts: %v", err, rules.Lasts(err))
	}
}
