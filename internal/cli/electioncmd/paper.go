package electioncmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// onPaper is for a command that takes an election and a file, and needs the register.
func onPaper(cmd *cobra.Command, do func(r run, file string, desk *organiser.PaperDesk) error) *cobra.Command {
	var register pollcmd.PaperRegister
	register.AddFlags(cmd.Flags())
	cmd.Args = cobra.ExactArgs(2)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		if _, err := os.Stat(args[1]); err != nil {
			return err
		}
		r, err := find(ctx, s, args[0])
		if err != nil {
			return err
		}
		if _, err := r.OnPaper(); err != nil {
			return err
		}
		return register.Use(ctx, s, r.client, r.Election, args[1], func(desk *organiser.PaperDesk) error { return do(r, args[1], desk) })
	})
}

func strikeCommand() *cobra.Command {
	return onPaper(&cobra.Command{
		Use:   "strike ELECTION LIST",
		Short: "Strike off the members who sent a paper ballot, and name those whose papers must be set aside",
		Long: `Once an election with paper: true has ended, give the list of all who sent a paper. Do so
before any paper is opened. Whoever voted online in any contest, or had a proxy do so, is
named, and their paper must be set aside. No link changes.

The list is CSV or a workbook, with the roll's heading for member numbers, addresses or
names; or it has one of those on each line. It takes the place of any earlier list,
and a return that was signed for another list is renamed, as out of date.

It writes two files here: each sender's fate and weight, and a form for "election paper".`,
	}, func(r run, file string, desk *organiser.PaperDesk) error {
		list, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		if err := desk.StrikeOff(list); err != nil {
			return err
		}
		v := struckView{ElectionName: resultview.NameOf(r.Election)}
		v.Senders, v.Form = fmt.Sprintf("paper-%d-senders.csv", v.Number), fmt.Sprintf("paper-%d-count.yaml", v.Number)
		if v.Retired, err = retireOutdated(desk, defaultReturn(v.Number)); err != nil {
			return err
		}
		var senders, form bytes.Buffer
		if v.PaperState, err = desk.State(); err != nil {
			return err
		}
		pollcmd.WriteCounts(&form, v.Counts)
		if err := cmp.Or(desk.WriteSenders(&senders), durable.WriteFile(v.Senders, senders.Bytes(), 0o600)); err != nil {
			return err
		}
		err = durable.CreateFile(v.Form, form.Bytes(), 0o600)
		if v.FormKept = errors.Is(err, fs.ErrExist); err != nil && !v.FormKept {
			return err
		}
		return r.Print(v)
	})
}

type struckView struct {
	resultview.ElectionName
	organiser.PaperState
	Senders string `json:"senders"`
	Form    string `json:"form"`
	// FormKept says that it was there already, and may have figures.
	FormKept bool    `json:"form_kept,omitempty"`
	Retired  retired `json:"outdated_returns,omitempty"`
}

func (v struckView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Struck off: %s.\n\n", display.Count(v.StruckOff, "member"))
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "CONTEST\tMOST PAPERS\tWEIGHT")
		for _, form := range v.Counts {
			fmt.Fprintf(w, "%s\t%d\t%s\n", display.Plain(form.Contest), form.StruckOff, form.StruckWeight)
		}
	})
	for _, form := range v.Counts {
		if form.Few {
			fmt.Fprintf(w, "%q has so few papers that their totals may show how those members voted.\n", display.Plain(form.Contest))
		}
	}
	for _, title := range v.Failed {
		fmt.Fprintf(w, "%q has no online result, so no paper can be added to it.\n", display.Plain(title))
	}
	if len(v.SetAside) > 0 {
		fmt.Fprintf(w, "\nSet aside %s, unopened:\n", display.Count(len(v.SetAside), "paper"))
	}
	for _, sender := range v.SetAside {
		fmt.Fprintf(w, "  %s %s\n", display.Plain(sender.Label()), sender.SetAside)
	}
	if len(v.Apart) > 0 {
		fmt.Fprintf(w, "\nThe roll changed between the contests' closes. Open %s apart from the rest, and cross out the other contests:\n", display.Count(len(v.Apart), "paper"))
	}
	for _, sender := range v.Apart {
		fmt.Fprintf(w, "  %s counts only in %s\n", display.Plain(sender.Label()), display.Plain(sender.Only))
	}
	v.Retired.writeText(w)
	fmt.Fprintf(w, "\n%s has every sender. Count the papers of those who are struck off, and fill in %s", v.Senders, v.Form)
	if v.FormKept {
		fmt.Fprint(w, ", which was left as it was")
	}
	fmt.Fprintf(w, ". Then: quorumglass election paper %d %s\n", v.Number, v.Form)
}

func paperCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "paper ELECTION COUNT",
		Short: "Sign the count of an election's paper ballots",
		Long: `Sign the form that "election strike" wrote, once it is filled in. It refuses totals that
the members who are struck off could not have given.

The signed return goes beside the archives, where "election audit" and "election
certificate" find it. It names no member, but has their voter numbers. The network is
not told, so publish it with the result. An earlier return is renamed, as out of date.`,
	}
	cmd.Flags().StringVarP(&path, "output", "o", "", "the new `file` (default election-N/"+election.PaperFile+")")
	return onPaper(cmd, func(r run, file string, desk *organiser.PaperDesk) error {
		counts, err := pollcmd.LoadCounts(file)
		if err != nil {
			return err
		}
		signed, err := desk.Sign(counts)
		if err != nil {
			return err
		}
		v := signedView{ElectionName: resultview.NameOf(r.Election)}
		v.File = cmp.Or(path, defaultReturn(v.Number))
		last, err := desk.SignedPath()
		if err == nil {
			err = checkReplaceable(v.File)
		}
		if err == nil { // before any file is changed, so that no crash leaves an earlier return in force beside this one
			err = desk.NoteSigned(signed, v.File)
		}
		if err == nil {
			v.Retired, err = retireOutdated(desk, last, defaultReturn(v.Number))
		}
		if err != nil {
			return err
		}
		if there, _ := os.ReadFile(v.File); !bytes.Equal(there, signed) {
			err = cmp.Or(durable.MkdirAll(filepath.Dir(v.File)), command.ExplainExisting(durable.CreateFile(v.File, signed, 0o644), v.File))
		}
		if err != nil {
			return err
		}
		return r.Print(v)
	})
}

type signedView struct {
	resultview.ElectionName
	File    string  `json:"file"`
	Retired retired `json:"outdated_returns,omitempty"`
}

func (v signedView) WriteText(w io.Writer) {
	v.Retired.writeText(w)
	fmt.Fprintf(w, "Signed %s. For the winners: quorumglass election results %d --paper %[1]s\n", v.File, v.Number)
}

const paperHelp = "the signed `file` of paper ballots, from \"election paper\""

// A paperReturn has no Paper if none was given.
type paperReturn struct {
	*api.Paper
	file []byte
	path string
}

// loadPaper looks in a folder of archives, if no path is given.
func loadPaper(path, folder string) (r paperReturn, err error) {
	if beside := filepath.Join(folder, election.PaperFile); path == "" && folder != "" && command.CheckAbsent(beside) != nil {
		path = beside
	}
	if r.path = path; path != "" {
		r.file, r.Paper, err = command.LoadPaper(path)
	}
	return r, err
}

// check holds it against the network's rows.
func (p paperReturn) check(ctx context.Context, r run) error {
	if err := p.checkCurrent(ctx, r.Session, r.Roll); err != nil {
		return err
	}
	online, err := r.ReadOnline(ctx, r.client)
	if err != nil {
		return err
	}
	if err := r.CheckPaper(p.Paper, online); err != nil {
		return command.CheckError{Err: err}
	}
	return nil
}
