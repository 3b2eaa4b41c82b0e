// Package votecmd has the voter's commands.
package votecmd

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A booth is one run of the vote command.
type booth struct {
	*command.Session
	dir       string
	challenge bool

	client *voting.Client
	pass   client.Pass
	held   []organising.Proxy
	args   []string // the answers
	// terminal is nil unless somebody is there to be asked for them. isAsked says that they have seen the questions.
	terminal *bufio.Reader
	isAsked  bool
	disk     *disk
	// heldBack is set if this is one of several votes that a holder casts in one run.
	heldBack *heldBack
	// loginDir is a folder that the end of this login empties. It is empty if there is none.
	loginDir string

	// id is the poll's number, once that is known. poll is set only if it had to be fetched.
	id   uint64
	poll *voting.Poll
	// electionID is the number of any poll of the election that this run is about, if it is about one.
	electionID uint64
	// contest is set if this booth has one contest of such a run.
	contest *contestPart
	// carriesOn says that an earlier run chose the poll.
	carriesOn bool
	// isNamed says that the voter gave its number. Otherwise firstTried is when they first gave these answers.
	isNamed    bool
	firstTried time.Time
	// isTold says that the voter has been asked to keep the command running.
	isTold bool
	// These are set for a change of vote. There is no parent if a kept change is only sent again.
	code   voting.ChangeCode
	turn   uint8
	parent ballot.Stub
	// change takes the place of a parent that had to be fetched. notice has the tickets that it got meanwhile.
	change *voting.Ballot
	notice voting.Notice
	// began is when the voter asked for this change, perhaps in an earlier run.
	began time.Time
	// fallback is set if the parent is the folder's. isOvertaken says that the ledger has a later one.
	fallback    *voting.ChangeOfLast
	isOvertaken bool
	// mayBeRepeat says that nothing shows whether these answers are those of the folder's last change.
	mayBeRepeat bool
}

