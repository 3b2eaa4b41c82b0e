package audit

import (
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Verdict sums up a check, or a whole audit.
type Verdict string

const (
	// OK means that everything was checked, and holds.
	OK Verdict = "ok"
	// Unavailable means that some of what had to be checked could not be had. A
	// false sum looks just so, since its ballots do not exist.
	Unavailable Verdict = "unavailable"
	// Faulty means that something was found wrong.
	Faulty Verdict = "faulty"
)

// A Fault names a way in which a poll, or an archive of it, can be wrong.
type Fault string

const (
	NotInLog Fault = "not in the log"
	// Forked is proof that replicas have signed two histories. It names them.
	Forked         Fault = "forked log"
	BrokenRule     Fault = "broken rule"
	WrongCommittee Fault = "wrong committee"
	WrongKey       Fault = "wrong key"
	WrongDealing   Fault = "wrong dealing"
	BallotDropped  Fault = "ballot dropped"
	BallotAdded    Fault = "ballot added"
	BallotAltered  Fault = "ballot altered"
	// InvalidBallot is a ballot that the committee or the boxes should have refused.
	InvalidBallot    Fault = "invalid ballot"
	WrongCertificate Fault = "wrong certificate"
	WrongTotal       Fault = "wrong total"
	WrongSeal        Fault = "wrong seal"
	WrongShare       Fault = "wrong share"
	WrongResult      Fault = "wrong result"
	WrongFee         Fault = "wrong fee"
	// WrongPaper is a return of paper ballots that is not the poll's, or that counts somebody both ways or too often.
	WrongPaper Fault = "wrong paper"
	// Unsigned is a write that the log puts in the name of someone who did not sign it.
	Unsigned Fault = "not signed by its author"
	// ReceiptNotCounted is a receipt that the ledger signed, for a ballot that
	// the audited history lacks.
	ReceiptNotCounted Fault = "receipt not counted"
	// Lost is a receipt, or an archive's poll, that was truly signed and that a reset of the ledger has taken away.
	Lost Fault = "lost in a reset"
)

// A Finding is one thing that is wrong.
type Finding struct {
	Fault  Fault  `json:"fault"`
	Detail string `json:"detail"`
}

// A Check is one part of an audit.
type Check struct {
	// Name is log, authors, rules, details, seal, draw, roll, key, ballots, shares, lock, result, fee, receipt or paper.
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	// Detail says what was shown, or what stood in the way.
	Detail string `json:"detail"`
}

// A Signer is a member that vouched for batches of ballots: its Member number, its Operator key, and how many Batches.
type Signer = observing.Signer

// A Keeper is one whose box signed for ballots, as the log says: that it had checked them, and would keep them.
type Keeper struct {
	// Keeper is numbered from 1, as the replicas were when it signed. Key is the keeper's own.
	Keeper  uint32      `json:"keeper"`
	Key     genesis.Hex `json:"key"`
	Ballots uint64      `json:"ballots"`
}

// A ShutOut has the signs that voters who came in time were not counted. Its Sentences method puts them in words, and Record adds the gateways' names.
type ShutOut = observing.ShutOut

// A Report is the outcome of an audit. A poll that failed by the rules is OK.
type Report struct {
	// Job is the record that was audited.
	Job *api.Job `json:"-"`
	// Details are those that its request names, if it names any and they hold.
	Details *api.Details `json:"-"`
	Verdict Verdict      `json:"verdict"`
	// Established says that the counts are shown to be the sum of the
	// acknowledged ballots, on nobody's word. Only a full audit can show that.
	Established bool    `json:"established"`
	Checks      []Check `json:"checks"`
	// Locked says that the result has a lock, and that no release was found. An archive may be older than the release.
	Locked bool `json:"locked,omitempty"`
	// Trusted says in words what the verdict takes on trust.
	Trusted []string `json:"trusted"`
	// Signers are the members that signed for batches which this audit did not
	// confirm: they could not be had, were wrong, or were left out of a quick audit.
	Signers []Signer `json:"signers"`
	// Keepers take their place in a poll of version 3, for the ballots that could not be had or were wrong.
	Keepers []Keeper `json:"keepers,omitempty"`
	// Findings holds at most a hundred for each check.
	Findings []Finding `json:"findings"`
	// Ballots is how many ballots were verified.
	Ballots int `json:"ballots"`
	// UnavailableSerials lists, in order, the counted ballots that could not be had.
	UnavailableSerials []uint32 `json:"unavailable_serials"`
	// Counted lists, in order, the voter numbers in the poll's batches or rows. It is nil
	// unless those were gone through, as only a full audit does.
	Counted []uint32 `json:"counted,omitzero"`
	// Vacant lists, in order, the voter numbers whose members had left the roll by the close. Only a full audit reads them.
	Vacant []uint32 `json:"-"`
	// ShutOut has the signs that voters who came in time were not counted.
	ShutOut ShutOut `json:"shut_out"`
	// CountedAfterClose ballots were in line at the close, by their gateways' word.
	CountedAfterClose uint32 `json:"counted_after_close"`
	// Revoked is how many passes the organiser withdrew.
	Revoked uint32 `json:"revoked"`
	// Counts is the result that the record claims, if it has one. A wide poll's are what its shares open.
	Counts []uint64 `json:"counts"`
	// Questions says who wins by what the shares open. It is worth only as much as the Verdict.
	Questions []Question `json:"questions,omitempty"`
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

// join adds what a part of the check has found.
func (c *check) join(part *check) {
	c.findings = append(c.findings, part.findings[:min(len(part.findings), maxFindings-len(c.findings))]...)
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
