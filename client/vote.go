package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
)

// NoAnswer is the value of an option that the voter passes over, where the question allows that.
const NoAnswer = inner.NoAnswer

// Vote waits for the poll to open, and returns once the ballot is proved to be counted. There is an answer for each
// question: the indexes of the options picked, or else a value for each option, which in a ranking is its place from 1.
//
// The receipt is the file that "quorumglass receipt check" takes. It does not reveal the vote.
//
// After Unavailable the ballot may be counted all the same. Call again with the same link and answers: this Network
// keeps up to a thousand such ballots, in memory, and sends the same one. A new one would get AlreadyVoted.
func (n *Network) Vote(ctx context.Context, link string, answers ...[]int) (receipt []byte, err error) {
	pass, err := inner.ParsePass(link[strings.LastIndex(link, "#")+1:])
	if err != nil {
		return nil, fmt.Errorf("this is not a voting link: %w", err)
	}
	call := callID(sha256.Sum256(fmt.Append(nil, pass.Text(), answers)))
	sent := n.unanswered.take(call)
	if sent.ballot == nil {
		sent.ballot, err = n.makeBallot(ctx, pass, answers)
		if err != nil {
			return nil, err
		}
	}
	trace := inner.CastTrace{Tickets: sent.tickets, Ticketed: func(tickets []string) { sent.tickets = tickets }}
	proof, err := n.client().Cast(inner.WithCastTrace(ctx, trace), sent.ballot)
	if err != nil {
		if reason := api.ReasonOf(err); reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED {
			n.unanswered.keep(call, sent)
		}
		return nil, err
	}
	return api.ToJSON(proof, "  ")
}

func (n *Network) makeBallot(ctx context.Context, pass inner.Pass, answers [][]int) ([]byte, error) {
	poll, err := n.client().Open(ctx, pass.RollID())
	if err != nil {
		return nil, err
	}
	given := make([]inner.Answer, len(answers))
	for i, answer := range answers {
		given[i] = answer
	}
	ballot, err := poll.Make(pass, given)
	if err != nil {
		return nil, err
	}
	return ballot.Data, nil
}

// maxUnanswered ballots take some 35 MB.
const maxUnanswered = 1000

// A callID stands for a pass and the answers given with it.
type callID [sha256.Size]byte

// A sending is a ballot that may have been counted, and the tickets which show that it came in time.
type sending struct {
	ballot  []byte
	tickets []string
}

// unanswered keeps the ballots of calls that ended with no verdict.
type unanswered struct {
	mu   sync.Mutex
	kept map[callID]sending
}

func (u *unanswered) take(call callID) sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer delete(u.kept, call)
	return u.kept[call]
}

func (u *unanswered) keep(call callID, sent sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.kept == nil {
		u.kept = map[callID]sending{}
	}
	for other := range u.kept { // which drops one at random
		if len(u.kept) < maxUnanswered {
			break
		}
		delete(u.kept, other)
	}
	u.kept[call] = sent
}
