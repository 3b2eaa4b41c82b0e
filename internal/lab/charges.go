package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// leavesPerPage is the most that a replica gives.
const leavesPerPage = 1000

// A chargeReader has added up the charges in the log's first leaves.
type chargeReader struct {
	leaves, eachKeeper uint64
	byKey, times       map[string]uint64
	// charter is the last, if any. forgone has, by name, how much of eachKeeper came after a founder had left.
	charter *api.Charter
	forgone map[string]uint64
	// others is read on the same way through the log.
	others history.Leaves
}

// A stretch is what was found in some consecutive leaves.
type stretch struct {
	leaves uint64
	// events are those with a charge or a charter, and those that [history.Leaves] takes.
	events []*api.Event
}

// readCharges goes on to the end of the log, and returns the named accounts that it finds
// charged or paid. A log may have millions of leaves, so it reads ever more pages at once.
func (p *player) readCharges(ctx context.Context) ([]string, error) {
	r, changed := &p.charges, map[string]bool{}
	if r.byKey == nil {
		r.byKey, r.times, r.forgone = map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	}
	for pages := 1; ; pages = min(2*pages, 4*callsAtOnce) {
		stretches, err := p.readStretches(ctx, r.leaves, pages)
		if err != nil {
			return nil, err
		}
		for _, s := range stretches {
			r.leaves += s.leaves
			for _, event := range s.events {
				if history.IsOfLeaves(event) {
					r.others.Add(event, p.log.Clock)
					continue
				}
				charge := event.Charge
				if charge == nil {
					r.charter = event.GetEra().Charter
					continue
				}
				r.eachKeeper += charge.EachKeeper
				if charge.EachKeeper > 0 {
					for _, keeper := range p.paidKeepers() {
						changed[string(keeper)] = true
						isTheirs := func(seat *api.Charter_Seat) bool { return string(seat.Keeper) == string(keeper) }
						if r.charter != nil && !slices.ContainsFunc(r.charter.Seats, isTheirs) {
							r.forgone[p.names[string(keeper)]] += charge.EachKeeper
						}
					}
				}
				if key := string(charge.Account); p.names[key] != "" {
					r.byKey[key] += charge.Amount
					r.times[key]++
					changed[key] = true
				}
			}
			if s.leaves < leavesPerPage {
				return slices.Collect(maps.Keys(changed)), nil
			}
		}
	}
}

func (p *player) readStretches(ctx context.Context, from uint64, pages int) ([]stretch, error) {
	stretches := make([]stretch, pages)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for i := range stretches {
		group.Go(func() (err error) {
			stretches[i], err = p.readStretch(ctx, from+uint64(i)*leavesPerPage, i)
			return err
		})
	}
	return stretches, group.Wait()
}

// readStretch reads leavesPerPage leaves, or to the end of the log. A page of large ones is cut short.
func (p *player) readStretch(ctx context.Context, from uint64, turn int) (s stretch, err error) {
	for s.leaves < leavesPerPage {
		request := &api.GetLeavesRequest{From: from + s.leaves, Limit: uint32(leavesPerPage - s.leaves)}
		response, err := askForPage(ctx, turn, p.direct.Present().GetLeaves, request)
		if len(response.GetProof().GetLeaves()) == 0 {
			return s, err
		}
		for _, leaf := range response.Proof.Leaves {
			// Dropped bundles leave gaps, so a page may reach into the next stretch.
			if s.leaves = min(leaf.Index-from+1, leavesPerPage); leaf.Index >= from+leavesPerPage {
				break
			}
			event := new(api.Event)
			if err := proto.Unmarshal(leaf.Data, event); err != nil {
				return s, err
			}
			if err := checkCharge(event, p.network.Genesis.Settings); err != nil {
				return s, fmt.Errorf("leaf %d %w", leaf.Index, err)
			}
			if event.Charge != nil || event.GetEra() != nil || history.IsOfLeaves(event) {
				s.events = append(s.events, event)
			}
		}
	}
	return s, nil
}

// checkCharge judges what one leaf shows by itself. A run makes its one roll under the founding settings.
func checkCharge(event *api.Event, founding genesis.Settings) error {
	charge, forRoll := event.Charge, max(founding.DrawCharge, founding.WriteCharge)
	switch {
	case event.GetRollMade() != nil:
		if charge.GetAmount() != forRoll || charge.GetEachKeeper() != 0 {
			return fmt.Errorf("charges %d for a roll, with %d for each keeper, and should burn %d", charge.GetAmount(), charge.GetEachKeeper(), forRoll)
		}
	case charge != nil && !chargeable(event):
		return errors.New("has a charge, for something that must be free")
	}
	return nil
}

func chargeable(event *api.Event) bool {
	w, _ := records.ActionOf(cmp.Or(event.Signed...))
	return event.GetRequested() != nil || w.GetTransfer() != nil || w.GetRegister() != nil || w.GetRotate() != nil || w.GetEntrust() != nil
}
