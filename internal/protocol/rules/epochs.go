package rules

// A log cannot prove that no job needs a key, so the rules say it in a leaf.
//
// An epoch is in use while it is its operator's current one, or while a job pins
// it. Nothing brings a past epoch back into use. So the rules need no record of
// which epochs they have freed: they look whenever one use of an epoch ends, and
// only the last use finds no other.

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// anchorsPerLeaf keeps a Freed leaf under 64 KiB.
const anchorsPerLeaf = 1024

// pins reports whether an open job still needs a member's epoch key.
func pins(record *api.Job, member uint32) bool {
	return record.AnchorOf(int(member)) == nil && !record.HasLost(int(member)) && !slices.Contains(record.Stored, member)
}

// unpin is called when a job that pinned a member's epoch key has just ceased to.
func (s *State) unpin(record *api.Job, member uint32) {
	seat := record.Drawn.Committee[member-1]
	s.freeIfUnused(seat.Operator, seat.Key.Epoch)
}

// unpinAll is called when a job has just become final.
func (s *State) unpinAll(record *api.Job) {
	for i := range record.GetDrawn().GetCommittee() {
		if member := uint32(i + 1); pins(record, member) {
			s.unpin(record, member)
		}
	}
}

// freeIfUnused is called when one use of an epoch has just ended.
func (s *State) freeIfUnused(identity []byte, epoch uint64) {
	if op := s.Operator(identity); isRegistered(op) && op.Key.Epoch == epoch {
		return
	}
	var anchors []*api.Freed_Anchored
	for _, j := range s.agenda.all() {
		member := j.record.MemberNumber(identity)
		switch {
		case member == 0 || j.record.Drawn.Committee[member-1].Key.Epoch != epoch || j.record.HasLost(member):
		case pins(j.record, uint32(member)):
			return
		default:
			anchors = append(anchors, &api.Freed_Anchored{Job: j.record.Id, Hash: j.record.AnchorOf(member)})
		}
	}
	for _, freed := range freedLeaves(identity, epoch, anchors, s.step.now) {
		s.log(&api.Event{Kind: &api.Event_Freed{Freed: freed}})
	}
}

func freedLeaves(identity []byte, epoch uint64, anchors []*api.Freed_Anchored, now int64) (leaves []*api.Freed) {
	for from := 0; from == 0 || from < len(anchors); from += anchorsPerLeaf {
		part := slices.Clip(anchors[from:min(from+anchorsPerLeaf, len(anchors))])
		leaves = append(leaves, &api.Freed{TimeMs: now, Operator: identity, Epoch: epoch, Anchors: part, AnchorsInAll: uint32(len(anchors))})
	}
	return leaves
}

func (s *State) planStored(signer []byte, note *api.NoteStored) (plan, error) {
	j, err := s.find(note.GetJob())
	if err != nil {
		return plan{}, err
	}
	member, repeated, err := judgeStored(j.record, signer)
	switch {
	case err != nil:
		return plan{}, err
	case repeated:
		return done(note.Job), nil
	}
	return will(note.Job, func() {
		pinned := pins(j.record, member)
		record := s.edit(j)
		record.Stored = append(record.Stored, member)
		if pinned {
			s.unpin(record, member)
		}
	}), nil
}

// judgeStored needs only the record, so that it can answer for a final job too.
func judgeStored(record *api.Job, signer []byte) (member uint32, repeated bool, err error) {
	member, err = seatOf(record, signer)
	switch {
	case err != nil:
		return 0, false, err
	case record.Spec().Version == 0:
		return 0, false, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "job %d is of version 2, where only an anchor frees a key", record.Id)
	case slices.Contains(record.Stored, member):
		return member, true, nil
	}
	return member, false, checkStage(record, api.Stage_STAGE_VOTING, "notes")
}

func (s *State) planLoss(signer []byte, report *api.ReportLoss) (plan, error) {
	j, err := s.find(report.GetJob())
	if err != nil {
		return plan{}, err
	}
	member, repeated, err := judgeLoss(j.record, signer)
	switch {
	case err != nil:
		return plan{}, err
	case repeated:
		return done(report.Job), nil
	}
	return will(report.Job, func() {
		pinned := pins(j.record, member)
		record := s.edit(j)
		record.Lost = append(record.Lost, member)
		s.log(&api.Event{Job: record.Id, Kind: &api.Event_Lost{Lost: &api.Lost{TimeMs: s.step.now, Member: member}}})
		if pinned {
			s.unpin(record, member)
		}
	}), nil
}

// judgeLoss needs only the record, so that it can answer for a final job too.
func judgeLoss(record *api.Job, signer []byte) (member uint32, repeated bool, err error) {
	member, err = seatOf(record, signer)
	switch {
	case err != nil:
		return 0, false, err
	case record.HasLost(int(member)):
		return member, true, nil
	case record.Stage > api.Stage_STAGE_DECRYPTING:
		return 0, false, api.Refuse(api.Reason_REASON_TOO_LATE, "job %d is %s, and needs no more shares", record.Id, record.Stage.Name())
	}
	return member, false, nil
}
