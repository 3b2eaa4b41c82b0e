//go:build linux

package main

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/quorumglass/quorumglass/api"
)

// A standing roll's commands, callbacks and the lock, by the guides: P56, P59 and P60.

const sittingLasts, clubOptions = 16_000, 3

// What is done at a sitting.
const (
	changesRoll        = "a change of the roll"
	createsPoll        = "poll create"
	votes              = "a member's vote"
	votesWithEndedLink = "a vote with an ended link"
	notifies           = "poll notify"
	organiserReads     = "the organiser's reading"
	organiserAudits    = "the organiser's audit of the archive"
	releases           = "the release"
	strangerReleases   = "a stranger's release"
	strangerReads      = "a stranger's reading"
	strangerAudits     = "a stranger's audit"
)

// Minutes are what the log says of a sitting's poll, and what its steps so far have been told.
type minutes struct {
	*Sitting
	requests, unlocks int64
	closes            int64
	sealed            *api.Sealed
	final             *api.Final
	totals            []int64
	isReleased        bool
}

func (c *checker) minutesOf(s *Sitting) *minutes {
	m := &minutes{Sitting: s, totals: make([]int64, clubOptions)}
	for _, e := range c.events {
		switch spec := e.GetRequested().GetSpec(); {
		case spec.GetTitle() == s.Title:
			m.requests, m.closes = m.requests+1, spec.ClosesMs
		case int64(e.Job) != s.Job:
		case e.GetMoved() != nil:
			m.closes = e.GetMoved().ClosesMs
		case e.GetSealed() != nil:
			m.sealed = e.GetSealed()
		case e.GetFinal() != nil:
			m.final = e.GetFinal()
		case e.GetUnlocked() != nil:
			m.unlocks++
		}
	}
	return m
}

func (m *minutes) isOver(at int64) bool { return at+slack >= min(m.closes, m.final.GetTimeMs()) }

func (m *minutes) isTooLate(s Step) bool {
	return m.isOver(s.Done) && (s.Reason == "TooLate" || s.Reason == "NotCounted" || (s.Exit == 5 && m.final.GetFailure() != 0))
}

func (m *minutes) warns() bool { return m.sealed.GetCutShort() || len(m.sealed.GetTroubles()) > 0 }

// hasCauseToFail is also true of a poll that did not.
func (c *checker) hasCauseToFail(m *minutes, lasts int64) bool {
	if m.final.Failure == api.Failure_FAILURE_TOO_FEW_BALLOTS {
		return m.final.Turnout.GetBallots() < 2
	}
	return m.final.Failure == 0 || slices.ContainsFunc(c.Spans, func(s *Span) bool { return c.faulty(s.Node, m.closes-lasts, m.final.TimeMs) })
}

// club returns how many numbers its roll and its polls took.
func (c *checker) club(due map[string]int64) (made int64) {
	if len(c.Sittings) == 0 {
		return 0
	}
	ids := map[string]int64{}
	for _, s := range c.Sittings {
		m := c.minutesOf(s)
		if made += m.requests; m.requests != min(s.Job, 1) {
			c.fail("P43: %s was paid for %d times", s.Title, m.requests)
		}
		for _, step := range s.Steps {
			if promise, isRight := c.judgeStep(m, step); !isRight {
				c.fail("%s: in %s (job %d), whose votes are %v, %s exits with %d and shows %v, under %s: %s", promise, s.Title, s.Job, m.totals, step.What, step.Exit, step.Totals, c.context(step.Done), step.Says)
			}
		}
		if s.Job != 0 {
			c.errandsFee(&Errand{Title: s.Title, Job: s.Job}, due)
			c.lockedRecord(m)
			c.callbacks(m, ids)
		}
	}
	if c.tally["locked results released"] == 0 {
		c.fail("run: no locked result was released")
	}
	return made + 1
}

