package votecmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func (b *booth) isChanging() bool { return b.code != (voting.ChangeCode{}) }

// beginningPath names no poll, since a first try may never learn which.
func (b *booth) beginningPath() string {
	return strings.TrimSuffix(b.pendingPath(), ".pending") + beganExtension
}

// noteBeginning holds a change to its first try, even if that reached nobody.
func (b *booth) noteBeginning() error {
	if !b.isChanging() || b.contest != nil { // whose run has noted it
		return nil
	}
	first, err := b.noteTry(b.beginningPath(), b.began)
	b.began = cmp.Or(first, b.began)
	return command.WithHint(err, "%s cannot be read; move it away", b.beginningPath())
}

// chooseTurn decides which of the voter's ballots a run with --change is about. If the folder's last has these answers,
// the command is a repeat, and only sends that again. A new one could undo a change made elsewhere since.
func (b *booth) chooseTurn(ctx context.Context) error {
	if !b.isChanging() {
		return nil
	}
	b.turn = b.lastKeptTurn()
	if b.turn > 0 && !b.challenge {
		data, err := os.ReadFile(b.path(".ballot"))
		if err != nil {
			return err
		}
		// A change that was counted in an earlier login has no marks, and must not keep the voter from another.
		// That may be the same command again, so it replaces only the folder's own (journal/bugs/repeat-in-a-later-login.md).
		unchecked, err := b.compareKeptAnswers(ctx, data)
		if isNew := errors.Is(err, errOtherAnswers) || (unchecked && b.receiptOf(b.turn) != nil); !isNew {
			return err
		}
		b.mayBeRepeat = unchecked && !b.isAsked
	}
	asking, cancel := b.LimitStall(ctx)
	defer cancel()
	poll, err := b.open(asking)
	if err != nil {
		return err
	}
	answers, unread := parseAnswers(resultview.Questions(poll.Job.Spec()), b.args) // booth.make explains that
	if text, err := os.ReadFile(b.noticePath()); err == nil && json.Unmarshal(text, &b.notice) != nil {
		b.notice = voting.Notice{}
	}
	change := voting.ChangeOfLast{Pass: b.pass, Code: b.code, Answers: answers, Began: b.began, Notice: &b.notice}
	switch kept := b.lastCounted(); {
	case kept != nil && !b.isOvertaken:
		if b.parent, err = b.client.ParentOf(asking, poll, kept); !b.mayBeRepeat {
			b.fallback = &change
		}
	case unread == nil && !b.challenge:
		if err = b.changeLast(ctx, poll, change); err == nil || errors.Is(err, ballot.ErrBadChange) || errors.Is(err, voting.ErrInvalidAnswer) {
			return b.explainUnmade(err)
		} else if errors.Is(err, voting.ErrLaterVote) {
			b.remove(b.noticePath())
			return command.WithHint(err, "these answers were not cast; to replace that ballot with them, run this command again")
		} else if b.notice.Tickets != nil && api.ReasonOf(err).Retryable() {
			return command.WithHint(err, "the change came in time, but has yet to be cast; run the same command again, now, until there is a receipt")
		} else if reason := api.ReasonOf(err); reason == api.Reason_REASON_NOT_ALLOWED || reason == api.Reason_REASON_NOT_COUNTED {
			b.remove(b.noticePath()) // which shows the answers to whoever has the code
		}
	default:
		b.parent, err = b.client.Replaceable(asking, poll, b.pass.Serial)
	}
	if err != nil {
		return command.WithHint(err, "nothing was cast; --change is for a vote that has been counted, in a poll that allows changes")
	}
	b.turn = b.parent.Turn + 1
	return nil
}

// lastKeptTurn is zero if the folder has no change.
func (b *booth) lastKeptTurn() (turn uint8) {
	for turn = math.MaxUint8; turn > 0; turn-- {
		if _, err := os.Stat(b.pathOf(turn, ".ballot")); err == nil {
			break
		}
	}
	return turn
}

func (b *booth) noticePath() string { return b.pathOf(0, ".notice") }

// changeLast makes the change of a ballot that the folder lacks. That needs no ledger for its ticket either.
func (b *booth) changeLast(ctx context.Context, poll *voting.Poll, change voting.ChangeOfLast) (err error) {
	ctx, stop := b.awaitingGateways(ctx, voting.CastTrace{Ticketed: b.keepNotice})
	defer stop()
	if b.change, err = b.client.MakeChangeOfLast(ctx, poll, change); err != nil {
		return err
	}
	header, err := ballot.PeekHeader(b.change.Data)
	b.turn, b.began = header.Turn, cmp.Or(b.notice.Began, b.began)
	return err
}

