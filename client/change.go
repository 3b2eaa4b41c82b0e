package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A change of a standing roll is one write, and what must follow it. Both are planned first, and travel together as the
// Write of an [UnsettledError]. So a first try and [Network.Settle] take the same path, even in another process.

// An edit is what a call asks of a roll.
type edit struct {
	// plan returns nil if the roll is as it should be.
	plan func(*organising.VoterRoll, openPolls) (*api.ChangeRoll, error)
	// list is the whole list as it will be, unless the change brings no contest more voters.
	list []Voter
	// moved is the place of a member who changes group.
	moved *uint32
	// endsMoreProxies is set by a plan that could not end them all in one write.
	endsMoreProxies *bool
}

// A sequel is what must follow a change's write.
type sequel struct {
	Sizes election.Sizes `json:"sizes"`
	Seat  *seat          `json:"seat,omitempty"`
	// EndsProxies says that all which were given before the write are to end.
	EndsProxies bool `json:"ends_proxies,omitempty"`
}

func (r *StandingRoll) change(ctx context.Context, e edit) error {
	return election.Replanning(func() error { return r.tryChange(ctx, e) })
}

func (r *StandingRoll) tryChange(ctx context.Context, e edit) error {
	return r.following(ctx, func(roll *organising.VoterRoll) error {
		open, closed, err := r.pollsToPlanBy(ctx, e)
		if err != nil {
			return err
		}
		change, err := e.plan(roll, open)
		if err != nil {
			return err
		}
		next := r.sequelOf(e, roll, roll.After(change), open)
		next.EndsProxies = e.endsMoreProxies != nil && *e.endsMoreProxies
		if change == nil {
			r.book.owe(next.Sizes)
			return r.book.payOwed(ctx)
		}
		if len(change.Generations) > 0 {
			if err := election.AwaitSeals(ctx, r.network.client(), closed, open.ids()); err != nil {
				return err
			}
		}
		change.Roll, change.Follows = roll.Id, roll.Revision
		signed, err := r.network.organiser.SignChange(ctx, r.payer, r.registrar, change)
		if err == nil {
			signed, err = next.attachedTo(signed)
		}
		if err == nil {
			_, err = r.network.settleChange(ctx, signed, true)
		}
		return err
	})
}

// pollsToPlanBy first waits for the seal of any weighted poll that has closed, if there is a new list. Until
// then weight can still vote in it, and it may even be open, since this computer's clock may be fast.
func (r *StandingRoll) pollsToPlanBy(ctx context.Context, e edit) (open openPolls, closed []uint64, _ error) {
	for awaited := map[uint64]bool{}; ; {
		unsealed, err := r.unsealedPolls(ctx)
		open, closed = unsealed.byClose()
		at := slices.IndexFunc(unsealed, func(job *api.Job) bool {
			return slices.Contains(closed, job.Id) && !job.Spec().GetUnweighted() && !awaited[job.Id]
		})
		if err != nil || e.list == nil || at < 0 {
			return open, closed, err
		}
		awaited[unsealed[at].Id] = true
		if err := election.AwaitSeals(ctx, r.network.client(), []uint64{unsealed[at].Id}, open.ids()); err != nil {
			return nil, nil, err
		}
	}
}

// attachedTo uses the field that a saved request has for its details.
func (s sequel) attachedTo(write []byte) (_ []byte, err error) {
	signed := new(api.SignedWrite)
	if err := proto.Unmarshal(write, signed); err != nil {
		return nil, err
	}
	if signed.SavedAttachment, err = json.Marshal(s); err != nil {
		return nil, err
	}
	return proto.Marshal(signed)
}

// detachSequel also takes a write of version 4.0, which has none.
func detachSequel(saved []byte) (write []byte, s sequel, err error) {
	signed := new(api.SignedWrite)
	if err = proto.Unmarshal(saved, signed); err == nil && len(signed.SavedAttachment) > 0 {
		err = json.Unmarshal(signed.SavedAttachment, &s)
	}
	if err != nil {
		return nil, s, api.Refuse(api.Reason_REASON_MALFORMED, "this saved change of a roll is damaged")
	}
	signed.SavedAttachment = nil
	write, err = proto.Marshal(signed)
	return write, s, err
}