func VoteCommand() *cobra.Command {
	var b booth
	var code, giver string
	cmd := &cobra.Command{
		Use:   "vote PASS [ANSWER...]",
		Short: "Encrypt a ballot, cast it, and keep its receipt",
		Long: `Encrypt a ballot on this machine, cast it, and keep its receipt.

PASS is your pass or voting link, or "-" to read it from standard
input, where other users of this machine cannot see it. Give one ANSWER for each
question. With no answers, the questions are shown, and on a terminal you are asked
for the answers. Your shell's history then has none of them.

  to pick            an option's name or place, several with commas, or "none"
  a scale, numbers   a value or label for each option, as in 5,Good,none
  a budget           points for each option, as in 60,0,40
  quadratic votes    votes for each option, as in 3,-1,0; if the first is against,
                     put -- before the answers
  a ranking          options from best to worst, with = for a tie: Ada,Bram=Chen
  a transferable vote, or points for the first few
                     as many options as you rank, from the best: Chen,Ada
  a motion           for, against or abstain

The encrypted ballot is saved before it is sent. If the answer is lost, run the
command again: it sends that same ballot, and gets the same receipt. So it does with
no answers. Other answers are refused. Once you have the receipt and have logged out,
nothing that is saved shows your answers, so give none to see the receipt again.

A standing roll's link serves all its polls. If several are open to you, name one with --poll.
In an election, give the answers of all your contests in the ballot's order, and they
are cast or changed together. One that was cancelled needs none. With --poll, you vote
or change in that contest alone.

A link that holds proxies casts your own vote, or with --for a giver's. With no
answers, it goes through them all in turn.

If the poll lets votes be changed, the first vote prints a change code. Keep it secret.
With --change and the same link, on any machine, new answers replace the last.`,
		Example: `  quorumglass vote -
  quorumglass vote qg3… Soup
  quorumglass vote 'https://vote.example.org/vote#qg3…' 1,3 5,0,3
  quorumglass vote qg3… --poll 12 against
  quorumglass vote 'https://vote.example.org/vote#qg3…&proxy=qg3…~Ann' --for Ann abstain
  quorumglass vote qg3… --change ABCDE-FGHIJ-KLMNO-PQRST Salad`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	cmd.Flags().StringVar(&b.dir, "save-in", ".", "the `folder` for the ballot and its receipt")
	cmd.Flags().Uint64Var(&b.id, "poll", 0, "the poll's `number`, if the link is for a standing roll")
	cmd.Flags().Uint64Var(&b.electionID, "election", 0, "the `number` of any poll of the election, if the roll has other polls open too")
	cmd.Flags().StringVar(&giver, "for", "", "cast the proxy of this `member`, by name or number, in place of your own vote")
	cmd.Flags().StringVar(&code, "change", "", "replace your vote, with the `code` that the first one gave")
	// Lets another device check what was encrypted; the gain was not measured. Off, because nothing is cast. Turn
	// it on to look for a fault: being told in advance, it catches no cheat (journal/cryptography-review.md).
	cmd.Flags().BoolVar(&b.challenge, "challenge", false, `cast nothing, and save an opened ballot for "quorumglass ballot check"`)
	for _, other := range []string{"poll", "challenge"} {
		cmd.MarkFlagsMutuallyExclusive("election", other)
	}
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) (err error) {
		b.Session, b.args, b.loginDir = s, args[1:], loginDir()
		if keys, ok := s.In.(*os.File); ok && command.IsTerminal(keys) && command.IsTerminal(s.Notes) {
			b.terminal = bufio.NewReader(keys)
		}
		if err := b.readPass(args[0]); err != nil {
			return err
		}
		if cmd.Flags().Changed("for") {
			if err := b.actFor(giver); err != nil {
				return err
			}
		}
		if cmd.Flags().Changed("change") {
			if b.code, err = ballot.ParseChangeCode(code); err != nil {
				return command.WithHint(command.UsageError{Err: err}, "nothing was cast; the code was shown with your first receipt")
			}
		}
		reader, err := s.Connect()
		if err != nil {
			return err
		}
		b.client = voting.New(reader)
		s.WarnIfToy(b.client.Genesis())
		if err := durable.MkdirAll(b.dir); err != nil {
			return err
		}
		if b.challenge {
			return b.saveChallenge(ctx)
		}
		return b.castHeld(ctx)
	})
}

// readPass also takes a link's gateway, and the network's in case that is down, if none was named.
func (b *booth) readPass(text string) (err error) {
	if text == "-" {
		if b.terminal != nil {
			fmt.Fprint(b.Notes, "Your link: ")
		}
		text, _ = cmp.Or(b.terminal, bufio.NewReader(b.In)).ReadString('\n')
	}
	text = strings.TrimSpace(text)
	if gateway, credential, isLink := strings.Cut(text, organising.VotePath); isLink {
		gateway = gateway[strings.LastIndex(gateway, ",")+1:]             // of a whole line of the credentials file
		text = credential[:strings.IndexAny(credential+",", ",.?&)>")]    // a sentence or a mail program may add to a link
		if rest := credential[len(text):]; strings.HasPrefix(rest, "&") { // a giver's name may have a full stop
			text += rest[:strings.IndexAny(rest+",", ",?)> ")]
		}
		if len(b.Gateways) == 0 {
			b.Gateways = append(b.networkGateways(), gateway)
		}
	}
	if b.pass, b.held, err = organising.ReadLink(text); err != nil {
		return command.WithHint(command.UsageError{Err: err}, "copy the whole pass or link, and put quotes around a link")
	}
	return nil
}

func (b *booth) networkGateways() (urls []string) {
	g, err := b.Genesis()
	if err != nil {
		return nil // connecting will say what is wrong
	}
	for _, gateway := range g.Gateways {
		urls = append(urls, gateway.URL)
	}
	return urls
}
