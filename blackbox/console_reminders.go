//go:build linux

package main

import (
	"fmt"
	"os"
)

// remind launches a short poll, and changes its voters. Some vote while the console runs, and some while it is shut. A reminder then falls due.
func (c *console) remind(e *Errand) {
	p := &campaign{console: c, Errand: e}
	e.ByConsole, e.Reminded = true, true
	p.draft("50s")
	p.launch()
	p.invite()
	p.replace(0)
	p.replace(1)
	p.list(e.newVoter(), false)
	p.mailAll()
	p.voteAs(0, 2)
	var due int64
	p.until("set a reminder", func(s screen) (bool, string) {
		if len(s.Reminders) > 0 {
			return true, ""
		}
		due = now() + 4000 // anew at each try, since a time that has passed is refused
		return false, p.press(p.path+"/reminders", fields{"due_ms": due})
	})
	c.kill()
	p.voteAs(3, 4+c.rng.IntN(len(e.Voters)-4))
	sleepUntil(due + c.rng.Int64N(2000) - 1000)
	c.start()
	if c.rng.IntN(2) == 0 {
		nap(c.rng.Int64N(1200))
		c.restart()
	}
	p.until("remind", func(s screen) (bool, string) {
		return len(s.Reminders) > 0 && s.Reminders[0].Done && s.Messages["waiting"] == 0, ""
	})
	c.collectMail(e)
	e.RollSize = c.rollSize(e.Job)
	p.until("see its poll end", func(s screen) (bool, string) { return s.Stage == "complete" || s.Stage == "failed", "" })
}

// voteAs casts ballots with the last link that each of some voters was sent.
func (p *campaign) voteAs(voters ...int) {
	dir := must(os.MkdirTemp(p.root, "vote"))
	defer os.RemoveAll(dir)
	for _, voter := range voters {
		email, link := p.Voters[voter], ""
		p.record(func() {
			box := p.mailbox(p.Job)
			for _, pass := range box.invitations {
				if pass.Voter == email {
					link = box.links[pass.Serial]
				}
			}
		})
		says, code := "", notKnownYet
		for tries := 0; tries < 3 && code == notKnownYet && p.Failure == ""; tries++ {
			says, code = p.cli("vote", link, "a", "--save-in", dir, "--timeout", "20s")
		}
		if code != 0 && p.Failure == "" {
			p.Failure = fmt.Sprintf("%s votes with their last link, and that exits with %d: %.300s", email, code, says)
		}
		p.Voted = append(p.Voted, email)
	}
}
