package rules_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

var marketDays = flag.Int("days", 40, "how many days of the brief's load to sell; five years are 1826")

const (
	day       = 24 * time.Hour
	fiveYears = 1826
	supply    = 1_000_000_000 // as in the runbook
)

// A market is a network of seven keepers and 2,000 operators, on the default prices and capacity.
// Its polls are never drawn: they pay their charges and book their room all the same, and their fees come back.
type market struct {
	commands
	state *rules.State
}

func newMarket(t *testing.T) *market {
	const operators = 2000
	g, roster := newGenesis(bfv.Standard, operators), eratest.Roster(0, 5, 0, 1, 2, 3, 4, 5, 6)
	g.Edition, g.Settings, g.Signers, g.Replicas = rules.ThirdEdition, genesis.Recommended(), roster.Signers, roster.Replicas
	g.Gateways, g.Capacity, g.MinStake, g.Accounts[0].Balance = networkGateways("a", "b"), 60_000, 1, supply
	m := &market{commands: commands{profile: bfv.Standard, now: epoch}, state: newDisk(t).restore(g)}
	for i := range operators {
		if err := m.apply(m.register(fmt.Sprint("op", i+1), 50, 1)); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

func (m *market) apply(command *rulespb.Command) error {
	defer m.state.TakeChanges()
	return m.state.Apply(rules.Entry{Time: m.now, Command: command}).Err
}

// buy requests a poll at 11 of 21, and returns its charge.
func (m *market) buy(voters uint32, lasts time.Duration) (uint64, error) {
	spec := m.specV3()
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = 21, 11, voters, uint64(voters)
	spec.ClosesMs, spec.DecryptWindowMs = m.now.Add(lasts).UnixMilli(), (10 * time.Minute).Milliseconds()
	quote, err := m.state.Quote(spec, m.now)
	if spec.Fee = quote.LeastFee; err == nil {
		err = m.apply(m.request("alice", spec))
	}
	return quote.Charge, err
}

func TestTheDefaultPricesSellTheBriefsLoadForFiveYears(t *testing.T) {
	m := newMarket(t)
	first, _ := newMarket(t).buy(50_000, day)
	for today := range *marketDays {
		for range 300 {
			if charge, err := m.buy(50_000, day); err != nil || charge != first {
				t.Fatalf("on day %d a poll is charged %d, and on the first %d: %v", today+1, charge, first, err)
			}
		}
		m.now = m.now.Add(day)
		_ = m.apply(nil) // a tick cannot be refused
	}
	burnt := m.state.Stats().Burnt
	t.Logf("each poll was charged %d, and %d days burnt %d", first, *marketDays, burnt)
	if burnt*fiveYears/uint64(*marketDays) > supply/2 {
		t.Error("five years would burn over half of the money")
	}
}

func TestAFloodGetsDear(t *testing.T) {
	for name, flood := range map[string]struct {
		voters uint32
		most   int
	}{"of small polls": {10, 5000}, "of vast polls": {10_000_000, 300}} {
		m := newMarket(t)
		first, err := m.buy(flood.voters, records.MaxDuration)
		last, polls := first, 1
		for ; err == nil && m.state.Stats().Burnt < supply/10; polls++ {
			last, err = m.buy(flood.voters, records.MaxDuration-time.Duration(polls)*6*time.Minute)
		}
		t.Logf("%s: a tenth of the money buys %d, and takes the charge from %d to %d", name, polls, first, last)
		if err != nil || polls > flood.most || last <= first {
			t.Errorf("a flood %s stays cheap, or ends with %v", name, err)
		}
	}
}
