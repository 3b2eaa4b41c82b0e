package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	asking "github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/voters"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A player is one session's share of the people who use the network.
type player struct {
	*session
	part, parts int
	// The voters have a client of their own, so that the observer never queues behind them.
	client, voting *client.Client
	balancesBefore *history.Balances
	charges        chargeReader
	election       electionSetup
}

func newPlayer(s *session, part, parts int) (p *player, err error) {
	p = &player{session: s, part: part, parts: parts}
	proxy := s.proxy(relay.Client, false)
	p.client, err = s.newClient(s.observerTransport(proxy))
	if err != nil {
		return nil, err
	}
	if s.plan.Workload.Devices != nil {
		p.voting = p.client
		return p, p.startChildren()
	}
	p.voting, err = s.newClient(newSharedLines(proxy))
	return p, err
}

func (s *session) newClient(transport http.RoundTripper) (*client.Client, error) {
	return client.New(client.Config{
		Genesis: s.network.Genesis, Gateways: s.network.GatewayURLs(), HTTPClient: &http.Client{Transport: transport},
		// These are every poll's gateways. Garbage that names no poll must reach them too.
		CastViaGateways: true,
	})
}

func (s *session) gatewayNames() map[string]string {
	names := map[string]string{}
	for i, url := range s.network.GatewayURLs() {
		names[url] = s.network.Gateways[i].Name
	}
	return names
}

// leads reports whether this player also requests and examines the polls.
func (p *player) leads() bool { return p.part == 0 }

// observes deals the jobs out among the players, since no one machine could check 20,000 tallies in time.
func (p *player) observes(job uint64) bool { return int(job-p.firstJob())%p.parts == p.part }

// watchedJobs returns the jobs that this player will observe, or nil if it must hear of all.
func (p *player) watchedJobs() (jobs []uint64) {
	const mostInAWatch = 4096
	for job := range uint64(len(p.plan.Polls)) {
		if p.observes(job + p.firstJob()) {
			jobs = append(jobs, job+p.firstJob())
		}
	}
	if p.parts == 1 || len(jobs) > mostInAWatch {
		return nil
	}
	return jobs
}

// play returns when every poll has ended and every voter has an answer, or ctx ends.
func (p *player) play(ctx context.Context) {
	defer p.voting.Close()
	crowd := voters.New(voters.Config{
		Client: p.voting, Cast: p.cast(), Gateways: p.gatewayNames(), Registrar: p.registrar,
		Log: p.log, Part: p.part, Parts: p.parts, Busy: p.tracker.Busy,
		Memory: int64(ballotMemory()), OwnCores: len(p.nodeCores) > 0, OwnMachine: len(p.local) == 0,
	})
	stop := make(chan struct{})
	defer close(stop)
	go crowd.Run(ctx, stop)
	go p.collectBeforeSurge(ctx)
	defer p.children.run(ctx, p.log)()

	if p.leads() {
		p.log.Add(history.Event{Balances: p.balancesBefore})
	}
	observer := observing.New(p.client).NewObserver(p.watchedJobs()...)
	defer observer.Close()
	var people sync.WaitGroup
	for _, poll := range p.plan.Polls {
		ctx, abandon := context.WithCancel(ctx)
		defer abandon()
		people.Go(func() { p.vote(ctx, crowd, poll) })
		people.Go(func() {
			if !p.leads() {
				p.observe(ctx, observer, poll)
			} else if p.request(ctx, poll) {
				people.Go(func() { p.move(ctx, poll) })
				p.observe(ctx, observer, poll)
				p.tracker.Await(ctx, poll.Index, api.Stage_STAGE_COMPLETE) // so that the watch's last sighting is recorded
				if p.listsEarly() && p.tracker.Job(poll.Index) != nil {
					p.listBallots(ctx, poll)
				}
			} else {
				abandon()
			}
		})
	}
	people.Wait()
}

func questionOf(q workload.Question) *api.Question {
	question := &api.Question{Text: "Which?", Max: uint32(q.Max), Optional: q.Optional, Ties: q.Ties}
	for option := range q.Options {
		question.Options = append(question.Options, fmt.Sprintf("Option %d", option+1))
	}
	switch q.Kind {
	case workload.Single:
		question.Min, question.Max = 1, 1
	case workload.Score:
		question.Kind = api.Question_KIND_SCALE
	case workload.Number:
		question.Kind, question.Variance = api.Question_KIND_NUMBER, true
	case workload.Budget:
		question.Kind = api.Question_KIND_BUDGET
	case workload.Quadratic:
		question.Kind = api.Question_KIND_QUADRATIC
	case workload.Ranking:
		question.Kind = api.Question_KIND_RANKING
	case workload.Borda:
		question.Kind = api.Question_KIND_BORDA
	case workload.STV:
		question.Kind, question.Seats = api.Question_KIND_STV, uint32(q.Seats)
		question.Min, question.Max = 1, uint32(asking.MostPlaces(q.Options))
	}
	return question
}

func (p *player) titleOf(poll *plan.Poll) string {
	return fmt.Sprintf("%s, poll %d", p.plan.Workload.Name, poll.Index)
}

