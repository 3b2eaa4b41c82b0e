package pollcmd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/count/blt"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func CountCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "count FILE.blt...",
		Short: "Count ranked ballots by single transferable vote; this needs no network",
		Long: `Count the ranked ballots in a BLT file by single transferable vote. With one seat
that is instant runoff. Several files with the same candidates are counted as one.

A tie that decides a seat is reported, and is broken only if you give --lot.`,
		Args: cobra.MinimumNArgs(1),
	}
	rule := cmd.Flags().String("rule", string(counting.Scottish), "scottish or meek")
	lot := cmd.Flags().BytesHex("lot", nil, "break ties by this seed, in `hex`, which nobody may have chosen to suit them")
	var seats optionalCount
	cmd.Flags().Var(&seats, "seats", "how many seats to fill (default what the file says)")
	return command.User(cmd, func(ctx context.Context, s *command.Session, paths []string) error {
		file, err := readBLTs(paths, seats)
		if err != nil {
			return err
		}
		result, err := file.CountContext(ctx, counting.Rule(*rule), *lot)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			return command.UsageError{Err: err}
		}
		return s.Print(newCountView(file, *rule, result))
	})
}

func readBLTs(paths []string, seats optionalCount) (all *blt.File, err error) {
	var seen []os.FileInfo
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			return nil, command.Usagef("%s is given twice, which would count its ballots twice", path)
		}
		seen = append(seen, info)
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		file, err := blt.Parse(data)
		if err != nil {
			return nil, command.Usagef("%s: %w", path, err)
		}
		if seats.Given {
			file.Seats = int(seats.Number)
		}
		if all == nil {
			all = file
		} else if err := all.Add(file); err != nil {
			return nil, command.Usagef("%s is not of the same election as %s: %w", path, paths[0], err)
		}
	}
	return all, nil
}

// A countView numbers candidates from 1, as their file does.
type countView struct {
	Title       string      `json:"title"`
	Rule        string      `json:"rule"`
	Candidates  []string    `json:"candidates"`
	Withdrawn   []int       `json:"withdrawn,omitempty"`
	Seats       int         `json:"seats"`
	Ballots     uint64      `json:"ballots"`
	Blank       uint64      `json:"blank"`
	Quota       json.Number `json:"quota"`
	Winners     []int       `json:"winners"`
	Tied        []int       `json:"tied,omitempty"`
	ByLot       bool        `json:"by_lot,omitempty"`
	TooManyTies bool        `json:"too_many_ties,omitempty"`
	Stages      [][]string  `json:"stages"`

	stages resultview.StageTable
}

func newCountView(file *blt.File, rule string, r counting.Result) countView {
	declared := records.Decision{Stages: r.Stages}.Declare(file.Names)
	return countView{
		Title: file.Title, Rule: rule, Candidates: file.Names, Withdrawn: fromOne(file.Withdrawn), Seats: file.Seats,
		Ballots: r.Valid, Blank: r.Blank, Quota: declared.Quota, Stages: declared.Stages,
		Winners: fromOne(r.Winners), Tied: fromOne(r.Tied), ByLot: r.ByLot, TooManyTies: r.TooManyTies, stages: resultview.StageTable{Candidates: file.Names, Stages: r.Stages},
	}
}

func fromOne(options []int) []int {
	numbers := make([]int, len(options))
	for i, option := range options {
		numbers[i] = option + 1
	}
	return numbers
}

func (v countView) names(numbers ...int) string {
	var names []string
	for _, number := range numbers {
		names = append(names, display.Plain(v.Candidates[number-1]))
	}
	return strings.Join(names, "; ")
}

func (v countView) WriteText(w io.Writer) {
	if v.Title != "" {
		fmt.Fprintf(w, "%s\n\n", display.Plain(v.Title))
	}
	display.Table(w, func(w io.Writer) {
		list := func(label string, numbers []int) {
			if len(numbers) > 0 {
				fmt.Fprintf(w, "%s\t%s\n", label, v.names(numbers...))
			}
		}
		list("Elected", v.Winners)
		list("Tied for "+display.Count(v.Seats-len(v.Winners), "seat"), v.Tied)
		list("Withdrawn", v.Withdrawn)
		fmt.Fprintf(w, "Seats\t%d\nRule\t%s\nBallots\t%d valid, %d blank\nQuota\t%s\n", v.Seats, v.Rule, v.Ballots, v.Blank, v.Quota)
	})
	fmt.Fprintln(w)
	v.stages.WriteText(w)
	switch {
	case v.TooManyTies:
		fmt.Fprintln(w, "\nThe count stops here: there are too many ties to tell which of them decide a seat. --lot breaks them.")
	case len(v.Tied) > 0:
		fmt.Fprintln(w, "\nThe count stops here, at a tie that decides a seat. --lot breaks it.")
	case v.ByLot:
		fmt.Fprintln(w, "\nA tie was broken by lot.")
	}
}
