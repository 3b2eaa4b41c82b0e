package audit

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A rollHistory is a poll's roll, from its making until the poll took no more ballots.
type rollHistory struct {
	made    *api.VoterRoll
	changes []rollChange
	// alwaysVacant has the voter numbers that had no member from the request to the close.
	alwaysVacant map[uint32]bool
}

type rollChange struct {
	*api.RollChanged
	leaf uint64
	// guarded means that it was to be refused if one of its voters had voted in this poll.
	guarded bool
}

// A rollReader checks a roll's leaves by rising revision.
type rollReader struct {
	*examination
	check    *check
	timeline timeline

	history      rollHistory
	leaf         uint64 // the last that was read
	size         uint32
	generations  map[uint32]uint32
	proxiesEndMs int64
}

func (e *examination) checkRoll(ctx context.Context, c *check, s source) error {
	r := &rollReader{examination: e, check: c, timeline: timelineOf(e.record), generations: map[uint32]uint32{}}
	if firstRollFile(e.record) > 0 {
		r.begin(records.OwnRoll(e.record.GetId(), e.record.Spec()), r.timeline.requested)
	}
	err := s.roll(ctx, e.record, func(revision uint64, files folder) bool {
		switch event, err := r.logged(revision, files); {
		case err != nil:
			c.find(NotInLog, "revision %d of the roll: %v", revision, err)
		case revision == 0:
			r.readMaking(event)
		default:
			r.readChange(event)
		}
		return len(c.findings) == 0
	})
	if err == nil && len(c.findings) == 0 {
		r.conclude()
	}
	return err
}

func (r *rollReader) logged(revision uint64, files folder) (evidence.Event, error) {
	proof, id := new(api.LogProof), r.record.RollID()
	if err := files.getJSON(rollFile(revision), proof); err != nil {
		return evidence.Event{}, err
	}
	events, err := r.network.Events(proof)
	if err != nil {
		return evidence.Event{}, err
	}
	if len(events) == 1 {
		made, change := events[0].GetRollMade().GetRoll(), events[0].GetRollChanged()
		if (revision == 0 && made.GetId() == id) || (revision > 0 && change.GetRoll() == id && change.GetRevision() == revision) {
			return events[0], nil
		}
	}
	return evidence.Event{}, errors.New("it is the proof of something else")
}

func (r *rollReader) begin(made *api.VoterRoll, leaf uint64) {
	r.history.made, r.leaf, r.size = made, leaf, made.Size
}

func (r *rollReader) readMaking(event evidence.Event) {
	made, spec := event.GetRollMade().Roll, r.record.Spec()
	switch _, err := r.network.CheckAuthors(nil, event.Event); {
	case err != nil:
		r.check.find(Unsigned, "%v", err)
	case event.Index > r.timeline.requested || !bytes.Equal(made.Registrar, spec.Registrar) || !records.SameBreakdowns(made.Breakdowns, spec.Breakdowns):
		r.check.find(BrokenRule, "roll %d was made after the request, or with another registrar or other breakdowns", made.Id)
	case !made.Standing || made.BeganEmpty != (made.Size == 0) || made.Revision != 0 || made.Raised != 0 || made.Prepaid != 0:
		r.check.find(BrokenRule, "roll %d did not begin as a standing roll does", made.Id)
	}
	r.begin(made, event.Index)
}

