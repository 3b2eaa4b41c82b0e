package handover

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// A handover holds receipts up for some seconds, which matters only to a poll that is closing. So its submitter waits for
// a lull. The replicas refuse nothing: anybody can keep polls closing, and must not be able to keep a stolen replica seated.

const (
	// LullPatience is how long a keeper should wait for a lull.
	LullPatience = 10 * time.Minute
	// The pause should miss this much before a close, and after it. A poll that ends sooner is no longer listed.
	beforeClose, afterClose = time.Minute, 30 * time.Second
	// replanEvery is how often the closes are read again, since polls come, move and end.
	replanEvery = 5 * time.Second
	// mostPages bounds one reading, whatever a replica says.
	mostPages = 1000
)

// A closing is a poll's close, and how many it could harm.
type closing struct {
	at     time.Time
	voters int
}

// A lull finds the quietest moment before a deadline.
type lull struct {
	deadline time.Time
	// planned is that moment, as the closes were at readAt.
	planned, readAt time.Time
}

// check says why it is better to wait, or returns nil. If no replica lists the polls, nothing is known to wait for.
func (l *lull) check(ctx context.Context, seats Seats) error {
	now := time.Now()
	if !now.Before(l.deadline) {
		return nil
	}
	if now.Sub(l.readAt) >= replanEvery {
		l.planned, l.readAt = quietest(seats.closings(ctx), now, l.deadline), time.Now()
	}
	if now.Before(l.planned) {
		return fmt.Errorf("polls that are closing, until %s at the latest", l.deadline.Format(time.TimeOnly))
	}
	return nil
}

// quietest returns the first moment in a span that has the fewest voters' closes near it.
func quietest(closings []closing, from, to time.Time) time.Time {
	type change struct {
		at     time.Time
		voters int
	}
	changes := []change{{at: from}}
	for _, c := range closings {
		changes = append(changes, change{c.at.Add(-beforeClose), c.voters}, change{c.at.Add(afterClose), -c.voters})
	}
	// At one moment the rises come first, so that no sum on the way is too low.
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(a.at.Compare(b.at), cmp.Compare(b.voters, a.voters)) })
	best, fewest, voters := from, -1, 0
	for _, c := range changes {
		if voters += c.voters; c.voters <= 0 && !c.at.Before(from) && !c.at.After(to) && (fewest < 0 || voters < fewest) {
			best, fewest = c.at, voters
		}
	}
	return best
}

// closings returns those of the open polls, by this machine's clock, from the first replica to list them all.
func (seats Seats) closings(ctx context.Context) []closing {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	lists := make(chan []closing, len(seats)+1)
	_ = seats.each(ctx, func(ctx context.Context, _ int, seat Seat) error { // a newcomer lists none
		list, err := seat.closings(ctx)
		if err == nil {
			lists <- list
			enough()
		}
		return err
	})
	lists <- nil
	return <-lists
}

func (seat Seat) closings(ctx context.Context) (closings []closing, err error) {
	status, err := seat.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
	if err != nil {
		return nil, err
	}
	ahead := time.Until(time.UnixMilli(status.TimeMs))
	request := &api.ListJobsRequest{OpenOnly: true, Brief: true, Limit: 500}
	for range mostPages {
		page, err := seat.Ledger.ListJobs(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, job := range page.Jobs {
			closings = append(closings, closing{time.UnixMilli(job.ClosesMs()).Add(-ahead), max(1, int(job.Voters()))})
		}
		if request.Before = page.Next; page.Next == 0 {
			break
		}
	}
	return closings, nil
}
