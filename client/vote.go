package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// NoAnswer is the value of an option that the voter passes over, where the question allows that.
const NoAnswer = voting.NoAnswer

// Vote waits for the poll's key, and returns once the ballot is proved to be counted. There is an answer for each
// question: the indexes of the options picked, or else a value for each option, which in a ranking is its place from 1.
//
// The receipt is the file that "quorumglass receipt check" takes. It does not reveal the vote.
//
// After Unavailable the ballot may be counted all the same. Call again with the same link and answers: this Network
// keeps up to a thousand such ballots, in memory, and sends the same one. A new one would get AlreadyVoted.
//
// An election is voted in with [Network.Sheet]. The vote cannot be changed. For one that can, or to name one of a standing roll's polls, use [Network.Cast].
func (n *Network) Vote(ctx context.Context, link string, answers ...[]int) (receipt []byte, err error) {
	return n.Cast(ctx, Ballot{Link: link, Answers: answers})
}

// A MovedOnError is for a call that names no poll and repeats one that had no verdict, when another poll of the standing roll
// has opened since. It could mean either, so nothing is cast in the open one. Its [Reason] is Stale, and every repeat gets it
// while that poll is open. To vote there, name it to [Network.Cast].
type MovedOnError = voting.MovedOnError

// A Ballot is one voter's answers, as [Network.Vote] takes them.
type Ballot struct {
	Link string
	// Poll is for a standing roll's link. Zero means the only open one, which may have become the next by the time of the call.
	Poll    uint64
	Answers [][]int
	// Code, from [NewChangeCode], lets the vote be changed if the poll allows that. Without one it is final.
	Code string
}

// NewChangeCode draws a [Ballot]'s Code. Save it before casting. Only the voter may have it, since the organiser knows their link.
func NewChangeCode() string { return ballot.NewChangeCode().Text() }

// Cast is [Network.Vote] for a voter's first ballot in a poll.
func (n *Network) Cast(ctx context.Context, b Ballot) (receipt []byte, err error) {
	return n.send(ctx, order{Ballot: b})
}

// Change replaces the ballot of a receipt. It takes that ballot's Link and Code, or the [Reason] is NotAllowed.
// Given the receipt that casting returned, it can get its ticket while the ledger is out.
//
// A ballot is replaced only once, so a repeat of the call undoes no later change, even after a restart. If another change
// has come first, or since, the reason is AlreadyVoted, and that one stands. After a restart, it may be this program's own.
func (n *Network) Change(ctx context.Context, b Ballot, replaces []byte) (receipt []byte, err error) {
	parent, err := n.checkReceipt(replaces)
	if err != nil {
		return nil, err
	}
	b.Poll = cmp.Or(b.Poll, parent.GetJob())
	return n.send(ctx, order{Ballot: b, isChange: true, parent: parent})
}

// ChangeLast replaces a link's last ballot, wherever it was cast. It needs no receipt, and can get its ticket while the ledger is out.
// If a ballot is counted while it waits, that one may be the later choice. It then stands, and the reason is AlreadyVoted.
// Unlike [Network.Change], a repeat after a restart is a new change, which would undo any that was made elsewhere since.
func (n *Network) ChangeLast(ctx context.Context, b Ballot) (receipt []byte, err error) {
	return n.send(ctx, order{Ballot: b, isChange: true})
}

// LastReceipt fetches that of a link's last ballot in a poll, wherever it was cast.
func (n *Network) LastReceipt(ctx context.Context, poll uint64, link string) ([]byte, error) {
	pass, err := passOf(link)
	if err != nil {
		return nil, err
	}
	proof, err := n.voter.Receipt(ctx, poll, pass.Serial)
	if err != nil {
		return nil, err
	}
	return api.ToJSON(proof, "  ")
}

