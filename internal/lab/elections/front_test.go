package elections

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An action is a kind of step that the organiser takes.
type action string

const (
	makeRoll       action = "make the roll"
	launch         action = "launch"
	join           action = "join"
	rejoin         action = "rejoin"
	leave          action = "leave"
	move           action = "move"
	reweigh        action = "reweigh"
	replace        action = "replace the link of"
	giveProxy      action = "give the proxy of"
	withdrawProxy  action = "withdraw the proxy of"
	endProxies     action = "end the proxies"
	closeContest   action = "close contest"
	cancelContest  action = "cancel contest"
	closeElection  action = "close the election"
	cancelElection action = "cancel the election"
)

type step struct {
	action action
	// who is a member, or a contest's place.
	who, holder int
	// before and after are the whole roll.
	before, after []member
	// byFile asks for a change by giving the whole roll, where a front end can.
	byFile bool
	// These are for a launch.
	title  string
	seats  []seat
	paper  bool
	closes time.Time
}

func (s step) String() string {
	switch s.action {
	case makeRoll:
		return fmt.Sprint(s.action, " ", s.after)
	case launch:
		return fmt.Sprintf("%s %v, paper: %v", s.action, s.seats, s.paper)
	case join, rejoin, leave, move, reweigh:
		return fmt.Sprintf("%s %d: %v, by file: %v", s.action, s.who, s.after[s.who], s.byFile)
	case giveProxy:
		return fmt.Sprint(s.action, " ", s.who, " to ", s.holder)
	case endProxies, closeElection, cancelElection:
		return string(s.action)
	}
	return fmt.Sprint(s.action, " ", s.who)
}

// A front is one way to be an organiser, used as its manual says. An error is a refusal, unless the call was cut short.
type front interface {
	account() ed25519.PublicKey
	// prepare writes the step's draft or file, and sends nothing.
	prepare(s step)
	do(ctx context.Context, s step) error
	// restart follows a kill.
	restart(ctx context.Context)
	// resume finishes a step that was cut short with this error.
	resume(ctx context.Context, s step, cut error) error
	// keep returns a function that puts the organiser's files back as they are now, or nil if it has none.
	keep() (restore func())

	// polls are the latest election's, by place.
	polls() []uint64
	// links has the one that now casts each present member's vote, which may be a proxy. It may have others.
	links(members []member) map[int]string
	// strike returns the senders whose papers are to be counted.
	strike(ctx context.Context, senders []int) (struckOff []int, _ error)
	// results is by title. It first signs the paper, unless that is nil.
	results(ctx context.Context, contests []*contest, hasPaper bool) (map[string]outcome, error)
}

const firstNumber = 101

func memberNo(who int) string { return strconv.Itoa(firstNumber + who) }

func address(who int) string { return "m" + memberNo(who) + "@example.org" }

func whoHas(memberNo string) int { return must(strconv.Atoi(memberNo)) - firstNumber }

// rollFile has the present members, or only some of them.
func rollFile(members []member, only ...int) []byte {
	text := "no,email,weight,region\n"
	for who, m := range members {
		if m.present && (only == nil || slices.Contains(only, who)) {
			text += fmt.Sprintf("%s,%s,%d,%s\n", memberNo(who), address(who), m.weight, m.region)
		}
	}
	return []byte(text)
}

func sendersFile(senders []int) []byte {
	lines := []string{"no"}
	for _, who := range senders {
		lines = append(lines, memberNo(who))
	}
	return []byte(strings.Join(lines, "\n"))
}

var options = []string{"Ada", "Bram"}

// A resultJSON is a result as the console, the commands and the module all write it.
type resultJSON struct {
	Title           string
	Voters, Ballots int
	Questions       []struct{ Options []struct{ Total json.Number } }
}

func byTitle(results []resultJSON) map[string]outcome {
	outcomes := map[string]outcome{}
	for _, r := range results {
		if len(r.Questions) > 0 {
			o := outcome{tally{Ballots: r.Ballots}, r.Voters}
			for i, option := range r.Questions[0].Options {
				o.Totals[i] = uint64(must(option.Total.Int64()))
			}
			outcomes[r.Title] = o
		}
	}
	return outcomes
}

// A broken is an error that no front end may give, such as a backup's failing. It ends the game.
type broken struct{ error }

func check(err error) {
	if err != nil {
		panic(broken{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
