package votecmd

// A holder's link has a pass for each giver. Each is cast as if it had been given alone, in that giver's own polls and contests.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// namesOf has a giver's member number if the link gives one, and otherwise their voter number. With both, one could be taken for the other.
func namesOf(proxy organising.Proxy) (name, number string) {
	if at := strings.LastIndex(proxy.Giver, " ("); at >= 0 && strings.HasSuffix(proxy.Giver, ")") {
		return proxy.Giver[:at], proxy.Giver[at+2 : len(proxy.Giver)-1]
	}
	return proxy.Giver, fmt.Sprint(proxy.Pass.Serial)
}

func giverOf(proxy organising.Proxy) string {
	name, number := namesOf(proxy)
	return display.Plain(strings.TrimSpace(name + " (" + number + ")"))
}

func (b *booth) givers() string {
	var all []string
	for _, proxy := range b.held {
		all = append(all, giverOf(proxy))
	}
	return strings.Join(all, ", ")
}

// actFor takes a giver's pass for the run's.
func (b *booth) actFor(who string) error {
	if len(b.held) == 0 {
		return command.WithHint(command.Usagef("this link holds no proxy"), "nothing was cast; copy the whole of the link that came last, and put quotes around it")
	}
	meant := slices.DeleteFunc(slices.Clone(b.held), func(proxy organising.Proxy) bool {
		name, number := namesOf(proxy)
		return who == "" || !(roll.IsSameNumber(number, who) || strings.EqualFold(name, who) || strings.EqualFold(giverOf(proxy), who))
	})
	if len(meant) != 1 {
		return command.WithHint(command.Usagef("%q is not one giver of this link's proxies", who), "nothing was cast; give the name or number of one of %s", b.givers())
	}
	if b.pass, b.held = meant[0].Pass, nil; !b.JSON {
		b.Note("Proxy for %s.", giverOf(meant[0]))
	}
	return nil
}

// castHeld is [booth.cast] for a link that may hold proxies. Answers that are given are only ever one member's.
func (b *booth) castHeld(ctx context.Context) error {
	if len(b.held) == 0 {
		return b.cast(ctx)
	}
	if len(b.args) > 0 || b.JSON || b.isChanging() {
		b.Warn("this is your own vote alone; the link also holds proxies, which --for casts: %s", b.givers())
		return b.cast(ctx)
	}
	// A receipt may come only after the close, so each vote is asked for as soon as the last is on its way.
	var sent []*heldVote
	var unfinished, interrupted error
	for i, giver := range append([]organising.Proxy{{Pass: b.pass}}, b.held...) {
		whose := "Your own vote"
		if i > 0 {
			whose = "Proxy for " + giverOf(giver)
		}
		b.Note("%s:", whose)
		vote := b.beginHeld(ctx, whose, giver.Pass)
		if vote.isOnItsWay() {
			sent = append(sent, vote)
		} else {
			unfinished = cmp.Or(unfinished, b.endHeld(ctx, vote))
		}
		if interrupted = ctx.Err(); interrupted != nil {
			break
		}
	}
	if slices.ContainsFunc(sent, func(vote *heldVote) bool { return !vote.hasEnded() }) {
		b.Note("Sent, but not yet counted. Keep this running until the receipts, which may come after the close.")
	}
	for _, vote := range sent {
		b.Note("%s:", vote.whose)
		unfinished = cmp.Or(unfinished, b.endHeld(ctx, vote))
	}
	return cmp.Or(unfinished, interrupted)
}

// A heldVote is being cast on a goroutine of its own.
type heldVote struct {
	whose  string
	output *heldBack
	// ended is closed once err is set.
	ended chan struct{}
	err   error
}

func (b *booth) beginHeld(ctx context.Context, whose string, pass client.Pass) *heldVote {
	one := *b
	one.Session, one.heldBack = holdingBack(*b.Session)
	one.pass, one.client, one.isTold = pass, b.client.ForHolder(), true
	vote := &heldVote{whose: whose, output: one.heldBack, ended: make(chan struct{})}
	go func() {
		defer close(vote.ended)
		vote.err = one.cast(ctx)
	}()
	return vote
}

// isOnItsWay waits until the vote needs the terminal no more. It is false if nothing was sent.
func (v *heldVote) isOnItsWay() bool {
	select {
	case <-v.output.begun:
	case <-v.ended:
	}
	return isClosed(v.output.begun)
}

func (v *heldVote) hasEnded() bool { return isClosed(v.ended) }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// endHeld waits for a vote's end, and tells of it.
func (b *booth) endHeld(ctx context.Context, vote *heldVote) error {
	<-vote.ended
	err := cmp.Or(vote.err, vote.output.release())
	if err == nil {
		return nil
	}
	if ctx.Err() == nil {
		b.Warn("%v", err)
	}
	return fmt.Errorf("%s: %w", vote.whose, err)
}
