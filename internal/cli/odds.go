package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/plan"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
)

type oddsView struct {
	Committee uint32    `json:"committee"`
	Threshold uint32    `json:"threshold"`
	Odds      []oddsRow `json:"odds"`
}

type oddsRow struct {
	Share          float64 `json:"share_of_stake"`
	Captured       float64 `json:"captured"`
	LacksThreshold float64 `json:"lacks_threshold"`
}

func oddsCommand() *cobra.Command {
	var v oddsView
	var percents []float64
	cmd := &cobra.Command{
		Use:   "odds",
		Short: "Work out how safe a committee of some size is",
		Long: `Work out, for one poll, the chance that a faction with some share of all stake
gets enough seats to open every ballot, and the chance that it gets enough to
make the poll fail by staying silent. Operators that are down are such a faction.
The figures hold while no one operator has much of the stake.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().Uint32Var(&v.Committee, "committee", plan.DefaultCommittee, "how many members")
	cmd.Flags().Uint32Var(&v.Threshold, "threshold", 0, thresholdHelp)
	cmd.Flags().Float64SliceVar(&percents, "percent", []float64{1, 5, 10, 20, 33}, "the faction's `percentages` of all stake")
	cmd.Flags().Lookup("percent").DefValue = "1,5,10,20,33"
	return userCommand(cmd, func(_ context.Context, s *session, _ []string) error {
		v.Threshold = cmp.Or(v.Threshold, plan.Majority(v.Committee))
		for _, percent := range percents {
			odds, err := sortition.OddsOf(int(v.Committee), int(v.Threshold), percent/100)
			if err != nil {
				return usageError{err}
			}
			v.Odds = append(v.Odds, oddsRow{percent / 100, odds.Captured, odds.LacksThreshold})
		}
		return s.print(v)
	})
}

func (v oddsView) writeText(w io.Writer) {
	fmt.Fprintf(w, "A committee of %d with a threshold of %d\n\n", v.Committee, v.Threshold)
	table(w, func(w io.Writer) {
		fmt.Fprintln(w, "FACTION'S STAKE\tCAN OPEN BALLOTS\tCAN FAIL THE POLL")
		for _, row := range v.Odds {
			fmt.Fprintf(w, "%.4g%%\t%s\t%s\n", 100*row.Share, chance(row.Captured), chance(row.LacksThreshold))
		}
	})
}

func chance(p float64) string {
	switch {
	case p == 0:
		return "never"
	case p >= 0.1:
		return fmt.Sprintf("%.0f%%", 100*p)
	case p >= 1e-6:
		return fmt.Sprintf("1 in %.0f", 1/p)
	}
	return fmt.Sprintf("1 in %.1e", 1/p)
}
