package organiser

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// tendElection is [Desk.tend] for one.
func (d *Desk) tendElection(ctx context.Context, p *Poll) {
	if p.Stage() == Draft {
		return
	}
	var unfinished error
	if p.Election.Launching {
		unfinished = d.carryOnLaunch(ctx, p.ID)
	}
	err := d.refreshElection(p.ID)
	if now, unread := d.db.Polls.Get(p.ID); cmp.Or(err, unread) == nil && (now.HasClosed() || d.refreshed.within(p.ID, freshFor)) {
		err = d.Outbox.QueueWhatIsDue(p.ID)
	}
	if ctx.Err() == nil {
		d.db.Set(p.ID, func(p *Poll) { p.Trouble = Explain(cmp.Or(unfinished, err)) })
	}
}

// refreshElection goes by what is stored of its contests. So it knows who has voted as of the one that was read longest ago.
func (d *Desk) refreshElection(id string) error {
	known := time.Now()
	err := d.db.Change(id, func(tx *store.Tables, p *Poll) error {
		contests, err := launchedContests(tx, p)
		for _, contest := range contests {
			if last := d.refreshed.last(contest.ID); !contest.IsOver() && last.Before(known) {
				known = last
			}
		}
		return cmp.Or(err, foldContests(tx, p))
	})
	if err != nil {
		return err
	}
	d.refreshed.noteAt(id, known)
	return d.countOutsiders(id)
}

func launchedContests(tx *store.Tables, p *Poll) ([]*Poll, error) {
	contests, err := tx.Polls.Contests(p)
	return slices.DeleteFunc(contests, func(contest *Poll) bool { return contest == nil }), err
}

// foldContests gives an election the record of one poll that stands for them all. Whoever has voted in any contest has voted in it.
func foldContests(tx *store.Tables, p *Poll) error {
	contests, err := launchedContests(tx, p)
	if err != nil || len(contests) == 0 {
		return err
	}
	// That is the one with the most still to do, and then the one that closes last.
	lead := slices.MinFunc(contests, func(a, b *Poll) int {
		return cmp.Or(cmp.Compare(a.Job.GetStage(), b.Job.GetStage()), b.Closes().Compare(a.Closes()))
	})
	job, ballot := proto.CloneOf(lead.Job), p.Election.Ballot()
	spec := job.Spec()
	spec.Title, spec.Description, spec.UsedBreakdowns = ballot.Title, ballot.Description, plan.Dividing(spec.Breakdowns)
	spec.Questions, spec.Electorate, spec.Quorum, spec.MinBallots, spec.Fee = nil, nil, 0, 0, 0
	var marked uint32
	var ids []string
	p.Released, p.Election.Unread, p.Election.Open = true, false, make([]string, len(ballot.Contests))
	for _, contest := range contests {
		own := contest.Job.Spec()
		spec.Questions, spec.Fee, spec.RollRevision = append(spec.Questions, own.Questions...), spec.Fee+own.Fee, min(spec.RollRevision, own.RollRevision)
		spec.WeightDecimals = max(spec.WeightDecimals, own.WeightDecimals, uint32(p.Standing.Decimals))
		marked, ids = marked+contest.Marked, append(ids, contest.ID)
		p.Released = p.Released && (contest.Released || contest.Stage() == Failed)
		p.Election.Unread = p.Election.Unread || contest.LacksTurnout()
		if !contest.HasClosed() {
			p.Election.Open[contest.Place] = contest.ID
		}
	}
	p.Number, p.Sites, p.SitesAsOf, job.Turnout = contests[0].Number, lead.Sites, lead.SitesAsOf, p.Job.GetTurnout()
	if err := p.SetJob(job); err != nil || marked == p.Election.Marked {
		return err
	}
	if marked < p.Election.Marked { // a reset has lost votes
		err = tx.Turnout.Clear(p.ID)
	}
	err = cmp.Or(err, tx.Turnout.Join(p.ID, ids))
	voted, unread := tx.Turnout.ByGroup(p)
	p.Election.Marked, job.Turnout = marked, new(api.Turnout)
	for _, some := range voted {
		job.Turnout.Ballots += uint32(some.Size)
	}
	for _, group := range turnoutByGroup(p, voted) {
		job.Turnout.Groups = append(job.Turnout.Groups, uint32(group.Voters))
	}
	return cmp.Or(err, unread, p.SetJob(job))
}

