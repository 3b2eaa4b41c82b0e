package pollcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/sortition"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

type oddsView struct {
	Committee uint32    `json:"committee"`
	Threshold uint32    `json:"threshold"`
	Charge    uint64    `json:"charge"`
	Odds      []oddsRow `json:"odds"`
}

type oddsRow struct {
	Share          float64 `json:"share_of_stake"`
	Captured       float64 `json:"captured"`
	LacksThreshold float64 `json:"lacks_threshold"`
	// Price is what the faction burns, on average, until it draws a committee that it has captured.
	Price float64 `json:"price,omitempty"`
}

func OddsCommand() *cobra.Command {
	var v oddsView
	var percents []float64
	cmd := &cobra.Command{
		Use:   "odds",
		Short: "Work out how safe a committee of some size is",
		Long: `Work out, for one poll, the chance that a faction with some share of all stake
gets enough seats to open every ballot, and the chance that it gets enough to
make the poll fail by staying silent. Operators that are down are such a faction.
The figures hold while no one operator has much of the stake.

Such a faction can also ask for polls and cancel them until it gets the seats. Each
try burns a charge: at least the network's draw charge, which is the default here.
"poll create --quote" gives the whole charge for some poll.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().Uint32Var(&v.Committee, "committee", organising.SmallCommittee, "how many members")
	cmd.Flags().Uint32Var(&v.Threshold, "threshold", 0, thresholdHelp)
	cmd.Flags().Float64SliceVar(&percents, "percent", []float64{1, 5, 10, 20, 33}, "the faction's `percentages` of all stake")
	cmd.Flags().Lookup("percent").DefValue = "1,5,10,20,33"
	cmd.Flags().Uint64Var(&v.Charge, "charge", 0, "what one request burns")
	return command.User(cmd, func(ctx context.Context, s *command.Session, _ []string) (err error) {
		if !cmd.Flags().Changed("charge") {
			if v.Charge, err = drawCharge(ctx, s); err != nil {
				return err
			}
		}
		v.Threshold = cmp.Or(v.Threshold, organising.Majority(v.Committee))
		for _, percent := range percents {
			odds, err := sortition.OddsOf(int(v.Committee), int(v.Threshold), percent/100)
			if err != nil {
				return command.UsageError{Err: err}
			}
			row := oddsRow{Share: percent / 100, Captured: odds.Captured, LacksThreshold: odds.LacksThreshold}
			if odds.Captured > 0 {
				row.Price = min(float64(v.Charge)/odds.Captured, math.MaxFloat64)
			}
			v.Odds = append(v.Odds, row)
		}
		return s.Print(v)
	})
}

// drawCharge returns the network's, or with no gateway named that of a new network.
func drawCharge(ctx context.Context, s *command.Session) (uint64, error) {
	if len(s.Gateways) == 0 {
		return genesis.Recommended().DrawCharge, nil
	}
	c, err := s.Connect()
	if err != nil {
		return 0, err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	settings, err := c.Settings(ctx)
	return settings.DrawCharge, err
}

func (v oddsView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "A committee of %d with a threshold of %d, at %s a try\n\n", v.Committee, v.Threshold, display.Count(v.Charge, "coin"))
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "FACTION'S STAKE\tCAN OPEN BALLOTS\tCAN FAIL THE POLL\tCAN BUY THE COMMITTEE FOR")
		for _, row := range v.Odds {
			fmt.Fprintf(w, "%.4g%%\t%s\t%s\t%s\n", 100*row.Share, chance(row.Captured), chance(row.LacksThreshold), row.priceText())
		}
	})
}

func (row oddsRow) priceText() string {
	switch {
	case row.Captured == 0:
		return "no price"
	case row.Price < 1e9:
		return fmt.Sprintf("%.0f", row.Price)
	}
	return fmt.Sprintf("%.1e", row.Price)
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
