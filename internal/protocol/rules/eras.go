package rules

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	// MaxCharterLead is how far ahead of ledger time a charter may be dated. The next must be dated after it.
	MaxCharterLead = 10 * time.Minute
	// ReadyLasts is for how long, either side of its time, a replica's word that it is ready is good.
	ReadyLasts = time.Minute
)

// ErrAwaitsDraws refuses a handover that would be taken but for a poll that awaits its draw.
var ErrAwaitsDraws = api.Refuse(api.Reason_REASON_TOO_EARLY, "polls await their draws")

// IsLoss reports whether a command is the charter of a reset with loss.
func IsLoss(command *rulespb.Command) bool {
	return command.GetCharter().GetEra().GetCharter().GetCause() == api.Charter_CAUSE_LOSS
}

// Era returns the network in the era that is in force. The next command is to be checked in it.
func (s *State) Era() *genesis.Genesis { return s.genesis }

// LossMs returns the time of the last loss's charter, or zero.
func (s *State) LossMs() int64 {
	if losses := s.amended.GetLosses(); len(losses) > 0 {
		return losses[len(losses)-1].TimeMs
	}
	return 0
}

func (s *State) planCharter(command *rulespb.Charter, now int64) (plan, error) {
	charter := command.GetEra().GetCharter()
	next, err := s.genesis.Under(charter)
	switch {
	case err != nil:
		return refuse(api.Reason_REASON_MALFORMED, "%v", err)
	case !s.knows(next.Settings, charter.Settings):
		return refuse(api.Reason_REASON_MALFORMED, "the charter's settings are not in their one encoding, or have one that this edition does not know")
	case next.CheckFifth() != nil:
		return refuse(api.Reason_REASON_MALFORMED, "%v", next.CheckFifth())
	case charter.TimeMs <= s.genesis.Charter().GetTimeMs() || charter.SettingsNumber <= s.amended.GetNumber():
		return refuse(api.Reason_REASON_TOO_LATE, "the era or the settings have changed since the charter was written; write it again")
	case charter.TimeMs > now+MaxCharterLead.Milliseconds():
		return refuse(api.Reason_REASON_TOO_EARLY, "the charter is dated %s, and ledger time is %s", clock(charter.TimeMs), clock(now))
	case charter.Cause == api.Charter_CAUSE_LOSS:
		return s.planReset(command.Era, next)
	}
	if err := cmp.Or(s.checkWidePolls(next, next.Settings), s.checkHandover(next, command.Ready, now)); err != nil {
		return plan{}, err
	}
	// The old replicas sign nothing after this leaf, so it must be the last of its entry.
	return will(0, func() { s.beginEra(command.Era, next, s.amended.GetLosses()) }), nil
}

func (s *State) checkHandover(next *genesis.Genesis, words []*rulespb.Charter_Ready, now int64) error {
	if err := era.CheckHandover(s.genesis, s.settings, next); err != nil {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "%v", err)
	}
	isStale := func(ready *rulespb.Charter_Ready) bool {
		return ready.GetTimeMs() < now-ReadyLasts.Milliseconds() || ready.GetTimeMs() > now+ReadyLasts.Milliseconds()
	}
	switch number := next.Charter().SettingsNumber; {
	case number != s.amended.GetNumber()+1:
		return api.Refuse(api.Reason_REASON_TOO_EARLY, "the charter has settings number %d, and the next is %d", number, s.amended.GetNumber()+1)
	case slices.ContainsFunc(words, isStale):
		return api.Refuse(api.Reason_REASON_STALE, "a replica's word that it is ready is over %v from ledger time", ReadyLasts)
	case len(s.drawing) > 0: // whoever timed the handover could choose between two beacons
		return ErrAwaitsDraws
	}
	return nil
}

func (s *State) planReset(signed *api.Era, next *genesis.Genesis) (plan, error) {
	charter := signed.Charter
	switch {
	case charter.LogSize != s.leafCount:
		return refuse(api.Reason_REASON_STALE, "the charter is for a log of %d events, and this one has %d", charter.LogSize, s.leafCount)
	case len(next.AllShards()) < len(s.settings.AllShards()):
		return refuse(api.Reason_REASON_NOT_ALLOWED, "every shard must stay in the list")
	}
	p := done(0)
	p.commit = func() error {
		if !bytes.Equal(charter.LogRoot, s.step.logRoot) {
			return api.Refuse(api.Reason_REASON_STALE, "the charter is for another log of %d events", charter.LogSize)
		}
		loss := &rulespb.Amended_Loss{TimeMs: charter.TimeMs, Jobs: s.jobCount}
		s.beginEra(signed, next, append(slices.Clip(s.amended.GetLosses()), loss))
		if s.edition < ThirdEdition {
			s.beginEdition(ThirdEdition)
		}
		s.endAllThatWasOpen(charter.TimeMs)
		return nil
	}
	return p, nil
}

func (s *State) beginEra(signed *api.Era, next *genesis.Genesis, losses []*rulespb.Amended_Loss) {
	follows := s.genesis.EraID()
	logged := &api.Era{Charter: signed.Charter, Signatures: signed.Signatures, Follows: follows[:], Jobs: s.jobCount}
	s.genesis = next
	s.putSettings(next.Settings, signed.Charter.SettingsNumber, s.log(&api.Event{Kind: &api.Event_Era{Era: logged}}), losses)
}

// endAllThatWasOpen leaves nothing that the lost entries could have changed. A poll might have had
// another total there, a pass been replaced, a key been erased, and any later number been given out.
func (s *State) endAllThatWasOpen(timeMs int64) {
	for _, id := range slices.Sorted(maps.Keys(s.open)) {
		s.fail(s.open[id], api.Failure_FAILURE_LEDGER_RESET, nil)
	}
	for _, id := range slices.Sorted(maps.Keys(s.rolls.byID)) {
		if r := s.rolls.byID[id]; !r.record.Closed {
			s.rolls.close(r)
			s.changed.markRoll(r)
		}
	}
	s.roster.lose(timeMs)
	s.jobCount = max(s.jobCount, uint64(timeMs))
}

// checkNotLost refuses the number of a poll or a roll that only lost entries can have given out.
func (s *State) checkNotLost(number uint64) error {
	for _, loss := range s.amended.GetLosses() {
		if number > loss.Jobs && number <= uint64(loss.TimeMs) {
			return api.Refuse(api.Reason_REASON_NOT_FOUND, "there is no poll or roll %d; if there was one, it was lost when the ledger was reset at %s", number, clock(loss.TimeMs))
		}
	}
	return nil
}

// checkRenewed keeps the first few who return after a loss from filling every committee.
func (s *State) checkRenewed() error {
	if s.roster.renewed < s.roster.present-s.roster.renewed {
		return api.Refuse(api.Reason_REASON_NETWORK_FULL, "the ledger was reset, and operators with under half of the stake have made new keys; try again in a minute")
	}
	return nil
}
