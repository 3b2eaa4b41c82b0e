//go:build linux

package main

import (
	"fmt"
)

// errand judges an organiser whose commands were killed and run again: P25 and P43. It returns how many polls that made.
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
	c.tally["errands"]++
	if made != 1 {
		c.fail("P43: %s was paid for %d times", name, made)
	}
	holders, good := map[int64]string{}, map[string]int{}
	for _, pass := range e.Passes {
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
	if e.RollSize != len(e.Voters) || len(revoked) != e.Replaced {
		c.fail("P43: %s has a roll of %d for %d voters, and %d revocations for %d", name, e.RollSize, len(e.Voters), len(revoked), e.Replaced)
	}
	return made
}
