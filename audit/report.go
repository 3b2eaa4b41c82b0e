package audit

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
)

// A Verdict sums up a check, or a whole audit.
type Verdict string

const (
	// OK means that everything was checked, and holds.
	OK Verdict = "ok"
	// Unavailable means that nothing was found wrong, but that some of what had
	// to be checked could not be had. It is no evidence either way.
	Unavailable Verdict = "unavailable"
	// Faulty means that something was found wrong.
	Faulty Verdict = "faulty"
)

// A Fault names a way in which a poll, or an archive of it, can be wrong.
type Fault string

const (
	NotInLog       Fault = "not in the log"
	BrokenRule     Fault = "broken rule"
	WrongCommittee Fault = "wrong committee"
	WrongKey       Fault = "wrong key"
	WrongDealing   Fault = "wrong dealing"
	BallotDropped  Fault = "ballot dropped"
	BallotAdded    Fault = "ballot added"
	BallotAltered  Fault = "ballot altered"
	// InvalidBallot is a ballot that the committee should have refused.
	InvalidBallot    Fault = "invalid ballot"
	WrongCertificate Fault = "wrong certificate"
	WrongTotal       Fault = "wrong total"
	WrongShare       Fault = "wrong share"
	WrongResult      Fault = "wrong result"
	WrongFee         Fault = "wrong fee"
)

// A Finding is one thing that is wrong.
type Finding struct {
	Fault  Fault  `json:"fault"`
	Detail string `json:"detail"`
}

// A Check is one part of an audit.
type Check struct {
	// Name is log, rules, draw, key, ballots, shares, result or fee.
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	// Detail says what was shown, or what stood in the way.
	Detail string `json:"detail"`
}

// A Report is the outcome of an audit. A poll that failed by the rules is OK.
type Report struct {
	// Job is the record that was audited.
	Job     *api.Job `json:"-"`
	Verdict Verdict  `json:"verdict"`
	Checks  []Check  `json:"checks"`
	// Findings holds at most a hundred for each check.
	Findings []Finding `json:"findings"`
	// Ballots is how many ballots were verified.
	Ballots int `json:"ballots"`
	// UnavailableSerials lists, in order, the counted ballots that could not be had.
	UnavailableSerials []uint32 `json:"unavailable_serials"`
	// Counts is the result that the record claims, if it has one.
	Counts []uint64 `json:"counts"`
}

const maxFindings = 100

// A check collects the outcome of one [Check].
type check struct {
	findings []Finding
	obstacle string
	shown    string
}

func (c *check) find(fault Fault, format string, args ...any) {
	if len(c.findings) < maxFindings {
		c.findings = append(c.findings, Finding{fault, fmt.Sprintf(format, args...)})
	}
}

// cannot notes why the check could not be completed.
func (c *check) cannot(format string, args ...any) {
	if c.obstacle == "" {
		c.obstacle = fmt.Sprintf(format, args...)
	}
}

// show says what the check has shown, provided that it found nothing.
func (c *check) show(format string, args ...any) { c.shown = fmt.Sprintf(format, args...) }

func (r *Report) add(name string, c *check) {
	result := Check{Name: name, Verdict: OK, Detail: c.shown}
	switch {
	case len(c.findings) > 0:
		result.Verdict, result.Detail = Faulty, string(c.findings[0].Fault)
	case c.obstacle != "":
		result.Verdict, result.Detail = Unavailable, c.obstacle
	}
	r.Checks, r.Findings = append(r.Checks, result), append(r.Findings, c.findings...)
	if r.Verdict != Faulty && result.Verdict != OK {
		r.Verdict = result.Verdict
	}
}
