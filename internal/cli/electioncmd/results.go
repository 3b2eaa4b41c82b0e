package electioncmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func resultsCommand() *cobra.Command {
	var wait, asCSV, asHTML bool
	var paperPath string
	cmd := &cobra.Command{
		Use:   "results ELECTION",
		Short: "Check and print every contest's result",
		Long: `Print every contest's result, each checked as by "quorumglass results". If some have
none, it prints the others and says why, and then exits as it would for one of those.`,
	}
	// These are as for a poll's results, and are off for the same reasons.
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for every contest to end")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.Flags().BoolVar(&asHTML, "html", false, "print a report, as HTML for printing")
	cmd.MarkFlagsMutuallyExclusive("csv", "html")
	cmd.Flags().StringVar(&paperPath, "paper", "", "add "+paperHelp)
	return onElection(cmd, func(ctx context.Context, r run) error {
		paper, err := loadPaper(paperPath, "")
		if paper.Paper != nil {
			err = paper.check(ctx, r)
		}
		if err != nil {
			return err
		}
		results := make([]*observing.Result, len(r.Contests))
		failure := election.EachPoll(ctx, r.Contests, election.AtOnce, func(ctx context.Context, i int, job *api.Job) (err error) {
			results[i], err = pollcmd.ReadResult(ctx, r.Session, r.client, job.Id, wait)
			return err
		})
		if paper.Paper != nil {
			if err := election.AddPaper(ctx, results, paper.Paper); err != nil {
				return err
			}
		}
		v := resultview.NewElectionResult(r.Election, results, failure)
		if !slices.ContainsFunc(r.Contests, func(c election.Contest) bool { return results[c.Place] == nil && !c.IsForgotten() }) {
			failure = nil
		}
		switch {
		case asHTML:
			return cmp.Or(v.WriteReport(r.Out), failure)
		case asCSV:
			for _, contest := range v.Contests {
				if contest.Result != nil {
					pollcmd.WarnBesideFile(*contest.Result, r.Session)
				}
			}
			return cmp.Or(v.WriteCSV(r.Out), failure)
		}
		return cmp.Or(r.Print(v), failure)
	})
}

func releaseCommand() *cobra.Command {
	return onElection(&cobra.Command{
		Use:   "release ELECTION",
		Short: "Make all the locked results public, for good",
		Long: `Do "poll release" for each contest that has a locked result, once all have ended. It
saves each one's archive in this folder first. It is free, and safe to run again.`,
	}, func(ctx context.Context, r run) error {
		key, err := r.Key()
		if err != nil {
			return err
		}
		locked, err := r.Locked()
		if err != nil {
			return err
		}
		v := releasedView{ElectionName: resultview.NameOf(r.Election), Released: []uint64{}}
		failure := election.EachPoll(ctx, locked, 1, func(ctx context.Context, _ int, job *api.Job) error {
			archive, err := pollcmd.Release(ctx, r.Session, r.client, key, job.Id, "")
			if err == nil {
				v.Released = append(v.Released, job.Id)
			}
			if archive != "" {
				v.Archives = append(v.Archives, archive)
			}
			return err
		})
		return cmp.Or(failure, r.Print(v))
	})
}

type releasedView struct {
	resultview.ElectionName
	Released []uint64 `json:"released"`
	Archives []string `json:"archives,omitempty"`
}

func (v releasedView) WriteText(w io.Writer) {
	for _, poll := range v.Released {
		fmt.Fprintf(w, "The result of poll %d is released.\n", poll)
	}
	if len(v.Archives) > 0 {
		fmt.Fprintf(w, "Their archives were saved here first. For ones that have the releases: quorumglass election export %d\n", v.Number)
	}
}
