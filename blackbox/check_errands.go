//go:build linux

package main

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// errand judges an organiser whose commands or console were killed and run again: P25 and P43. It returns how many polls that made.
// The organiser's account is judged with all the others, and must have paid only the charges, and the fee of a poll that was left to close.
func (c *checker) errand(e *Errand, due map[string]int64) (made int64) {
	name, revoked := fmt.Sprintf("%s (job %d) under %s", e.Title, e.Job, c.context(e.Began)), c.revokedIn(e.Job)
	for _, event := range c.events {
		if event.GetRequested().GetSpec().GetTitle() == e.Title {
			made++
		}
	}
	if e.Reminded {
		c.errandsFee(e, due)
	}
	if made == 0 && strings.Contains(e.Failure, `"reason":"Underpaid"`) && c.addsKeeper(e.Began, e.Ended) {
		c.tally["requests that a new keeper made dearer than their quote"]++
		return 0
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
	if e.Reminded {
		c.reminders(e, name, revoked)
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
	if repeats := repeatsIn(e.Mailed) + repeatsIn(e.Reminders); repeats > e.MayRepeat {
		c.fail("P43: in %s, %d messages were sent again, and only %d may have been", name, repeats, e.MayRepeat)
	}
}

func repeatsIn(messages []Pass) int {
	different := map[Pass]bool{}
	for _, pass := range messages {
		different[pass] = true
	}
	return len(messages) - len(different)
}

// reminders checks that just those who had not voted were reminded, each with their own good link.
func (c *checker) reminders(e *Errand, name string, revoked map[int64]bool) {
	for _, pass := range e.Reminders {
		if revoked[pass.Serial] || !slices.Contains(e.Mailed, pass) {
			c.fail("P43: in %s, %s was reminded with pass %d, which is not theirs", name, pass.Voter, pass.Serial)
		}
	}
	for _, voter := range e.Voters {
		reminded := slices.ContainsFunc(e.Reminders, func(p Pass) bool { return p.Voter == voter })
		if voted := slices.Contains(e.Voted, voter); voted == reminded {
			c.fail("P43: in %s, %s had voted: %v, and was reminded: %v", name, voter, voted, reminded)
		}
	}
}

// errandsFee books the fee of a poll that was left to close.
func (c *checker) errandsFee(e *Errand, due map[string]int64) {
	var requester string
	var held int64
	for _, event := range c.events {
		if int64(event.Job) != e.Job {
			continue
		}
		if r := event.GetRequested(); r != nil {
			requester, held = hex.EncodeToString(r.Requester), int64(r.Spec.Fee)
			due[requester] -= held
		}
		refund := int64(event.GetPayment().GetRefund())
		due[requester], held = due[requester]+refund, held-refund
		for _, payout := range event.GetPayment().GetPayouts() {
			due[hex.EncodeToString(payout.Account)] += int64(payout.Amount)
			held -= int64(payout.Amount)
		}
	}
	if held != 0 {
		c.fail("P6: %d of the fee of %s was neither paid nor refunded", held, e.Title)
	}
}
