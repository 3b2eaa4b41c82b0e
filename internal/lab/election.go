package lab

import (
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An electionSetup is what the leading player needs to request contests.
type electionSetup struct {
	roll    *organising.VoterRoll
	message *api.Election
}

// firstJob is the number of the first poll. An election's roll takes one before it.
func (p *player) firstJob() uint64 {
	if p.plan.Workload.Election != nil {
		return 2
	}
	return 1
}

// makeRoll comes before the balances are first read.
func (p *player) makeRoll(ctx context.Context) error {
	if p.plan.Workload.Election == nil {
		return nil
	}
	c := organising.New(p.client)
	id, err := c.MakeRoll(ctx, p.network.Treasury, &api.MakeRoll{
		Registrar: keyfile.Public(p.registrar), Size: uint32(p.plan.Members),
		Breakdowns: []*api.Breakdown{{Name: "Constituency", Groups: groupNames(p.plan.Constituencies)}},
	})
	if err == nil {
		p.election.roll, err = c.GetRoll(ctx, id)
	}
	if err != nil {
		return fmt.Errorf("making the election's roll: %w", err)
	}
	var specs []*api.JobSpec
	for _, contest := range p.plan.Contests {
		specs = append(specs, &api.JobSpec{Title: p.titleOf(contest), Electorate: electorateOf(contest)})
	}
	p.election.message = records.NewElection(p.plan.Workload.Name, "", specs)
	return nil
}

func electorateOf(contest *plan.Poll) *api.Electorate {
	if contest.Seat.Constituency < 0 {
		return nil
	}
	return &api.Electorate{Limits: []*api.Electorate_Limit{{Groups: []uint32{uint32(contest.Seat.Constituency)}}}, Size: uint32(contest.Seat.Size)}
}

// send requests a poll, or a contest. Each has its own payer even so, whose fee can then be seen to move.
func (p *player) send(ctx context.Context, poll *plan.Poll) (uint64, error) {
	c, payer, spec := organising.New(p.client), p.requesters[poll.Index], p.spec(poll)
	if poll.Seat == nil {
		return c.Request(ctx, payer, spec)
	}
	spec.Electorate, spec.Unweighted = electorateOf(poll), true
	details := &api.Details{Election: p.election.message, Contest: uint32(poll.Seat.Place)}
	spec = c.OnRoll(p.election.roll, spec)
	if _, err := organising.Describe(spec, details); err != nil {
		return 0, err
	}
	return c.RequestDescribedOnRoll(ctx, payer, p.registrar, p.election.roll, spec, details)
}