// judgeStep takes the steps in the order in which they ended.
func (c *checker) judgeStep(m *minutes, s Step) (promise string, isRight bool) {
	isTooLate := m.isTooLate(s)
	showsTotals := s.Exit == 0 && slices.Equal(s.Totals, m.totals)
	switch s.What {
	case createsPoll:
		return "P43", s.Exit == 0 || (s.Reason == "InvalidJob" && s.Done+slack > s.Sent+sittingLasts-minWindow)
	case votes:
		if s.Exit == 0 {
			m.totals[s.Choice]++
		}
		return "P56", s.Exit == 0 || isTooLate
	case votesWithEndedLink:
		return "P56", s.Reason == "Revoked" || isTooLate
	case notifies:
		return "P59", s.Exit == 0 && slices.ContainsFunc(m.Callbacks, func(call Callback) bool {
			return call.Status == http.StatusNoContent && s.Sent <= call.At && call.At <= s.Done
		})
	case organiserReads:
		return "P60", showsTotals
	case organiserAudits:
		return "P60", showsTotals && s.Established
	case strangerReleases:
		return "P60", s.Reason == "NotAllowed"
	case releases:
		m.isReleased = true
		return "P60", s.Exit == 0
	case strangerReads:
		return "P60", (m.isReleased && showsTotals) || (!m.isReleased && s.Reason == "Locked" && s.Totals == nil)
	case strangerAudits:
		return "P60", s.Established == m.isReleased && ((m.isReleased && showsTotals) || (!m.isReleased && s.Exit == 0 && s.Totals == nil))
	}
	return "P56", s.Exit == 0
}

func (c *checker) lockedRecord(m *minutes) {
	if m.final == nil {
		c.fail("P1: job %d never ended", m.Job)
		return
	}
	c.tally["locked polls"]++
	c.tally["locked results released"] += int(m.unlocks)
	if len(m.final.Counts) > 0 || m.unlocks > 1 || (m.unlocks == 1) != m.isReleased {
		c.fail("P60: job %d was released: %v, and the log has %d releases and the counts %v", m.Job, m.isReleased, m.unlocks, m.final.Counts)
	}
	var receipts int64
	for _, n := range m.totals {
		receipts += n
	}
	if int64(m.final.Turnout.GetBallots()) != receipts {
		c.fail("P2: job %d gave %d receipts, and its turnout is %v", m.Job, receipts, m.final.Turnout)
	}
	if !c.hasCauseToFail(m, sittingLasts) {
		c.fail("P4: job %d, which has a lock, failed as %s for no cause", m.Job, m.final.Failure)
	}
}

// callbacks checks each call as docs/integrations.md tells a server to. ids has the poll of each id that was seen before.
func (c *checker) callbacks(m *minutes, ids map[string]int64) {
	outcome := strings.NewReplacer("FAILURE_", "", "UNSPECIFIED", "COMPLETE", "_", "").Replace(m.final.GetFailure().String())
	for _, call := range m.Callbacks {
		c.tally["callbacks"]++
		stamp, _ := strconv.ParseInt(call.Header.Get("webhook-timestamp"), 10, 64)
		if must(webhooks.NewWebhook(callbackSecret)).VerifyIgnoringTimestamp([]byte(call.Body), call.Header) != nil || max(call.At/1000-stamp, stamp-call.At/1000) > 60 {
			c.fail("P59: a callback of job %d is not freshly signed", m.Job)
		}
		var body struct {
			Type string
			Data struct {
				Network, Outcome string
				Poll             int64
				ShutOut          bool `json:"shut_out"`
			}
		}
		decoder := json.NewDecoder(strings.NewReader(call.Body))
		decoder.DisallowUnknownFields() // such as a locked result's counts
		if decoder.Decode(&body) != nil || body.Type != "poll.ended" || body.Data.Network != hex.EncodeToString(c.Network) || body.Data.Poll != m.Job ||
			!strings.EqualFold(body.Data.Outcome, outcome) || call.At+slack < m.final.GetTimeMs() {
			c.fail("P59: job %d ended as %s, and %d ms later its callback said %s", m.Job, outcome, call.At-m.final.GetTimeMs(), call.Body)
		}
		if warns := m.warns(); body.Data.ShutOut != warns {
			c.fail("P22: job %d's seal shows that voters may have been shut out: %v, but its callback: %v", m.Job, warns, body.Data.ShutOut)
		}
		id := call.Header.Get("webhook-id")
		if id != m.Callbacks[0].Header.Get("webhook-id") || (ids[id] != 0 && ids[id] != m.Job) {
			c.fail("P59: job %d's callbacks have not one id of their own", m.Job)
		}
		ids[id] = m.Job
	}
}
