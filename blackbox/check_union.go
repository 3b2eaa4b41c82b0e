//go:build linux

package main

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// Elections, proxies and paper ballots, by docs/whole-election.md and docs/meetings.md: P64 to P66.

const electionLasts, unionMembers = 30_000, 12

// The contests. Members with even numbers are of the North.
const forAll, forNorth = 0, 1

// What is done at an election, besides what is done at a club's sitting.
const (
	votesByProxy    = "a proxy's vote"
	movesProxiesEnd = "the move of the proxies' end"
	closesEarly     = "election close"
	strikes         = "election strike"
	signsPapers     = "election paper"
)

var paperSenders = []int{0, 2, 4, 8, 10, 11}

// weightOf makes each total show just whose votes are in it.
func weightOf(member int) int64 { return 1 << member }

func mayVote(member, contest int) bool { return contest == forAll || member%2 == 0 }

func (s *Sitting) contest(number int) string {
	return s.Title + []string{" for all", " for the North"}[number]
}

// A canvass has each contest's minutes, and what the steps so far have been told.
type canvass struct {
	contests []*minutes
	// voted has each contest's weight of receipts.
	voted [2]int64
	// The proxies end between these times.
	earliestEnd, latestEnd int64
}

// union returns how many numbers its roll and its polls took.
func (c *checker) union(due map[string]int64) (made int64) {
	if len(c.Elections) == 0 {
		return 0
	}
	for _, s := range c.Elections {
		v := &canvass{earliestEnd: forever, latestEnd: forever}
		for number := range v.voted {
			m := c.minutesOf(&Sitting{Title: s.contest(number), Job: c.jobTitled(s.contest(number))})
			if v.contests, made = append(v.contests, m), made+m.requests; m.requests > 1 || (s.Job != 0 && m.Job != s.Contests[number]) {
				c.fail("P64: %s was paid for %d times, and is job %d", m.Title, m.requests, m.Job)
			}
		}
		for _, step := range s.Steps {
			if promise, isRight := c.judgeElectionStep(v, step); !isRight {
				c.fail("%s: in %s (job %d), whose votes are %v, %s exits with %d and shows %v (member %d, contest %d), under %s: %s",
					promise, s.Title, s.Job, v.totals(false), step.What, step.Exit, step.Totals, step.Member, step.Contest, c.context(step.Done), step.Says)
			}
		}
		for number, m := range v.contests {
			if m.Job != 0 {
				c.errandsFee(&Errand{Title: m.Title, Job: m.Job}, due)
				c.contestsRecord(m, v.voted[number])
			}
		}
	}
	if c.tally["proxies' votes in a region's contest"] == 0 || c.tally["elections audited with their papers"] == 0 {
		c.fail("run: no proxy voted in a region's contest, or no election was audited")
	}
	return made + 1
}

func (c *checker) jobTitled(title string) int64 {
	if at := slices.IndexFunc(c.events, func(e *api.Event) bool { return e.GetRequested().GetSpec().GetTitle() == title }); at >= 0 {
		return int64(c.events[at].Job)
	}
	return 0
}

// setAside returns the weight of the senders of paper who have a receipt in some contest.
func (v *canvass) setAside() (weight int64) {
	for _, who := range paperSenders {
		weight += (v.voted[forAll] | v.voted[forNorth]) & weightOf(who)
	}
	return weight
}

func (v *canvass) totals(withPaper bool) (all []int64) {
	for number, m := range v.contests {
		totals := slices.Clone(m.totals)
		for _, who := range paperSenders {
			if withPaper && mayVote(who, number) {
				totals[0] += weightOf(who) &^ v.setAside()
			}
		}
		all = append(all, totals...)
	}
	return all
}

// judgeElectionStep takes the steps in the order in which they ended.
func (c *checker) judgeElectionStep(v *canvass, s Step) (promise string, isRight bool) {
	some := func(is func(*minutes) bool) bool { return slices.ContainsFunc(v.contests, is) }
	switch s.What {
	case createsPoll:
		return "P64", s.Exit == 0 || (s.Reason == "InvalidJob" && s.Done+slack > s.Sent+electionLasts-minWindow) || (s.Reason == "Underpaid" && c.addsKeeper(s.Sent, s.Done))
	case votes, votesByProxy, votesWithEndedLink:
		return map[bool]string{true: "P64", false: "P65"}[s.What == votes], c.judgeContestVote(v, s)
	case movesProxiesEnd:
		if v.earliestEnd = s.Until; s.Exit == 0 {
			v.latestEnd = s.Until
		}
		return "P65", s.Exit == 0 || s.Done+slack >= s.Until
	case closesEarly:
		return "P55", s.Exit == 0 || some(func(m *minutes) bool { return m.isOver(s.Done+silence) || m.final.GetTurnout().GetBallots() < 2 })
	case organiserReads:
		if some(func(m *minutes) bool { return m.final.GetFailure() != 0 }) {
			return "P64", s.Exit == 5
		}
		return "P64", s.Exit == 0 && slices.Equal(s.Totals, v.totals(false))
	case strikes:
		return "P66", s.Exit == 0 && s.SetAside == v.setAside()
	case strangerReads:
		return "P66", s.Exit == 0 && slices.Equal(s.Totals, v.totals(true))
	case strangerAudits:
		c.tally["elections audited with their papers"]++
		return "P66", s.Exit == 0 && s.Established
	}
	return "P65", s.Exit == 0
}

func (c *checker) judgeContestVote(v *canvass, s Step) (isRight bool) {
	m, weight, isProxy := v.contests[s.Contest], weightOf(s.Member), s.What == votesByProxy
	hasVoted, lapses := v.voted[s.Contest]&weight != 0, isProxy && v.earliestEnd < m.closes
	if s.Exit == 0 {
		m.totals[s.Choice], v.voted[s.Contest] = m.totals[s.Choice]+weight, v.voted[s.Contest]|weight
		if isProxy && s.Contest == forNorth {
			c.tally["proxies' votes in a region's contest"]++
		}
	}
	switch {
	case s.Reason == "NotCounted" && m.final.GetFailure() == 0 && !m.warns():
		return false
	case m.isTooLate(s):
		return true
	case !mayVote(s.Member, s.Contest):
		return s.Reason == "Ineligible"
	case s.What == votesWithEndedLink:
		return s.Reason == "Revoked"
	case lapses && s.Sent > v.latestEnd+slack:
		c.tally["votes of proxies that had ended"]++
		return s.Reason == "Revoked"
	case lapses && s.Done+slack >= v.earliestEnd && s.Reason == "Revoked":
		return true
	case hasVoted:
		return s.Reason == "AlreadyVoted"
	}
	return s.Exit == 0
}

func (c *checker) contestsRecord(m *minutes, voted int64) {
	if m.final == nil {
		c.fail("P1: job %d never ended", m.Job)
		return
	}
	c.tally["contests"]++
	if int64(m.final.Turnout.GetWeight()) != voted {
		c.fail("P2: job %d gave receipts that weigh %d, and its turnout is %v", m.Job, voted, m.final.Turnout)
	}
	if !c.hasCauseToFail(m, electionLasts) {
		c.fail("P4: job %d, a contest, failed as %s for no cause", m.Job, m.final.Failure)
	}
}
