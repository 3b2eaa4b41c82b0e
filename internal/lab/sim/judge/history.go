package judge

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Begin returns the start of a history, but for its nodes. It gives the keepers their names.
func Begin(g *genesis.Genesis, clock history.Clock, played *workload.Workload, names history.Names) history.Run {
	run := history.Run{
		Part: "simulation", Start: clock.Start, Workload: played, Edition: int(g.Edition), DrawCharge: g.DrawCharge,
		DrawWindow: float64(g.DrawWindowMs) / 1000, AwayAfter: float64(g.AwayAfterMs) / 1000, Retention: g.Retention().Seconds(),
	}
	for i, replica := range g.Replicas {
		names[string(replica.Keeper)] = fmt.Sprint("keeper-", i+1)
		run.Keepers = append(run.Keepers, names.Of(replica.Keeper))
	}
	return run
}

// Balances returns those of all named accounts, and what a log has charged them.
func Balances(log []Leaf, names history.Names, balance func(account []byte) uint64, final bool) history.Balances {
	b := history.Balances{Final: final, Accounts: map[string]uint64{}, Charged: map[string]uint64{}, TimesCharged: map[string]uint64{}}
	for key, name := range names {
		b.Accounts[name] = balance([]byte(key))
	}
	for _, l := range log {
		if charge := l.GetCharge(); charge != nil {
			b.Charged[names.Of(charge.Account)] += charge.Amount
			b.TimesCharged[names.Of(charge.Account)]++
			b.EachKeeper += charge.EachKeeper
		}
	}
	return b
}

// String describes the leaf for a trace.
func (l Leaf) String() string {
	switch kind := l.Kind.(type) {
	case *api.Event_Bundled:
		return fmt.Sprint("rows ", VotersOf(l.Rows))
	case *api.Event_RollChanged:
		return fmt.Sprint("a new pass for ", kind.RollChanged.Generations[0].Serial)
	case *api.Event_Sealed:
		text := fmt.Sprint("sealed, cut short: ", kind.Sealed.CutShort)
		for _, t := range kind.Sealed.Troubles {
			text += fmt.Sprintf("; %s awaited %d, gave up %d, absent: %v", t.Url, t.Awaited, t.GivenUp, t.Absent)
		}
		return text
	case *api.Event_Final:
		if kind.Final.Failure != api.Failure_FAILURE_UNSPECIFIED {
			return "failed: " + kind.Final.Failure.Name()
		}
		return fmt.Sprint("complete: ", kind.Final.Counts)
	}
	message := l.ProtoReflect()
	return string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
}

// VotersOf names each row for a trace, by its job, voter number and turn.
func VotersOf(rows []*api.Row) (names []string) {
	for _, row := range rows {
		names = append(names, fmt.Sprintf("%d.%d/%d", row.Job, row.Serial, row.Turn))
	}
	return names
}
