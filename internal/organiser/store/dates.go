package store

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// FindVote sets the Vote of a standing roll's own row to one of its open polls, if those all close together, as an election's do.
// A meeting's motions do not count, since the chair closes them.
func (t Polls) FindVote(p *Poll) error {
	if p.Vote = nil; !p.IsRoll {
		return nil
	}
	records, err := column[[]byte](t.s, `SELECT record -> 'record' FROM polls WHERE roll = ? AND id != ? AND record -> 'record' IS NOT NULL
		AND NOT record ->> 'has_result' AND record -> 'in_meeting' IS NULL AND record -> 'part_of' IS NULL`, p.rollID, p.ID)
	for _, text := range records {
		var record []byte
		job := new(api.Job)
		if err := json.Unmarshal(text, &record); err != nil {
			return err
		}
		if err := proto.Unmarshal(record, job); err != nil {
			return err
		}
		switch {
		case job.GetStage() > api.Stage_STAGE_VOTING || job.ClosesMs() <= time.Now().UnixMilli():
		case p.Vote == nil:
			p.Vote = job
		case p.Vote.ClosesMs() != job.ClosesMs():
			p.Vote = nil
			return nil
		}
	}
	return err
}

// Dated returns the record whose opening and close voters are to be told of. It is nil for a standing roll with no Vote.
func (p *Poll) Dated() *api.Job {
	if p.IsRoll {
		return p.Vote
	}
	return p.Job
}
