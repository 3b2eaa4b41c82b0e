package voting

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// mostListed is twice the rules' limit on a roll's open polls, since a list has a few that have ended too.
const mostListed = 512

var errListTooLong = client.FalseAnswer(errors.New("it lists more polls than a roll can have open"))

type agendaItem = api.GetAgendaResponse_Item

// UnsealedOf returns the proved records of a roll's polls that have yet to be sealed, oldest first.
func (c *Client) UnsealedOf(ctx context.Context, roll uint64) ([]*api.Job, error) {
	return c.unsealed(ctx, agendaQuery{roll: roll})
}

func (c *Client) unsealed(ctx context.Context, query agendaQuery) ([]*api.Job, error) {
	list, err := c.agendaOf(ctx, query)
	if err != nil {
		return nil, err
	}
	return c.withWitness(ctx, query, list).records(), nil
}

// An agendaQuery asks for a roll's unsealed polls.
type agendaQuery struct {
	roll  uint64
	orOld bool
	// cell, if set, leaves out the polls that do not admit it.
	cell *uint32
	// known, if set, is shared with the same voter's other queries.
	known *proofs
	// guessed, if set, asks instead for the roll's other polls that have been unsealed at any time since that one was guessed.
	guessed *Poll
}

// An agenda has the polls that were asked for, once for each gateway that has shown them.
type agenda struct {
	polls []client.ProvenJob
	from  []*client.Gateway
	// oldMs is the ledger's time if the list may be old, or has doubted polls. Otherwise it is zero.
	oldMs int64
	// doubted has those that an old list has and a fresh one lacks. They have ended, or are being hidden.
	doubted []uint64
	// closed has contests that admit the cell, and have ended before their elections.
	closed []client.ProvenJob
	// hasContest is a gateway's word that one of the polls is part of an election.
	hasContest bool
	// forOthers counts the unsealed polls that were left out for not admitting the cell. isOthers says that they were not, since there was no other.
	forOthers int
	isOthers  bool
	// asked is when the voter first asked for it, if a poll is to be chosen from it.
	asked time.Time
}

func (a agenda) has(id uint64) bool {
	return slices.ContainsFunc(a.polls, func(job client.ProvenJob) bool { return job.Record.Id == id })
}

func (a agenda) records() []*api.Job { return recordsOf(a.polls) }

// recordsOf has each poll once, oldest first.
func recordsOf(polls []client.ProvenJob) (jobs []*api.Job) {
	for _, poll := range polls {
		jobs = append(jobs, poll.Record)
	}
	slices.SortStableFunc(jobs, func(a, b *api.Job) int { return cmp.Compare(a.Id, b.Id) })
	return slices.CompactFunc(jobs, func(a, b *api.Job) bool { return a.Id == b.Id })
}

// join takes an old list for no witness of a fresh one.
func (a agenda) join(b agenda) agenda {
	if a.isOld() == b.isOld() {
		return agenda{
			polls: slices.Concat(a.polls, b.polls), from: slices.Concat(a.from, b.from), oldMs: max(a.oldMs, b.oldMs), doubted: slices.Concat(a.doubted, b.doubted),
			closed: slices.Concat(a.closed, b.closed), hasContest: a.hasContest || b.hasContest, forOthers: max(a.forOthers, b.forOthers),
		}
	}
	fresh, old := a, b
	if a.isOld() {
		fresh, old = b, a
	}
	for _, job := range old.records() {
		if !fresh.has(job.Id) {
			fresh.oldMs, fresh.doubted = old.oldMs, append(slices.Clip(fresh.doubted), job.Id)
		}
	}
	return fresh
}

func (a agenda) isOld() bool { return a.oldMs != 0 && len(a.doubted) == 0 }

// agendaOf joins two gateways' lists, since one could steer a vote to another poll by leaving the right one out.
// A voter may still lack a ticket, so it soon gives up on a slow gateway. [Client.withWitness] makes up for that.
func (c *Client) agendaOf(ctx context.Context, query agendaQuery) (agenda, error) {
	return client.Ask(ctx, c.Client, c.twoAgendas(query))
}

