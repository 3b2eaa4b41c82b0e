package pollcmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func votersCommand(kind string) *cobra.Command {
	o := outreach{isForRoll: kind == ofRoll}
	var selection, linksPath, lettersPath string
	var asCSV bool
	cmd := &cobra.Command{
		Use:   "voters POLL",
		Short: "Show turnout by group and who has voted, or write letters or a mail merge",
		Example: `  quorumglass poll voters 7 --only not-voted
  quorumglass poll voters 7 --only no-address --letters letters.html`,
	}
	selections := "all, voted, not-voted"
	if o.isForRoll {
		selections = "all"
		cmd.Use, cmd.Short, cmd.Example = "voters ROLL", "List a standing roll's members, or write letters or a mail merge", "  quorumglass roll voters 7 --csv"
	}
	cmd.Flags().StringVar(&selection, "only", "all", "list these voters: "+selections+", no-address, or failed, whose message was refused")
	// Gives a file for a spreadsheet. Off, because a terminal wants text. Turn it on to save the list. Not
	// measured, and no journal entry.
	cmd.Flags().BoolVar(&asCSV, "csv", false, "list them as CSV")
	cmd.Flags().StringVar(&linksPath, "links", "", "write their links to this new CSV `file`, for a mail merge")
	cmd.Flags().StringVar(&lettersPath, "letters", "", "write letters with QR codes to this new HTML `file`, to print")
	cmd.MarkFlagsMutuallyExclusive("csv", "links", "letters")
	return o.command(cmd, func(_ context.Context, s *command.Session, desk *lentDesk) error {
		id := desk.id
		voters, err := desk.Voters(id, selection, "")
		write, path := desk.WriteLinks, linksPath
		switch {
		case err != nil:
			return command.UsageError{Err: err}
		case asCSV:
			return desk.WriteVoters(s.Out, id, voters)
		case lettersPath != "":
			write, path = desk.WriteLetters, lettersPath
		case linksPath == "":
			status, err := desk.Status(id)
			if err != nil {
				return err
			}
			if !cmd.Flags().Changed("only") {
				voters = nil
			}
			return s.Print(turnoutView{status, voters})
		}
		var text bytes.Buffer
		if err := write(&text, id, voters); err != nil {
			return err
		}
		return command.ExplainExisting(durable.CreateFile(path, text.Bytes(), 0o600), path)
	})
}

type turnoutView struct {
	status organiser.Status
	listed []organiser.Voter
}

func (v turnoutView) MarshalJSON() ([]byte, error) {
	var text bytes.Buffer
	s := v.status
	fields := map[string]any{"poll": s.Number, "voters": s.Voters, "voted": s.Voted, "groups": s.Groups, "messages": s.Messages, "reminders": s.Reminders}
	if v.listed != nil {
		type voter struct {
			organiser.Voter
			Weight json.Number `json:"weight"`
			// Voted is nil on a roll, in which nobody votes.
			Voted *bool `json:"voted,omitempty"`
		}
		listed := make([]voter, len(v.listed))
		for i, one := range v.listed {
			if listed[i] = (voter{Voter: one, Weight: resultview.Weighed(one.Weight, s.Decimals)}); !s.IsRoll {
				listed[i].Voted = &one.Voted
			}
		}
		fields["listed"] = listed
	}
	err := command.WriteJSON(&text, fields)
	return text.Bytes(), err
}

func (v turnoutView) WriteText(w io.Writer) {
	s := v.status
	if len(v.listed) > 0 {
		display.Table(w, func(w io.Writer) {
			ofAPoll := func(cell string) string {
				if s.IsRoll {
					return ""
				}
				return cell + "\t"
			}
			fmt.Fprintf(w, "NAME\tEMAIL\tGROUP\t%sLATEST MESSAGE\n", ofAPoll("VOTED"))
			for _, voter := range v.listed {
				m := voter.Message
				fmt.Fprintf(w, "%s\t%s\t%s\t%s%s %s %s\n", nameOf(voter.Voter), display.Plain(voter.Email), display.Plain(voter.Group), ofAPoll(voter.HasVoted()), m.Kind, m.State, display.Plain(m.Detail))
			}
		})
		fmt.Fprintln(w)
	}
	if s.IsRoll {
		fmt.Fprintf(w, "Roll %d has %s.\n", s.Number, display.Count(s.Voters, "member"))
		s.Groups = nil
	} else {
		fmt.Fprintf(w, "%d of %d have voted in poll %d.\n", s.Voted, s.Voters, s.Number)
	}
	display.Table(w, func(w io.Writer) {
		for _, g := range s.Groups {
			fmt.Fprintf(w, "  %s\t%d of %d\t%s\n", resultview.GroupLabel(g.Breakdown, g.Group), g.Voted, g.Voters, display.Bar(float64(g.Voted), float64(g.Voters)))
		}
	})
	m := s.Messages
	fmt.Fprintf(w, "Messages: %d sent, %d waiting, %d failed. Voters without an address: %d.\n", m["sent"], m["waiting"], m["failed"], m["no-address"])
	for _, r := range s.Reminders {
		if r.Done && !r.Missed {
			fmt.Fprintf(w, "The reminder of %s was for %s.\n", display.LocalTime(time.UnixMilli(cmp.Or(r.QueuedMs, r.DueMs))), display.Count(int(r.Messages), "voter"))
		}
	}
}
