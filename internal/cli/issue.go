package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A lateIssue is of passes for a poll that exists.
type lateIssue struct {
	issuer                issuer
	source                rollSource
	replace, registerPath string
	group, address        string
	first                 uint32
	hasFirst              bool
}

func issueCommand() *cobra.Command {
	var l lateIssue
	cmd := &cobra.Command{
		Use:   "issue POLL",
		Short: "Replace a lost pass, or add voters",
		Long: `Replace a lost or misdirected pass with --replace. The old one is revoked, in public,
and only if it has not voted. The new one has the same weight and group, and one of
the poll's spare numbers.

Add voters with --voters or --roll. They get the poll's spare numbers, and its
roll grows by as many.

Both read the poll's register, the file that "poll create" wrote beside the passes.`,
		Example: `  quorumglass poll issue 7 --replace ann@example.org
  quorumglass poll issue 7 --roll latecomers.csv`,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&l.replace, "replace", "", "the `voter` whose pass is lost: a number, or else an address, or the name of one who has none")
	flags.StringVar(&l.address, "address", "", "with --replace: the voter's right `address`, if the old one was wrong")
	l.source.addFlags(flags)
	flags.StringVar(&l.group, "group", "", "the `group` of the new voters, in a poll that has groups, unless their roll says")
	flags.Uint32Var(&l.first, "first", 0, "the first voter `number`; those given out before are replaced (default the next free one)")
	flags.StringVar(&l.registerPath, "register", "", "the poll's register `file` (default the one in this folder)")
	l.issuer.addFlags(flags)
	cmd.MarkFlagsOneRequired("replace", "voters", "roll", "first")
	for _, other := range []string{"voters", "roll", "first", "group"} {
		cmd.MarkFlagsMutuallyExclusive("replace", other)
	}
	return pollCommandWith(cmd, func(ctx context.Context, s *session, c *client.Client, id uint64) error {
		l.hasFirst = flags.Changed("first")
		return l.run(ctx, s, c, id)
	})
}

func (l *lateIssue) run(ctx context.Context, s *session, c *client.Client, id uint64) error {
	if l.source.Roll == "" {
		l.source.Voters = max(l.source.Voters, 1)
	}
	list, err := l.source.load()
	if err != nil {
		return err
	}
	for i, v := range list.Roll {
		list.Roll[i].Group = cmp.Or(v.Group, l.group)
	}
	job, err := c.Job(ctx, id)
	if err != nil {
		return err
	}
	register := newRegister(c.Genesis(), id, filepath.Dir(l.issuer.path))
	if err := register.load(l.registerPath); err != nil {
		return err
	}
	first, err := l.firstNumber(job, register)
	if err != nil {
		return err
	}
	old := first
	if l.replace != "" {
		first = register.next(job)
	}
	l.issuer.path = cmp.Or(l.issuer.path, fmt.Sprintf("poll-%d-credentials-from-%d.csv", id, first))
	if err := l.issuer.prepare(s); err != nil {
		return err
	}
	if registrar := job.Spec().GetRegistrar(); !bytes.Equal(registrar, keyfile.Public(l.issuer.registrar)) {
		return usagef("poll %d's registrar is %x; name its key file with --registrar", id, registrar)
	}
	if l.replace != "" {
		first, err = l.revoke(ctx, c, job, register, old)
	} else {
		err = l.enrol(ctx, c, job, register, first, list)
	}
	if err != nil {
		return err
	}
	issued, err := l.issuer.issue(ctx, s, c, job.Spec(), register, first, list)
	if err != nil {
		return err
	}
	if l.replace != "" && !s.json {
		s.note("The old pass, of voter number %d, is revoked.", old)
	}
	return s.print(issued)
}

// enrol enters a list from first on, and enlarges the poll's roll by those of it who are new.
func (l *lateIssue) enrol(ctx context.Context, c *client.Client, job *api.Job, register *register, first uint32, list rollView) error {
	if err := register.enter(job, first, list); err != nil {
		return err
	}
	if err := checkGroups(job.Spec(), register.Voters[first:][:list.Voters]); err != nil {
		return err
	}
	// A replaced pass takes a number, and adds nobody to the roll.
	end, revoked := first+uint32(list.Voters), job.GetRoll().GetRevoked()
	if end <= job.RollSize()+revoked {
		return nil
	}
	return hintIfUnanswered(c.Enlarge(ctx, l.issuer.registrar, job.GetId(), end-revoked), "no pass was issued; try again, with --first %d", first)
}

func (l *lateIssue) firstNumber(job *api.Job, register *register) (uint32, error) {
	switch {
	case l.hasFirst:
		return l.first, nil
	case l.replace == "" && job.Spec().GetRollSize() == 0 && len(register.Voters) == 0:
		return 0, usagef("poll %d began with no roll, so only you know which numbers are free: give --first", job.GetId())
	case l.replace == "":
		return register.next(job), nil
	}
	serial, err := register.find(l.replace)
	if err == nil && serial >= register.next(job) {
		return 0, usagef("voter number %d has had no pass; add voters with --voters or --roll", serial)
	}
	return serial, err
}
