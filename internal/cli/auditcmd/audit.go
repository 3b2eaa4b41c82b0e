// Package auditcmd has the commands that audit polls and compare checkpoints.
package auditcmd

import (
	"archive/zip"
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func AuditCommand() *cobra.Command {
	var quick, counted, unlock bool
	var receiptPath, paperPath string
	cmd := &cobra.Command{
		Use:   "audit POLL|ARCHIVE|log",
		Short: "Check everything about a finished poll, live or from an archive",
		Long: `Check a finished poll's log proofs, draw, roll, key, ballots, shares, result and fee,
trusting only the genesis file. Give a poll's number to audit it through gateways,
or an archive from "quorumglass export", zipped or unpacked, to audit it offline.

"audit log" goes through the whole log, and checks that every transfer, registration,
key, request, roll, move and cancellation in it was signed by its author.

It exits with 0 if all holds, and 6 if it finds a fault. It exits with 4 if it could
not get all that it needs: then the result is not established, and it names the
members or keepers that signed for the missing ballots.`,
		Args: cobra.ExactArgs(1),
	}
	// Saves time: 0.05 s against 3.8 s, for 50,000 ballots (journal/audit-archive.md). Off, because it cannot
	// catch a false sum (journal/what-a-check-establishes.md). Turn it on for a first look, or on a slow link.
	cmd.Flags().BoolVar(&quick, "quick", false, "take the sums on trust, and fetch no dealings or ballots")
	cmd.Flags().StringVar(&receiptPath, "receipt", "", "also check that the ballot of this receipt `file` was counted")
	cmd.Flags().StringVar(&paperPath, "paper", "", "also check this signed `file` of paper ballots")
	// Shows spare voter numbers that were used; there is no gain to measure. Off, because the list is as long as
	// the turnout. Turn it on to compare with the roll (journal/rolls.md).
	cmd.Flags().BoolVar(&counted, "counted", false, "also list the voter numbers that were counted")
	// Reads a result that was never released. Off, so that a report which is passed on gives no result away. Turn it
	// on for an archive of your own poll (journal/locked-results.md).
	cmd.Flags().BoolVar(&unlock, "unlock", false, "open a locked result with its organiser's --key; --json has the counts")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) (err error) {
		if args[0] == "log" {
			return auditLog(ctx, s)
		}
		if quick && (counted || receiptPath+paperPath != "") {
			return command.Usagef("--receipt, --paper and --counted need the ballots, which --quick leaves out")
		}
		report, clear := s.Progress("Verifying ballots")
		options := Options(s, report)
		if quick {
			options.Depth = audit.Quick
		}
		if unlock {
			if options.Organiser, err = s.Key(); err != nil {
				return err
			}
		}
		if receiptPath != "" {
			options.Receipt, err = command.LoadReceipt(receiptPath)
			if err != nil {
				return err
			}
		}
		if paperPath != "" {
			if _, options.Paper, err = command.LoadPaper(paperPath); err != nil {
				return err
			}
		}
		outcome, err := Run(ctx, s, args[0], options)
		clear()
		if errors.Is(err, audit.ErrBadReceipt) {
			return command.WithHint(command.CheckError{Err: err}, `this says nothing of the poll; "quorumglass receipt check" shows what a receipt is for`)
		}
		if err != nil {
			return err
		}
		if !counted {
			outcome.Counted = nil
		}
		err = PrintAudit(s, outcome, quick)
		if _, notANumber := command.ParsePoll(args[0]); notANumber == nil && outcome.Verdict == audit.Unavailable {
			return explainOutlived(s, err, outcome.Job)
		}
		return err
	})
}

// Options wait for members only as long as a restart takes: a person can
// run the command again.
func Options(s *command.Session, progress func(done, total int)) audit.Options {
	return audit.Options{Progress: progress, Timeout: s.Timeout, MemberWait: min(s.Timeout, command.QuietFor)}
}

// Run audits a poll, which is given by its number or its archive.
func Run(ctx context.Context, s *command.Session, target string, options audit.Options) (*audit.Report, error) {
	if id, err := command.ParsePoll(target); err == nil {
		c, err := s.Connect()
		if err != nil {
			return nil, err
		}
		return audit.Live(ctx, c, id, options)
	}
	return AuditArchive(ctx, s, target, options)
}

