package pollcmd

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

type proxyChange struct {
	rollChange
	asked         rollchange.Delegation
	withdraw, end bool
	until         string
	most          optionalCount
}

func proxyCommand() *cobra.Command {
	var pc proxyChange
	cmd := &cobra.Command{
		Use:   "proxy ROLL [GIVER [HOLDER]]",
		Short: "Let one member vote for another at a meeting",
		Long: `End the giver's link, and write a new one that is the holder's to use. It has the giver's own
voter number, weight and groups, so it counts once. Members are named as for "roll remove".
"roll invite" mails the holder one link that casts their own vote and all their proxies.

A proxy serves in every poll of the roll until it is withdrawn, or the meeting ends. --withdraw
and --end give the giver a new link. A vote that was cast stands. With no members, this lists the proxies.`,
		Example: `  quorumglass roll proxy 7 ann@example.org bo@example.org --until "2030-05-01 22:00"
  quorumglass roll proxy 7 ann@example.org --withdraw
  quorumglass roll proxy 7 --end`,
		Args: cobra.RangeArgs(1, 3),
	}
	flags := cmd.Flags()
	flags.StringVar(&pc.until, "until", "", "the `time` when the network ends the proxies; it can be moved until then (default 24h from its first proxy)")
	flags.Var(&pc.most, "cap", "how many proxies one member may hold from now on, or 0 for any number")
	// These two say what to do; there is no gain to measure. Give one to take proxies back (journal/proxies.md).
	flags.BoolVar(&pc.withdraw, "withdraw", false, "take the giver's proxy back")
	flags.BoolVar(&pc.end, "end", false, "the meeting is over: take every proxy back")
	// Settles a doubt; there is no gain to measure. Off, because the holder would get a vote that they were not
	// given. Turn it on if the open polls are the meeting's (journal/proxies.md).
	flags.BoolVar(&pc.asked.OtherPollsToo, "open-polls-too", false, "go on even if a poll is open, in which the holder can then vote for the giver")
	pc.report = func(changed amendedView) (command.View, error) {
		all, err := pc.register.Proxies(pc.register.ID)
		return newProxiesView(changed, all), err
	}
	return pc.command(cmd, pc.describe)
}

func (pc *proxyChange) describe(members []string) error {
	if pc.withdraw != (len(members) == 1) || (pc.end && len(members) > 0) || slices.Contains(members, "") {
		return command.Usagef("give a giver and a holder, or a giver and --withdraw, or --end alone")
	}
	if pc.until != "" && (pc.withdraw || pc.end) {
		return command.Usagef("--until goes with a giver and a holder, or alone")
	}
	if pc.until != "" {
		ends, err := plan.ParseTime(pc.until, time.Now())
		if err != nil {
			return command.UsageError{Err: err}
		}
		pc.asked.EndsMs = ends.UnixMilli()
	}
	if pc.most.Given {
		if err := pc.register.CapProxies(pc.register.ID, pc.most.Number); err != nil {
			return err
		}
	}
	if len(members) == 0 && !pc.end {
		pc.edit.MoveMeetingEnd = pc.asked.EndsMs
		return nil
	}
	members = append(members, "", "")
	pc.asked.Giver, pc.asked.Holder, pc.edit.Delegate = members[0], members[1], &pc.asked
	return nil
}

type proxiesView struct {
	amendedView
	Proxies []proxyView `json:"proxies"`
	Cap     uint32      `json:"cap,omitempty"`
	Until   time.Time   `json:"until,omitzero"`
}

type proxyView struct {
	Giver  string `json:"giver"`
	Holder string `json:"holder"`
}

func newProxiesView(changed amendedView, all organiser.Proxies) proxiesView {
	v := proxiesView{amendedView: changed, Proxies: []proxyView{}, Cap: all.Most}
	for _, proxy := range all.Held {
		v.Proxies, v.Until = append(v.Proxies, proxyView{proxy.Giver.Label(), proxy.Holder.Label()}), display.LedgerTime(all.EndsMs)
	}
	return v
}

func (v proxiesView) WriteText(w io.Writer) {
	for _, proxy := range v.Proxies {
		fmt.Fprintf(w, "%s votes for %s.\n", display.Plain(proxy.Holder), display.Plain(proxy.Giver))
	}
	if len(v.Proxies) == 0 {
		fmt.Fprintf(w, "No proxy is held on roll %d.\n", v.Roll)
	} else {
		fmt.Fprintf(w, "Proxies count until %s (--until). After the meeting, \"roll proxy %d --end\" gives their givers new links.\n", display.LocalTime(v.Until), v.Roll)
	}
	if v.Cap > 0 {
		fmt.Fprintf(w, "One member may hold at most %d.\n", v.Cap)
	}
	if v.File != "" {
		fmt.Fprintf(w, "Wrote %s to %s. \"roll invite %d\" mails new links.\n", display.Count(v.Renewed, "pass"), v.File, v.Roll)
	}
}

// A holder's link casts their own vote and all their proxies.
type holder struct {
	roll.Voter
	link string
}

// holdersIn is by the givers' ids.
func holdersIn(register *organiser.Register, sites []string) (map[uint32]holder, error) {
	all, err := register.Proxies(register.ID)
	links, holders := map[uint32]string{}, map[uint32]holder{}
	for _, proxy := range all.Held {
		id := proxy.Holder.ID
		if links[id] == "" {
			links[id], _ = organising.Links(sites, register.Pass(proxy.Holder))
		}
		links[id] = organising.WithProxy(links[id], register.Pass(proxy.Giver), proxy.Giver.AsGiver())
	}
	for _, proxy := range all.Held {
		holders[proxy.Giver.ID] = holder{proxy.Holder.Voter, links[proxy.Holder.ID]}
	}
	return holders, err
}

func haveWideNames(holders map[uint32]holder) bool {
	for _, h := range holders {
		if organiser.NeedsByteOrderMark([]string{h.Name, h.Email, h.Postal, string(h.Other)}) {
			return true
		}
	}
	return false
}
