package rules_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (c *commands) amend(number uint64, settings genesis.Settings) *rulespb.Command {
	amendment := &api.Amendment{Number: number, Settings: settings.Text()}
	return c.write(keyOf("anybody"), &api.Write{Action: &api.Write_Amend{Amend: amendment}})
}

// changedSettings takes arguments that are named as in the genesis file.
func (s *scenario) changedSettings() genesis.Settings {
	settings := s.state.Settings()
	for _, arg := range s.directive.CmdArgs {
		if strings.Contains(settings.Text(), `"`+arg.Key+`"`) {
			err := json.Unmarshal(fmt.Appendf(nil, "{%q: %s}", arg.Key, arg.Vals[0]), &settings)
			s.require(err == nil, "%s: %v", s.directive.Pos, err)
		}
	}
	return settings
}

func networkGateways(names ...string) (gateways []genesis.Gateway) {
	for _, name := range names {
		gateways = append(gateways, genesis.Gateway{Key: keyOf(name), URL: "https://" + name, Address: name + ":1"})
	}
	return gateways
}

func TestAPollKeepsTheGatewaysThatItBeganWith(t *testing.T) {
	g := newGenesis(bfv.Toy, 0)
	g.Gateways = networkGateways("old")
	w := newWorld(t, g)
	w.must(w.request("alice", w.spec()))
	settings := g.Settings
	settings.Gateways = networkGateways("new")
	w.must(w.amend(1, settings))
	w.must(w.request("alice", w.spec()))
	for id, want := range map[uint64]string{1: "old", 2: "new"} {
		if got := w.state.Job(id).Requested.Gateways; len(got) != 1 || nameOf(got[0].Key) != want {
			t.Errorf("job %d has the gateways %v", id, got)
		}
	}
}

// A requester asks for the cheapest long polls until its money is gone.
func TestFillingTheNetworkIsUnaffordable(t *testing.T) {
	g := newGenesis(bfv.Standard, 0)
	g.Settings, g.Accounts[0].Balance = genesis.Recommended(), 100_000_000
	g.Gateways = networkGateways("gw")
	c := &commands{profile: bfv.Standard, now: epoch}
	state := newDisk(t).restore(g)
	for revision := uint64(1); ; revision++ {
		spec := c.spec()
		spec.Committee, spec.Threshold, spec.ClosesMs = 11, 6, epoch.Add(records.MaxDuration).UnixMilli()
		quote, _ := state.Quote(spec, epoch)
		spec.Fee = quote.LeastFee
		if err := state.Apply(rules.Entry{Revision: revision, Time: epoch, Command: c.request("alice", spec)}).Err; err != nil {
			stats := state.Stats()
			t.Logf("%d polls burnt %d, and the next would burn %d: %v", stats.OpenJobs, stats.Burnt, quote.Charge, err)
			if api.ReasonOf(err) != api.Reason_REASON_INSUFFICIENT_FUNDS || stats.OpenJobs > rules.MaxOpenJobs/2 {
				t.Error("the money should run out with most of the network free")
			}
			return
		}
	}
}

func TestAPollWithNoGatewayGetsNoQuote(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 0))
	spec := w.spec()
	_, err := w.state.Quote(spec, w.now)
	w.require(api.ReasonOf(err) == api.Reason_REASON_INVALID_JOB, "got %v", err)
	spec.Gateways = records.Gateways(networkGateways("own"), nil)
	_, err = w.state.Quote(spec, w.now)
	w.require(err == nil, "with one of its own: %v", err)
}

func TestBookedRoomRaisesTheChargeUntilItIsFree(t *testing.T) {
	g := newGenesis(bfv.Toy, 0)
	g.Gateways, g.DrawCharge, g.DoublingLedgerGiB = networkGateways("gw"), 10, 1
	w := newWorld(t, g)
	charge := func() uint64 {
		quote, err := w.state.Quote(w.spec(), w.now)
		w.require(err == nil, "%v", err)
		return quote.Charge
	}
	for range 2 {
		vast := w.spec()
		vast.MaxVoters, vast.MaxWeight = records.MaxVoters, records.MaxVoters
		w.must(w.cancel("alice", w.must(w.request("alice", vast)).Job))
	}
	w.require(charge() == 20, "with over a GiB booked the charge is %d", charge())
	w.now = w.now.Add(g.Retention() + 24*time.Hour)
	w.require(charge() == 10, "after the retention the charge is %d", charge())
}

