//go:build linux

package main

import (
	"fmt"
	"slices"
)

// errand judges an organiser whose commands or console were killed and run again: P25 and P43. It returns how many polls that made.
// The organiser's account is judged with all the others, and must have paid only the charges.
func (c *checker) errand(e *Errand) (made int64) {
	name, revoked := fmt.Sprintf("%s (job %d) under %s", e.Title, e.Job, c.context(e.Began)), map[int64]bool{}
	for _, event := range c.events {
		if event.GetRequested().GetSpec().GetTitle() == e.Title {
			made++
		}
		for _, serial := range event.GetRevoked().GetSerials() {
			if int64(event.Job) == e.Job {
				revoked[int64(serial)] = true
			}
		}
	}
	if e.Failure != "" {
		c.fail("P43: in %s, %s", name, e.Failure)
		return made
	}
	c.tally[map[bool]string{false: "errands by command", true: "errands in the console"}[e.ByConsole]]++
	if made != 1 {
		c.fail("P43: %s was paid for %d times", name, made)
	}
	c.onePassEach(e, name, slices.Concat(e.Passes, e.Mailed), revoked)
	if e.Invited {
		c.onePassEach(e, "the mail of "+name, e.Mailed, revoked)
		c.repeats(e, name)
	}
	// A console that has been killed may finish a replacement just as its organiser asks for it again.
	if e.RollSize != len(e.Voters) || (len(revoked) != e.Replaced && !e.ByConsole) {
		c.fail("P43: %s has a roll of %d for %d voters, and %d revocations for %d", name, e.RollSize, len(e.Voters), len(revoked), e.Replaced)
	}
	for _, serial := range e.Withdrawn {
		if !revoked[serial] {
			c.fail("P23: in %s, pass %d was said to be replaced, and is not revoked", name, serial)
		}
	}
	return made
}

func (c *checker) onePassEach(e *Errand, name string, passes []Pass, revoked map[int64]bool) {
	holders, good := map[int64]string{}, map[string]int{}
	for _, pass := range passes {
		holder, given := holders[pass.Serial]
		if given && holder != pass.Voter {
			c.fail("P43: in %s, two voters have pass %d", name, pass.Serial)
		} else if !given && !revoked[pass.Serial] {
			good[pass.Voter]++
		}
		holders[pass.Serial] = pass.Voter
	}
	for _, voter := range e.Voters {
		if good[voter] != 1 {
			c.fail("P43: in %s, %s has %d good passes", name, voter, good[voter])
		}
	}
}

func (c *checker) repeats(e *Errand, name string) {
	different := map[Pass]bool{}
	for _, pass := range e.Mailed {
		different[pass] = true
	}
	if repeats := len(e.Mailed) - len(different); repeats > e.MayRepeat {
		c.fail("P43: in %s, %d messages were sent again, and only %d may have been", name, repeats, e.MayRepeat)
	}
}
