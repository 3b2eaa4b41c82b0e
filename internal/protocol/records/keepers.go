package records

import (
	"bytes"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// Keepers lists who has been entrusted with a final job's ballots, at most one
// for each seat. It is empty until a member leaves. The methods never change a list.
type Keepers []*api.Keeper

// At returns a seat's keeper, or nil.
func (k Keepers) At(seat int) *api.Keeper {
	i := slices.IndexFunc(k, func(keeper *api.Keeper) bool { return int(keeper.GetSeat()) == seat })
	if i < 0 {
		return nil
	}
	return k[i]
}

// Holder returns the operator that answers for a seat's pieces: its keeper, or else its member.
func (k Keepers) Holder(job *api.Job, seat int) []byte {
	if keeper := k.At(seat); keeper != nil {
		return keeper.GetOperator()
	}
	return job.Drawn.Committee[seat-1].GetOperator()
}

// SeatOf returns the seat that an operator holds, or 0.
func (k Keepers) SeatOf(job *api.Job, operator []byte) int {
	for i := range job.GetDrawn().GetCommittee() {
		if bytes.Equal(k.Holder(job, i+1), operator) {
			return i + 1
		}
	}
	return 0
}

// SeatToGive returns the one seat that an operator may give to an outsider, or 0.
// A seat stays its giver's to give until the keeper has all the pieces. So a
// dishonest member can spoil only its own seat, and a dead heir can be replaced.
func (k Keepers) SeatToGive(job *api.Job, operator []byte) int {
	for i := range job.GetDrawn().GetCommittee() {
		owner := k.Holder(job, i+1)
		if keeper := k.At(i + 1); len(keeper.GetFrom()) > 0 && !keeper.GetWhole() {
			owner = keeper.From
		}
		if bytes.Equal(owner, operator) {
			return i + 1
		}
	}
	return 0
}

// After returns the list as a leaf of the log leaves it, or the reason why that leaf changes nothing.
func (k Keepers) After(job *api.Job, custody *api.Custody) (Keepers, error) {
	if job.GetFinal().GetTurnout().GetBatches() == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "job %d has not ended, or has no ballots", job.GetId())
	}
	seat := k.SeatOf(job, custody.Keeper)
	if len(custody.From) == 0 {
		return k.confirm(k.At(seat))
	}
	given := k.SeatToGive(job, custody.From)
	switch {
	case given == 0:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the signer has no seat of job %d to hand over", job.Id)
	case seat == 0:
		return k.with(&api.Keeper{Seat: uint32(given), Operator: custody.Keeper, From: custody.From}), nil
	case k.At(seat) != nil:
		return nil, api.Refuse(api.Reason_REASON_DUPLICATE, "that operator is a keeper of job %d already", job.Id)
	}
	return k.with(&api.Keeper{Seat: uint32(seat), Operator: custody.Keeper}), nil
}

// AfterLeaving returns the list once an operator has left the network. If it was whole, the
// seat stays its own, but should it rejoin it must say anew that it has every piece.
func (k Keepers) AfterLeaving(operator []byte) Keepers {
	for _, keeper := range k {
		if keeper.Whole && bytes.Equal(keeper.Operator, operator) {
			return k.with(&api.Keeper{Seat: keeper.Seat, Operator: keeper.Operator})
		}
	}
	return k
}

func (k Keepers) confirm(keeper *api.Keeper) (Keepers, error) {
	switch {
	case keeper == nil:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not a keeper of this job")
	case keeper.Whole:
		return nil, api.Refuse(api.Reason_REASON_DUPLICATE, "the signer has said so already")
	}
	return k.with(&api.Keeper{Seat: keeper.Seat, Operator: keeper.Operator, From: keeper.From, Whole: true}), nil
}

func (k Keepers) with(keeper *api.Keeper) Keepers {
	others := slices.DeleteFunc(slices.Clone(k), func(other *api.Keeper) bool { return other.Seat == keeper.Seat })
	return append(others, keeper)
}
