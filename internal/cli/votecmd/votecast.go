package votecmd

// From a kept ballot to its receipt, or to the reason why it has none.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// endWait is how long a refusal waits to hear that the poll was cancelled.
const endWait = 5 * time.Second

// send uploads a ballot only once it is saved. It returns when the disk has caught up.
func (b *booth) send(ctx context.Context, kept keptBallot) (*api.Receipt, error) {
	defer func() { b.disk.mark().wait() }() // what fails after the upload only costs a later run its tickets
	trace := voting.CastTrace{Tickets: kept.tickets, Ticketed: b.keepTickets, IsProvisional: kept.isProvisional}
	// A later run sends the pending poll's ballot unasked, so a guess is noted only once it is confirmed.
	if confirm := b.confirmation(); confirm != nil {
		trace.Confirm = func(ctx context.Context) error {
			if err := confirm(ctx); err != nil {
				return err
			}
			return b.disk.do(b.noteChosen).wait()
		}
	} else if saved := b.disk.do(b.noteChosen); !saved.isDoneSoon() {
		trace.Confirm = func(context.Context) error { return saved.wait() }
	} else if saved.err != nil {
		return nil, saved.err
	}
	ctx, stop := b.awaitingGateways(ctx, trace)
	defer stop()
	if b.fallback != nil {
		return b.client.CastOrGiveNotice(ctx, b.poll, kept.data, *b.fallback, b.keepNotice)
	}
	return b.client.Cast(ctx, kept.data)
}

// awaitingGateways returns a context with a trace. Its timeout is for reaching a gateway: once
// one awaits the voter, it lasts for as long as the poll can stay unsealed.
func (b *booth) awaitingGateways(ctx context.Context, trace voting.CastTrace) (_ context.Context, stop func()) {
	sending, giveUp := context.WithCancelCause(ctx)
	reaching, reached := b.Limit(ctx)
	spare := context.AfterFunc(reaching, func() { giveUp(reaching.Err()) })
	trace.InLine = func(string) {
		if !spare() {
			return
		}
		reached()
		wait := b.Timeout + max(records.MaxGrace, time.Until(b.client.LatestEnd(b.id)))
		go func() {
			if sleep.For(sending, wait) == nil {
				giveUp(context.DeadlineExceeded)
			}
		}()
		if !b.JSON && !b.isTold {
			b.isTold = true
			b.Note("Sent, but not yet counted. Keep this running until the receipt, which may come after the close.")
		}
	}
	return voting.WithCastTrace(sending, trace), func() {
		reached()
		giveUp(nil)
	}
}

// failureBehind looks behind a refusal. Gateways take a failed poll's ballots for some seconds more, and refuse them as they would after a seal.
func (b *booth) failureBehind(ctx context.Context, refusal error) api.Failure {
	if reason := api.ReasonOf(refusal); reason != api.Reason_REASON_NOT_COUNTED && reason != api.Reason_REASON_TOO_LATE {
		return api.Failure_FAILURE_UNSPECIFIED
	}
	ctx, cancel := context.WithTimeout(ctx, endWait)
	defer cancel()
	job, _ := b.client.Job(ctx, b.id) // without it the refusal stands as it is
	return job.GetFinal().GetFailure()
}

// choose settles which poll, and which of the voter's ballots in it, this run is about.
func (b *booth) choose(ctx context.Context) error {
	if err := b.noteBeginning(); err != nil {
		return err
	}
	if err := b.choosePoll(ctx); err != nil {
		return err
	}
	if err := b.askForAnswers(ctx); err != nil {
		return err
	}
	return b.chooseTurn(ctx)
}

