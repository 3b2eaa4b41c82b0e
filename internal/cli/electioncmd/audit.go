package electioncmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/auditcmd"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func exportCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "export ELECTION",
		Short: "Save every contest's archive in one folder",
		Long: `Save every contest's archive in one folder, which "election audit" takes. If it is cut
short, run it again: it saves those that the folder lacks. One that was saved while its
result was locked gets the release, if there has been one since.`,
	}
	cmd.Flags().StringVarP(&dir, "output", "o", "", "the `folder` (default election-N)")
	return onElection(cmd, func(ctx context.Context, r run) error {
		v := exportView{ElectionName: resultview.NameOf(r.Election), Files: []string{}}
		v.Folder = cmp.Or(dir, fmt.Sprint("election-", v.Number))
		if err := durable.MkdirAll(v.Folder); err != nil {
			return err
		}
		failure := election.EachPoll(ctx, r.Contests, 1, func(ctx context.Context, place int, job *api.Job) error {
			path := filepath.Join(v.Folder, fmt.Sprintf("poll-%d.zip", job.Id))
			if command.CheckAbsent(path) != nil {
				if !organiser.IsArchiveOf(path, job) {
					return command.WithHint(command.Usagef("%s is not an archive of poll %d as the network now has it, as can be after a reset", path, job.Id),
						"move it elsewhere, and export again")
				}
				asking, cancel := r.LimitStall(ctx)
				defer cancel()
				isAdded, err := organiser.AddMissingRelease(asking, r.client, path, job)
				switch {
				case err != nil:
					return command.WithHint(err, "%s is unchanged, and has no release", path)
				case isAdded:
					v.Files = append(v.Files, path)
				default:
					v.Kept = append(v.Kept, path)
				}
				return nil
			}
			if r.Contests[place].IsForgotten() {
				r.Warn("%s", forgotten(r.Contests[place]))
				return nil
			}
			unavailable, err := auditcmd.Export(ctx, r.Session, r.client, job.Id, path)
			if err != nil {
				return err
			}
			if v.Files = append(v.Files, path); len(unavailable) > 0 {
				return command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "%s lacks %s", path, display.Count(len(unavailable), "part")),
					"keep it, and export again to another folder when more of the network is up")
			}
			return nil
		})
		return cmp.Or(failure, r.Print(v))
	})
}

func forgotten(contest election.Contest) string {
	return fmt.Sprintf("%q was cancelled, and its retention has ended, so there is no archive of it", display.Plain(contest.Title))
}

type exportView struct {
	resultview.ElectionName
	Folder string   `json:"folder"`
	Files  []string `json:"files"`
	// Kept were there already.
	Kept []string `json:"kept,omitempty"`
}

func (v exportView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Saved %d of the election's %s in %s", len(v.Files), display.Count(len(v.Polls), "archive"), v.Folder)
	if len(v.Kept) > 0 {
		fmt.Fprintf(w, ", and left %d that were there", len(v.Kept))
	}
	fmt.Fprintf(w, ". Check them with: quorumglass election audit %s\n", v.Folder)
}

func auditCommand() *cobra.Command {
	var quick, unlock bool
	var paperPath string
	cmd := &cobra.Command{
		Use:   "audit ELECTION|FOLDER",
		Short: "Audit every contest, live or from a folder of archives",
		Long: `Do "quorumglass audit" for every contest. It also checks that the polls are one whole
election, and that no voter number was counted in two contests that share no member. With a
return of paper ballots, it checks that nobody counts both ways.

It exits with 0 if all holds, 6 if it finds a fault, and 4 if it lacks something.`,
		Args: cobra.ExactArgs(1),
	}
	// These are as for a poll's audit, and are off for the same reasons.
	cmd.Flags().BoolVar(&quick, "quick", false, "take the sums on trust, and fetch no dealings or ballots")
	cmd.Flags().BoolVar(&unlock, "unlock", false, "open locked results with their organiser's --key")
	cmd.Flags().StringVar(&paperPath, "paper", "", paperHelp+" (default the one in the folder)")
	cmd.MarkFlagsMutuallyExclusive("quick", "paper")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) (err error) {
		targets, live, err := targetsIn(ctx, s, args[0])
		if err != nil {
			return err
		}
		var paper paperReturn
		if !quick {
			if paper, err = loadPaper(paperPath, args[0]); err != nil {
				return err
			}
		}
		reports, err := auditAll(ctx, s, targets, quick, unlock)
		if err != nil {
			return err
		}
		if err := paper.checkCurrent(ctx, s, reports[0].Job.Spec().GetRoll()); err != nil {
			return err
		}
		v, failure := judge(reports, quick, paper.Paper, live)
		return cmp.Or(s.Print(v), failure)
	})
}

