// Package reset is how keepers agree to start a stuck network again from one copy of
// the ledger, and learn what that may lose. It does no I/O.
//
// Q keepers or more stop their replicas, and each signs a Report of its floor. One who
// has a sound copy makes a Plan, which proves which of those floors lie on it. Whatever
// was confirmed has Q signatures, and an honest replica's floor extends all that it has
// signed. So anything confirmed that is not on the copy was signed only by replicas whose
// floors are off it, or unknown, or who lie. While those are fewer than Q, nothing is lost.
//
// A signed refusal adds no leaf. If the copy lacks the entries that one rests on, the network
// stays down until the refused write has expired, so that it is never made all the same.
//
// All that holds only if no replica has run since its report. One that is gone cannot say so,
// and therefore each report also tells what its own replica knows of the others'.
package reset

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Head is the size and root of a log.
type Head struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
}

// HeadOf converts a tree.
func HeadOf(tree tlog.Tree) Head { return Head{tree.N, tree.Hash} }

// A Report is a stopped replica's word on its floor.
type Report struct {
	Replica int  `json:"replica"` // from 1
	Floor   Head `json:"floor"`
	// Refusals covers those that the replica has signed.
	Refusals floor.Refusals `json:"refusals,omitzero"`
	// Restored says that the keys folder is from a backup, so the replica may have signed more.
	Restored bool      `json:"restored"`
	Made     time.Time `json:"made"`
	// Started is when the replica last began to run, if that is known.
	Started time.Time `json:"started,omitzero"`
	// Used has the signatures of the reports in all the plans that the replica has applied.
	Used []genesis.Hex `json:"used,omitempty"`
	// Withdrawn has those of the reports whose replicas were heard to run again.
	Withdrawn []genesis.Hex `json:"withdrawn,omitempty"`
	Signature genesis.Hex   `json:"signature,omitempty"`
}

// maxSpread is the longest that keepers may take to write their reports.
const maxSpread = 24 * time.Hour

// outdates says why another report may be older than its replica's last signature, or returns "".
// The first two reasons rest on no clock. The others are for when those notes are missing.
func (r Report) outdates(other Report) string {
	isOther := func(signature genesis.Hex) bool { return bytes.Equal(signature, other.Signature) }
	switch {
	case slices.ContainsFunc(r.Used, isOther):
		return "applied an earlier reset with it"
	case slices.ContainsFunc(r.Withdrawn, isOther):
		return "has heard that replica run since"
	case r.Started.After(other.Made) && !r.Started.After(r.Made):
		return "has been started since"
	case r.Made.Sub(other.Made) > maxSpread:
		return "wrote its own more than a day later"
	}
	return ""
}

// A Plan proposes to start again from its source's copy.
type Plan struct {
	Source  int             `json:"source"` // from 1
	Copy    Head            `json:"copy"`
	Restart replica.Restart `json:"restart"`
	Reports []Report        `json:"reports"`
	// Proofs has, by replica, the consistency proof of each floor that the source says is on the copy.
	Proofs    map[int]tlog.TreeProof `json:"proofs"`
	Signature genesis.Hex            `json:"signature,omitempty"`
}

// signed returns what is signed of a report or plan whose Signature is empty.
func signed(g *genesis.Genesis, kind string, value any) []byte {
	text, _ := json.Marshal(value) // both kinds can be encoded
	return fmt.Appendf(nil, "quorumglass reset %s v1\n%x\n%s", kind, g.ID(), text)
}

// Sign signs a report with its replica's key.
func (r *Report) Sign(g *genesis.Genesis, key ed25519.PrivateKey) {
	r.Signature = nil
	r.Signature = ed25519.Sign(key, signed(g, "report", r))
}

// Sign signs a plan with its source's key.
func (p *Plan) Sign(g *genesis.Genesis, key ed25519.PrivateKey) {
	p.Signature = nil
	p.Signature = ed25519.Sign(key, signed(g, "plan", p))
}

func signedBy(g *genesis.Genesis, number int, message, signature []byte) bool {
	return 1 <= number && number <= len(g.Replicas) && ed25519.Verify(ed25519.PublicKey(g.Replicas[number-1].Key), message, signature)
}

// A Verdict is what a plan is proved to do. Replicas are numbered from 1.
type Verdict struct {
	// On and Off are the replicas whose floors are and are not on the copy, refusals included.
	// Unknown are those that take no part, or were restored.
	On      []int `json:"on"`
	Off     []int `json:"off"`
	Unknown []int `json:"unknown"`
	// Absent are those that take no part, and must be barred.
	Absent []int `json:"absent"`
	// Liars is how many of On may be lying with nothing confirmed being lost. If it is
	// negative, something may be lost even if none is.
	Liars int `json:"liars"`
	// Kept is the largest floor on the copy.
	Kept Head `json:"kept"`
	// FurthestOff is the size of the largest floor that is not.
	FurthestOff int64 `json:"furthest_off"`
}

