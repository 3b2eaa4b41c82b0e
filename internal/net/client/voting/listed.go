package voting

// From a gateway's word on a roll's polls to the proved records of those that a member may mean.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// atOnce bounds a voter's calls to one gateway. A ballot of 256 contests then takes four round trips for their records.
const atOnce = 64

// sideBySide calls do for each index of a list, and stops at the first error.
func sideBySide(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	for i := range count {
		all.Go(func() error { return do(ctx, i) })
	}
	return all.Wait()
}

// shutsOut reports whether a gateway says that a poll does not admit a cell. A lie only leaves the poll out, as a gateway could anyway.
func shutsOut(list *api.GetAgendaResponse, item *agendaItem, cell *uint32) bool {
	return cell != nil && !records.MeetsLimitsOf(item.GetLimits(), list.GetGroupCounts(), *cell)
}

func hasClosed(item *agendaItem) bool { return item.GetStage() > api.Stage_STAGE_VOTING }

// unsealedAndTheirs leaves a list's unsealed polls, and for a member the closed contests of the same elections.
func unsealedAndTheirs(items []*agendaItem, isMember bool) []*agendaItem {
	isOpen := map[string]bool{}
	for _, item := range items {
		if election := item.GetElection(); isMember && len(election) > 0 && !hasClosed(item) {
			isOpen[string(election)] = true
		}
	}
	return slices.DeleteFunc(items, func(item *agendaItem) bool { return hasClosed(item) && !isOpen[string(item.GetElection())] })
}

// A proofs keeps what has been fetched for one voter's choice, so that a second list costs only what it adds. It is safe for concurrent use.
type proofs struct{ jobs, details sync.Map }

func (c *Client) proveClaim(ctx context.Context, query agendaQuery, claimed claim) (agenda, error) {
	jobs := make([]client.ProvenJob, len(claimed.items))
	err := sideBySide(ctx, len(jobs), func(ctx context.Context, i int) (err error) {
		jobs[i], err = c.proveItem(ctx, query, claimed.from, claimed.items[i])
		return err
	})
	if err != nil {
		return agenda{}, err
	}
	shown := agenda{oldMs: claimed.oldMs, from: []*client.Gateway{claimed.from}, forOthers: claimed.forOthers}
	for i, job := range jobs {
		switch item := claimed.items[i]; {
		case job.Record.RollID() != query.roll && query.guessed != nil: // a requester's list has other rolls' too
		case job.Record.RollID() != query.roll:
			return agenda{}, client.FalseAnswer(fmt.Errorf("poll %d is not of roll %d", item.GetId(), query.roll))
		case query.cell != nil && !records.InElectorate(job.Record.Spec(), *query.cell):
			shown.forOthers++
		case query.guessed == nil && (hasClosed(item) || job.Record.Stage > api.Stage_STAGE_VOTING):
			shown.closed = append(shown.closed, job)
		default:
			shown.polls, shown.hasContest = append(shown.polls, job), shown.hasContest || len(item.GetElection()) > 0
			if job.IsProvisional && shown.oldMs == 0 { // and so is the list
				shown.oldMs = time.Now().UnixMilli()
			}
		}
	}
	return shown, nil
}

func (c *Client) proveItem(ctx context.Context, query agendaQuery, g *client.Gateway, item *agendaItem) (client.ProvenJob, error) {
	known := cmp.Or(query.known, new(proofs))
	if job, isKnown := known.jobs.Load(item.GetId()); isKnown && client.Proves(job.(client.ProvenJob).Record, item.GetStage()) {
		return job.(client.ProvenJob), nil
	}
	// Asked for a poll's key too, a gateway answers from its own copy. It keeps one of a closed contest, but of no closed rival.
	request := &api.GetJobRequest{Id: item.GetId(), WithKey: true, AtLeast: min(item.GetStage(), api.Stage_STAGE_VOTING)}
	if query.guessed != nil && (hasClosed(item) || item.GetStage() == api.Stage_STAGE_UNSPECIFIED) { // a signed list has no stages
		request.WithKey, request.AtLeast = false, item.GetStage()
	}
	jobFrom := c.JobFrom
	if query.orOld {
		jobFrom = c.JobToVoteFrom
	}
	job, err := jobFrom(ctx, g, request)
	if err == nil && !job.IsProvisional {
		known.jobs.Store(item.GetId(), job)
	}
	return job, err
}

// detailsOf is [client.Client.Details], once for each poll.
func (c *Client) detailsOf(ctx context.Context, known *proofs, job *api.Job) (*api.Details, error) {
	if details, isKnown := known.details.Load(job.Id); isKnown {
		return details.(*api.Details), nil
	}
	details, err := c.Details(ctx, job)
	if err == nil {
		known.details.Store(job.Id, details)
	}
	return details, err
}
