package voting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A guess is the choice of a poll from a list that may have been old, or was one gateway's word, or came after the voter first tried.
// Its ballot is uploaded only once no other poll turns out to have been open then (journal/bugs/guess-missed-an-ended-motion.md).
type guess struct {
	// It was made between these times. A liar could misdate its list, and the voter's clock may be wrong.
	fromMs, toMs int64
	// at is when, by the clock that never jumps.
	at time.Time
	// sought is for how long before that the voter had been asking. A liar could hold its list until their poll has ended.
	sought time.Duration
	// fresh is the list, if all that it lacks is a witness.
	fresh *agenda
	// doubted polls must be proved to have ended, whether they are listed or not.
	doubted []uint64
}

// isDoubtful reports whether a choice from a list is only a guess.
func (c *Client) isDoubtful(list agenda) bool { return list.oldMs != 0 || !c.AreWitnesses(list.from) }

func guessFrom(list agenda) *guess {
	now := time.Now()
	own := now.UnixMilli()
	theirs := cmp.Or(list.oldMs, own)
	sought := now.Sub(cmp.Or(list.asked, now))
	g := &guess{fromMs: min(own-sought.Milliseconds(), theirs), toMs: max(own, theirs), at: now, sought: sought, doubted: list.doubted}
	if list.oldMs == 0 {
		g.fresh = &list
	}
	return g
}

// mayMean reports whether a poll may have been open at the time, whatever has become of it since.
func (g *guess) mayMean(job *api.Job) bool {
	endedMs := cmp.Or(job.GetSealed().GetTimeMs(), job.GetFinal().GetTimeMs(), g.fromMs)
	return max(job.Requested.TimeMs, job.Spec().GetOpensMs()) <= g.toMs && endedMs >= g.fromMs
}

// Confirmation returns the Confirm of a [CastTrace], which is nil unless the poll was guessed. It waits for one gateway's
// list for as long as that takes, and a while for a second's. It gives a [*ChoiceError] if another poll was open too.
func (c *Client) Confirmation(poll *Poll) func(context.Context) error {
	if poll == nil || poll.guess == nil {
		return nil
	}
	return func(ctx context.Context) error {
		ctx = rpc.WithNotice(ctx)
		rivals, err := c.rivalsOf(ctx, poll)
		var isContest bool
		if err == nil && len(rivals) == 0 {
			isContest, err = c.isPartOfABallot(ctx, poll)
		}
		if len(rivals) > 0 || isContest {
			return &ChoiceError{Roll: poll.Job.RollID(), Open: append([]*api.Job{poll.Job}, rivals...)}
		}
		return err
	}
}

func (p *Poll) isOnBallot(id uint64) bool { return id == p.Job.Id || slices.Contains(p.beside, id) }

// rivalsOf returns the other polls that the voter may have meant.
func (c *Client) rivalsOf(ctx context.Context, poll *Poll) ([]*api.Job, error) {
	query, list := agendaQuery{roll: poll.Job.RollID(), guessed: poll, cell: poll.cell}, poll.guess.fresh
	if c.lacksWitness(poll.Job, list) {
		if rivals, err := c.signedRivalsOf(ctx, poll); !errors.Is(err, errNoWords) {
			return rivals, err
		}
	}
	if list == nil {
		first, err := c.firstAgendaOf(ctx, query)
		if err != nil {
			return nil, err
		}
		list = &first
	}
	// The poll may close at any moment, and then awaits this voter only for its grace.
	grace := time.Duration(records.GraceMs(poll.Job.Spec())) * time.Millisecond
	asking, cancel := context.WithTimeout(ctx, min(grace/2, client.GraveWait))
	defer cancel()
	witnessed := c.withWitness(asking, query, *list)
	rivals := slices.DeleteFunc(witnessed.records(), func(job *api.Job) bool {
		return poll.isOnBallot(job.Id) || !poll.guess.mayMean(job)
	})
	if ctx.Err() == nil && c.lacksWitness(poll.Job, &witnessed) {
		return rivals, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the only gateway that answers does not prove which polls of roll %d are open, so name the poll", query.roll)
	}
	return rivals, ctx.Err()
}

func errCutShort(sinceMs int64) error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "it cannot tell which polls were open at %s, so name the poll", time.UnixMilli(sinceMs).Format(time.RFC3339))
}

// rivalsClaimedBy asks the replicas, through one gateway, for the roll's other polls that have been unsealed since a guess.
func rivalsClaimedBy(ctx context.Context, g *client.Gateway, guessed *Poll) (claim, error) {
	sinceMs := max(guessed.guess.fromMs, 1)
	var seen claim
	var list *api.ListJobsResponse
	// A gateway that has lost the replicas would hold the one call, but its own list says so at once.
	both, asking := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		seen, err = listedBy(asking, g, agendaQuery{roll: guessed.Job.RollID(), cell: guessed.cell})
		return err
	})
	both.Go(func() (err error) {
		list, err = g.Ledger.ListJobs(asking, &api.ListJobsRequest{Roll: guessed.Job.RollID(), UnsealedSinceMs: sinceMs, Limit: 1, Brief: true})
		return err
	})
	claimed := claim{from: g}
	switch err := both.Wait(); {
	case err != nil:
		return claim{}, err
	case list.CompleteSinceMs > sinceMs:
		return claim{}, errCutShort(sinceMs)
	case len(list.Jobs) > mostListed:
		return claim{}, errListTooLong
	case list.CompleteSinceMs == 0:
		if claimed.items, err = rivalsInVersion31(ctx, seen, guessed); err != nil {
			return claim{}, err
		}
	default:
		claimed.items = itemsOf(list.Jobs)
	}
	for _, id := range guessed.guess.doubted {
		claimed.items = append(claimed.items, &agendaItem{Id: id, Stage: api.Stage_STAGE_DECRYPTING})
	}
	claimed.items = slices.DeleteFunc(claimed.items, func(item *agendaItem) bool {
		return guessed.isOnBallot(item.GetId()) || (slices.Contains(seen.others, item.GetId()) && !slices.Contains(guessed.guess.doubted, item.GetId()))
	})
	return claimed, nil
}

// rivalsInVersion31 is for nodes that cannot list a roll's polls. A gateway knows of those that it saw end, and
// the requester's latest make up for its restart. Another account's can still be missed.
func rivalsInVersion31(ctx context.Context, seen claim, guessed *Poll) ([]*agendaItem, error) {
	const latest = 50
	sinceMs := guessed.guess.fromMs
	items := slices.DeleteFunc(seen.items, func(item *agendaItem) bool {
		return item.GetStage() > api.Stage_STAGE_VOTING && item.GetClosesMs() < sinceMs
	})
	page, err := seen.from.Ledger.ListJobs(ctx, &api.ListJobsRequest{Requester: guessed.Job.Requested.Requester, Limit: latest, Brief: true})
	ended := slices.DeleteFunc(page.GetJobs(), func(job *api.Job) bool { return job.GetFinal().GetTimeMs() < sinceMs })
	return append(items, itemsOf(ended)...), err
}

func itemsOf(jobs []*api.Job) (items []*agendaItem) {
	for _, job := range jobs {
		items = append(items, &agendaItem{Id: job.GetId(), Stage: job.GetStage()})
	}
	return items
}
