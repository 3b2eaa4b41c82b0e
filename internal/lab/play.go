package lab

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// These are in seconds.
const (
	// overtime is how long after the last deadline the faults stay in force.
	overtime = 5.0
	// recovery is how long the healed network has to end its polls and answer its voters.
	recovery = 60.0
	// A machine lets the others' observers finish for settle, and settlePerPoll for each poll.
	settle, settlePerPoll = 3.0, 0.001

	progressEvery = 10.0
)

// play takes a session from time zero to the end of its history. A machine that
// only keeps nodes has no player.
func (s *session) play(ctx context.Context, p *player) error {
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	// A watch of every poll from each of a hundred machines would be much of the replicas' load.
	voted := make(chan struct{})
	if p != nil && !p.leads() {
		background.Go(func() { s.trackAroundCloses(ctx, voted) })
	} else if p != nil || s.plan.StrikesFollowPolls() {
		background.Go(func() { s.track(ctx, p != nil) })
	}

	// The workload is played until it is over or overdue, and then the faults end.
	playing, giveUp := context.WithDeadline(ctx, s.log.Time(s.plan.LastDeadline()+overtime+recovery))
	defer giveUp()
	measured, over := context.WithDeadline(ctx, s.log.Time(s.plan.LastDeadline()+overtime))
	defer over()
	var polls sync.WaitGroup
	polls.Go(func() {
		defer over()
		if p != nil {
			p.play(playing)
		}
		if p == nil || !p.leads() {
			s.awaitAllFinal(measured)
		}
		if p == nil || p.parts > 1 {
			s.log.Sleep(measured, s.log.Now()+settle+settlePerPoll*float64(len(s.plan.Polls)))
		}
		if close(voted); p != nil && !p.leads() {
			s.awaitStage(playing, api.Stage_STAGE_COMPLETE)
		}
	})
	if p != nil && p.leads() {
		background.Go(func() { s.showProgress(measured) })
	}

	site := newSite(s)
	s.log.Sleep(ctx, -lead.Seconds()/2)
	site.run(site.runScript(playing, measured, p))
	polls.Wait()
	if p != nil && ctx.Err() == nil {
		p.examine(ctx)
	}
	if ctx.Err() == nil {
		site.reportCrashes()
	} else if p != nil { // a host is meant to be stopped, and its history is whole up to then
		return ctx.Err()
	}
	cancel()
	background.Wait()
	return s.log.Finish()
}

func (s *session) track(ctx context.Context, record bool) {
	err := s.tracker.Run(ctx, func(poll int, job *api.Job) {
		if record {
			s.sighted(history.Sighting{Poll: poll, Source: history.Watch}, job)
		}
	})
	if ctx.Err() == nil {
		s.log.Troublef("the watch of the polls ended: %v", err)
	}
}

// trackAroundCloses is for a player who needs only the keys, and the final records once the measuring is over.
func (s *session) trackAroundCloses(ctx context.Context, over <-chan struct{}) {
	untilKeyed, keyed := context.WithCancel(ctx)
	go func() {
		defer keyed()
		s.awaitStage(untilKeyed, api.Stage_STAGE_VOTING)
	}()
	s.track(untilKeyed, false)
	select {
	case <-over:
		s.track(ctx, false)
	case <-ctx.Done():
	}
}

func (s *session) awaitStage(ctx context.Context, stage api.Stage) {
	for _, poll := range s.plan.Polls {
		s.tracker.Await(ctx, poll.Index, stage)
	}
}

func (s *session) sighted(sighting history.Sighting, job *api.Job) {
	sighting.At, sighting.Record = s.log.Now(), history.NewRecord(job, s.log.Clock, s.names)
	s.log.Add(history.Event{Sighting: &sighting})
}

func (s *session) awaitAllFinal(ctx context.Context) {
	for next := s.plan.LastClose(); s.log.Sleep(ctx, next); next = s.log.Now() + sampleEvery.Seconds() {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		status, err := s.direct.Present().Status(asking)
		if cancel(); err == nil && status.Open && status.OpenJobs == 0 && status.TimeMs >= s.log.Time(s.plan.LastClose()).UnixMilli() {
			return
		}
	}
}

func (s *session) showProgress(ctx context.Context) {
	s.Progress("playing %s from %s; its last poll closes after %.0f s", s.plan.Workload.Name, s.log.Start.Format(time.TimeOnly), s.plan.LastClose())
	for at := progressEvery; s.log.Sleep(ctx, at); at += progressEvery {
		stages := map[api.Stage]int{}
		for _, poll := range s.plan.Polls {
			stages[s.tracker.Job(poll.Index).GetStage()]++
		}
		s.Progress("%4.0f s: %d making keys, %d voting, %d decrypting, %d complete, %d failed", at,
			stages[api.Stage_STAGE_DRAWING]+stages[api.Stage_STAGE_KEYGEN], stages[api.Stage_STAGE_VOTING],
			stages[api.Stage_STAGE_DECRYPTING]+stages[api.Stage_STAGE_PUBLISHING],
			stages[api.Stage_STAGE_COMPLETE], stages[api.Stage_STAGE_FAILED])
	}
}