func (b *booth) keepNotice([]string) {
	text, _ := json.Marshal(b.notice) // it has no field that can fail
	b.saveTickets(b.noticePath(), text)
}

// lastCounted returns the receipt of the folder's last ballot that has one, or nil. A change of that needs no ledger for its ticket.
func (b *booth) lastCounted() *api.Receipt {
	for turn := int(b.turn); turn >= 0; turn-- {
		if receipt := b.receiptOf(uint8(turn)); receipt != nil {
			return receipt
		}
	}
	return nil
}

// receiptOf returns nil unless the folder has a turn's ballot and its receipt.
func (b *booth) receiptOf(turn uint8) *api.Receipt {
	data, unread := os.ReadFile(b.pathOf(turn, ".ballot"))
	receipt, err := command.LoadReceipt(receiptName(b.dir, b.id, b.pass.Serial, uint32(turn)) + receiptExtension)
	if digest := voting.BallotDigest(data); unread != nil || err != nil || !bytes.Equal(digest[:], receipt.BallotDigest) {
		return nil
	}
	return voting.WithStub(receipt, data)
}

// recallBeginning reports whether this is a change that could be made again. If an earlier run made its ballot, it began then.
func (b *booth) recallBeginning() bool {
	text, err := os.ReadFile(b.path(beganExtension))
	return err == nil && len(b.args) > 0 && b.began.UnmarshalText(text) == nil
}

// wasOvertaken reports whether a change has failed because the folder's last receipt is not the voter's, as after a change on
// another machine, or one whose receipt never came. It then makes way for a change of the ballot that the ledger shows.
func (b *booth) wasOvertaken(err error) bool {
	if b.isOvertaken || api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
		return false
	}
	b.fallback, b.isOvertaken = nil, true
	return true
}

// encrypt saves a first ballot's change code before that ballot can be sent.
func (b *booth) encrypt(poll *voting.Poll, answers []voting.Answer) (*voting.Ballot, error) {
	switch {
	case b.change != nil:
		return b.change, nil
	case b.turn > 0:
		return poll.MakeChange(b.pass, b.code, b.parent, answers)
	case poll.Job.Spec().GetChanges() == 0:
		return poll.Make(b.pass, answers)
	}
	code := ballot.NewChangeCode()
	if b.contest != nil {
		code = b.contest.code
	}
	made, err := poll.MakeChangeable(b.pass, code, answers)
	if err != nil || b.challenge {
		return made, err
	}
	b.save(b.codePath(made.Data), []byte(code.Text()))
	return made, nil
}

// codePath names the ballot's digest, as [booth.marksPath] does.
func (b *booth) codePath(data []byte) string {
	return b.path(fmt.Sprintf("-%.4x.code", voting.BallotDigest(data)))
}

// keptCode returns that of the folder's first ballot, or zero if it has none.
func (b *booth) keptCode() (code voting.ChangeCode, _ error) {
	text, err := os.ReadFile(b.path(".ballot"))
	if err == nil {
		text, err = os.ReadFile(b.codePath(text))
	}
	if command.IsMisread(err) {
		return code, err
	}
	if kept, err := ballot.ParseChangeCode(string(text)); err == nil {
		code = kept
	}
	return code, nil
}

// describeChanges adds to a ballot's receipt what its voter must know if it can be replaced. One of an earlier run may have been.
func (b *booth) describeChanges(ctx context.Context, v *receiptView, data []byte, isEarlier bool) (err error) {
	if header, err := ballot.PeekHeader(data); err != nil || !header.Changeable() {
		return nil
	}
	code, unread := os.ReadFile(b.codePath(data)) // a change has none: its voter has just given it
	if command.IsMisread(unread) {
		b.Note("The change code could not be read, so run this command again to see it: %v", unread)
	}
	v.ChangeCode, v.Standing = string(code), voting.Latest
	if isEarlier {
		ctx, cancel := b.Limit(ctx)
		defer cancel()
		v.Standing, err = b.client.StandingOf(ctx, v.Poll, v.Serial, v.Turn)
	}
	return err
}