func AuditArchive(ctx context.Context, s *command.Session, target string, options audit.Options) (*audit.Report, error) {
	g, err := s.Genesis()
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(target); err == nil && info.IsDir() {
		return audit.Archive(ctx, g, os.DirFS(target), options)
	}
	archive, err := zip.OpenReader(target)
	if err != nil {
		return nil, command.WithHint(fmt.Errorf("cannot read the archive: %w", err), `give a poll's number, or a file from "quorumglass export"`)
	}
	defer archive.Close()
	return audit.Archive(ctx, g, archive, options)
}

// PrintAudit returns an error unless the verdict is OK.
func PrintAudit(s *command.Session, report *audit.Report, quick bool) error {
	return cmp.Or(s.Print(View(report, quick)), Failure(report))
}

// View shows a report.
func View(report *audit.Report, quick bool) command.View {
	return auditView{resultview.Summarize(report.Job), report, quick}
}

// Failure is nil if the verdict is OK.
func Failure(report *audit.Report) error {
	switch report.Verdict {
	case audit.Faulty:
		var faults []string
		for _, check := range report.Checks {
			if check.Verdict == audit.Faulty {
				faults = append(faults, check.Detail)
			}
		}
		return command.CheckError{Err: fmt.Errorf("the audit found: %s", strings.Join(faults, ", "))}
	case audit.Unavailable:
		if len(report.UnavailableSerials) == 0 {
			return command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "%s: parts of the poll could not be had", unproven(report)),
				"name another gateway, or ask whether someone kept an archive")
		}
		return command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "%s: %s could not be checked, for which %s signed",
			unproven(report), display.Count(len(report.UnavailableSerials), "ballot"), signersOf(report)),
			"a lost ballot and an invented one look alike; do not rely on this poll until they, or someone's archive, produce them")
	}
	return nil
}

// explainOutlived replaces an error that parts of a poll could not be had, if it was their time to go.
func explainOutlived(s *command.Session, lacking error, job *api.Job) error {
	g, err := s.Genesis()
	if err != nil || !client.Outlived(g, job) {
		return lacking
	}
	return api.Refuse(api.Reason_REASON_GONE, "poll %d ended on %s, and its ballots and proofs have outlived the network's retention",
		job.GetId(), display.LocalTime(display.LedgerTime(job.GetFinal().GetTimeMs())))
}

func unproven(report *audit.Report) string {
	if report.Job.GetStage() != api.Stage_STAGE_COMPLETE {
		return "the poll's record is not established"
	}
	return "the result is not established"
}

type auditView struct {
	Poll resultview.Summary `json:"poll"`
	*audit.Report
	Quick bool `json:"quick"`
}

func (v auditView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Audit of poll %d: %s\n\n", v.Poll.Poll, v.Poll.Title)
	display.Table(w, func(w io.Writer) {
		for _, check := range v.Checks {
			fmt.Fprintf(w, "  %s\t%s\t%s\n", check.Name, check.Verdict, display.Plain(check.Detail))
		}
	})
	fmt.Fprintln(w)
	for _, finding := range v.Findings {
		fmt.Fprintf(w, "%s: %s\n", finding.Fault, display.Plain(finding.Detail))
	}
	if len(v.UnavailableSerials) > 0 {
		fmt.Fprintf(w, "Ballots that could not be had, by voter number: %s\n", ranges(v.UnavailableSerials))
	}
	if v.Counted != nil {
		fmt.Fprintf(w, "Voter numbers that were counted: %s\n", cmp.Or(ranges(v.Counted), "none"))
	}
	if v.Revoked > 0 {
		fmt.Fprintf(w, "Passes that the organiser withdrew: %d\n", v.Revoked)
	}
	v.writeRecount(w)
	resultview.WriteSigns(w, v.ShutOut.Record())
	resultview.WriteTrusted(w, v.Trusted)
	resultview.WriteSigners(w, "These members signed for ballots that this audit has not confirmed:", v.Signers)
	writeKeepers(w, v.Keepers)
	switch {
	case v.Verdict != audit.OK:
		fmt.Fprintf(w, "T%s.\n", strings.TrimPrefix(unproven(v.Report), "t"))
	case v.Established && v.Job.Spec().GetPaper():
		fmt.Fprintln(w, "The poll passes. Its online figures are established: they are the sum of the acknowledged ballots. It takes paper too, so they decide nothing alone.")
	case v.Established:
		fmt.Fprintln(w, "The poll passes. Its result is established: it is the sum of the acknowledged ballots.")
	case v.Locked:
		fmt.Fprintln(w, "The poll passes so far. Its result is locked, and can be checked once its organiser releases it.")
	case v.Poll.Failure != "":
		fmt.Fprintln(w, "The poll passes: it failed by the rules, and has no result.")
	default:
		fmt.Fprintln(w, "The poll passes a quick audit. Only a full one establishes its result.")
	}
}