func TestOnlyAnEditionThatHasBegunStopsAnOlderBuild(t *testing.T) {
	disk, g := newDisk(t), newGenesis(bfv.Toy, 0)
	c, state := &commands{profile: bfv.Toy, now: epoch}, disk.restore(g)
	begin := func(number uint32) error {
		command := &rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: number}}}
		return state.Apply(rules.Entry{Time: epoch, Command: command}).Err
	}
	if begin(rules.LatestEdition+2) == nil || state.Halted() != nil {
		t.Fatal("an edition was skipped")
	}
	for number := uint32(1); number <= rules.LatestEdition+1; number++ {
		if state.Halted() != nil || begin(number) != nil {
			t.Fatalf("edition %d did not begin", number)
		}
	}
	result := state.Apply(rules.Entry{Time: epoch, Command: c.transfer("alice", "bob", 1)})
	if _, halted := errors.AsType[*rules.EditionError](result.Err); !halted || state.Balance(keyOf("bob")) != 50 {
		t.Errorf("the old rules went on: %v", result.Err)
	}
	disk.store(state.TakeChanges())
	if _, err := rules.Restore(g, disk.saved()); err == nil {
		t.Error("the old rules took up the state of a later edition")
	}
}

func TestOpeningAccountsGrowsDearer(t *testing.T) {
	const step = 1 << 18
	g := newGenesis(bfv.Toy, 0)
	g.WriteCharge, g.Accounts = 1, []genesis.Account{{Key: keyOf("alice"), Balance: 10 * step}}
	c, state := &commands{profile: bfv.Toy, now: epoch}, newDisk(t).restore(g)
	charge := func(to string) uint64 {
		c.now = c.now.Add(time.Millisecond) // so that answers expire
		defer state.TakeChanges()
		return state.Apply(rules.Entry{Time: c.now, Command: c.transfer("alice", to, 1)}).Events[0].Charge.Amount
	}
	opened := 0
	for ; opened < 2*step && charge(fmt.Sprint("sybil", opened)) == 1; opened++ {
	}
	if known := charge("sybil0"); opened != step-1 || known != 1 {
		t.Errorf("the charge rose after %d accounts, and a transfer to one of them then cost %d", opened, known)
	}
}

// Another write may carry the same amendment, and the first is then answered as done.
func TestAnExpiredAmendmentIsNotRefusedForGoodWhileItCanBeMade(t *testing.T) {
	w := newWorld(t, newGenesis(bfv.Toy, 0))
	amend := w.amend(1, w.state.Settings())
	w.now = w.now.Add(time.Hour)
	err := w.submit(amend, 0).Err
	_, unlessLogged := errors.AsType[*rules.UnlessLoggedError](err)
	w.require(api.ReasonOf(err) == api.Reason_REASON_EXPIRED && !unlessLogged && !rules.Lasts(err), "it got %#v", err)
}

func TestOnlyTheThirdEditionTakesAGatewayWithNoAddress(t *testing.T) {
	for _, isThird := range []bool{false, true} {
		g := newGenesis(bfv.Toy, 0)
		if g.Gateways = networkGateways("old"); isThird {
			g.Edition = rules.ThirdEdition
		}
		w := newWorld(t, g)
		settings, spec := g.Settings, w.spec()
		settings.Gateways = []genesis.Gateway{{Key: keyOf("new"), URL: "https://new"}}
		if w.submit(w.amend(1, settings), 0); (w.state.Amended() != nil) != isThird {
			t.Errorf("edition %d has the amendment %v", g.Edition, w.state.Amended())
		}
		if spec.Gateways = []*api.Gateway{{Key: keyOf("own"), Url: "https://own"}}; isThird {
			spec.Version = records.Version
		}
		if _, err := records.ParamsOf(bfv.Toy, 1, spec); (err == nil) != isThird {
			t.Errorf("a request of version %d gets %v", spec.Version, err)
		}
	}
}
