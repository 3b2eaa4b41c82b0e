package pollcmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/web"
)

func draftCommand() *cobra.Command {
	var draft pollFlags
	var copyOf string
	cmd := &cobra.Command{
		Use:   "draft FILE",
		Short: "Save a poll to a new file, to edit, preview and create later",
		Long: `Save a poll to a new YAML file, which "poll preview" shows and "poll create" launches.
It takes the flags of "poll create", however few, and pays nothing.`,
		Example: `  quorumglass poll draft lunch.yaml --title "Lunch?" --option Soup --option Salad --closes 7d
  quorumglass poll draft this-year.yaml --copy 7 --roll members.csv`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&copyOf, "copy", "", "begin with the texts, questions and committee of this `poll`")
	draft.addFlags(cmd.Flags())
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		if copyOf != "" {
			err := underFlags(cmd.Flags(), func() error { return draft.copyPoll(ctx, s, copyOf) })
			if err != nil {
				return err
			}
		}
		stray := questionFlagIn(cmd.Flags())
		if copyOf != "" && stray != "" && !draft.hasFlaggedQuestion() {
			return command.WithHint(command.Usagef("--%s cannot change a question that is copied", stray),
				"leave it out and edit the file, or give a whole new question with --kind or --option")
		}
		if copyOf != "" && draft.Quorum != "" && !cmd.Flags().Changed("quorum") {
			s.Warn("the quorum is copied as the number %s, even if poll %s had it as a share; for a share of the new roll, write the likes of 50%%", draft.Quorum, copyOf)
		}
		if draft.hasFlaggedQuestion() || stray != "" {
			q, err := draft.flaggedQuestion(cmd.Flags())
			if err != nil {
				return err
			}
			draft.Questions = []plan.Question{q}
		}
		text, err := yaml.Marshal(draft)
		if err != nil {
			return err
		}
		if err := durable.CreateFile(args[0], text, 0o644); err != nil {
			return command.ExplainExisting(err, args[0])
		}
		return s.Print(draftView{args[0]})
	})
}

func (p *pollFlags) copyPoll(ctx context.Context, s *command.Session, number string) error {
	id, err := command.ParsePoll(number)
	if err != nil {
		return err
	}
	c, err := s.Connect()
	if err != nil {
		return err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	job, err := c.AnyRecord(ctx, id)
	if err != nil {
		return err
	}
	p.Poll = plan.Copy(job.Spec(), s.Details(ctx, c, job), p.Closes)
	return nil
}

type draftView struct {
	File string `json:"file"`
}

func (v draftView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Saved %[1]s. Edit it, see it with \"quorumglass poll preview %[1]s\", and launch it with \"quorumglass poll create %[1]s\".\n", v.File)
}

func previewCommand() *cobra.Command {
	var asText, noBrowser bool
	cmd := &cobra.Command{
		Use:   "preview FILE",
		Short: "Show a draft as a voter would see it",
		Long: `Serve a draft's voting page to this computer only, until Ctrl-C. Reload the page after
you edit the file. It needs no network and no roll, and casts nothing.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			spec, details, err := readDraft(args[0])
			if err != nil {
				return err
			}
			if !asText {
				return servePreview(cmd, args[0], noBrowser)
			}
			fmt.Fprintln(cmd.OutOrStdout(), display.Plain(spec.GetTitle()))
			resultview.WriteQuestions(cmd.OutOrStdout(), resultview.DescribeQuestions(spec, details))
			return nil
		},
	}
	// --text shows the questions with no browser, and --no-browser serves the page but opens none. Both are off,
	// because most want to see the page. Turn one on where there is no screen. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&asText, "text", false, `only print the questions, as "quorumglass vote" would`)
	cmd.Flags().BoolVar(&noBrowser, "no-browser", false, "do not open a browser")
	return cmd
}

// readDraft returns a file's poll as it would be for one voter.
func readDraft(path string) (*api.JobSpec, *api.Details, error) {
	var draft pollFlags
	defaults := pflag.NewFlagSet("", pflag.ContinueOnError)
	draft.addFlags(defaults)
	if err := draft.load(path); err != nil {
		return nil, nil, err
	}
	if err := draft.settleQuestions(defaults); err != nil {
		return nil, nil, err
	}
	spec, err := draft.Preview()
	if err != nil {
		return nil, nil, command.UsageError{Err: err}
	}
	spec = organising.WithDefaults(new(client.Genesis), spec)
	if err := plan.CheckSize("standard", spec); err != nil {
		return nil, nil, command.UsageError{Err: err}
	}
	return spec, draft.Details(spec), nil
}

// previewHandler shows the draft at one path only, since other users and other sites can reach this port.
func previewHandler(file, secretPath string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+web.StaticPath, web.Static())
	mux.HandleFunc("GET "+secretPath, func(w http.ResponseWriter, r *http.Request) {
		spec, details, err := readDraft(file)
		if err != nil {
			http.Error(w, command.Judge(err).Error, http.StatusUnprocessableEntity)
			return
		}
		web.ServePreview(w, r, spec, details)
	})
	return mux
}

func servePreview(cmd *cobra.Command, file string, noBrowser bool) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	secretPath := "/" + rand.Text()
	url := "http://" + listener.Addr().String() + secretPath
	fmt.Fprintf(cmd.OutOrStdout(), "The preview is at this address. Reload it after you edit %s. Ctrl-C stops it.\n\n  %s\n", file, url)
	if !noBrowser && command.IsTerminal(cmd.OutOrStdout()) {
		dir, err := os.MkdirTemp("", "quorumglass-preview-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		openBrowser(dir, url)
	}
	server := console.NewServer(previewHandler(file, secretPath))
	context.AfterFunc(cmd.Context(), func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
