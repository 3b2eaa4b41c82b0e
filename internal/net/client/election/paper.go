package election

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Members are struck off only once every contest has ended, when the log says for good who voted online. So no link changes.

// PaperFile is the name of a return of paper ballots, beside an election's archives.
const PaperFile = "paper.json"

// ParsePaper reads a return's file, and checks nothing of what it says.
func ParsePaper(file []byte) (*api.Paper, error) {
	paper := new(api.Paper)
	if err := api.FromJSON(file, paper); err != nil {
		return nil, fmt.Errorf("this is not a return of paper ballots: %w", err)
	}
	if !api.IsSpeltAs(file, paper) {
		return nil, errors.New("this return of paper ballots is not spelt as the API writes it, so it has been rewritten since it was signed")
	}
	return paper, nil
}

// TakesPaper reports whether it was launched to.
func (e *Election) TakesPaper() bool {
	return slices.ContainsFunc(e.Contests, func(c Contest) bool { return c.Job.Spec().GetPaper() })
}

// OnPaper returns the contests to which paper can be added, in the ballot's order. It refuses while any is under way.
// One that has failed is not among them, since its online ballots were never opened.
func (e *Election) OnPaper() (complete []Contest, _ error) {
	if !e.TakesPaper() {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the election was not launched to take paper")
	}
	for _, contest := range e.Contests {
		switch job := contest.Job; {
		case job != nil && !job.Stage.Final():
			return nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "%q has not ended, so it is not known yet who voted online", contest.Title)
		case job.GetStage() == api.Stage_STAGE_COMPLETE:
			complete = append(complete, contest)
		}
	}
	if len(complete) == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "no contest has a result to which paper could be added")
	}
	return complete, nil
}

// RevisionAtClose returns the roll's when a contest closed. Its paper goes by the members of that moment.
func (c Contest) RevisionAtClose() uint64 {
	return max(c.Job.Spec().GetRollRevision(), c.Job.GetFinal().GetRoll().GetRevision())
}

// Online has the voter numbers that have a ballot in any contest.
type Online map[uint32]bool

// Add takes in those of one contest.
func (o Online) Add(serials []uint32) {
	for _, serial := range serials {
		o[serial] = true
	}
}

// ReadOnline proves them all, once the election is ready for paper.
func (e *Election) ReadOnline(ctx context.Context, c *client.Client) (Online, error) {
	// Few at once, since each holds all its rows.
	const atOnce, stall = 4, 45 * time.Second
	if _, err := e.OnPaper(); err != nil {
		return nil, err
	}
	serials, online := make([][]uint32, len(e.Contests)), Online{}
	err := Each(ctx, e.Contests, atOnce, func(ctx context.Context, i int, contest Contest) error {
		if contest.Job.GetTurnout().GetBallots() == 0 {
			return nil
		}
		rows, err := c.Rows(ctx, contest.Job, stall)
		for _, row := range rows {
			serials[i] = append(serials[i], row.Serial)
		}
		return err
	})
	for _, some := range serials {
		online.Add(some)
	}
	return online, err
}

// CheckPaper does what an audit of each contest would, and so also refuses a return that leaves one out.
func (e *Election) CheckPaper(paper *api.Paper, online Online) error {
	contests, err := e.OnPaper()
	if err != nil {
		return err
	}
	for _, contest := range contests {
		_, err := records.CheckPaper(contest.Job, paper, func(serial uint32) bool { return online[serial] })
		if refusal, ok := errors.AsType[*api.Refusal](err); ok {
			return api.Refuse(refusal.Reason, "%q: %s", contest.Title, refusal.Message)
		}
	}
	if len(paper.Contests) > len(contests) {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the return has paper ballots of a poll that is not of this election, or has no result")
	}
	return nil
}

// CheckStruckWereMembers is given, by poll, the voter numbers that were vacant at its close, in rising order.
// Version 4.0 went by the first close for every contest, so one who was a member then passes too.
func (e *Election) CheckStruckWereMembers(paper *api.Paper, vacant map[uint64][]uint32) error {
	contests, err := e.OnPaper()
	if err != nil {
		return err
	}
	wasMember := func(c Contest, serial uint32) bool {
		_, isVacant := slices.BinarySearch(vacant[c.Job.Id], serial)
		return serial < c.Job.RollSize() && !isVacant
	}
	first := slices.MinFunc(contests, func(a, b Contest) int { return cmp.Compare(a.RevisionAtClose(), b.RevisionAtClose()) })
	for _, contest := range contests {
		for _, voter := range records.StruckOffAtClose(paper, contest.Job.Id) {
			if !wasMember(contest, voter.Serial) && !wasMember(first, voter.Serial) {
				return api.Refuse(api.Reason_REASON_INELIGIBLE, "%q: voter number %d is struck off, and was no member's at the close", contest.Title, voter.Serial)
			}
		}
	}
	return nil
}

// SignPaper returns the file of a return that [Election.CheckPaper] passes. It puts the contests in order.
func (e *Election) SignPaper(registrar ed25519.PrivateKey, paper *api.Paper, online Online) ([]byte, error) {
	slices.SortFunc(paper.Contests, func(a, b *api.Paper_Contest) int { return cmp.Compare(a.Job, b.Job) })
	records.SignPaper(registrar, paper)
	if err := e.CheckPaper(paper, online); err != nil {
		return nil, err
	}
	spaced, err := api.ToJSON(paper, "")
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = json.Compact(&file, spaced) // whose spaces differ from build to build, while a certificate has the file's digest
	return file.Bytes(), err
}

// AddPaper replaces each of the results that is not nil, given a return that has been checked.
func AddPaper(ctx context.Context, results []*observing.Result, paper *api.Paper) (err error) {
	for i, result := range results {
		if result != nil && err == nil {
			results[i], err = result.WithPaper(ctx, paper)
		}
	}
	return err
}
