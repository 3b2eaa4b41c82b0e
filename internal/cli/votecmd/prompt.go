package votecmd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// askForAnswers takes them from the terminal if none were given, so that the shell's history has none.
func (b *booth) askForAnswers(ctx context.Context) error {
	if b.terminal == nil || len(b.args) > 0 || b.hasBallotToSend() {
		return nil
	}
	fetching, cancel := b.LimitStall(ctx)
	defer cancel()
	poll, err := b.open(fetching)
	if err != nil {
		return err
	}
	if poll.Job.GetStage() > api.Stage_STAGE_VOTING {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", b.id)
	}
	details := b.detailsOf(fetching, poll)
	questions := resultview.DescribeQuestions(poll.Job.Spec(), details)
	cancel()

	b.Note("Poll %d: %s", b.id, display.Plain(poll.Job.Spec().GetTitle()))
	b.warnOfSecrecy(poll)
	var texts []string
	var answers []voting.Answer
	for i, q := range resultview.Questions(poll.Job.Spec()) {
		text := "none"
		if q.Kind != "pick" {
			text = strings.Join(slices.Repeat([]string{text}, len(q.Options)), ",")
		}
		if !organising.IsSkipped(details.GetConditions(), answers) {
			questions[i].OnlyIf = nil
			resultview.WriteQuestions(b.Notes, questions[i:i+1])
			if text, err = b.askUntilValid(ctx, q); err != nil {
				return err
			}
		}
		answer, _ := parseAnswer(q, text) // it is one that will do
		texts, answers = append(texts, text), append(answers, answer)
	}
	b.args, b.isAsked, b.began = texts, true, time.Now()
	return nil
}

// detailsOf returns nil if they cannot be had.
func (b *booth) detailsOf(ctx context.Context, poll *voting.Poll) *api.Details {
	if b.contest != nil && b.contest.details != nil {
		return b.contest.details
	}
	return b.Details(ctx, b.client.Client, poll.Job)
}

// hasBallotToSend reports whether a run with no answers is about a ballot that the folder has.
func (b *booth) hasBallotToSend() bool {
	if b.challenge {
		return false
	}
	if !b.isChanging() {
		return b.hasBallot()
	}
	turn := b.lastKeptTurn()
	return turn > 0 && b.receiptOf(turn) == nil
}

func (b *booth) askUntilValid(ctx context.Context, q resultview.Question) (string, error) {
	for {
		fmt.Fprint(b.Notes, "Your answer: ")
		text, err := b.readLine(ctx)
		if err != nil {
			return "", command.WithHint(command.Usagef("no answer was given: %v", err), "nothing was cast")
		}
		if text == "" {
			continue // a stray key must not cast a blank
		}
		answer, err := parseAnswer(q, text)
		if err == nil {
			err = q.Shape.CheckAnswer(answer)
		}
		if err == nil {
			return text, nil
		}
		b.Note("That will not do: %v. \"quorumglass vote --help\" says how to answer.", err)
	}
}

// readLine gives way to an interrupt, which a read of the terminal does not.
func (b *booth) readLine(ctx context.Context) (string, error) {
	var line string
	read := make(chan error, 1)
	go func() {
		var err error
		line, err = b.terminal.ReadString('\n')
		read <- err
	}()
	select {
	case err := <-read:
		return strings.TrimSpace(line), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