// Replaced reports whether a later ballot has taken the place of a receipt's. A yes is proved.
// Until the poll is sealed a no is the word of two gateways, so ask again after the close.
func (n *Network) Replaced(ctx context.Context, receipt []byte) (bool, error) {
	proof, err := n.checkReceipt(receipt)
	if err != nil {
		return false, err
	}
	return n.isReplaced(ctx, proof)
}

func (n *Network) checkReceipt(receipt []byte) (*api.Receipt, error) {
	proof := new(api.Receipt)
	if err := api.FromJSON(receipt, proof); err != nil {
		return nil, fmt.Errorf("this is not a receipt: %w", err)
	}
	_, err := voting.CheckReceipt(n.client().Genesis(), proof)
	return proof, err
}

func passOf(link string) (inner.Pass, error) {
	pass, _, err := readLink(link)
	return pass, err
}

func readLink(link string) (inner.Pass, []organising.Proxy, error) {
	pass, held, err := organising.ReadLink(link)
	if err != nil {
		err = fmt.Errorf("this is not a voting link: %w", err)
	}
	return pass, held, err
}

func (n *Network) isReplaced(ctx context.Context, proof *api.Receipt) (bool, error) {
	standing, err := n.voter.StandingOf(ctx, proof.GetJob(), proof.GetSerial(), proof.GetRow().GetRow().GetTurn())
	return standing == voting.Replaced, err
}

type order struct {
	Ballot
	isChange bool
	// parent is nil for a change of whichever ballot is the last.
	parent *api.Receipt
	// confirm is set for a contest of an election that was guessed.
	confirm func(context.Context) error
}

func (n *Network) send(ctx context.Context, o order) (receipt []byte, err error) {
	pass, err := passOf(o.Link)
	if err != nil {
		return nil, err
	}
	if o.parent != nil && (o.parent.GetJob() != o.Poll || o.parent.GetSerial() != pass.Serial) {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "that receipt is of another poll or another voter")
	}
	call := callID(sha256.Sum256(fmt.Appendln(nil, pass.Text(), o.Poll, o.Answers, o.isChange, o.parent.GetRow().GetRow().GetTurn(), o.Code)))
	sent := n.unanswered.find(call)
	isRepeat := sent.ballot != nil
	if !isRepeat {
		isFirstTry := sent.firstTried.IsZero()
		sent.firstTried = cmp.Or(sent.firstTried, time.Now())
		if err = n.makeBallot(ctx, pass, o, &sent, isFirstTry); err != nil {
			isCutShort := api.ReasonOf(err).Retryable() || ctx.Err() != nil
			if movedOn, ok := errors.AsType[*MovedOnError](err); ok {
				n.unanswered.keep(call, sending{movedOn: movedOn})
			} else if isCutShort && (o.Poll == 0 || o.isChange) {
				n.unanswered.keep(call, sent)
			} else if sent.movedOn == nil {
				n.unanswered.forget(call)
			}
			return nil, err
		}
		sent.tickets = sent.notice.Tickets
	}
	keep := func(tickets []string) { sent.tickets = tickets }
	trace := voting.CastTrace{Tickets: slices.Clone(sent.tickets), Ticketed: keep, Confirm: sent.confirm, IsProvisional: sent.isProvisional}
	proof, err := n.voter.Cast(voting.WithCastTrace(ctx, trace), sent.ballot)
	var replaced bool
	if err == nil && isRepeat && o.Code != "" {
		replaced, err = n.isReplaced(ctx, proof)
	}
	if err == nil && isRepeat && o.Poll == 0 {
		err = n.voter.CheckNoneSince(ctx, pass, proof.GetJob(), nil)
	}
	movedOn, hasMovedOn := errors.AsType[*MovedOnError](err)
	_, wasMisguessed := errors.AsType[*voting.ChoiceError](err)
	// A ballot that is counted is kept whatever the later read says, or a repeat would cast its answers anew.
	switch reason := api.ReasonOf(err); {
	case hasMovedOn:
		n.unanswered.keep(call, sending{movedOn: movedOn})
	case err != nil && !wasMisguessed && (proof != nil || reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED):
		n.unanswered.keep(call, sent)
	default:
		n.unanswered.forget(call)
	}
	if err != nil {
		return nil, err
	}
	if replaced {
		return nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED, "this ballot was counted, and a later one has replaced it")
	}
	return api.ToJSON(voting.WithStub(proof, sent.ballot), "  ")
}

