package casting

// A member's ballot has all their contests, the closed ones too. So while one contest of
// an election takes ballots, the gateway keeps the records and the details of those that have ended.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/agenda"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// mostRecalledPages bounds the search of a requester's polls for one election's contests.
const mostRecalledPages = 16

// noteContest takes the election that a poll's details name, if any.
func (ps *polls) noteContest(record *api.Job, election *api.Election) {
	if election != nil {
		ps.env.agendas.NoteContest(func() *api.Job { return cmp.Or(ps.env.follower.Known(record.Id), record) }, election.Nonce)
		ps.elections.add(record, election)
		ps.keepClosedContests(record.RollID())
	}
}

// openElections has the titles of their contests, launched or not. The zero value is empty, and it is safe for concurrent use.
type openElections struct {
	mu sync.Mutex
	// byRequester has each one's by nonce.
	byRequester map[string]map[string]openElection
}

type openElection struct {
	roll   uint64
	titles []string
}

func (o *openElections) add(contest *api.Job, election *api.Election) {
	open := openElection{roll: contest.RollID()}
	for _, each := range election.Contests {
		open.titles = append(open.titles, each.Title)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byRequester == nil {
		o.byRequester = map[string]map[string]openElection{}
	}
	requester := string(contest.Requested.Requester)
	if o.byRequester[requester] == nil {
		o.byRequester[requester] = map[string]openElection{}
	}
	o.byRequester[requester][string(election.Nonce)] = open
}

func (o *openElections) trim(agendas *agenda.Board) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for requester, elections := range o.byRequester {
		if maps.DeleteFunc(elections, func(nonce string, e openElection) bool { return !agendas.IsOpen(e.roll, nonce) }); len(elections) == 0 {
			delete(o.byRequester, requester)
		}
	}
}

// RollsWithContest returns those on which a requester has an open election with a contest of some title.
func (p *Path) RollsWithContest(requester []byte, title string) (rolls []uint64) {
	o := &p.polls.elections
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range o.byRequester[string(requester)] {
		if title != "" && slices.Contains(e.titles, title) {
			rolls = append(rolls, e.roll)
		}
	}
	return rolls
}

// closedVersion returns that of a contest which has ended before its election, if the poll is one.
func (ps *polls) closedVersion(id uint64) (_ version, isClosedContest bool) {
	stage := ps.env.agendas.Closed(id).Stage
	return version{id: id, ended: stage, era: ps.env.Network.Era()}, stage != api.Stage_STAGE_UNSPECIFIED
}

// closedCopy never waits. It returns nil unless the gateway has such a contest as it is now.
func (ps *polls) closedCopy(id uint64) (answer *api.GetJobResponse) {
	if v, isClosedContest := ps.closedVersion(id); isClosedContest {
		answer, _ = ps.copies.Peek(v)
	}
	return answer
}

func (ps *polls) keepClosedContests(roll uint64) {
	for _, id := range ps.env.agendas.ClosedEarly(roll) {
		if ps.closedCopy(id) == nil {
			go ps.keep(func() (version, bool) { return ps.closedVersion(id) }, func(v version) *api.GetJobResponse {
				record, _ := ps.recordOf(id)
				if record == nil {
					return nil
				}
				if ps.details.want(record) && !ps.isPastRetention(record.Final) { // it ended before the rest of its election was launched
					go ps.keepDetails(record)
				}
				return ps.copyAs(ps.env.ctx, v, record)
			})
		}
	}
}

func (ps *polls) recordOf(id uint64) (*api.Job, error) {
	ctx, cancel := context.WithTimeout(ps.env.ctx, intake.V)
	defer cancel()
	return ps.env.follower.Record(ctx, id)
}

// recallElections follows discovery, which finds only open polls. It finds the contests that ended before this gateway served them.
func (ps *polls) recallElections(ctx context.Context, k *keepers) {
	recalled := map[string]bool{}
	recall := func(record *api.Job) error {
		if record.Spec().GetRoll() == 0 || hasEnded(record) {
			return nil
		}
		details, err := ps.detailsOf(ctx, record)
		key := fmt.Sprint(record.RollID(), details.GetElection().GetNonce())
		if details.GetElection() == nil || recalled[key] {
			return err
		}
		ps.noteContest(record, details.Election)
		err = ps.recallContests(ctx, k, record, details.Election)
		recalled[key] = err == nil
		return err
	}
	for pause := ps.env.Retry; ; pause = min(2*pause, intake.V) {
		var failure error
		for _, id := range ps.details.polls() {
			if record := ps.env.follower.Known(id); record != nil && ctx.Err() == nil {
				failure = cmp.Or(failure, recall(record))
			}
		}
		if failure == nil || sleep.For(ctx, pause) != nil {
			return
		}
	}
}

// recallContests goes by one replica's list of the requester's polls. If that leaves one out, its voters ask the ledger.
func (ps *polls) recallContests(ctx context.Context, k *keepers, one *api.Job, election *api.Election) error {
	sought := map[string]bool{}
	for _, contest := range election.Contests {
		sought[contest.Title] = true
	}
	for _, item := range ps.env.agendas.Items(one.RollID()) {
		if !item.Stage.Final() || bytes.Equal(item.Election, election.Nonce) {
			delete(sought, item.Title)
		}
	}
	request := &api.ListJobsRequest{Requester: one.Requested.Requester, Brief: true, Limit: intake.MaxRows}
	for pages := 0; len(sought) > 0 && pages < mostRecalledPages; pages++ {
		call, cancel := context.WithTimeout(ctx, intake.V)
		page, err := k.Relayed.ListJobs(call, request)
		if cancel(); err != nil {
			return err
		}
		for _, job := range slices.DeleteFunc(page.Jobs, func(job *api.Job) bool { return job.GetId() < one.RollID() }) {
			if title := job.Spec().GetTitle(); sought[title] {
				isPart, err := ps.recallContest(ctx, job.GetId(), one, election)
				if err != nil {
					return err
				} else if isPart {
					delete(sought, title)
				}
			}
		}
		if request.Before = page.Next; page.Next <= one.RollID() {
			break
		}
	}
	return nil
}

func (ps *polls) recallContest(ctx context.Context, id uint64, beside *api.Job, election *api.Election) (isPart bool, _ error) {
	record, err := ps.recordOf(id)
	// An election's launch ends at its first close. So an earlier year's contest is passed over, whose details may be gone.
	if err != nil || record.RollID() != beside.RollID() || !hasDetails(record) || record.Spec().ClosesMs < beside.Requested.TimeMs {
		return false, err
	}
	// Nothing now shows whose contest it was. So it is listed, the search goes on, and members choose by the order of the launch.
	if ps.isPastRetention(record.Final) {
		ps.noteContest(record, election)
		return false, nil
	}
	details, err := ps.detailsOf(ctx, record)
	if errors.Is(err, errNoDetails) {
		return false, err
	}
	if isPart = bytes.Equal(details.GetElection().GetNonce(), election.Nonce); isPart {
		ps.noteContest(record, election)
		ps.details.want(record)
	}
	return isPart, nil
}
