package pollcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A lateIssue is of passes for a poll that exists.
type lateIssue struct {
	issuer                issuer
	source                rollSource
	replace, registerPath string
	group, address        string
	// first is nil unless --first was given.
	first                *uint32
	recall, votesMayShow bool

	// run sets these.
	client   *client.Client
	job      *api.Job
	register *organiser.Register
	list     rollView
}

func issueCommand() *cobra.Command {
	var l lateIssue
	cmd := &cobra.Command{
		Use:   "issue POLL",
		Short: "Replace a lost pass, or add voters",
		Long: `Replace a lost or misdirected pass with --replace. The old one is revoked, in public,
and only if it has not voted. The new one has the same weight, group and voter number.
In a poll that version 2 made, it takes one of the poll's spare numbers.

Add voters with --voters or --roll. They get the poll's spare numbers, and its
roll grows by as many.

Both read the poll's register, the file that "poll create" wrote beside the passes.
If one exits with 4, or is cut short, run it again: it finishes the work.`,
		Example: `  quorumglass poll issue 7 --replace ann@example.org
  quorumglass poll issue 7 --roll latecomers.csv`,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&l.replace, "replace", "", "the `voter` whose pass is lost: a number, or else an address, or the name of one who has none")
	flags.StringVar(&l.address, "address", "", "with --replace: the voter's right `address`, if the old one was wrong")
	l.source.addFlags(flags)
	addVotesMayShowFlag(flags, &l.votesMayShow)
	flags.StringVar(&l.group, "group", "", "the `group` of the new voters, in a poll that has groups, unless their roll says; with several breakdowns, the likes of \"North | 18-34\"")
	first := flags.Uint32("first", 0, "the first voter `number`; one that was given out before gets the same pass again (default the next free one, if the poll began with a roll)")
	flags.StringVar(&l.registerPath, "register", "", "the poll's register `file` (default the one in this folder)")
	// Brings an old register up to date, so that nobody gets a second pass; there is no gain to measure. Off,
	// because it takes the organiser's word and issues nothing. Turn it on if the latest register is lost
	// (journal/bugs/issue-without-the-register.md).
	flags.BoolVar(&l.recall, "recall", false, "issue nothing, but tell a register that is out of date that these voters have passes, or with --replace that this pass was replaced")
	l.issuer.addFlags(flags)
	cmd.MarkFlagsOneRequired("replace", "voters", "roll", "first")
	for _, other := range []string{"voters", "roll", "group"} {
		cmd.MarkFlagsMutuallyExclusive("replace", other)
	}
	cmd.MarkFlagsMutuallyExclusive("recall", "first")
	return command.OnPoll(cmd, func(ctx context.Context, s *command.Session, c *client.Client, id uint64) error {
		if flags.Changed("first") {
			l.first = first
		}
		l.source.roundsAnew = flags.Changed("round-weights")
		return l.run(ctx, s, c, id)
	})
}

func (l *lateIssue) run(ctx context.Context, s *command.Session, c *client.Client, id uint64) (err error) {
	l.client = c
	if l.job, err = c.Job(ctx, id); err != nil {
		return err
	}
	if err := organising.CheckOwnRoll(l.job); err != nil {
		return command.WithHint(command.UsageError{Err: err}, `change that with "roll add %[1]d" or "roll replace %[1]d"`, l.job.RollID())
	}
	if err := l.issuer.readKey(s); err != nil {
		return err
	}
	l.register, err = l.issuer.openRegister(ctx, s, l.job, organiser.RegisterConfig{Client: c, File: l.registerPath, Dir: filepath.Dir(l.issuer.path)})
	if err != nil {
		return err
	}
	defer l.register.Close()
	isFirst, err := l.register.NamesNobody()
	if err != nil {
		return err
	}
	if err = l.readAndIssue(ctx, s, isFirst); isFirst && isOtherFirstRoll(err) {
		l.source.asVersion40 = true
		err = l.readAndIssue(ctx, s, isFirst)
	}
	return l.explainObstacle(err)
}

// readAndIssue notes how a register's first file is read, since later ones must be read alike.
func (l *lateIssue) readAndIssue(ctx context.Context, s *command.Session, isFirst bool) (err error) {
	if isFirst && l.source.Roll != "" {
		if err := l.register.KeepColumns(roll.Columns{AsShown: !l.source.asVersion40}); err != nil {
			return err
		}
	}
	if err := l.source.follow(l.register, l.job.Spec()); err != nil {
		return err
	}
	if l.list, err = l.load(); err != nil {
		return err
	}
	if !l.recall {
		if err := needWitness(ctx, s, l.client); err != nil {
			return err
		}
	}
	return l.resumeOrBegin(ctx, s)
}

// needWitness comes before a voter is added, or given a new link.
func needWitness(ctx context.Context, s *command.Session, c *client.Client) error {
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	if err := c.NeedWitness(ctx); err != nil {
		return command.WithHint(err, "no pass was issued; try again when a second gateway is up, or name only this one with --gateway")
	}
	return nil
}

