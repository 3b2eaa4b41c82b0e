package rules

// From edition 5 the rules take dealings and shares on the word of Q boxes of their job's shard, and in no other way.

import (
	"bytes"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/spans"
)

// workedStepMs is how far a shard's time of service must move to be stored again. Work comes every 10 ms.
const workedStepMs = 500

var errNotCarried = api.Refuse(api.Reason_REASON_UNAVAILABLE, "from edition %d, dealings and shares go through their poll's boxes; send it again", FifthEdition)

// planLoneWrite is [State.planWrite] for a command of its own. Work that was attested as the edition began is refused for
// now, and its member then sends it again. [State.Check] lets the bare write through, so that a replica can ask before it relays it.
func (s *State) planLoneWrite(w *rulespb.Write, stored Stored, now int64) (plan, error) {
	p, err := s.planWrite(w, stored, now)
	switch {
	case s.edition < FifthEdition || p.commit == nil || !isWork(w.Write):
		return p, err
	case len(w.Attestations) > 0:
		return plan{}, errNotCarried
	}
	return plan{commit: func() error { return errNotCarried }}, nil
}

func isWork(w *api.Write) bool { return w.GetDeal() != nil || w.GetGiveShare() != nil }

// planWork gives each piece and each result its own verdict, and leaves nothing pending.
func (s *State) planWork(command *rulespb.Work, now int64) (plan, error) {
	work := command.GetWork()
	if err := intake.CheckWork(work); err != nil {
		return plan{}, err
	}
	if len(command.GetWrites()) != len(work.GetPieces())+len(work.GetPublishes()) || len(work.GetWords()) == 0 || int(work.Shard) >= len(s.settings.AllShards()) {
		return refuse(api.Reason_REASON_MALFORMED, "the work lacks its writes, its words or its shard")
	}
	for _, word := range work.Words {
		// From then on the box may delete the pieces.
		if word.GetTimeMs() <= now-intake.HeldLife.Milliseconds() {
			return refuse(api.Reason_REASON_EXPIRED, "the word of keeper %d's box is from %s; have it renewed", word.GetKeeper(), clock(word.GetTimeMs()))
		}
	}
	return will(0, func() {
		s.noteWorked(work)
		s.takePieces(command)
		for _, w := range command.Writes[len(work.Pieces):] {
			s.step.verdicts = append(s.step.verdicts, api.ReasonOf(s.takePublish(w)))
		}
	}), nil
}

func (s *State) takePieces(command *rulespb.Work) {
	s.step.worked = &api.Worked{TimeMs: s.step.now, Shard: command.Work.Shard}
	for _, word := range command.Work.Words {
		s.step.worked.Holders |= 1 << (word.GetKeeper() - 1)
	}
	for i, piece := range command.Work.Pieces {
		p, named, err := s.planPiece(command, piece, command.Writes[i])
		if s.step.piece = named; err == nil && p.commit != nil {
			err = p.commit()
		}
		s.step.verdicts = append(s.step.verdicts, api.ReasonOf(err))
	}
}

// planPiece also returns what the leaf would say of it.
func (s *State) planPiece(command *rulespb.Work, piece *api.Work_Piece, w *rulespb.Write) (plan, *api.Worked_Piece, error) {
	const unproved = api.Reason_REASON_BAD_CERTIFICATE
	id, _ := records.ContributionJob(w.GetWrite())
	if !isWork(w.GetWrite()) {
		return plan{}, nil, api.Refuse(api.Reason_REASON_MALFORMED, "a piece is a dealing or a share")
	}
	j, err := s.find(id)
	if err != nil {
		return plan{}, nil, err
	}
	named := &api.Worked_Piece{
		Job: id, Member: uint32(j.record.MemberNumber(w.Signer)), Hash: records.AttachmentHash(w.Write),
		Kind: api.Worked_KIND_SHARE, Lasting: records.Wide(j.params),
	}
	if w.Write.GetDeal() != nil {
		named.Kind, named.Lasting = api.Worked_KIND_DEALING, j.record.Spec().Locked()
	}
	switch statement, err := records.AttachmentDigest(s.genesis.Roster().EraID(s.network.ID), w, j.record); {
	case err != nil:
		return plan{}, nil, err
	case j.record.Requested.Shard != command.Work.Shard || !bytes.Equal(statement[:], piece.Statement):
		return plan{}, nil, api.Refuse(unproved, "the boxes are not those of job %d, or checked this for another", id)
	case named.Lasting && len(command.Attestations) == 0:
		return plan{}, nil, api.Refuse(unproved, "job %d needs this for longer than boxes keep it", id)
	}
	p, err := s.planWrite(w, Stored{}, s.step.now)
	return p, named, err
}