func (v auditView) writeRecount(w io.Writer) {
	for _, q := range v.Questions {
		decision := resultview.DecisionView{Declaration: q.Declaration, LacksQuorum: !records.QuorumMet(v.Job)}
		if lines := decision.Verdict(); lines != nil && v.Verdict == audit.OK {
			fmt.Fprintf(w, "Counted again, %q. %s.\n", display.Plain(q.Text), display.Plain(strings.Join(lines, ". ")))
		}
	}
}

func writeKeepers(w io.Writer, keepers []audit.Keeper) {
	if len(keepers) == 0 {
		return
	}
	fmt.Fprintln(w, "These keepers' boxes signed for ballots that this audit has not confirmed:")
	display.Table(w, func(w io.Writer) {
		for _, keeper := range keepers {
			fmt.Fprintf(w, "  keeper %d\t%s\t%s\n", keeper.Keeper, display.HexBytes(keeper.Key), display.Count(int(keeper.Ballots), "ballot"))
		}
	})
}

// signersOf names those who answer for the ballots that an audit has not confirmed.
func signersOf(report *audit.Report) string {
	if len(report.Keepers) == 0 {
		return "members " + resultview.MemberNumbers(report.Signers)
	}
	var numbers []string
	for _, keeper := range report.Keepers {
		numbers = append(numbers, fmt.Sprint(keeper.Keeper))
	}
	return "keepers " + strings.Join(numbers, ", ")
}

// ranges shortens a rising list: "0-3, 7".
func ranges(serials []uint32) string {
	var parts []string
	for start := 0; start < len(serials); {
		end := start
		for end+1 < len(serials) && serials[end+1] == serials[end]+1 {
			end++
		}
		part := fmt.Sprint(serials[start])
		if end > start {
			part += fmt.Sprintf("-%d", serials[end])
		}
		parts, start = append(parts, part), end+1
	}
	return strings.Join(parts, ", ")
}

type exportView struct {
	Poll        uint64   `json:"poll"`
	File        string   `json:"file"`
	Unavailable []string `json:"unavailable,omitempty"`
}

func (v exportView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Saved poll %d in %s. Check it with: quorumglass audit %s\n", v.Poll, v.File, v.File)
}

func ExportCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "export POLL",
		Short: "Save all that an audit needs in one zip archive",
		Long: `Save all that an audit needs in one zip archive, of about 55 KB for each ballot.
The network keeps ballots only for its retention period; an archive lasts.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: command.CompletePolls,
	}
	cmd.Flags().StringVarP(&path, "output", "o", "", "the new `file` (default poll-N.zip)")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		id, err := command.ParsePoll(args[0])
		if err != nil {
			return err
		}
		c, err := s.Connect()
		if err != nil {
			return err
		}
		v := exportView{Poll: id, File: cmp.Or(path, fmt.Sprintf("poll-%d.zip", id))}
		v.Unavailable, err = Export(ctx, s, c, id, v.File)
		if err != nil {
			return err
		}
		if err := s.Print(v); err != nil || len(v.Unavailable) == 0 {
			return err
		}
		lacking := command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "the archive lacks %s", display.Count(len(v.Unavailable), "part")),
			"keep it, and export again to another file when more members are up")
		ctx, cancel := s.Limit(ctx)
		defer cancel()
		job, _ := c.Job(ctx, id) // without it nothing is known of the retention
		return explainOutlived(s, lacking, job)
	})
}

// Export returns the names of the parts that could not be had.
func Export(ctx context.Context, s *command.Session, c *client.Client, id uint64, path string) (unavailable []string, err error) {
	report, clear := s.Progress("Fetching ballots")
	defer clear()
	err = client.InOneEra(ctx, c, func() error {
		return streamToNewFile(path, func(w io.Writer) (err error) {
			unavailable, err = audit.Export(ctx, c, id, w, Options(s, report))
			return err
		})
	})
	return unavailable, err
}

// streamToNewFile never replaces a file, since an older archive may hold ballots
// that the network no longer has. The file gets its name only when it is whole.
func streamToNewFile(path string, write func(io.Writer) error) error {
	if err := command.CheckAbsent(path); err != nil {
		return err
	}
	file, err := os.OpenFile(fmt.Sprintf("%s.%.8s.part", path, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriterSize(file, 1<<20)
	if err := write(buffered); err != nil {
		return err
	}
	if err := errors.Join(buffered.Flush(), file.Sync(), file.Close(), command.CheckAbsent(path)); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
