package votecmd

// From the answers to an encrypted ballot.

import (
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// A madeBallot is one of this run, so that what it holds is known.
type madeBallot struct {
	*voting.Ballot
	questions []resultview.Question
	answers   []voting.Answer
}

func (m *madeBallot) views() []answerView { return newAnswerViews(m.questions, m.answers) }

func (b *booth) make(ctx context.Context) (*madeBallot, error) {
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	poll, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	if !b.isAsked {
		b.warnOfSecrecy(poll)
	}
	questions := resultview.Questions(poll.Job.Spec())
	if len(b.args) == 0 {
		b.Note("Poll %d: %s", b.id, display.Plain(poll.Job.Spec().GetTitle()))
		resultview.WriteQuestions(b.Notes, resultview.DescribeQuestions(poll.Job.Spec(), b.detailsOf(ctx, poll)))
		b.Note("")
	}
	answers, err := parseAnswers(questions, b.args)
	if err != nil {
		return nil, command.WithHint(err, `nothing was cast; "quorumglass vote --help" says how to answer`)
	}
	if !b.challenge {
		if err := organising.New(b.client.Client).CheckOpened(rpc.ForVoter(ctx, poll.Job.RollID()), poll.Job); err != nil {
			return nil, err
		}
	}
	made, err := b.encrypt(poll, answers)
	if err != nil {
		return nil, b.explainUnmade(err)
	}
	return &madeBallot{made, questions, answers}, nil
}

func (b *booth) warnOfSecrecy(poll *voting.Poll) {
	if spec := poll.Job.Spec(); spec.GetMaxWeight() > uint64(spec.GetMaxVoters()) || b.pass.Weight > 1 {
		b.Warn("votes in this poll are weighted, and weights are public: if few ballots have yours, the totals may show how you voted")
	}
	if question.IndexSTV(records.Questions(poll.Job.Spec())) >= 0 {
		b.Warn("this poll publishes every ranking, among those of up to 198 other voters: anyone who can guess yours from its order may find it")
	}
}

func (b *booth) explainUnmade(err error) error {
	switch {
	case errors.Is(err, voting.ErrInvalidAnswer):
		return command.WithHint(command.UsageError{Err: err}, `nothing was cast; "quorumglass poll show %d" shows the questions`, b.id)
	case errors.Is(err, ballot.ErrBadChange):
		return command.WithHint(err, "give the link and the code of your first vote")
	}
	return err
}