// settleChange is [Network.Settle] for a change of a roll. A first try has the book's turn, and goes on to end any more proxies by itself.
func (n *Network) settleChange(ctx context.Context, saved []byte, isFirstTry bool) (uint64, error) {
	write, next, err := detachSequel(saved)
	if err != nil {
		return 0, err
	}
	w, _, err := n.client().ReadWrite(write)
	if err != nil {
		return 0, err
	}
	change := w.GetChangeRoll()
	book := n.rolls.of(change.Roll, change.Registrar)
	id, err := n.client().Settle(ctx, write)
	if unsettled, ok := errors.AsType[*UnsettledError](err); ok {
		unsettled.Write = saved
	}
	if book.note(pending{change, next}, err); err != nil {
		return id, err
	}
	if err = book.payOwed(ctx); err == nil && next.EndsProxies && !isFirstTry {
		book.owedProxies.Store(change.Follows)
		err = book.endOwedProxies(ctx)
	}
	if err != nil {
		return id, unfinishedError{&UnsettledError{Write: saved, Expires: time.UnixMilli(w.ExpiresMs)}, err}
	}
	return id, nil
}

// An unfinishedError is an [UnsettledError] of a change that is known to be made.
type unfinishedError struct {
	unsettled *UnsettledError
	cause     error
}

func (e unfinishedError) Error() string {
	return fmt.Sprintf("the change was made, and Settle will finish it: %v", e.cause)
}

func (e unfinishedError) Unwrap() error { return e.unsettled }

// openPolls are some of a roll's, as two gateways list them. Nothing proves a list, so a poll is there once for each account of it.
type openPolls []*api.Job

func (all openPolls) byClose() (open openPolls, closed []uint64) {
	for _, job := range all {
		if time.Now().UnixMilli() < job.ClosesMs() {
			open = append(open, job)
		} else {
			closed = append(closed, job.Id)
		}
	}
	return open, closed
}

func (all openPolls) ids() (ids []uint64) {
	for _, job := range all {
		ids = append(ids, job.Id)
	}
	return ids
}

func (all openPolls) contests() openPolls {
	return slices.DeleteFunc(slices.Clone(all), func(job *api.Job) bool { return job.Spec().GetElectorate() == nil })
}

// unsealedPolls asks two gateways, since one could leave a poll out. It drops what was admitted once there is none, and so needs the book's turn.
func (r *StandingRoll) unsealedPolls(ctx context.Context) (openPolls, error) {
	listed, err := inner.Ask(ctx, r.network.client(), inner.OfTwo(r.unsealedAt, func(a, b openPolls) openPolls {
		return slices.Concat(a, slices.DeleteFunc(slices.Clone(b), func(job *api.Job) bool {
			return slices.ContainsFunc(a, func(other *api.Job) bool { return other.Id == job.Id && isSameAccount(job, other) })
		}))
	}))
	if err == nil && len(listed) == 0 {
		r.book.admitted.Store(nil)
	}
	return listed, err
}

func isSameAccount(a, b *api.Job) bool {
	return a.Stage == b.Stage && a.ClosesMs() == b.ClosesMs() && proto.Equal(a.Spec(), b.Spec()) && proto.Equal(a.ElectorateLeft(), b.ElectorateLeft())
}

func (r *StandingRoll) unsealedAt(ctx context.Context, g *inner.Gateway) (unsealed openPolls, _ error) {
	for request := (&api.ListJobsRequest{Requester: keyfile.Public(r.payer), OpenOnly: true}); ; {
		page, err := inner.PageFrom(ctx, g, request)
		if err != nil {
			return nil, err
		}
		for _, job := range page.GetJobs() {
			if job.Spec().GetRoll() == r.book.known().Id && job.GetStage() <= api.Stage_STAGE_VOTING {
				unsealed = append(unsealed, job)
			}
		}
		if request.Before = page.GetNext(); request.Before == 0 {
			return unsealed, nil
		}
	}
}