func auditAll(ctx context.Context, s *command.Session, targets []string, quick, unlock bool) (reports []*audit.Report, err error) {
	options := auditcmd.Options(s, nil)
	if quick {
		options.Depth = audit.Quick
	}
	if unlock {
		if options.Organiser, err = s.Key(); err != nil {
			return nil, err
		}
	}
	for _, target := range targets {
		report, err := auditcmd.Run(ctx, s, target, options)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", target, err)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// targetsIn returns the numbers of an election's polls, and the election; or else the archives in a folder.
func targetsIn(ctx context.Context, s *command.Session, named string) (targets []string, live *election.Election, _ error) {
	if _, notANumber := command.ParsePoll(named); notANumber == nil {
		r, err := find(ctx, s, named)
		if err != nil {
			return nil, nil, err
		}
		for _, contest := range r.Contests {
			if contest.Job != nil && !contest.IsForgotten() {
				targets = append(targets, fmt.Sprint(contest.Job.Id))
			}
		}
		return targets, r.Election, nil
	}
	entries, err := os.ReadDir(named)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".zip" {
			targets = append(targets, filepath.Join(named, entry.Name()))
		}
	}
	if len(targets) == 0 {
		return nil, nil, command.WithHint(cmp.Or(err, command.Usagef("%s has no archive", named)), `give the number of one of its polls, or a folder from "election export"`)
	}
	return targets, nil, nil
}

type auditView struct {
	resultview.ElectionName
	Verdict audit.Verdict `json:"verdict"`
	// Established says that every contest's result is.
	Established bool `json:"established"`
	// Findings are of the election as a whole.
	Findings []string       `json:"findings"`
	Contests []command.View `json:"contests"`
	// Paper is "checked" or "unchecked", if the election takes it. Established is then only of the online figures.
	Paper string `json:"paper,omitempty"`

	election *election.Election
}

// judge returns an error unless the verdict is OK. Live is the election as the network has it, or nil.
// Only that can show that a contest with no report was cancelled, since a folder could be given another election's cancelled poll.
func judge(reports []*audit.Report, quick bool, paper *api.Paper, live *election.Election) (v auditView, _ error) {
	var faults, lacks []error
	var e *election.Election
	for _, report := range reports {
		e = cmp.Or(e, election.Of(report.Job, report.Details))
	}
	v.Established, v.Findings = true, []string{}
	find := func(err error) {
		v.Findings, faults = append(v.Findings, display.Plain(err.Error())), append(faults, command.CheckError{Err: err})
	}
	counted, vacant := map[uint64][]uint32{}, map[uint64][]uint32{}
	for _, report := range reports {
		id := report.Job.GetId()
		shown := *report
		counted[id], vacant[id], shown.Counted = report.Counted, report.Vacant, nil
		v.Contests, v.Established = append(v.Contests, auditcmd.View(&shown, quick)), v.Established && report.Established
		switch err := auditcmd.Failure(report); {
		case command.Is[command.CheckError](err):
			faults = append(faults, fmt.Errorf("poll %d: %w", id, err))
		case err != nil:
			lacks = append(lacks, fmt.Errorf("poll %d: %w", id, err))
		case e == nil:
			find(election.NoElectionError{Poll: id})
		}
		if e == nil {
			continue
		}
		if isPart, err := e.Add(report.Job, report.Details); err != nil {
			find(err)
		} else if !isPart && report.Verdict == audit.OK {
			find(fmt.Errorf("poll %d is not part of %q", id, e.Title))
		}
	}
	if e != nil {
		for place, contest := range e.Contests {
			if contest.Job == nil && live != nil && place < len(live.Contests) && live.Contests[place].IsForgotten() {
				e.Contests[place] = live.Contests[place]
				v.Findings = append(v.Findings, forgotten(e.Contests[place]))
			} else if contest.Job == nil {
				lacks = append(lacks, api.Refuse(api.Reason_REASON_UNAVAILABLE, "there is no poll here for the contest %q", contest.Title))
				v.Findings = append(v.Findings, fmt.Sprintf("the contest %q is missing", display.Plain(contest.Title)))
			}
		}
		v.ElectionName, v.election = resultview.NameOf(e), e
		for _, err := range e.CountedTwice(counted) {
			find(err)
		}
		if e.TakesPaper() {
			v.Paper = "unchecked"
		}
		if paper != nil && len(lacks) == 0 { // or some who voted may be unknown
			online := election.Online{}
			for _, serials := range counted {
				online.Add(serials)
			}
			if err := cmp.Or(e.CheckPaper(paper, online), e.CheckStruckWereMembers(paper, vacant)); err != nil {
				find(fmt.Errorf("%s: %w", audit.WrongPaper, err))
			}
			v.Paper = "checked"
		}
	}
	if v.Verdict = audit.OK; len(faults) > 0 {
		v.Verdict = audit.Faulty
	} else if len(lacks) > 0 {
		v.Verdict = audit.Unavailable
	}
	v.Established = v.Established && v.Verdict == audit.OK
	return v, cmp.Or(append(faults, lacks...)...)
}

func (v auditView) WriteText(w io.Writer) {
	for _, contest := range v.Contests {
		contest.WriteText(w)
		fmt.Fprintln(w)
	}
	for _, finding := range v.Findings {
		fmt.Fprintf(w, "Of the whole election: %s.\n", finding)
	}
	switch {
	case v.Established && v.Paper == "checked":
		fmt.Fprintln(w, "The election passes. Its online figures are established, and nobody who was struck off voted online. The paper totals are the registrar's word.")
	case v.Established && v.Paper != "":
		fmt.Fprintln(w, "The election's online figures are established. It takes paper too, which was not checked: give --paper.")
	case v.Established:
		fmt.Fprintf(w, "The election passes. The result of each of its %s is established.\n", display.Count(len(v.Contests), "contest"))
	case v.Verdict == audit.OK:
		fmt.Fprintln(w, "No fault was found in the election, but not every contest's result is established: see above.")
	default:
		fmt.Fprintln(w, "The election is not established.")
	}
}