func (s *State) takePublish(w *rulespb.Write) error {
	if w.GetWrite().GetPublish() == nil {
		return api.Refuse(api.Reason_REASON_MALFORMED, "this is not a result")
	}
	_, err := s.run(&rulespb.Command{Kind: &rulespb.Command_Write{Write: w}}, Stored{})
	return err
}

// keepWork says who keeps a dealing or a share that can no longer be refused. It comes before any milestone,
// so whoever reads of a key or a result knows by then who holds its work, and no leaf is left with no piece.
func (s *State) keepWork(blob []byte) {
	leaf, piece := s.step.worked, s.step.piece
	if piece == nil || piece.Lasting {
		s.changed.keep = append(s.changed.keep, hash(blob))
	}
	if piece == nil {
		return
	}
	if leaf.Pieces = append(leaf.Pieces, piece); len(leaf.Pieces) == 1 {
		s.log(&api.Event{Kind: &api.Event_Worked{Worked: leaf}})
	}
}

// noteWorked takes Q words, with none behind, to show that a shard served when the oldest was given.
// By the entry's time, a replica could replay a dead shard's last words, and have its members blamed.
func (s *State) noteWorked(work *api.Work) {
	if slices.ContainsFunc(work.Words, (*api.WorkWord).GetBehind) {
		return
	}
	worked, last := s.step.now, s.pastOfShard(work.Shard).GetWorkedMs()
	for _, word := range work.Words {
		worked = min(worked, word.GetTimeMs())
	}
	if worked < last+workedStepMs {
		return
	}
	shard, lag := s.editShard(work.Shard), intake.WorkLag.Milliseconds()
	if shard.WorkedMs = worked; last+lag < worked-lag {
		shard.Idle = spans.Set(shard.Idle).With(last+lag, worked-lag).Since(s.firstCallIn(work.Shard)).AtMost(maxSpans)
	}
}

// firstCallIn returns since when any job of a shard has awaited its members, or else the present.
func (s *State) firstCallIn(shard uint32) int64 {
	first := s.step.now
	for _, j := range s.agenda.all() {
		if called, awaits := j.calledMs(); awaits && j.record.Requested.Shard == shard {
			first = min(first, called)
		}
	}
	return first
}

// calledMs returns since when a job has awaited dealings or shares, if it does.
func (j *openJob) calledMs() (ms int64, awaits bool) {
	switch j.record.Stage {
	case api.Stage_STAGE_KEYGEN:
		return j.record.Drawn.TimeMs, true
	case api.Stage_STAGE_DECRYPTING:
		return j.record.Closed.TimeMs, true
	}
	return 0, false
}

// lackedShardSinceDraw is for a key window that the close cuts short. That is measured from the request, but a shard can lose only the time since the draw.
func (s *State) lackedShardSinceDraw(j *openJob) bool {
	if !j.squeezed() {
		return false
	}
	from, until := j.record.Drawn.TimeMs, j.record.DeadlineMs
	return 2*s.unworked(j).Inside(from, until) > until-from
}

// unworked returns the time in which a job awaited its members, and its shard is not shown to have served.
// Before edition 5, members did without it.
func (s *State) unworked(j *openJob) (idle spans.Set) {
	shard := s.pastOfShard(j.record.Requested.Shard)
	called, awaits := j.calledMs()
	if !awaits || s.edition < FifthEdition {
		return nil
	}
	called = max(called, s.fifthEditionMs)
	for _, span := range spans.Set(shard.GetIdle()).Since(called).With(shard.GetWorkedMs()+intake.WorkLag.Milliseconds(), s.step.now) {
		idle = idle.With(max(span.FromMs, called), span.UntilMs)
	}
	return idle
}
