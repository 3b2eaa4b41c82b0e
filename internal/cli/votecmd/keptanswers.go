package votecmd

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// A kept ballot cannot be opened, so marks of its answers are kept beside it, by which a second run
// tells the same answers from others. They are keyed by the pass, which is in none of the files:
// without it, trying every answer shows nothing. Once the ballot has its verdict, they are locked
// with a secret that ends with the login (journal/bugs/second-answer-said-counted.md).

// marksPath names the ballot's digest, so that two runs at once cannot leave one's marks with the other's ballot.
func (b *booth) marksPath(data []byte) string { return b.marksPathOf(b.turn, data) }

func (b *booth) marksPathOf(turn uint8, data []byte) string {
	return b.pathOf(turn, fmt.Sprintf("-%.4x.marks", voting.BallotDigest(data)))
}

func (b *booth) mark(data []byte, answers string) string {
	mac := hmac.New(sha256.New, []byte(b.pass.Text()))
	fmt.Fprintf(mac, "quorumglass/v3/kept-answers\n%x\n%s", voting.BallotDigest(data), answers)
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// typedMark knows the very same command with no network, so that nothing delays its ballot.
func (b *booth) typedMark(data []byte) string { return b.mark(data, fmt.Sprintf("typed %q", b.args)) }

// meantMark is the same however the answers are written.
func (b *booth) meantMark(data []byte, questions []resultview.Question, answers []voting.Answer) string {
	answers = slices.Clone(answers)
	for i, q := range questions {
		if q.Shape.Kind == question.Pick {
			answers[i] = slices.Sorted(slices.Values(answers[i]))
		}
	}
	return b.mark(data, fmt.Sprintf("meant %d", answers))
}

func (b *booth) marksOf(made *madeBallot) []byte {
	return []byte(b.typedMark(made.Data) + "\n" + b.meantMark(made.Data, made.questions, made.answers) + "\n")
}

// checkKeptAnswers refuses answers other than those of a kept ballot. Without its marks, they stay unchecked.
func (b *booth) checkKeptAnswers(ctx context.Context, data []byte) (unchecked bool, err error) {
	if unchecked, err = b.compareKeptAnswers(ctx, data); errors.Is(err, errOtherAnswers) {
		err = b.firstAnswerStands(ctx, data)
	}
	return unchecked, err
}

var errOtherAnswers = errors.New("the kept ballot has other answers")

func (b *booth) compareKeptAnswers(ctx context.Context, data []byte) (unchecked bool, err error) {
	if len(b.args) == 0 {
		return false, nil
	}
	hasMark, err := b.readMarks(b.marksPath(data))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	if err != nil || hasMark(b.typedMark(data)) {
		return false, err
	}
	ctx, cancel := b.Limit(ctx)
	defer cancel()
	job, err := b.request(ctx)
	if err != nil {
		return false, command.WithHint(err, "nothing was cast; to send the ballot that was made before, with its own answers, give none")
	}
	questions := resultview.Questions(job.Spec())
	answers, err := parseAnswers(questions, b.args)
	if err != nil || hasMark(b.meantMark(data, questions, answers)) {
		return false, err
	}
	return false, errOtherAnswers
}

// request needs no ledger while the poll is open. One that has failed, or ended long ago, has only a record.
func (b *booth) request(ctx context.Context) (*api.Job, error) {
	poll, err := b.open(ctx)
	switch {
	case err == nil:
		return poll.Job, nil
	case ctx.Err() != nil:
		return nil, err
	}
	return b.client.AnyRecord(ctx, b.id)
}

// firstAnswerStands says AlreadyVoted only with proof, since the first ballot may never have left this machine.
func (b *booth) firstAnswerStands(ctx context.Context, data []byte) error {
	ctx, cancel := b.Limit(ctx)
	defer cancel()
	if last, err := b.client.Receipt(ctx, b.id, b.pass.Serial); err == nil && last.GetRow().GetRow().GetTurn() >= uint32(b.turn) {
		if header, _ := ballot.PeekHeader(data); header.Changeable() {
			return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "this pass has voted; these answers were not cast"),
				"to change the vote, give --change with its code, which this command shows if it is run with no answers")
		}
		return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "this pass has voted, and its first answer stands; these answers were not cast"),
			"a vote cannot be changed; for its receipt, run this command with no answers")
	}
	return command.WithHint(command.Usagef("%s has other answers, and may have been sent, so the first answer stands; these were not cast", b.path(".ballot")),
		"it has no receipt yet: to send it, run this command with no answers; or move it away and vote again, and whichever ballot arrives first counts")
}
