package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Giver is a member whose proxy somebody holds. The Name is shown to the holder, and is sent to no server.
type Giver struct {
	Place uint32
	Voter Voter
	Name  string
}

// GiveProxy withdraws a member's link. [StandingRoll.HolderLink] then gives their vote to another, in every poll of the roll, open ones too.
// The network ends all the roll's proxies at the time that was given last. Once that has come, the [Reason] is TooLate until [StandingRoll.EndProxies].
//
// You keep who holds what. Call it again for a new holder, or if the holder's link is lost or revoked: that withdraws the earlier proxy.
func (r *StandingRoll) GiveProxy(ctx context.Context, giver uint32, until time.Time) error {
	return r.changeProxies(ctx, until, func(roll *organising.VoterRoll) ([]*api.Generation, error) {
		member, err := r.memberAt(roll, giver)
		if err == nil {
			member.Generation = records.AsProxy(records.NextGeneration(member.Generation, false))
		}
		return []*api.Generation{member}, err
	})
}

// MoveProxiesEnd is for a meeting that runs late, or is cut short. Neither this nor GiveProxy brings the end before the close of an open poll.
func (r *StandingRoll) MoveProxiesEnd(ctx context.Context, until time.Time) error {
	return r.changeProxies(ctx, until, func(*organising.VoterRoll) ([]*api.Generation, error) { return nil, nil })
}

func (r *StandingRoll) changeProxies(ctx context.Context, until time.Time, plan func(*organising.VoterRoll) ([]*api.Generation, error)) error {
	if !until.After(time.Now()) {
		return errors.New("proxies need an end that has not passed")
	}
	return r.change(ctx, edit{plan: func(roll *organising.VoterRoll, open openPolls) (*api.ChangeRoll, error) {
		areHeld := slices.ContainsFunc(slices.Collect(maps.Values(roll.Generations)), records.IsProxy)
		for _, job := range open {
			if areHeld && organising.EndsProxiesWithin(roll.ProxiesEndMs, until.UnixMilli(), job.ClosesMs()) {
				return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "the proxies would end before poll %d closes, and then neither holders nor givers could vote in it; give a later end, or call EndProxies", job.Id)
			}
		}
		raised, err := plan(roll)
		if err == nil && roll.ProxiesEndMs == 0 {
			err = r.network.organiser.CheckEndsProxies(ctx)
		}
		return &api.ChangeRoll{Generations: raised, ProxiesEndMs: until.UnixMilli()}, err
	}})
}

// WithdrawProxy lets [StandingRoll.Link] give the giver a new link. A vote that was cast stands. It does nothing if they have given none.
func (r *StandingRoll) WithdrawProxy(ctx context.Context, giver uint32) error {
	return r.withdrawProxies(ctx, func(_ *organising.VoterRoll, serial uint32) bool { return serial == r.PublicNumber(giver) })
}

// EndProxies is [StandingRoll.WithdrawProxy] for all. Call it after the meeting, since until then the givers cannot vote.
func (r *StandingRoll) EndProxies(ctx context.Context) error {
	return r.withdrawProxies(ctx, func(*organising.VoterRoll, uint32) bool { return true })
}

// endOwedProxies finishes an [StandingRoll.EndProxies] of which a write was settled. It leaves any that were given since.
func (b *rollBook) endOwedProxies(ctx context.Context) error {
	r, revision := b.opened.Load(), b.owedProxies.Load()
	if r == nil || revision == 0 {
		return nil
	}
	if err := r.withdrawProxies(ctx, func(roll *organising.VoterRoll, serial uint32) bool { return roll.RaisedAt[serial] <= revision }); err != nil {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "some proxies have yet to be ended (%v)", err)
	}
	b.owedProxies.CompareAndSwap(revision, 0)
	return nil
}

func (r *StandingRoll) withdrawProxies(ctx context.Context, isMeant func(roll *organising.VoterRoll, serial uint32) bool) error {
	for areMore, isBegun := true, false; areMore; isBegun = true {
		err := r.change(ctx, edit{endsMoreProxies: &areMore, plan: func(roll *organising.VoterRoll, _ openPolls) (*api.ChangeRoll, error) {
			var raised []*api.Generation
			for _, serial := range slices.Sorted(maps.Keys(roll.Generations)) {
				if generation := roll.Generations[serial]; records.IsProxy(generation) && isMeant(roll, serial) {
					raised = append(raised, &api.Generation{Serial: serial, Generation: records.NextGeneration(generation, false)})
				}
			}
			if areMore = len(raised) > records.MaxGenerations; raised == nil {
				return nil, nil
			}
			return &api.ChangeRoll{Generations: raised[:min(len(raised), records.MaxGenerations)]}, nil
		}})
		if err != nil && isBegun {
			return fmt.Errorf("some proxies are ended, and EndProxies will end the rest: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Givers returns the places of those who have given a proxy, and when those end or ended.
func (r *StandingRoll) Givers() (places []uint32, until time.Time) {
	roll := r.book.known()
	for place := range roll.Size {
		if records.IsProxy(roll.Generations[r.PublicNumber(place)]) {
			places, until = append(places, place), time.UnixMilli(roll.ProxiesEndMs)
		}
	}
	return places, until
}

// HolderLink is [StandingRoll.Link] with proxies added. The voting page casts them all from one screen, and a program gets them from [Proxies].
func (r *StandingRoll) HolderLink(place uint32, holder Voter, givers ...Giver) (link, second string, err error) {
	if link, second, err = r.Link(place, holder); err != nil {
		return "", "", err
	}
	for _, giver := range givers {
		pass, err := r.passAt(giver.Place, giver.Voter)
		if err == nil && !records.IsProxy(pass.Generation) {
			err = fmt.Errorf("the member at place %d has given no proxy", giver.Place)
		}
		if err != nil {
			return "", "", err
		}
		link, second = organising.WithProxy(link, pass, giver.Name), organising.WithProxy(second, pass, giver.Name)
	}
	return link, second, nil
}

// A Proxy is another member's vote. Cast it with its Link, as any other.
type Proxy struct{ Giver, Link string }

// Proxies returns those that a link holds. The link itself casts only its holder's own vote.
func Proxies(link string) (proxies []Proxy, err error) {
	_, held, err := readLink(link)
	for _, proxy := range held {
		proxies = append(proxies, Proxy{proxy.Giver, link[:strings.LastIndex(link, "#")+1] + proxy.Pass.Text()})
	}
	return proxies, err
}
