//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/quorumglass/quorumglass/api"
)

// A club keeps a standing roll and holds locked polls on it, one after another. All of that is done with commands, which are
// often killed halfway. check_club.go judges it.
type club struct {
	*user
	roll   string
	joined int      // how many ever have
	ended  []string // passes that were replaced or removed
}

const founders = 6

func (u *user) runClub() {
	c, w := &club{user: u}, u.world
	c.dir = must(os.MkdirTemp(w.root, "club"))
	for i, goesOn := 0, true; goesOn && !w.calm.Load(); i++ {
		s := &Sitting{Title: fmt.Sprint("sitting ", i)}
		w.record(func() { w.Sittings = append(w.Sittings, s) })
		if goesOn = c.changeMembers(s, i); goesOn {
			c.sit(s, i)
		}
	}
}

// printed has the fields of --json that a club or a union reads, of all its commands.
type printed struct {
	Roll        int64
	Poll        any // its number, but for an audit
	Reason      string
	Exit        int `json:"exit_code"`
	Established bool
	Counts      json.RawMessage // an audit's numbers, or the forms for paper ballots
	Questions   printedQuestions
	Polls       []int64
	Contests    []struct{ Questions printedQuestions }
	SetAside    []struct{ Weight int64 } `json:"set_aside"`
}

type printedQuestions []struct{ Options []struct{ Total int64 } }

// do runs a command until its outcome is known, and records that.
func (u *user) do(s *Sitting, step Step, name string, args ...string) (out printed) {
	var says string
	for step.Sent, step.Exit = now(), notKnownYet; step.Exit == notKnownYet && now() < step.Sent+90_000; {
		says, step.Exit = u.run(name, args...)
		out = printed{}
		json.NewDecoder(strings.NewReader(says[max(0, strings.Index(says, "{")):])).Decode(&out)
		step.Exit = cmp.Or(step.Exit, out.Exit) // it may have been killed just after it printed an error
	}
	step.Done, step.Reason, step.Established = now(), out.Reason, out.Established
	if step.What != strikes {
		json.Unmarshal(out.Counts, &step.Totals)
	}
	for _, contest := range out.Contests {
		out.Questions = append(out.Questions, contest.Questions...)
	}
	for _, paper := range out.SetAside {
		step.SetAside += paper.Weight
	}
	for _, q := range out.Questions {
		for _, o := range q.Options {
			step.Totals = append(step.Totals, o.Total)
		}
	}
	if out.Exit = step.Exit; step.Exit != 0 {
		step.Says = fmt.Sprintf("%.600s", says)
	}
	u.record(func() { s.Steps = append(s.Steps, step) })
	return out
}

func (w *world) keyOf(who string) string { return "--key=" + filepath.Join(w.root, who+".key") }

func member(i int) string { return fmt.Sprintf("member%d@example.org", i) }

func (c *club) newcomers(count int) (file string) {
	text := "email\n"
	for range count {
		text, c.joined = text+member(c.joined)+"\n", c.joined+1
	}
	return must("members.csv", os.WriteFile(filepath.Join(c.dir, "members.csv"), []byte(text), 0o600))
}

// changeMembers has one join, the oldest leave, and the next get a new link.
func (c *club) changeMembers(s *Sitting, oldest int) (ok bool) {
	change := func(name string, args ...string) bool {
		out := c.do(s, Step{What: changesRoll}, name, append(args, c.keyOf("organiser"))...)
		c.roll = fmt.Sprint(out.Roll)
		return out.Exit == 0
	}
	if oldest == 0 && !change("roll create", c.newcomers(founders), "--title", "club") {
		return false
	}
	passes := c.latestPasses()
	c.ended = append(c.ended, passes[member(oldest)], passes[member(oldest+1)])
	return change("roll add", c.roll, c.newcomers(1)) && change("roll remove", c.roll, member(oldest)) && change("roll replace", c.roll, member(oldest+1))
}

// latestPasses returns the pass that each member was given last, by address.
func (c *club) latestPasses() map[string]string {
	passes, numbers := map[string]string{}, map[string]int64{}
	for _, row := range credentials(filepath.Join(c.dir, "roll-*-credentials*.csv")) {
		if _, number := termsOf(row["credential"]); number >= numbers[row["email"]] {
			passes[row["email"]], numbers[row["email"]] = row["credential"], number
		}
	}
	return passes
}

// sit holds one poll. Of every four, the second is never released, and the third has too few ballots.
func (c *club) sit(s *Sitting, i int) {
	made := c.do(s, Step{What: createsPoll}, "poll create", "--roll-id", c.roll, "--title", s.Title, "--option", "a", "--option", "b", "--option", "c", "--locked", "--no-wait",
		"--closes", fmt.Sprint(sittingLasts, "ms"), "--key-window", "10s", "--decrypt-window", "16s", "--committee", "5", "--min-ballots", "2", c.keyOf("organiser"))
	if made.Exit != 0 {
		return
	}
	c.record(func() { s.Job = int64(made.Poll.(float64)) })
	var notified sync.WaitGroup
	defer notified.Wait()
	caller := c.helper()
	notified.Go(func() { caller.notify(s) })

	c.awaitKey(s.Job)
	for _, pass := range append(slices.Clone(c.ended[len(c.ended)-2:]), pick(c.rng, c.ended...)) {
		c.vote(s, votesWithEndedLink, pass)
	}
	passes := c.latestPasses()
	for leaver := range i + 1 {
		delete(passes, member(leaver))
	}
	for _, address := range slices.Sorted(maps.Keys(passes)) {
		if c.vote(s, votes, passes[address]); i%4 == 2 {
			break
		}
	}
	if c.awaitStage(s.Job, api.Stage_STAGE_COMPLETE) == api.Stage_STAGE_COMPLETE {
		c.unlock(s, i%4 != 1)
	}
}

// helper returns a user who can run commands at the same time as the club.
func (c *club) helper() *user {
	u := c.newUser(c.rng)
	u.dir = c.dir
	return u
}

func (c *club) vote(s *Sitting, what, pass string) {
	choice := c.rng.IntN(clubOptions)
	c.do(s, Step{What: what, Choice: choice}, "vote", pass, string(rune('a'+choice)), "--poll", fmt.Sprint(s.Job), "--save-in", must(os.MkdirTemp(c.dir, "vote")))
}

// unlock reads a result before its release, after it, and once more after the run's last power cut.
func (c *club) unlock(s *Sitting, isReleased bool) {
	id, organiser := fmt.Sprint(s.Job), c.keyOf("organiser")
	stranger := c.helper()
	stranger.do(s, Step{What: strangerReleases}, "poll release", id, c.keyOf("treasury"), "--output", "stranger.zip")
	c.do(s, Step{What: organiserReads}, "results", id, organiser)
	c.readAsStranger(s)
	if isReleased {
		c.do(s, Step{What: releases}, "poll release", id, organiser)
		c.readAsStranger(s)
		c.do(s, Step{What: releases}, "poll release", id, organiser)
		c.do(s, Step{What: organiserAudits}, "audit", "poll-"+id+"-locked.zip", "--unlock", organiser)
	}
	c.record(func() { c.later = append(c.later, func() { stranger.readAsStranger(s) }) })
}

func (u *user) readAsStranger(s *Sitting) {
	u.do(s, Step{What: strangerReads}, "results", fmt.Sprint(s.Job), u.keyOf("treasury"))
	u.do(s, Step{What: strangerAudits}, "audit", fmt.Sprint(s.Job))
}