func (d *Desk) countOutsiders(id string) error {
	p, err := d.db.Polls.Get(id)
	if err != nil || p.Number == 0 || p.HasClosed() {
		return err
	}
	members, err := d.db.CountVoters(p)
	shifts, unread := d.db.History.Shifts(p)
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	outsiders, admits := 0, p.Admission()
	for _, some := range slices.Concat(members, corrections(shifts)) {
		if !admits(some.Group) {
			outsiders += some.Size
		}
	}
	return d.db.Set(id, func(p *Poll) { p.Election.Outsiders = outsiders })
}

// awaitElection is [Desk.AwaitOpening] for one.
func (d *Desk) awaitElection(ctx context.Context, p *Poll) error {
	if err := d.carryOnLaunch(context.WithoutCancel(ctx), p.ID); err != nil {
		return err
	}
	e, rows, err := d.storedElection(p.ID)
	if err != nil {
		return err
	}
	err = election.EachPoll(ctx, e.Contests, election.AtOnce, func(ctx context.Context, i int, _ *api.Job) error { return d.AwaitOpening(ctx, rows[i].ID) })
	return cmp.Or(d.refreshElection(p.ID), explainContests(err, ""))
}

// storedElection returns a launched one as the core takes it, and its contests' rows by place.
func (d *Desk) storedElection(id string) (e *election.Election, rows []*Poll, err error) {
	p, err := d.getElection(id)
	if err == nil {
		rows, err = d.db.Polls.Contests(p)
	}
	ballot := new(api.Election)
	if err == nil {
		ballot = p.Election.Ballot()
	}
	for place, row := range rows {
		if details := (&api.Details{Election: ballot, Contest: uint32(place)}); row != nil && e == nil {
			e = election.Of(row.Job, details)
		} else if row != nil {
			e.Contests[place].Job, e.Contests[place].Details = row.Job, details
		}
	}
	if err == nil && e == nil {
		err = Problem("This election is not open yet.")
	}
	return e, rows, err
}

// A ContestStatus has only a title until its contest has a poll.
type ContestStatus struct {
	Status
	For string `json:"for,omitempty"`
	// HasArchive says that it has one, or will soon.
	HasArchive bool `json:"has_archive,omitempty"`
	// Missing says that [Desk.FinishLaunch] would pay for it.
	Missing bool `json:"missing,omitempty"`
}

// Contests returns those of a launched election, in the ballot's order. It needs no network.
func (d *Desk) Contests(id string) ([]ContestStatus, error) {
	e, rows, err := d.storedElection(id)
	if err != nil {
		return nil, err
	}
	all := make([]ContestStatus, len(rows))
	for place, row := range rows {
		if all[place] = contestStatus(e.Contests[place], row); row != nil {
			all[place].Presence, all[place].Danger = d.lookout.report(row)
		}
	}
	return all, nil
}

// contestStatus counts its voters as the log does, and so as its result will. The row may be nil.
func contestStatus(contest election.Contest, row *Poll) ContestStatus {
	s := ContestStatus{Status: Status{Title: contest.Title}, Missing: contest.IsMissing(), HasArchive: hasArchive(row)}
	if row != nil {
		s.Status, s.For = summaryOf(row), plan.DescribeElectorate(row.Job.Spec())
		s.Voters, s.Plan, s.Wording = int(row.Job.Voters()), plan.Poll{}, Wording{} // which the page would be sent for each, every few seconds
	}
	return s
}
