//go:build linux

package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// Twins are two copies of one console, on two computers. The manual asks for one at a time; even so, nobody may pay twice or get two links.
type twins struct{ first, second *console }

func (c *console) withTwin() twins {
	second := &console{user: c.newUser(c.rng)}
	second.dir, second.mailed = filepath.Join(c.root, "second-copy"), c.mailed
	second.start()
	return twins{c, second}
}

// race has both copies launch one draft, and then add voters and replace links, at the same moments. Each is killed now and then.
func (t twins) race(e *Errand) {
	e.ByConsole = true
	a := &campaign{console: t.first, Errand: e}
	a.draft("1h")
	b := &campaign{console: t.second, Errand: new(Errand), path: a.path}
	b.restore(a.backUp(), true)
	both := func(do func(*campaign)) {
		each([]*campaign{a, b}, 2, do)
		e.Failure = cmp.Or(e.Failure, b.Failure)
	}
	both((*campaign).launch)
	both((*campaign).invite)
	for i := 0; i < 8 && e.Failure == ""; i++ {
		known := voterUnion(a, b)
		both(func(p *campaign) { p.recall(known) })
		both(func(p *campaign) { p.meddle(i) })
		both((*campaign).finishChanges)
	}
	both((*campaign).mailAll)
	e.Voters = voterUnion(a, b)
	a.collectMail(e)
	e.MayRepeat += firstVoters + int(b.mishaps.Swap(0)) // each copy invites those on the first roll
	e.RollSize = a.rollSize(e.Job)
	a.cancel()
}

// voterUnion returns whom either copy lists.
func voterUnion(copies ...*campaign) (emails []string) {
	for _, p := range copies {
		for _, v := range p.look().voters {
			emails = append(emails, v.Email)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(emails)))
}

// recall tells a copy whom the other has added. It refuses those that it knows.
func (p *campaign) recall(emails []string) {
	p.tell(p.look())
	for _, email := range emails {
		if strings.HasPrefix(email, "late") {
			p.ask("POST", p.path+"/recall", fields{"email": email, "weight": 1}, nil)
		}
	}
}

// meddle presses one button once. The other copy often does the very same.
func (p *campaign) meddle(turn int) {
	voters, choice := p.look().voters, p.rng.IntN(2)
	if len(voters) < firstVoters {
		return
	}
	var problem string
	if p.rng.IntN(2) == 0 {
		problem = p.press(p.path+"/voters", fields{"email": fmt.Sprintf("late%d-%d@example.org", turn, choice), "weight": 1})
	} else {
		v := voters[(turn+choice*p.rng.IntN(2))%firstVoters]
		problem = p.press(p.path+"/replace", fields{"Voter": v.ID, "Email": v.Email})
	}
	if strings.Contains(problem, "Another copy") {
		p.count("races that a console lost")
	}
}

// finishChanges waits until none is under way. Only then is a voter who is added again refused for another reason.
func (p *campaign) finishChanges() {
	p.until("finish a change of voters", func(screen) (bool, string) {
		problem := p.ask("POST", p.path+"/voters", fields{"email": "voter0@example.org", "weight": 1}, nil)
		return strings.Contains(problem, "is a voter already") || strings.Contains(problem, "does not know of"), problem
	})
}