// Judge checks a plan. It takes nothing from the source on trust.
func (p Plan) Judge(g *genesis.Genesis) (Verdict, error) {
	if err := p.check(g); err != nil {
		return Verdict{}, err
	}
	var v Verdict
	for number := 1; number <= len(g.Replicas); number++ {
		report, present := p.ReportOf(number)
		on := present && p.Covers(report)
		switch {
		case !present:
			v.Unknown, v.Absent = append(v.Unknown, number), append(v.Absent, number)
		case !on || p.mayOverturn(report):
			v.Off, v.FurthestOff = append(v.Off, number), max(v.FurthestOff, report.Floor.Size)
		case report.Restored:
			v.Unknown = append(v.Unknown, number)
		default:
			v.On = append(v.On, number)
		}
		if on && report.Floor.Size > v.Kept.Size {
			v.Kept = report.Floor
		}
	}
	v.Liars = g.Signers - 1 - len(v.Off) - len(v.Unknown)
	return v, nil
}

func (p Plan) check(g *genesis.Genesis) error {
	signature := p.Signature
	p.Signature = nil
	if !signedBy(g, p.Source, signed(g, "plan", p), signature) {
		return errors.New("the plan is not signed by a replica of this network")
	}
	seen := map[int]bool{}
	for _, report := range p.Reports {
		signature := report.Signature
		report.Signature = nil
		if !signedBy(g, report.Replica, signed(g, "report", report), signature) {
			return fmt.Errorf("the floor said to be replica %d's is not signed by it", report.Replica)
		}
		if seen[report.Replica] {
			return fmt.Errorf("there are two floors of replica %d", report.Replica)
		}
		seen[report.Replica] = true
	}
	if len(seen) < g.Signers || !seen[p.Source] {
		return fmt.Errorf("a reset takes the floors of %d replicas, the source among them, and there are %d", g.Signers, len(seen))
	}
	return p.checkFresh()
}

func (p Plan) checkFresh() error {
	for _, report := range p.Reports {
		for _, witness := range p.Reports {
			if why := witness.outdates(report); why != "" {
				return fmt.Errorf("replica %d's floor of %s is out of date, for replica %d %s: have it written again, or leave it out",
					report.Replica, report.Made.Format(time.RFC3339), witness.Replica, why)
			}
		}
	}
	return nil
}

// ReportOf returns a replica's report, if it takes part.
func (p Plan) ReportOf(number int) (Report, bool) {
	i := slices.IndexFunc(p.Reports, func(r Report) bool { return r.Replica == number })
	if i < 0 {
		return Report{}, false
	}
	return p.Reports[i], true
}

// Remembers reports whether the copy has all that some refusals rest on.
func (p Plan) Remembers(r floor.Refusals) bool {
	return p.Restart.LastTerm >= r.Term && p.Restart.LastIndex >= r.Entry
}

// mayOverturn reports whether the copy may have made a write that a replica has refused, which no wait
// undoes. The copy lacks the refusal, and has leaves that the replica never signed, as a deposed leader's may.
func (p Plan) mayOverturn(r Report) bool {
	return !p.Remembers(r.Refusals) && p.Copy.Size > r.Floor.Size
}

// LongestRefusal is how long a refusal can rest on the log: a write's lifetime, from a stamp that may be a little ahead.
const LongestRefusal = records.MaxLifetime + 2*time.Second

// A Wait is how long one replica's report holds a reset back.
type Wait struct {
	Replica int       `json:"replica"`
	Until   time.Time `json:"until"`
}

// Waits says until when each replica may have refused a write that the copy would take, latest first.
// One of the Q that signed a refusal is among the plan's, but if it was restored it does not know.
// That matters only where too few others do, and then it may have refused one just before its report.
func (p Plan) Waits(g *genesis.Genesis) (waits []Wait) {
	unsure := len(g.Replicas) - len(p.Reports)
	for _, report := range p.Reports {
		if report.Restored {
			unsure++
		}
	}
	for _, report := range p.Reports {
		switch {
		case report.Restored && unsure >= g.Signers:
			waits = append(waits, Wait{report.Replica, report.Made.Add(LongestRefusal)})
		case !p.Remembers(report.Refusals):
			waits = append(waits, Wait{report.Replica, time.UnixMilli(report.Refusals.UntilMs).UTC()})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return b.Until.Compare(a.Until) })
	return waits
}

// Covers reports whether a floor is proved to be on the copy.
func (p Plan) Covers(r Report) bool {
	// Package tlog does not return from sizes near the largest integer.
	const maxSize = 1 << 60
	if r.Floor.Size == 0 {
		return true
	}
	return p.Copy.Size < maxSize && tlog.CheckTree(p.Proofs[r.Replica], p.Copy.Size, p.Copy.Root, r.Floor.Size, r.Floor.Root) == nil
}