func (l *lateIssue) load() (rollView, error) {
	if l.address != "" && l.replace == "" {
		return rollView{}, command.Usagef("--address goes with --replace; a new voter's address is given in a --roll")
	}
	if _, err := (roll.Voter{Email: l.address, Weight: 1}).Checked(); err != nil && l.address != "" {
		return rollView{}, command.Usagef("--address: %s", err.(roll.Problems)[0].What)
	}
	if l.source.Roll == "" {
		l.source.Voters = max(l.source.Voters, 1)
	}
	list, err := l.source.load()
	if err == nil && l.source.Roll != "" && l.group == "" && !l.recall {
		err = l.source.checkGrouped(list, l.job.Spec())
	}
	if err != nil {
		return list, err
	}
	for i, v := range list.Roll {
		list.Roll[i].Group = cmp.Or(v.Group, l.group)
	}
	err = list.conform(roll.FormOf(l.job.Spec()))
	return list, err
}

func (l *lateIssue) resumeOrBegin(ctx context.Context, s *command.Session) error {
	u, err := l.register.Unfinished()
	switch {
	case err != nil:
		return err
	case u == nil:
	case l.resumes(u):
		if u.MayBeOut() {
			s.Warn("an earlier run of this command was cut short, and these are its passes; if you have given those out, run it once more for new ones")
		}
		if err := l.register.Redirect(cmp.Or(absolute(l.issuer.path), u.File)); err != nil {
			return err
		}
		// One that was overtaken has changed nothing, and is planned again.
		err := l.finish(ctx, s, l.list)
		if refusal, _ := errors.AsType[rollchange.Error](err); refusal.Obstacle != rollchange.Overtaken {
			return err
		}
	default:
		if err := l.finishAnother(ctx, s); err != nil {
			return err
		}
	}
	return l.begin(ctx, s)
}

func (l *lateIssue) begin(ctx context.Context, s *command.Session) (err error) {
	switch {
	case l.recall:
		return l.tell(ctx, s)
	case l.replace != "":
		err = l.register.Begin(ctx, rollchange.Request{
			Renew: &rollchange.Renewal{Who: l.replace, Email: l.address}, First: l.first, DifferentPeople: l.source.DifferentPeople,
		}, l.destination)
	default:
		err = l.register.Begin(ctx, rollchange.Request{
			Join: l.list.Roll, First: l.first, NoWeights: l.list.Columns.Weight == 0, NoGroups: l.list.Columns.Group == 0,
			VotesMayShow: l.votesMayShow, DifferentPeople: l.source.DifferentPeople, Check: l.checkWeighed,
		}, l.destination)
	}
	if err != nil {
		return err
	}
	if err := l.finish(ctx, s, l.list); err != nil {
		return err
	}
	if _, untold, err := l.register.Lacks(); err == nil && untold > 0 {
		s.Warn("%s has yet to be told of %s, and their old passes no longer vote: see --recall", l.register.File, display.Count(untold, "replacement"))
	}
	return nil
}

// tell does the work of --recall.
func (l *lateIssue) tell(ctx context.Context, s *command.Session) (err error) {
	var v recalledView
	if l.replace != "" {
		v.Recalled, err = l.register.RecallPass(ctx, l.replace, l.address)
	} else {
		v.Recalled, err = l.register.RecallVoters(ctx, l.list.Roll)
	}
	if err != nil {
		return err
	}
	if v.Unlisted, v.Untold, err = l.register.Lacks(); err != nil {
		return err
	}
	return s.Print(v)
}

type recalledView struct {
	Recalled int `json:"recalled"`
	Unlisted int `json:"still_unlisted"`
	Untold   int `json:"replacements_still_unlisted,omitempty"`
}

func (v recalledView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Noted %s, who keep the passes that they have. The register now lacks %d.\n", display.Count(v.Recalled, "voter"), v.Unlisted)
	if v.Untold > 0 {
		fmt.Fprintf(w, "It also lacks %s.\n", display.Count(v.Untold, "replacement"))
	}
}

// checkWeighed refuses to weigh newcomers otherwise than the poll's voters, only because of what their columns are called.
func (l *lateIssue) checkWeighed(members roll.Roll) error {
	list := l.list
	isWeighted := slices.ContainsFunc(members, func(v roll.Voter) bool { return v.Weight != 1 })
	if !isWeighted && len(members) > 0 && l.source.WeightColumn == "" && l.source.first.Weight == "" && list.Roll.Weight() != uint64(len(list.Roll)) {
		return command.WithHint(command.Usagef("each of poll %d's voters has weight 1, and %s gives others", l.job.GetId(), list.File),
			"give --weight-column none for a weight of 1, or --weight-column %d for those in the file", list.Columns.Weight)
	}
	if !isWeighted || list.Columns.Weight != 0 || len(list.Ignored) == 0 || l.source.WeightColumn == roll.None {
		return nil
	}
	return command.WithHint(command.Usagef("poll %d's voters have weights, and %s has no column called weight", l.job.GetId(), list.File),
		"choose one of its others (%s) with --weight-column, or give --weight-column none for a weight of 1", display.Plain(strings.Join(list.Ignored, ", ")))
}
