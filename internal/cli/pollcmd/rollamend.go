package pollcmd

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A rollChange is a command that changes a standing roll.
type rollChange struct {
	issuer       issuer
	registerPath string
	edit         rollchange.Request
	register     standingRegister
	// columns is how a whole roll was read.
	columns *roll.Columns
	// report, if set, makes the view in place of the usual one.
	report func(amendedView) (command.View, error)
}

// command calls describe, with the arguments after the roll's number, to fill in the edit once the register is open.
func (rc *rollChange) command(cmd *cobra.Command, describe func(args []string) error) *cobra.Command {
	cmd.Long += "\n\nIf it exits with 4, or is cut short, run it again: it finishes the work."
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&rc.registerPath, "register", "", standingRegisterHelp)
	rc.issuer.addFlags(cmd.Flags())
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		id, err := parseRoll(args[0])
		if err := cmp.Or(err, rc.issuer.readKey(s)); err != nil {
			return err
		}
		c, err := s.Connect()
		if err != nil {
			return err
		}
		if rc.register, err = rc.issuer.openStanding(ctx, s, id, organiser.RegisterConfig{Client: c, File: rc.registerPath}); err != nil {
			return err
		}
		defer rc.register.Close()
		if err := describe(args[1:]); err != nil {
			return err
		}
		return rc.register.explain(rc.run(ctx, s, c))
	})
}

func (rc *rollChange) run(ctx context.Context, s *command.Session, c *client.Client) error {
	text, _ := json.Marshal(rc.edit) // it cannot fail
	asked := fmt.Sprintf("%.16x", sha256.Sum256(text))
	switch earlier, err := rc.register.Amendment(); {
	case err != nil:
		return err
	case earlier == nil:
	case earlier.Asked == asked:
		return rc.finish(ctx, s, cmp.Or(rc.issuer.path, earlier.File))
	default:
		s.Warn("an earlier change to the roll was cut short, so it is finished first")
		if err := rc.finish(ctx, s.Aside(), earlier.File); err != nil {
			return err
		}
	}
	var file string
	brief, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	err := rc.register.Begin(brief, rc.edit, func(planned rollchange.Plan, revision uint64) error {
		a, to := planned.Amendment, rc.issuer
		to.path = cmp.Or(to.path, fmt.Sprintf("roll-%s-credentials-change-%d.csv", rc.register.ID, revision+1))
		a.Asked, a.File, a.Columns, file = asked, absolute(to.path), rc.columns, to.path
		if a.Joined+a.Renewed == 0 {
			return nil
		}
		if err := to.checkFile(); err != nil {
			return err
		}
		return needWitness(ctx, s, c)
	})
	if err != nil {
		return err
	}
	return rc.finish(ctx, s, file)
}

// finish does what is left of the register's amendment, and prints its outcome.
func (rc *rollChange) finish(ctx context.Context, s *command.Session, file string) error {
	refusal, err := rc.register.Settle(ctx, s.Limit)
	if command.Is[organiser.HalfMadeError](err) {
		return command.WithHint(err, "mend that, and run this command again: it finishes the change, and writes all its passes; until then the roll makes no poll")
	}
	if err != nil || refusal != nil {
		return cmp.Or(refusal, command.WithHint(err, "links may have been ended, and there are no new ones yet: run this command again"))
	}
	a, err := rc.register.Amendment()
	if err != nil {
		return err
	}
	v := amendedView{Roll: rc.register.made.GetId(), Tally: a.Tally}
	if linked := slices.DeleteFunc(a.Members, func(v rollchange.Member) bool { return v.Weight == 0 }); len(linked) > 0 {
		v.File = nearby(absolute(file))
		if err := rc.issuer.writePasses(ctx, s, v.File, rc.register.Register, oneBatch(linked)); err != nil {
			return command.WithHint(err, "the roll is changed, and no pass was written; mend that, or name another file with --credentials, and run the command again")
		}
	}
	var view command.View = v
	if rc.report != nil {
		view, err = rc.report(v)
	}
	if err != nil {
		return err
	}
	if err := s.Print(view); err != nil {
		return err
	}
	if err := command.OutlastReport(ctx); err != nil {
		return command.WithHint(err, "the roll is changed; the same command, run again, says so and changes no more")
	}
	return rc.register.Done()
}

type amendedView struct {
	Roll uint64 `json:"roll"`
	rollchange.Tally
	File string `json:"credentials_file,omitempty"`
}

