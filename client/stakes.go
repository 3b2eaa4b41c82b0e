package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// This file tells [election.Weigh] what a program knows of its members' weights. What it does not know, it takes for the worse.

// stakes has what was listed while each weighted poll has been open. The contests of an election share one entry.
type stakes map[launch]*listed

type launch struct {
	revision uint64
	closesMs int64
}

// listed has weights by place. It never changes.
type listed struct {
	first, most []uint64
	// isLate says that first is not the list of the launch, which this program did not see.
	isLate bool
	// untilMs is the latest that the poll can close.
	untilMs int64
}

func weightAt(weights []uint64, place int) uint64 {
	if place < len(weights) {
		return weights[place]
	}
	return 0
}

// with adds a list. The receiver is nil if there has been none.
func (l *listed) with(list []Voter, spec *api.JobSpec) *listed {
	next := &listed{most: make([]uint64, len(list)), isLate: true}
	for place, voter := range list {
		next.most[place] = voter.weight(spec)
	}
	if next.first = next.most; l != nil {
		next.first, next.isLate, next.untilMs = l.first, l.isLate, l.untilMs
		for place := range next.most {
			next.most[place] = max(next.most[place], weightAt(l.most, place))
		}
	}
	_, latest := spec.CloseRange()
	next.untilMs = max(next.untilMs, latest)
	return next
}

func (l *listed) hasRisen() bool { return l != nil && (l.isLate || !slices.Equal(l.first, l.most)) }

func (s stakes) noteLaunch(revision uint64, spec *api.JobSpec, list []Voter) {
	maps.DeleteFunc(s, func(_ launch, l *listed) bool { return l.untilMs < time.Now().UnixMilli() })
	if key := (launch{revision, spec.ClosesMs}); !spec.Unweighted {
		next := s[key].with(list, spec)
		next.isLate = s[key] != nil && next.isLate
		s[key] = next
	}
}

func launchOf(spec *api.JobSpec) launch { return launch{spec.RollRevision, spec.ClosesMs} }

// replacedElsewhere reports whether another program has given anybody a new link since a revision, at a weight that this one has not seen.
func replacedElsewhere(roll *organising.VoterRoll, since uint64, own map[uint32]uint64) bool {
	for serial, generation := range roll.Generations {
		if _, isOwn := own[serial]; !isOwn && roll.RaisedAt[serial] > since && generation != organising.Withdrawn && !records.IsProxy(generation) {
			return true
		}
	}
	return false
}

// guardOfLeaver returns the polls in which one who is revoked must not have voted.
func (r *StandingRoll) guardOfLeaver(ctx context.Context, roll *organising.VoterRoll, open openPolls, serial uint32) (polls []uint64, _ error) {
	own, spentIn := r.book.newLinks(roll), r.spentIn(ctx, roll)
	for _, job := range open {
		spec := job.Spec()
		others := election.Holding{Rose: r.book.stakes[launchOf(spec)].hasRisen() || roll.GrewAt > spec.RollRevision || replacedElsewhere(roll, spec.RollRevision, own)}
		if spec.Unweighted || !others.Rose {
			continue
		}
		spent, err := spentIn(spec)
		if err != nil {
			return nil, err
		}
		if verdict := election.Weigh([]election.Holding{others, {Before: 1, Cast: spent[serial]}}); len(verdict.Twice) > 0 {
			return nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED, "voter %d has voted in the election of poll %d", serial, job.Id)
		}
		polls = append(polls, job.Id)
	}
	slices.Sort(polls)
	return slices.Compact(polls), nil
}

// spentIn returns a function that gives [election.WeightsSpent] for a constituency, and reads that only once.
func (r *StandingRoll) spentIn(ctx context.Context, roll *organising.VoterRoll) func(*api.JobSpec) (map[uint32]uint64, error) {
	read := sync.OnceValues(func() (map[uint32]uint64, error) {
		unsealed, err := r.network.voter.UnsealedOf(ctx, roll.Id)
		if err != nil {
			return nil, err
		}
		return election.WeightsSpent(ctx, r.network.client(), unsealed)
	})
	return func(spec *api.JobSpec) (map[uint32]uint64, error) {
		if spec.Electorate == nil {
			return nil, nil
		}
		return read()
	}
}

// admitWeights refuses a list by which weight could vote twice, and otherwise notes it.
func (r *StandingRoll) admitWeights(ctx context.Context, roll *organising.VoterRoll, open openPolls, list []Voter) error {
	own, spentIn, next := r.book.newLinks(roll), r.spentIn(ctx, roll), stakes{}
	for _, job := range open {
		spec := job.Spec()
		if spec.Unweighted {
			continue
		}
		l := r.book.stakes[launchOf(spec)].with(list, spec)
		next[launchOf(spec)] = l
		hasMissed := l.isLate || replacedElsewhere(roll, spec.RollRevision, own)
		holdings, hasFallen := r.holdings(roll, spec, l, list, own)
		if !(l.hasRisen() || hasMissed) || !(hasFallen || hasMissed) {
			continue
		}
		cast, err := election.WeightsCast(ctx, r.network.client(), job.Id)
		if err != nil {
			return err
		}
		spent, err := spentIn(spec)
		if err != nil {
			return err
		}
		for serial, weight := range spent {
			cast[serial] = max(cast[serial], weight)
		}
		for place := range holdings {
			holdings[place].Rose = holdings[place].Rose || hasMissed
			holdings[place].Cast = max(holdings[place].Cast, cast[r.PublicNumber(uint32(place))])
		}
		twice := election.Weigh(holdings).Twice
		if len(twice) == 0 {
			continue
		}
		if slices.Equal(l.first, l.most) && !replacedElsewhere(roll, spec.RollRevision, own) {
			if isFirst, err := r.wasLaunchedWith(ctx, job, list); err != nil {
				return err
			} else if isFirst { // so it gives nobody more
				continue
			}
		}
		return refuseTwice(job.Id, twice[0], cast[r.PublicNumber(uint32(twice[0]))] > holdings[twice[0]].After)
	}
	maps.Copy(r.book.stakes, next)
	return nil
}

// holdings is by place, and has as cast what a member's present link may weigh beyond the list. It reports whether anybody has had more.
func (r *StandingRoll) holdings(roll *organising.VoterRoll, spec *api.JobSpec, l *listed, list []Voter, own map[uint32]uint64) (all []election.Holding, hasFallen bool) {
	for place, voter := range list {
		serial, most := r.PublicNumber(uint32(place)), l.most[place]
		weight, link := voter.weight(spec), most
		if given, isOwn := own[serial]; isOwn {
			link = given
		}
		h := election.Holding{Rose: most > weightAt(l.first, place), Before: weight, After: weight}
		if roll.Generations[serial] == organising.Withdrawn {
			h.Before, h.After = 0, 0
		} else if link > weight {
			h.Cast = link
		}
		all, hasFallen = append(all, h), hasFallen || (h.After < most && !roll.HadLeftBy(spec.RollRevision, serial))
	}
	return all, hasFallen
}

func refuseTwice(poll uint64, place int, hasVoted bool) error {
	const twice = "poll %d is open, and weight could vote twice in it: others may have gained some, and the member at place %d has lost weight that "
	if hasVoted {
		return api.Refuse(api.Reason_REASON_INVALID_JOB, twice+"they have voted with; wait for its close", poll, place)
	}
	return api.Refuse(api.Reason_REASON_INVALID_JOB, twice+"their link may still have; Replace that first, and make the new one afterwards", poll, place)
}
