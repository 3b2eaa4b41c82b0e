package votecmd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

type challengeView struct {
	Poll         uint64           `json:"poll"`
	BallotDigest display.HexBytes `json:"ballot_digest"`
	Answers      []answerView     `json:"answers"`
	File         string           `json:"challenge_file,omitempty"`
}

func newChallengeView(id uint64, challenge voting.Challenge, answers []answerView) challengeView {
	digest := challenge.Digest()
	return challengeView{Poll: id, BallotDigest: digest[:], Answers: answers}
}

func (v challengeView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Ballot %s of poll %d holds:\n", v.BallotDigest, v.Poll)
	writeAnswers(w, v.Answers)
	if v.File != "" {
		fmt.Fprintf(w, "It was not cast. On another machine, run: quorumglass ballot check %s\n", v.File)
	} else {
		fmt.Fprintln(w, "Check that these are the answers and the digest that you saw. Then vote afresh: this ballot is no longer secret.")
	}
}

func (b *booth) saveChallenge(ctx context.Context) error {
	b.disk = new(disk)
	if err := b.choose(ctx); err != nil {
		return err
	}
	made, err := b.make(ctx)
	if err != nil {
		return err
	}
	challenge := made.Challenge()
	text, err := json.Marshal(challenge)
	if err != nil {
		return err
	}
	v := newChallengeView(b.id, challenge, made.views())
	v.File = b.path(".challenge.json")
	if err := durable.WriteFile(v.File, text, 0o600); err != nil {
		return err
	}
	return b.Print(v)
}

func BallotCommand() *cobra.Command {
	check := command.Network(&cobra.Command{
		Use:   "check FILE",
		Short: "Show what a challenged ballot holds",
		Long: `Show what a challenged ballot holds, by encrypting its answers again under the key
in the signed log. Run it on another machine than the one that made the ballot.`,
		Args: cobra.ExactArgs(1),
	}, checkChallenge)
	return command.Group("ballot", "Test whether a device encrypts what it is told to", check)
}

func checkChallenge(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
	text, err := os.ReadFile(args[0])
	if err != nil {
		return err
	}
	var challenge voting.Challenge
	if err := json.Unmarshal(text, &challenge); err != nil {
		return fmt.Errorf("%s is not a challenged ballot: %w", args[0], err)
	}
	distrust := func(err error) error {
		return command.WithHint(command.CheckError{Err: err}, "do not vote with the device that made this ballot, and tell whoever runs the poll")
	}
	header, err := ballot.PeekHeader(challenge.Ballot)
	if err != nil {
		return distrust(err)
	}
	poll, err := voting.New(c).Open(ctx, header.Poll)
	if err != nil {
		return err
	}
	answers, err := poll.CheckChallenge(challenge)
	if err != nil {
		return distrust(err)
	}
	return s.Print(newChallengeView(header.Poll, challenge, newAnswerViews(resultview.Questions(poll.Job.Spec()), answers)))
}
