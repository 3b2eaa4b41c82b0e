package electioncmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/auditcmd"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func certificateCommand() *cobra.Command {
	var unlock bool
	var paperPath string
	cmd := &cobra.Command{
		Use:   "certificate FOLDER|ARCHIVE",
		Short: "Audit an election's archives, and print a certificate for signing",
		Long: `Audit a folder from "election export", or one poll's archive, and print a certificate
as HTML. It has the network, the roll's size and digest, each contest's turnout and
result, each archive's SHA-256, and the audit's verdict, on one page. Behind that is a
schedule of every total. It exits as "election audit" does.

The roll's digest and the results are read from the network, and must match the archives.`,
		Example: "  quorumglass election certificate election-8 > certificate.html",
		Args:    cobra.ExactArgs(1),
	}
	// As for an audit, and off for the same reason.
	cmd.Flags().BoolVar(&unlock, "unlock", false, "open locked results with their organiser's --key")
	cmd.Flags().StringVar(&paperPath, "paper", "", paperHelp+" (default the one in the folder)")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		if _, notANumber := command.ParsePoll(args[0]); notANumber == nil {
			return command.WithHint(command.Usagef("a certificate has the digests of saved archives, and %s is a number", args[0]),
				"save them first, with: quorumglass election export %s", args[0])
		}
		paths, isOnePoll := args, backup.SHA256(args[0]) != ""
		var err error
		if !isOnePoll {
			if paths, _, err = targetsIn(ctx, s, args[0]); err != nil {
				return err
			}
		}
		paper, err := loadPaper(paperPath, args[0])
		if err != nil {
			return err
		}
		var digests []string
		for _, path := range paths { // before the audit, which then fails if one is damaged meanwhile
			digests = append(digests, backup.SHA256(path))
		}
		reports, err := auditAll(ctx, s, paths, false, unlock)
		if err != nil {
			return err
		}
		if err := paper.checkCurrent(ctx, s, reports[0].Job.Spec().GetRoll()); err != nil {
			return err
		}
		takesPaper := slices.ContainsFunc(reports, func(r *audit.Report) bool { return r.Job.Spec().GetPaper() })
		if (takesPaper && paper.Paper == nil) || (isOnePoll && paper.Paper != nil) {
			return command.WithHint(command.Usagef("where paper is taken, a certificate needs the whole election's folder, and its return of paper ballots"),
				`"election paper" signs that, even if no paper came`)
		}
		page, failure := verdictOn(reports, isOnePoll, paper.Paper, nil)
		if page.Verdict == audit.Unavailable && !isOnePoll {
			if r, err := find(ctx, s, fmt.Sprint(reports[0].Job.GetId())); err == nil { // or else the verdict stands
				page, failure = verdictOn(reports, false, paper.Paper, r.Election)
			}
		}
		if paper.Paper != nil && failure != nil { // so no winner is named by a return that may be false
			return failure
		} else if paper.Paper != nil {
			page.Paper = resultview.CertifyPaper(paper.file, paper.Paper)
		}
		if err := certify(ctx, s, &page, reports, digests, paper.Paper); err != nil {
			return cmp.Or(failure, err)
		}
		return cmp.Or(s.Print(page), failure)
	})
}

// verdictOn returns a certificate with its title, its verdict, and each contest's title and number.
func verdictOn(reports []*audit.Report, isOnePoll bool, paper *api.Paper, live *election.Election) (page resultview.Certificate, failure error) {
	if first := reports[0]; isOnePoll {
		page.Title, page.Verdict, failure = first.Job.Spec().GetTitle(), first.Verdict, auditcmd.Failure(first)
		page.Contests = []resultview.Certified{{Poll: first.Job.GetId(), Title: page.Title}}
	} else {
		var whole auditView
		whole, failure = judge(reports, false, paper, live)
		page.Title, page.Verdict = whole.Title, whole.Verdict
		for _, contest := range cmp.Or(whole.election, new(election.Election)).Contests {
			line := resultview.Certified{Poll: contest.Job.GetId(), Title: contest.Title, Outcome: []string{"There is no archive of it."}}
			if contest.IsForgotten() {
				line.Voters, line.Outcome = contest.Job.Voters(), []string{"No result: it was cancelled."}
			}
			page.Contests = append(page.Contests, line)
		}
	}
	isUnproved := func(r *audit.Report) bool { return r.Job.GetStage() == api.Stage_STAGE_COMPLETE && !r.Established }
	if at := slices.IndexFunc(reports, isUnproved); failure == nil && at >= 0 {
		page.Verdict = audit.Unavailable
		failure = command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "the result of poll %d is not established", reports[at].Job.Id), "if it is locked, give --unlock")
	}
	if failure != nil {
		page.Finding = display.Plain(failure.Error()) + "."
	}
	return page, failure
}

// certify fills in the rest. The digests are those of the reports' archives.
func certify(ctx context.Context, s *command.Session, page *resultview.Certificate, reports []*audit.Report, digests []string, paper *api.Paper) error {
	c, err := s.Connect()
	if err != nil {
		return err
	}
	var jobs []*api.Job
	for i := range page.Contests {
		line := &page.Contests[i]
		at := slices.IndexFunc(reports, func(r *audit.Report) bool { return r.Job != nil && r.Job.Id == line.Poll })
		if at < 0 {
			continue
		}
		if *line, err = lineOf(ctx, s, c, reports[at], paper); err != nil {
			return fmt.Errorf("poll %d: %w", reports[at].Job.Id, err)
		}
		job := reports[at].Job
		line.Archive, jobs, page.Organiser = digests[at], append(jobs, job), job.Spec().GetOrganiser()
		if closed := display.LedgerTime(job.ClosesMs()); closed.After(page.Closed) {
			page.Closed = closed
		}
	}
	if len(jobs) == 0 {
		return command.Usagef("no archive there is of an election")
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	page.Network = organiser.DescribeNetwork(c.Genesis())
	page.Roll, err = organiser.SealOfRoll(ctx, c, jobs)
	return err
}

func lineOf(ctx context.Context, s *command.Session, c *client.Client, report *audit.Report, paper *api.Paper) (resultview.Certified, error) {
	job := report.Job
	if job.Stage == api.Stage_STAGE_FAILED {
		shown := resultview.Summarize(job)
		line := resultview.Certified{
			Poll: job.Id, Title: shown.Title, For: plan.DescribeElectorate(job.Spec()), Voters: shown.Voters, Ballots: shown.Ballots,
			Outcome: []string{"No result: " + resultview.WhyNoResult(job) + "."},
		}
		if job.Spec().GetPaper() {
			line.Split = resultview.OnlineOnly
		}
		return line, nil
	}
	result, err := pollcmd.ReadResult(ctx, s, c, job.Id, false)
	if err != nil {
		return resultview.Certified{}, err
	}
	if result.Job.GetFinal().GetTimeMs() != job.GetFinal().GetTimeMs() || (report.Established && !slices.Equal(result.Counts, report.Counts)) {
		return resultview.Certified{}, command.CheckError{Err: errors.New("the network's result is not that of the archive")}
	}
	if paper != nil {
		if result, err = result.WithPaper(ctx, paper); err != nil {
			return resultview.Certified{}, err
		}
	}
	line := resultview.Certify(result)
	line.Schedule = resultview.New(result).Schedule()
	return line, nil
}