func (r *rollReader) readChange(event evidence.Event) {
	change, spec := event.GetRollChanged(), r.record.Spec()
	if err := r.network.CheckRollChange(spec.Registrar, event.Event); err != nil {
		r.check.find(Unsigned, "revision %d: %v", change.Revision, err)
		return
	}
	write, _ := records.ActionOf(event.Signed[0]) // it has just been checked
	asked := write.GetChangeRoll()
	if !r.isInPlace(event) {
		r.check.find(BrokenRule, "revision %d of the roll is out of order, or not where the request and the seal put it", change.Revision)
	}
	if change.Size < r.size || (asked.Size == 0 && change.Size != r.size) {
		r.check.find(BrokenRule, "revision %d cannot take the roll from %d voter numbers to %d", change.Revision, r.size, change.Size)
	}
	if change.ProxiesEndMs != 0 {
		if records.HaveProxiesEnded(r.proxiesEndMs, change.TimeMs) && slices.ContainsFunc(slices.Collect(maps.Values(r.generations)), records.IsProxy) {
			r.check.find(BrokenRule, "revision %d of the roll revives proxies that had ended", change.Revision)
		}
		r.proxiesEndMs = change.ProxiesEndMs
	}
	for i, g := range change.Generations {
		if i >= records.MaxGenerations || (i > 0 && g.Serial <= change.Generations[i-1].Serial) || g.Generation <= r.generations[g.Serial] {
			r.check.find(BrokenRule, "revision %d of the roll cannot give voter number %d generation %d", change.Revision, g.Serial, g.Generation)
		}
		r.generations[g.Serial] = g.Generation
	}
	r.leaf, r.size = event.Index, change.Size
	guarded := spec.Roll == 0 || slices.Contains(asked.UnlessVotedIn, r.record.Id)
	r.history.changes = append(r.history.changes, rollChange{change, event.Index, guarded})
}

func (r *rollReader) isInPlace(event evidence.Event) bool {
	change, spec := event.GetRollChanged(), r.record.Spec()
	inRecord := change.Revision <= r.record.GetFinal().GetRoll().GetRevision()
	switch {
	case event.Index <= r.leaf || (event.Index < r.timeline.requested) != (change.Revision <= spec.RollRevision):
		return false
	case inRecord && event.Index > r.timeline.ended, !inRecord && spec.Roll == 0:
		return false
	}
	// Only a seal shows that no move is left out, and so when the close was.
	return r.record.Sealed == nil || inRecord == (change.TimeMs < r.record.ClosesMs())
}

func (r *rollReader) conclude() {
	claimed, changes := r.record.GetFinal().GetRoll(), r.history.changes
	if r.history.made == nil || uint64(len(changes)) < claimed.GetRevision() {
		r.check.find(NotInLog, "the roll is not shown whole, from its making to revision %d", claimed.GetRevision())
		return
	}
	r.checkVotersLeft(changes)
	size, raised := r.history.made.Size, uint64(0)
	isVacant := map[uint32]bool{} // from the request on
	atClose := map[uint32]uint32{}
	for _, change := range changes[:claimed.GetRevision()] {
		for _, g := range change.Generations {
			if atClose[g.Serial] = g.Generation; records.IsVacant(g.Generation) && change.Revision <= r.record.Spec().GetRollRevision() {
				isVacant[g.Serial] = true
			} else {
				delete(isVacant, g.Serial)
			}
		}
		size, raised = change.Size, raised+uint64(len(change.Generations))
	}
	if size != claimed.GetSize() || min(raised, math.MaxUint32) != uint64(claimed.GetRevoked()) {
		r.check.find(BrokenRule, "the roll had %d voter numbers and %d replaced passes, and the record says %d and %d", size, raised, claimed.GetSize(), claimed.GetRevoked())
		return
	}
	if vacant := uint32(len(isVacant)); claimed.GetVacant() != 0 && claimed.GetVacant() != vacant { // editions before the fourth count none
		r.check.find(BrokenRule, "the roll had %d vacant numbers, and the record says %d", vacant, claimed.GetVacant())
		return
	}
	maps.DeleteFunc(atClose, func(_, generation uint32) bool { return !records.IsVacant(generation) })
	r.examination.roll, r.history.alwaysVacant, r.report.Vacant = &r.history, isVacant, slices.Sorted(maps.Keys(atClose))
	r.check.show("the registrar signed every change up to revision %d; voter numbers: %d; passes withdrawn: %d", len(changes), size, raised)
}