func (b *booth) cast(ctx context.Context) (err error) {
	if b.began.IsZero() { // and so this is no second round of the same run
		b.disk, b.isNamed, b.began = cmp.Or(b.disk, new(disk)), b.id != 0, time.Now()
		b.firstTried = b.began
	}
	defer func() { b.settleTry(ctx, err) }()
	if err := b.choose(ctx); err != nil {
		return b.castIfElection(ctx, err)
	}
	kept, err := b.keptBallot(ctx)
	if err != nil {
		return err
	}
	data, answers := kept.data, kept.answers
	if b.change != nil {
		b.remove(b.noticePath()) // the ballot has its tickets now
	}
	var unchecked bool
	if answers == nil {
		if unchecked, err = b.checkKeptAnswers(ctx, data); b.fallback != nil && b.wasOvertaken(err) {
			return b.cast(ctx)
		} else if err != nil {
			return err
		}
		if !b.JSON {
			b.Note("Sending %s again, with the answers that it was made with.", b.path(".ballot"))
		}
	}
	if b.turn > 0 && b.contest == nil {
		b.remove(b.beginningPath()) // the ballot has its own
	}
	b.heldBack.hold()
	receipt, err := b.send(ctx, kept)
	if !unchecked && b.recallBeginning() && b.wasOvertaken(err) {
		b.discard(data)
		b.settlePending(err)
		return b.cast(ctx)
	}
	if reason := api.ReasonOf(err); err == nil || (!reason.Retryable() && reason != api.Reason_REASON_UNSPECIFIED) {
		defer b.lockMarks() // last, so that a run which is killed before it has said so can be repeated
	}
	var movedOn *voting.MovedOnError
	if err == nil {
		if movedOn, err = b.movedOn(ctx); err != nil {
			return err
		}
	}
	defer b.settlePending(err)
	if _, ok := errors.AsType[*voting.ChoiceError](err); ok {
		if kept.isGuessed { // so only its stub was ever sent
			b.discard(data)
		}
		return explainChoice(err)
	}
	if b.turn > 0 && api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
		return command.WithHint(err, "another change came first, and stands; to replace it, give another folder with --save-in")
	}
	if reason := api.ReasonOf(err); answers == nil && (reason == api.Reason_REASON_BAD_PROOF || reason == api.Reason_REASON_BAD_SIGNATURE) {
		return command.WithHint(err, "%s is damaged, or for a key that a reset of the network has lost; move it away, and vote again", b.path(".ballot"))
	}
	switch failure := b.failureBehind(ctx, err); failure {
	case api.Failure_FAILURE_CANCELLED:
		return command.WithHint(err, "its organiser has cancelled the poll")
	case api.Failure_FAILURE_LEDGER_RESET:
		return command.WithHint(err, "%s", command.FailureHints[failure])
	}
	if err != nil {
		return command.HintIfUnanswered(err, "the ballot may have been counted, or may yet be lost; run the same command again, now, until there is a receipt")
	}
	v, err := newReceiptView(b.client.Genesis(), receipt)
	if err != nil {
		return err
	}
	v.Answers = answers
	v.File, err = saveReceipt(b.dir, receipt)
	if err != nil {
		return command.WithHint(err, `the ballot was counted; "quorumglass receipt get %d %d" fetches its receipt`, v.Poll, v.Serial)
	}
	b.forgetSending() // the receipt shows more
	if movedOn != nil {
		return explainMovedOn(movedOn)
	}
	if unchecked {
		return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "the first answer stands, which is in %s, and nothing shows whether it is the one given now", b.path(".ballot")),
			"the receipt for that ballot is in %s", v.File)
	}
	if err := b.describeChanges(ctx, &v, data, answers == nil); api.ReasonOf(err).Retryable() && len(b.args) > 0 {
		return command.WithHint(err, "these answers were counted, but a later ballot may have replaced them; run the same command again")
	}
	if v.Standing == voting.Replaced && len(b.args) > 0 {
		return command.WithHint(api.Refuse(api.Reason_REASON_ALREADY_VOTED, "these answers were cast before, and a later ballot has replaced them; that one stands"),
			"to go back to them, give --change and another folder with --save-in")
	}
	if b.contest != nil {
		b.contest.receipt = &v
		return nil
	}
	return b.Print(v)
}
