//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// A union holds elections with proxies and paper ballots, one after another, on one weighted roll. All of that is done
// with commands, which are often killed halfway. check_union.go judges it.
type union struct {
	*user
	roll string
	s    *Sitting
}

// Three members give proxies. The first two give them to somebody of the other region.
const northGiver, southGiver, fickleGiver = 0, 3, 4

var holderOf = map[int]int{northGiver: 1, southGiver: 2, fickleGiver: 5}

func (u *user) runUnion() {
	n := &union{user: u}
	n.dir = must(os.MkdirTemp(u.root, "union"))
	for i, goesOn := 0, true; goesOn && !u.calm.Load(); i++ {
		n.s = &Sitting{Title: fmt.Sprint("election ", i)}
		u.record(func() { u.Elections = append(u.Elections, n.s) })
		if goesOn = (i > 0 || n.enrol()) && n.giveProxies(); goesOn {
			n.elect(i)
			goesOn = n.organise(Step{What: changesRoll}, "roll proxy", n.roll, "--end", "--open-polls-too").Exit == 0
		}
	}
}

func (n *union) organise(step Step, name string, args ...string) printed {
	return n.do(n.s, step, name, append(args, n.keyOf("organiser"))...)
}

func (n *union) write(name, text string) string {
	return must(name, os.WriteFile(filepath.Join(n.dir, name), []byte(text), 0o600))
}

func (n *union) enrol() (ok bool) {
	text := "email,region,weight\n"
	for i := range unionMembers {
		text += fmt.Sprintf("%s,%s,%d\n", member(i), []string{"North", "South"}[i%2], weightOf(i))
	}
	out := n.organise(Step{What: changesRoll}, "roll create", n.write("members.csv", text), "--title", "union", "--group-column", "region", "--weight-column", "weight", "--votes-may-show")
	n.roll = fmt.Sprint(out.Roll)
	return out.Exit == 0
}

func (n *union) giveProxies() (ok bool) {
	until := time.Now().Add(time.Hour).Format(time.RFC3339)
	for giver, holder := range holderOf {
		if n.organise(Step{What: changesRoll}, "roll proxy", n.roll, member(giver), member(holder), "--until", until, "--open-polls-too").Exit != 0 {
			return false
		}
	}
	return true
}

// links returns the arguments with which each member's latest own pass votes, and their latest proxy.
func (n *union) links() (own, proxy map[int][]string) {
	own, proxy = map[int][]string{}, map[int][]string{}
	latest := map[string]int64{}
	for _, row := range credentials(filepath.Join(n.dir, "roll-*-credentials*.csv")) {
		who, holders := bits.TrailingZeros64(must(strconv.ParseUint(row["weight"], 10, 64))), row["holders_link"]
		key := fmt.Sprint(who, holders != "")
		if _, number := termsOf(row["credential"]); number >= latest[key] {
			if latest[key] = number; holders != "" {
				proxy[who] = []string{holders, "--for", member(who)}
			} else {
				own[who] = []string{row["credential"]}
			}
		}
	}
	return own, proxy
}

// elect holds one election. In every other, the proxies end before the close; in the rest, one is withdrawn, and the close is early.
func (n *union) elect(i int) {
	file := n.write("election.yaml", fmt.Sprintf("{title: %s, roll: %s, closes: %dms, earliest-close: 0s, paper: true, contests: [{title: %q, options: [a, b, c]}, {title: %q, for: {region: North}, options: [a, b, c]}]}",
		n.s.Title, n.roll, electionLasts, n.s.contest(forAll), n.s.contest(forNorth)))
	made := n.organise(Step{What: createsPoll}, "election create", file, "--no-wait", "--votes-may-show", "--key-window", "10s", "--decrypt-window", "16s", "--committee", "5", "--min-ballots", "2", "--reference", fmt.Sprint("e", i))
	if made.Exit != 0 {
		return
	}
	n.record(func() { n.s.Job, n.s.Contests = made.Polls[0], made.Polls })
	for _, job := range made.Polls {
		n.awaitKey(job)
	}
	own, proxy := n.links()
	n.vote(votesWithEndedLink, own, northGiver, forNorth)
	n.vote(votesByProxy, proxy, fickleGiver, forNorth)
	for _, contest := range []int{forNorth, forAll} {
		n.vote(votesByProxy, proxy, northGiver, contest)
		n.vote(votesByProxy, proxy, southGiver, contest)
		n.vote(votes, own, 1, contest)
		n.vote(votes, own, 6, contest)
	}
	if i%2 == 0 {
		n.withdrawProxy(proxy)
		n.organise(Step{What: closesEarly}, "election close", fmt.Sprint(n.s.Job))
	} else {
		n.letProxiesLapse(proxy)
	}
	n.vote(votes, own, 2, forNorth)
	n.count()
}

func (n *union) vote(what string, links map[int][]string, who, contest int) {
	nap(n.rng.Int64N(1200))
	step := Step{What: what, Member: who, Contest: contest, Choice: n.rng.IntN(clubOptions)}
	args := []string{string(rune('a' + step.Choice)), "--poll", fmt.Sprint(n.s.Contests[contest]), "--save-in", must(os.MkdirTemp(n.dir, "vote"))}
	n.do(n.s, step, "vote", append(links[who], args...)...)
}

func (n *union) withdrawProxy(proxy map[int][]string) {
	n.organise(Step{What: changesRoll}, "roll proxy", n.roll, member(fickleGiver), "--withdraw", "--open-polls-too")
	own, _ := n.links()
	n.vote(votesWithEndedLink, proxy, fickleGiver, forAll)
	n.vote(votes, own, fickleGiver, forNorth)
	n.vote(votes, own, fickleGiver, forAll)
}

func (n *union) letProxiesLapse(proxy map[int][]string) {
	until := now() + 3000
	n.organise(Step{What: movesProxiesEnd, Until: until}, "roll proxy", n.roll, "--until", time.UnixMilli(until).Format(time.RFC3339Nano))
	sleepUntil(until)
	n.vote(votesByProxy, proxy, fickleGiver, forAll)
}

// count reads the result, adds a paper for the first option from each who is struck off, and reads it again after the run's last power cut.
func (n *union) count() {
	s, id := n.s, fmt.Sprint(n.s.Job)
	if n.organise(Step{What: organiserReads}, "election results", id, "--wait").Exit != 0 {
		return
	}
	list := "email\n"
	for _, who := range paperSenders {
		list += member(who) + "\n"
	}
	struck := n.organise(Step{What: strikes}, "election strike", id, n.write("senders.csv", list))
	var form strings.Builder
	var blanks []struct {
		Contest      string
		StruckOff    int    `json:"struck_off"`
		StruckWeight string `json:"struck_weight"`
	}
	json.Unmarshal(struck.Counts, &blanks)
	for _, c := range blanks {
		fmt.Fprintf(&form, "- {contest: %[1]q, papers: %d, weight: %[3]s, questions: [{question: %[1]q, options: [{option: a, total: %[3]s}, {option: b, total: 0}, {option: c, total: 0}]}]}\n", c.Contest, c.StruckOff, c.StruckWeight)
	}
	n.organise(Step{What: signsPapers}, "election paper", id, n.write("count.yaml", form.String()))
	stranger, paper := n.newUser(n.rng), filepath.Join(n.dir, "election-"+id, "paper.json")
	read := func() {
		stranger.do(s, Step{What: strangerReads}, "election results", id, "--paper", paper)
		stranger.do(s, Step{What: strangerAudits}, "election audit", id, "--paper", paper)
	}
	read()
	n.record(func() { n.later = append(n.later, read) })
}
