//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// A campaign is an errand in the console. Its organiser believes what the console shows, and presses a button until that is as they want it.
type campaign struct {
	*console
	*Errand
	isCarried bool
	path      string // of its poll, in the console
}

// A screen is what the console shows of a poll.
type screen struct {
	Stage     string
	Number    int64
	Unlisted  int `json:"unlisted_voters"`
	Untold    []struct{ Number int64 }
	Messages  map[string]int
	Reminders []struct{ Done bool }
	voters    []listedVoter
}

type listedVoter struct {
	ID, Number, Generation int64
	Email                  string
}

const firstVoters = 8

// errand launches a poll and mails its links. It then adds voters, replaces links and restores backups, and at last cancels the poll.
func (c *console) errand(e *Errand) {
	p := &campaign{console: c, Errand: e, isCarried: c.isOld}
	e.ByConsole = true
	p.draft("1h")
	backup := c.backUp()
	p.launch()
	if !c.isOld && c.rng.IntN(2) == 0 {
		c.restore(backup, c.rng.IntN(2) == 0)
		p.launch()
	}
	p.invite()
	backup = c.backUp()
	if c.isOld {
		p.list(e.newVoter(), false)
		p.replace(0)
		c.upgradeToo()
		c.restart()
	}
	for i := 0; i < 7 && e.Failure == ""; i++ {
		switch x := c.rng.IntN(10); {
		case x < 4:
			p.list(e.newVoter(), false)
		case x < 8:
			p.replace(c.rng.IntN(3))
		default:
			p.goBack(backup, x == 9)
		}
	}
	p.mailAll()
	c.collectMail(e)
	e.RollSize = c.rollSize(e.Job)
	p.cancel()
}

func (p *campaign) invite() {
	p.until("send a test", func(screen) (bool, string) {
		problem := p.ask("POST", p.path+"/test", "me@example.org", nil)
		return problem == "", problem
	})
	p.press(p.path+"/invite", nil)
}

func (p *campaign) cancel() {
	p.until("cancel", func(s screen) (bool, string) { return s.Stage == "failed", p.ask("POST", p.path+"/cancel", nil, nil) })
}

func (p *campaign) look() (s screen) {
	var list struct{ Voters []listedVoter }
	p.ask("GET", p.path, nil, &s)
	p.ask("GET", p.path+"/voters?selection=all", nil, &list)
	s.voters = list.Voters
	return s
}

// until tries something for a minute. The errand fails with the last problem.
func (p *campaign) until(what string, try func(screen) (done bool, problem string)) {
	for deadline := now() + 60_000; p.Failure == ""; nap(150) {
		s := p.look()
		done, problem := try(s)
		if done {
			return
		}
		if now() > deadline {
			p.Failure = fmt.Sprintf("the console could not %s in a minute; it shows %s %v, and says: %.400s", what, s.Stage, s.Messages, problem)
		}
	}
}

func (p *campaign) draft(closes string) {
	roll := "email\n"
	for range firstVoters {
		roll += p.newVoter() + "\n"
	}
	var id string
	plan := fields{"title": p.Title, "closes": closes, "committee": 5, "spare": 30, "questions": []fields{{"kind": "pick", "text": "Which?", "options": []string{"a", "b"}}}}
	p.Failure = p.ask("POST", "polls", nil, &id)
	p.path = "polls/" + id
	p.Failure += p.ask("PUT", p.path+"/plan", plan, nil) + p.ask("PUT", p.path+"/roll?name=roll.csv", []byte(roll), nil)
}

func (p *campaign) launch() {
	p.until("launch", func(s screen) (bool, string) {
		if s.Stage == "draft" {
			return false, p.press(p.path+"/launch", 1_000_000)
		}
		p.Job = s.Number
		return s.Stage == "open", ""
	})
}

// list gets a voter on the list. If the console asks who was added before a restore, it is told of one who was.
func (p *campaign) list(email string, wasAdded bool) {
	p.until("add "+email, func(s screen) (bool, string) {
		if slices.ContainsFunc(s.voters, func(v listedVoter) bool { return v.Email == email }) {
			return true, ""
		}
		p.tell(s)
		button := "/voters"
		if wasAdded && s.Unlisted > 0 {
			button = "/recall"
		}
		problem := p.press(p.path+button, fields{"email": email, "weight": 1})
		return problem == "" || strings.Contains(problem, "is a voter already"), problem
	})
}

// tell answers the console if it asks where new links went. No errand changes an address.
func (p *campaign) tell(s screen) {
	for _, untold := range s.Untold {
		p.ask("POST", p.path+"/untold", fields{"Number": untold.Number}, nil)
	}
}

func (p *campaign) replace(voter int) {
	old := int64(-1)
	p.until("replace a link", func(s screen) (bool, string) {
		if len(s.voters) <= voter {
			return false, "it lists too few voters"
		}
		v := s.voters[voter]
		if !p.isCarried { // its new links have new numbers
			v.Number = passNumber(v.Number, v.Generation)
		}
		if old >= 0 && v.Number != old {
			return true, ""
		}
		old = v.Number
		problem := p.press(p.path+"/replace", fields{"Voter": v.ID, "Email": v.Email})
		return problem == "" || strings.Contains(problem, "was given a new link after the backup"), problem
	})
	p.Withdrawn = append(p.Withdrawn, old)
}

// goBack restores a backup, and puts back whoever is then missing. A computer is lost only once its mail has gone, since nothing could bring back the rest.
func (p *campaign) goBack(backup string, isLost bool) {
	if isLost {
		p.mailAll()
	}
	p.restore(backup, isLost)
	p.MayRepeat += len(p.Voters) // "Going on may repeat some messages"
	for _, email := range p.Voters[firstVoters:] {
		p.list(email, true)
	}
}

func (p *campaign) mailAll() {
	p.until("send its mail", func(screen) (bool, string) {
		problem := p.ask("POST", p.path+"/invite", nil, nil)
		s := p.look()
		return problem == "" && s.Stage == "open" && s.Messages["waiting"] == 0, problem
	})
}