// makeBallot fills in a sending that has none.
func (n *Network) makeBallot(ctx context.Context, pass inner.Pass, o order, sent *sending, isFirstTry bool) (err error) {
	var poll *voting.Poll
	if o.Poll == 0 {
		poll, err = n.voter.OpenFor(ctx, pass)
	} else {
		poll, err = n.voter.OpenToVote(ctx, o.Poll)
	}
	if err == nil && sent.movedOn != nil && sent.movedOn.Open.Id == poll.Job.Id {
		err = sent.movedOn
	}
	if err == nil && o.Poll == 0 && !isFirstTry {
		err = n.voter.CheckMeant(ctx, poll, sent.firstTried)
	}
	if err != nil {
		return err
	}
	if err := n.organiser.CheckOpened(rpc.ForVoter(ctx, poll.Job.RollID()), poll.Job); err != nil {
		return err
	}
	made, err := n.encrypt(ctx, poll, pass, o, sent)
	if err == nil {
		sent.ballot, sent.confirm, sent.isProvisional = made.Data, n.voter.Confirmation(poll), poll.IsProvisional
	}
	if o.confirm != nil {
		sent.confirm = o.confirm
	}
	return err
}

func (n *Network) encrypt(ctx context.Context, poll *voting.Poll, pass inner.Pass, o order, sent *sending) (*voting.Ballot, error) {
	answers := make([]voting.Answer, len(o.Answers))
	for i, answer := range o.Answers {
		answers[i] = answer
	}
	if o.Code == "" && !o.isChange {
		return poll.Make(pass, answers)
	}
	code, err := ballot.ParseChangeCode(o.Code)
	if err != nil {
		return nil, err
	}
	if !o.isChange {
		return poll.MakeChangeable(pass, code, answers)
	}
	if o.parent == nil {
		return n.voter.MakeChangeOfLast(ctx, poll, voting.ChangeOfLast{Pass: pass, Code: code, Answers: answers, Began: sent.firstTried, Notice: &sent.notice})
	}
	parent, err := n.voter.ParentOf(ctx, poll, o.parent)
	if err != nil {
		return nil, err
	}
	return poll.MakeChange(pass, code, parent, answers)
}

// maxUnanswered ballots take some 35 MB.
const maxUnanswered = 1000

// A callID stands for all that a call was given.
type callID [sha256.Size]byte

// A sending is a ballot that may have been counted, and the tickets which show that it came in time.
type sending struct {
	ballot  []byte
	tickets []string
	// notice is all that there is of a change whose parent has yet to come.
	notice voting.Notice
	// confirm is set if its poll was chosen while the ledger was out.
	confirm func(context.Context) error
	// isProvisional is its poll's.
	isProvisional bool
	// firstTried is when the call was first made. It decides which poll was meant, and which ballot a change may replace.
	firstTried time.Time
	// movedOn is set in their place once the call has been refused so.
	movedOn *MovedOnError
}

// unanswered keeps the ballots of calls that ended with no verdict.
type unanswered struct {
	mu   sync.Mutex
	kept map[callID]sending
}

func (u *unanswered) find(call callID) sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.kept[call]
}

func (u *unanswered) forget(call callID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.kept, call)
}

func (u *unanswered) keep(call callID, sent sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.kept == nil {
		u.kept = map[callID]sending{}
	}
	delete(u.kept, call)
	for other := range u.kept { // which drops one at random
		if len(u.kept) < maxUnanswered {
			break
		}
		delete(u.kept, other)
	}
	u.kept[call] = sent
}
