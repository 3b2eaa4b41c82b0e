package organiser

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A RollSeal is a roll as the log had it at a close.
type RollSeal struct {
	Number   uint64 `json:"number"`
	Revision uint64 `json:"revision"`
	Members  uint32 `json:"members"`
	// Digest is the keyed one of the whole list, in hex. It is empty if the roll's keeper logged none.
	Digest string `json:"digest,omitempty"`
}

// SealOfRoll is given the ended polls of one roll, and goes by the one that saw its latest revision.
func SealOfRoll(ctx context.Context, c *client.Client, jobs []*api.Job) (RollSeal, error) {
	seal := RollSeal{Number: jobs[0].RollID(), Members: jobs[0].RollSize()}
	for _, job := range jobs {
		seal.Revision = max(seal.Revision, job.Spec().GetRollRevision(), job.GetRoll().GetRevision(), job.GetFinal().GetRoll().GetRevision())
	}
	if jobs[0].Spec().GetVersion() == 0 { // whose roll is only a number
		return seal, nil
	}
	then, err := organising.New(c).RollAt(ctx, seal.Number, seal.Revision)
	if api.ReasonOf(err) == api.Reason_REASON_GONE && jobs[0].Spec().GetRoll() == 0 { // a poll's own roll goes with its retention
		return seal, nil
	}
	if err != nil {
		return seal, err
	}
	seal.Members, seal.Digest = then.Size, hex.EncodeToString(then.ListDigest)
	for _, generation := range then.Generations {
		if records.IsVacant(generation) {
			seal.Members--
		}
	}
	return seal, nil
}

// DescribeNetwork leaves its Account empty.
func DescribeNetwork(g *client.Genesis) *Network { return describe(g) }

// A Dossier is what the certificate of a poll or an election is made from.
type Dossier struct {
	Status
	Network *Network
	Seal    RollSeal
	Closed  time.Time
	// Contests has the poll itself, if it is no election.
	Contests []ContestStatus
	// Paper and its file are nil unless the election takes paper.
	Paper     *api.Paper
	PaperFile []byte
}

// Dossier refuses until every archive has been saved and audited as it now is.
func (d *Desk) Dossier(ctx context.Context, id string) (*Dossier, error) {
	p, err := d.db.Polls.Get(id)
	if err != nil {
		return nil, err
	}
	c, err := d.connect()
	if err != nil {
		return nil, err
	}
	if p.Stage() != Complete || p.IsRoll {
		return nil, Problem("There is no result to certify.")
	}
	v, rows := &Dossier{Status: summaryOf(p), Network: describe(c.Genesis()), Closed: p.Closes()}, []*Poll{p}
	if p.PartOf != "" && p.Job.Spec().GetPaper() {
		return nil, Problem("A contest that takes paper is certified only with its election.")
	}
	if p.IsElection {
		e, contests, err := d.storedElection(id)
		if err != nil {
			return nil, err
		}
		if rows = contests; e.TakesPaper() {
			if v.PaperFile, v.Paper, err = d.checkedPaper(id); err != nil {
				return nil, err
			}
		}
		if v.Archive, err = d.judgeElection(e, rows); err != nil {
			return nil, err
		}
		for place, row := range rows {
			v.Contests = append(v.Contests, contestStatus(e.Contests[place], row))
		}
	} else {
		v.Contests = []ContestStatus{{Status: v.Status}}
	}
	var jobs []*api.Job
	for _, row := range rows {
		if !hasArchive(row) {
			continue
		}
		if row.Archive.Audit == "" || archiveAwaitsRelease(row) {
			return nil, Problem("A certificate has the audit's verdict, and not every archive has been saved and audited yet. Try again in a moment.")
		}
		if err := d.CheckArchive(row.ID); err != nil {
			return nil, err
		}
		jobs = append(jobs, row.Job)
	}
	if len(jobs) == 0 {
		return nil, Problem("There is no result to certify.")
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := d.checkNotLost(ctx, c, rows); err != nil {
		return nil, err
	}
	v.Seal, err = SealOfRoll(ctx, c, jobs)
	return v, err
}
