package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A PaperRegister is the register of an election's roll, as a command's flags name it.
type PaperRegister struct {
	issuer issuer
	path   string
}

func (p *PaperRegister) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.issuer.registrarPath, "registrar", "", registrarHelp)
	flags.StringVar(&p.path, "register", "", standingRegisterHelp)
}

// Use holds the register open while it calls do, and blames what that refuses on a file.
func (p *PaperRegister) Use(ctx context.Context, s *command.Session, c *client.Client, e *election.Election, file string, do func(*organiser.PaperDesk) error) error {
	if err := p.issuer.readKey(s); err != nil {
		return err
	}
	register, err := p.issuer.openStanding(ctx, s, e.Roll, organiser.RegisterConfig{Client: c, File: p.path})
	if err != nil {
		return err
	}
	defer register.Close()
	desk, err := register.Paper(ctx, e)
	if err != nil {
		return err
	}
	err = register.explain(do(desk))
	if problems, ok := errors.AsType[roll.Problems](err); ok {
		for _, problem := range problems[1:] {
			s.Warn("%s: %s; %s", file, display.Plain(problem.String()), problem.Fix)
		}
		return command.WithHint(command.Usagef("%s: %w", file, err), "%s", problems[0].Fix)
	}
	if errors.Is(err, organiser.ErrNoList) {
		return command.WithHint(command.UsageError{Err: err}, `give it to "quorumglass election strike"`)
	}
	if command.Is[organiser.Problem](err) {
		return command.UsageError{Err: err}
	}
	return err
}

// WriteCounts writes forms as the YAML that [LoadCounts] reads.
func WriteCounts(w io.Writer, forms []organiser.PaperCount) {
	fmt.Fprintln(w, "# Fill in every figure, with 0 for none. Papers leaves out those that were spoilt or set aside.")
	for _, form := range forms {
		fmt.Fprintf(w, "\n- contest: %q\n  papers: %s\n", form.Contest, form.Papers)
		if form.Weight != nil {
			fmt.Fprintf(w, "  weight: %s # of those papers. Each total below is a weight too\n", *form.Weight)
		}
		fmt.Fprintln(w, "  questions:")
		for _, q := range form.Questions {
			fmt.Fprintf(w, "    - question: %q\n      options:\n", q.Text)
			for _, option := range q.Options {
				fmt.Fprintf(w, "        - option: %q\n          total: %s\n", option.Option, option.Total)
			}
			if q.Blank != nil {
				fmt.Fprintf(w, "      blank: %s\n", *q.Blank)
			}
		}
	}
}

func LoadCounts(path string) (counts []organiser.PaperCount, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	err = decodeInto(&counts, text)
	if typeErr, ok := err.(*yaml.TypeError); ok {
		err = errors.New(withoutGoTypes(typeErr.Errors[0]))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, command.WithHint(command.Usagef("%s: %s", path, strings.TrimPrefix(err.Error(), "yaml: ")), `fill in the file that "election strike" wrote`)
	}
	return counts, nil
}