// firstAgendaOf is [Client.agendaOf] for a voter whom a seal awaits. It does not wait for a second gateway that has lost the ledger.
func (c *Client) firstAgendaOf(ctx context.Context, query agendaQuery) (agenda, error) {
	q := c.twoAgendas(query)
	q.Brisk = true
	return client.Ask(ctx, c.Client, q)
}

func (c *Client) twoAgendas(query agendaQuery) client.Question[agenda] {
	query.known = cmp.Or(query.known, new(proofs))
	return client.Question[agenda]{
		First: rand.Uint64(),
		Put:   func(ctx context.Context, g *client.Gateway) (agenda, error) { return c.agendaFrom(ctx, g, query) },
		Doubt: client.Always[agenda],
		Merge: agenda.join,
	}
}

// withWitness adds to one gateway's list the polls that a slower one can prove in time.
func (c *Client) withWitness(ctx context.Context, query agendaQuery, list agenda) agenda {
	if c.AreWitnesses(list.from) {
		return list
	}
	ctx, cancel := context.WithTimeout(ctx, client.GraveWait)
	defer cancel()
	// A witness's time need only do for one call. The proofs come after, if it has any to add.
	claims, _ := client.Ask(ctx, c.Client, client.OfTwo(func(ctx context.Context, g *client.Gateway) ([]claim, error) {
		claimed, err := claimOf(ctx, g, query)
		return []claim{claimed}, err
	}, func(a, b []claim) []claim { return slices.Concat(a, b) }))
	for _, claimed := range claims {
		if slices.Contains(list.from, claimed.from) {
			continue // or it could use up the time
		}
		claimed.items = slices.DeleteFunc(claimed.items, func(item *agendaItem) bool { return list.has(item.GetId()) })
		c.Learning(ctx, claimed.from.URL, func() error { // one that fails is no witness, and adds nothing
			more, err := c.proveClaim(ctx, query, claimed)
			list = list.join(more)
			return err
		})
	}
	return list
}

// A claim is a gateway's answer to a query, with no proof.
type claim struct {
	from  *client.Gateway
	items []*agendaItem
	oldMs int64
	// others has the polls that were left out for not admitting the cell. forOthers counts those of them that are unsealed.
	others    []uint64
	forOthers int
}

func claimOf(ctx context.Context, g *client.Gateway, query agendaQuery) (claim, error) {
	if query.guessed != nil {
		return rivalsClaimedBy(ctx, g, query.guessed)
	}
	claimed, err := listedBy(ctx, g, query)
	claimed.items = unsealedAndTheirs(claimed.items, query.cell != nil)
	return claimed, err
}

// listedBy returns a gateway's own list, which it has in memory. That has the last few polls that it saw end too.
func listedBy(ctx context.Context, g *client.Gateway, query agendaQuery) (claim, error) {
	// A gateway that had to refuse would take it that a voter was shut out.
	list, err := g.Ballots.GetAgenda(ctx, &api.GetAgendaRequest{Roll: query.roll, OrOld: true})
	switch {
	case err != nil:
		return claim{}, err
	case len(list.Items) > mostListed:
		return claim{}, errListTooLong
	case len(list.GroupCounts) > disclosure.MaxBreakdowns:
		return claim{}, client.FalseAnswer(errors.New("it lists more breakdowns than a roll can have"))
	case list.Old && !query.orOld:
		return claim{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "its list of polls may be out of date")
	}
	claimed := claim{from: g}
	if list.Old {
		claimed.oldMs = max(list.TimeMs, 1)
	}
	for _, item := range list.Items {
		if !shutsOut(list, item, query.cell) {
			claimed.items = append(claimed.items, item)
			continue
		}
		if claimed.others = append(claimed.others, item.GetId()); !hasClosed(item) {
			claimed.forOthers++
		}
	}
	return claimed, nil
}

func (c *Client) agendaFrom(ctx context.Context, g *client.Gateway, query agendaQuery) (agenda, error) {
	claimed, err := claimOf(ctx, g, query)
	if err != nil {
		return agenda{}, err
	}
	return c.proveClaim(ctx, query, claimed)
}
