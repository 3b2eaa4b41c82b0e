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
	var unfinished error
	for i, vote := range append([]organising.Proxy{{Pass: b.pass}}, b.held...) {
		one, whose := *b, "Your own vote"
		if one.pass = vote.Pass; i > 0 {
			whose = "Proxy for " + giverOf(vote)
		}
		b.Note("%s:", whose)
		err := one.cast(ctx)
		if ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if err != nil {
			b.Warn("%v", err)
			unfinished = cmp.Or(unfinished, fmt.Errorf("%s: %w", whose, err))
		}
	}
	return unfinished
}
