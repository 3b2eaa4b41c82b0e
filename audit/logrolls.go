package audit

// What edition 3 adds to the audit of the whole log.

import (
	"bytes"

	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A loggedRoll is who may sign for a roll, and what their next change must follow.
type loggedRoll struct {
	registrar []byte
	revision  uint64
	size      uint32
	standing  bool
}

// followRolls holds each change, and each request that names a roll, to that roll's own registrar.
// By itself a write shows only the word of whichever registrar it names.
func (r *logReader) followRolls(event evidence.Event, signed bool) {
	made, spec, change := event.GetRollMade().GetRoll(), event.GetRequested().GetSpec(), event.GetRollChanged()
	if spec.GetVersion() != 0 && spec.Roll == 0 {
		made = records.OwnRoll(event.Job, spec)
	}
	switch {
	case made != nil && r.rolls[made.Id] != nil:
		r.find(BrokenRule, "event %d: roll %d is made a second time", event.Index, made.Id)
	case made != nil:
		r.rolls[made.Id] = &loggedRoll{registrar: made.Registrar, size: made.Size, standing: made.Standing}
	case spec.GetRoll() != 0:
		if roll := r.rolls[spec.Roll]; roll == nil || !roll.standing || !bytes.Equal(roll.registrar, spec.Registrar) {
			r.find(Unsigned, "event %d: poll %d names roll %d without the word of its registrar", event.Index, event.Job, spec.Roll)
		} else if roll.revision != spec.RollRevision {
			r.find(BrokenRule, "event %d: poll %d names revision %d of a roll that is at %d", event.Index, event.Job, spec.RollRevision, roll.revision)
		}
	case change != nil:
		r.followChange(event, signed)
	}
}

func (r *logReader) followChange(event evidence.Event, signed bool) {
	change := event.GetRollChanged()
	roll := r.rolls[change.Roll]
	if roll == nil {
		r.find(BrokenRule, "event %d: there is no roll %d to change", event.Index, change.Roll)
		return
	}
	if signed {
		switch write, _ := records.ActionOf(event.Signed[0]); {
		case !bytes.Equal(write.GetChangeRoll().GetRegistrar(), roll.registrar):
			r.find(Unsigned, "event %d: the change to roll %d lacks the word of its registrar", event.Index, change.Roll)
		case change.Revision != roll.revision+1 || (write.GetChangeRoll().GetSize() == 0 && change.Size != roll.size):
			r.find(BrokenRule, "event %d: the change does not follow revision %d of roll %d", event.Index, roll.revision, change.Roll)
		}
	}
	roll.revision, roll.size = change.Revision, change.Size
}

// checkKeepersPart works out again what each keeper gets of a charge. Only a request of version 3 gives them any.
func (r *logReader) checkKeepersPart(event evidence.Event) {
	var due uint64
	if requested := event.GetRequested(); requested.GetSpec().GetVersion() != 0 {
		params, err := records.ParamsOf(r.network.Profile, event.Job, requested.Spec)
		if err != nil {
			r.find(BrokenRule, "event %d: the request of poll %d: %v", event.Index, event.Job, err)
			return
		}
		keepers, holdsMs := len(r.genesis.Replicas), price.EndsBy(requested.Spec)+r.genesis.RetentionMs-requested.TimeMs
		const operators = 0 // they take room only on the ledger
		due = price.BallotCharge(r.settings, price.BoxedRoomOf(requested.Spec, params, keepers, operators), holdsMs) / uint64(keepers)
	}
	if paid := event.GetCharge().GetEachKeeper(); paid != due {
		r.find(WrongFee, "event %d: each keeper got %d of the charge, and was due %d", event.Index, paid, due)
	}
}
