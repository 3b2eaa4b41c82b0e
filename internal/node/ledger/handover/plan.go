package handover

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/founding"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Wish is what a handover should change.
type Wish struct {
	// Newcomers are by the number of their seat, from 1. One of the present roster's replaces its keeper.
	Newcomers map[int]Newcomer
	// Moved has, by number, the present address of any replica that stays and has moved.
	Moved map[int]string
	// Signers is the new Q. By default it stays, or if the roster grows is more than two thirds.
	Signers int
}

// A Newcomer makes its replica's keys in the ceremony, but those of its other boxes before.
type Newcomer struct {
	Address string
	// Boxes has one for each shard that runs apart, in order.
	Boxes []genesis.Box
}

// Plan drafts the charter that follows a chain's present era and the settings in force.
func Plan(chain *era.Chain, inForce evidence.Settings, wish Wish, now time.Time) (Paper, error) {
	present := chain.Present().Network
	next := *present
	next.BeaconKey, next.Replicas, next.Settings = nil, slices.Clone(present.Replicas), inForce.Settings
	next.Shards = slices.Clone(next.Shards)
	for number, address := range wish.Moved {
		if number < 1 || number > len(next.Replicas) {
			return Paper{}, fmt.Errorf("there is no replica %d to have moved", number)
		}
		next.Replicas[number-1].Address = address
	}
	for _, number := range slices.Sorted(maps.Keys(wish.Newcomers)) {
		if err := seat(&next, number, wish.Newcomers[number]); err != nil {
			return Paper{}, err
		}
	}
	for i := range next.Replicas {
		next.Replicas[i].BeaconKey = nil
	}
	if wish.Signers != 0 {
		next.Signers = wish.Signers
	} else if len(next.Replicas) > len(present.Replicas) {
		next.Signers = genesis.TwoThirds(len(next.Replicas))
	}
	if err := era.CheckHandover(present, inForce.Settings, &next); err != nil {
		return Paper{}, err
	}
	timeMs := max(now.UnixMilli(), chain.Present().TimeMs()+1)
	plan := NewPaper(present.Handover(timeMs, next.Roster(), next.Settings, inForce.Number), chain.Records())
	_, err := plan.Ceremony(present)
	return plan, err
}

func seat(next *genesis.Genesis, number int, newcomer Newcomer) error {
	if number < 1 || number > len(next.Replicas)+1 {
		return fmt.Errorf("there is no seat %d; the next new one is %d", number, len(next.Replicas)+1)
	}
	boxes := newcomer.Boxes
	if apart := slices.DeleteFunc(slices.Clone(next.Shards), genesis.Shard.Inner); len(boxes) != len(apart) {
		return fmt.Errorf("newcomer %d needs a box in each of the %d shards that run apart, and has %d", number, len(apart), len(boxes))
	}
	next.Replicas = with(next.Replicas, number, genesis.Replica{Address: newcomer.Address})
	for i, shard := range next.Shards {
		if !shard.Inner() {
			next.Shards[i].Boxes, boxes = with(shard.Boxes, number, boxes[0]), boxes[1:]
		}
	}
	return nil
}

// with returns a copy of a list, with an item in place of that of some number, or at the end.
func with[T any](list []T, number int, item T) []T {
	return slices.Concat(list[:number-1], []T{item}, list[min(number, len(list)):])
}

// Ceremony returns a plan as that of a founding, which is held only for the keys that it makes.
func (p Paper) Ceremony(g *genesis.Genesis) (_ *genesis.Genesis, err error) {
	if _, err := p.Present(g); err != nil {
		return nil, err
	}
	draft, plan := p.Era.Charter, *g.Origin()
	plan.Name, plan.Edition = fmt.Sprintf("%x", p.ID()), genesis.BoxEdition // so each card covers the whole draft
	plan.Signers, plan.BeaconKey, plan.Replicas = int(draft.Signers), nil, nil
	for _, seat := range draft.Seats {
		plan.Replicas = append(plan.Replicas, genesis.Replica{Key: seat.GetKey(), Keeper: seat.GetKeeper(), Address: seat.GetAddress()})
	}
	if plan.Settings, err = genesis.ParseSettings(draft.Settings); err != nil {
		return nil, err
	}
	return &plan, founding.CheckPlan(&plan)
}

// Complete gives a plan the keys that its ceremony has made.
func (p Paper) Complete(g *genesis.Genesis, made genesis.Roster) (Change, error) {
	plan, err := p.Ceremony(g)
	if err != nil {
		return Change{}, err
	}
	for i, planned := range plan.Replicas {
		if len(planned.Key) == ed25519.PublicKeySize && !bytes.Equal(planned.Key, made.Replicas[i].Key) {
			return Change{}, fmt.Errorf("replica %d is to stay, but its card has another key", i+1)
		}
	}
	draft := p.Era.Charter
	return NewPaper(g.Handover(draft.TimeMs, made, plan.Settings, draft.SettingsNumber-1), p.Records).Open(g)
}