func (v amendedView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Roll %d: %d joined, %d left, and %d got a new link in place of the old.\n", v.Roll, v.Joined, v.Left, v.Renewed)
	if v.Updated > 0 {
		fmt.Fprintf(w, "New details, and the same link: %s.\n", display.Count(v.Updated, "member"))
	}
	if v.File != "" {
		fmt.Fprintf(w, "Wrote %s to %s. \"roll invite %d\" mails new links.\n", display.Count(v.Joined+v.Renewed, "pass"), v.File, v.Roll)
	}
}

// fromFile is command for one whose members are in a file.
func (rc *rollChange) fromFile(cmd *cobra.Command) *cobra.Command {
	var source rollSource
	cmd.Args = cobra.ExactArgs(2)
	source.addColumnFlags(cmd.Flags())
	addVotesMayShowFlag(cmd.Flags(), &rc.edit.VotesMayShow)
	return rc.command(cmd, func(args []string) error {
		source.Roll = args[0]
		list, err := source.readLater(rc.register, cmd.Flags())
		if asJSON, _ := cmd.Flags().GetBool(command.JsonFlag); err == nil && !asJSON {
			list.writeSummary(cmd.ErrOrStderr())
		}
		if rc.edit.IsWhole {
			rc.columns = &list.read
		}
		rc.edit.DifferentPeople = source.DifferentPeople
		rc.edit.Join, rc.edit.NoWeights = list.Roll, list.Columns.Weight == 0 && source.WeightColumn != roll.None
		return err
	})
}

func addMembersCommand() *cobra.Command {
	return new(rollChange).fromFile(&cobra.Command{
		Use:   "add ROLL FILE",
		Short: "Add members to a standing roll",
		Long:  "Add members to a standing roll, and write their passes. They can vote in its open polls too.",
	})
}

func updateRollCommand() *cobra.Command {
	rc := rollChange{edit: rollchange.Request{IsWhole: true}}
	cmd := &cobra.Command{
		Use:   "update ROLL FILE",
		Short: "Make a standing roll's members those of a file",
		Long: `Make a standing roll's members those of a file. Those who are not in it leave. Newcomers,
and those whose name, weight or group has changed, get new passes. All others keep theirs.

On a roll with member numbers, a new address gives a new pass too, and a new name does
not, unless the member has no address. The file is read by the headings of the last one.`,
	}
	// Lets much of a roll change at once; there is no gain to measure. Off, because the wrong file would end
	// everybody's link for good. Turn it on when a refusal's figure is what you expect (journal/standing-rolls.md).
	cmd.Flags().BoolVar(&rc.edit.Many, "many", false, "go on even if over a tenth of the links would end")
	return rc.fromFile(cmd)
}

func removeMembersCommand() *cobra.Command {
	var rc rollChange
	return rc.command(&cobra.Command{
		Use:   "remove ROLL MEMBER...",
		Short: "End members' links",
		Long:  "End the links of members, named by member number, by an address or a name that only one has, or by voter number, as \"#7\". Votes that they have cast stay counted.",
		Args:  cobra.MinimumNArgs(2),
	}, func(args []string) error {
		rc.edit.Leave = args
		return nil
	})
}

func replaceLinkCommand() *cobra.Command {
	var rc rollChange
	var renewal rollchange.Renewal
	cmd := &cobra.Command{
		Use:   "replace ROLL MEMBER",
		Short: "Replace a member's link, or change their address, weight or group",
		Long: `End a member's link, and write a new one. A pass holds its weight and group, so to change
those takes a new link too. A vote that the old link has cast stays as it was counted.`,
		Example: "  quorumglass roll replace 7 ann@example.org --weight 3",
		Args:    cobra.ExactArgs(2),
	}
	cmd.Flags().StringVar(&renewal.Email, "address", "", "their new `address`")
	weight := cmd.Flags().String("weight", "", "their new `weight`")
	cmd.Flags().StringVar(&renewal.Group, "group", "", "their new `group`")
	addVotesMayShowFlag(cmd.Flags(), &rc.edit.VotesMayShow)
	return rc.command(cmd, func(args []string) (err error) {
		if renewal.Who, rc.edit.Renew = args[0], &renewal; *weight != "" {
			renewal.Weight, err = rc.register.Units(rc.register.ID, *weight)
		}
		return err
	})
}