func (p *player) spec(poll *plan.Poll) *api.JobSpec {
	group := poll.Group
	spec := &api.JobSpec{
		Title:           p.titleOf(poll),
		Questions:       []*api.Question{questionOf(group.Question)},
		Groups:          groupNames(group.Groups),
		GroupMinimum:    uint32(group.LeastReleased()),
		Committee:       uint32(group.Committee),
		Threshold:       uint32(group.Threshold),
		Registrar:       keyfile.Public(p.registrar),
		MaxVoters:       uint32(max(poll.Room(), group.MinBallots)),
		MaxWeight:       poll.TotalWeight(max(poll.Room(), group.MinBallots)),
		MinBallots:      uint32(max(group.MinBallots, 1)),
		ClosesMs:        p.log.Time(poll.FirstCloses).UnixMilli(),
		KeygenWindowMs:  history.Duration(group.Windows.KeyGen).Milliseconds(),
		DecryptWindowMs: history.Duration(group.Windows.Decrypt).Milliseconds(),
		Fee:             p.feeOf(poll),
		Changes:         uint32(group.Changes.Allowed),
	}
	for _, move := range group.Moves {
		to := p.log.Time(move.To).UnixMilli()
		spec.EarliestCloseMs, spec.LatestCloseMs = min(cmp.Or(spec.EarliestCloseMs, spec.ClosesMs), to), max(spec.LatestCloseMs, spec.ClosesMs, to)
	}
	for i, groups := range group.Breakdowns {
		spec.Breakdowns = append(spec.Breakdowns, &api.Breakdown{Name: fmt.Sprintf("Breakdown %d", i+1), Groups: groupNames(groups)})
		spec.UsedBreakdowns = append(spec.UsedBreakdowns, uint32(i))
	}
	return spec
}

func groupNames(groups int) (names []string) {
	for i := range groups {
		names = append(names, fmt.Sprintf("Group %d", i+1))
	}
	return names
}

// request asks for a poll at its time, and reports whether it may exist.
func (p *player) request(ctx context.Context, poll *plan.Poll) bool {
	if !p.log.Sleep(ctx, poll.Requested) {
		return false
	}
	key := p.requesters[poll.Index]
	request := history.Request{Poll: poll.Index, Sent: p.log.Now(), Account: p.names.Of(keyfile.Public(key)), Fee: p.feeOf(poll)}
	var err error
	if request.Job, err = p.send(ctx, poll); err != nil {
		request.Error = err.Error()
	}
	request.Answered = p.log.Now()
	p.log.Add(history.Event{Request: &request})
	return err == nil || api.ReasonOf(err).Retryable()
}

// move moves a poll's close as planned, once the poll has its key.
func (p *player) move(ctx context.Context, poll *plan.Poll) {
	keyed, _ := p.tracker.Await(ctx, poll.Index, api.Stage_STAGE_VOTING)
	job := &api.Job{Id: keyed.GetId()}
	for _, planned := range poll.Group.Moves {
		if keyed.GetKeyed() == nil || !p.log.Sleep(ctx, planned.At) {
			return
		}
		move := history.Move{Poll: poll.Index, Sent: p.log.Now()}
		if err := organising.New(p.client).Move(ctx, p.requesters[poll.Index], job, p.log.Time(planned.To)); err != nil {
			move.Error = err.Error()
		}
		move.Answered, job.Moves = p.log.Now(), append(job.Moves, new(api.Moved))
		p.log.Add(history.Event{Move: &move})
	}
}

// observe waits for a poll's end. If it falls to this player, it verifies it as an outsider would.
func (p *player) observe(ctx context.Context, observer *observing.Observer, poll *plan.Poll) {
	job, err := p.tracker.Await(ctx, poll.Index, api.Stage_STAGE_DRAWING)
	if err != nil || !p.observes(job.GetId()) {
		return
	}
	result, err := observer.Await(ctx, job.GetId())
	tally := history.Tally{Poll: poll.Index, At: p.log.Now()}
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		tally.Fingerprint, tally.Warns = history.NewRecord(failed.Job, p.log.Clock, p.names).Fingerprint, failed.ShutOut().Possible()
	} else if err != nil {
		tally.Error = err.Error()
	} else {
		tally.Counts, tally.Fingerprint = result.Counts, history.NewRecord(result.Job, p.log.Clock, p.names).Fingerprint
		tally.Wide, tally.Warns = result.Wide, result.ShutOut.Possible()
		for _, ranking := range slices.Concat(result.Precincts...) {
			tally.Rankings = append(tally.Rankings, ranking)
		}
	}
	p.log.Add(history.Event{Tally: &tally})
}

func (p *player) vote(ctx context.Context, crowd *voters.Crowd, poll *plan.Poll) {
	job, err := p.tracker.Await(ctx, poll.Index, api.Stage_STAGE_VOTING)
	if err != nil || job.GetKeyed() == nil {
		return
	}
	open := p.openToVote(ctx, voting.New(p.voting), poll.Index, job.GetId())
	if open == nil {
		return
	}
	if p.leads() {
		p.log.Add(history.Event{Opened: &history.Opened{Poll: poll.Index, At: p.log.Now()}})
	}
	if p.plan.Workload.Devices != nil {
		p.children.tell(order{Vote: &voteOrder{poll.Index, job.GetId(), p.log.Now()}})
	} else {
		crowd.Vote(poll, open, p.log.Now())
	}
}

// openToVote gets the key with which the lab makes a poll's ballots. It returns nil if it cannot.
func (s *session) openToVote(ctx context.Context, c *voting.Client, index int, job uint64) *voting.Poll {
	open, err := c.Open(ctx, job)
	if _, failed := errors.AsType[*client.FailedError](err); err != nil && !failed {
		s.log.Troublef("voters could not open poll %d: %v", index, err)
	}
	return open
}
