// Package edition decides when a replica signs for the next edition of the rules.
//
// Q signatures begin an edition, and stop every replica that cannot run it. If a
// replica signed as soon as it was upgraded, a rolling upgrade would leave the ledger
// with no replica to spare halfway through. So replicas first only say what they can
// run, and sign once all can, or once Q have waited long enough for the rest.
//
// They wait for the network's gateways and for its operators in the same way. Operators
// are strangers, so a few must not hold up every upgrade. But no edition begins that half
// their stake cannot run, since most polls would then fail.
//
// Edition 3 waits only for Q replicas, since they serve nobody until it begins.
package edition

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	// TellEvery is how often a replica reports while it can run a later edition.
	TellEvery = time.Second
	// A replica whose report is older may have gone back to its earlier build.
	reportLife = 3 * TellEvery
	// Patience is how long Q replicas wait for the others.
	Patience = time.Hour
)

// Reports are what one replica has heard, its own word included.
type Reports struct {
	signers int
	heard   []report
	// quorumSince is when Q replicas began to report without a break, or zero.
	quorumSince time.Time
}

type report struct {
	at          time.Time
	number      uint32
	attestation *rulespb.Attestation
}

// Others is how far the nodes that are not replicas have been upgraded.
type Others struct {
	// GatewaysBehind counts those of the network that have not said that they can run the edition.
	GatewaysBehind int
	// Stake is that of the operators that are present, and AbleStake of those that can run it.
	Stake, AbleStake uint64
}

// New returns the reports of a network with so many replicas and signers.
func New(replicas, signers int) *Reports {
	return &Reports{signers: signers, heard: make([]report, replicas)}
}

// Hear notes that a replica, counted from 0, can run an edition. Its attestation is
// nil, or has been verified.
func (r *Reports) Hear(now time.Time, replica int, number uint32, attestation *rulespb.Attestation) {
	r.heard[replica] = report{now, number, attestation}
}

func (r report) isFor(now time.Time, number uint32) bool {
	return r.number == number && now.Sub(r.at) < reportLife
}

// MaySign is to be called at each telling. Nobody waits for a replica that is barred.
func (r *Reports) MaySign(now time.Time, number uint32, barred func(replica int) bool, others Others) bool {
	able, awaited := 0, 0
	for replica, report := range r.heard {
		if report.isFor(now, number) {
			able++
		} else if !barred(replica) {
			awaited++
		}
	}
	if able < r.signers {
		r.quorumSince = time.Time{}
		return false
	}
	if number == rules.ThirdEdition {
		return true
	}
	if r.quorumSince.IsZero() {
		r.quorumSince = now
	}
	if awaited == 0 && others.GatewaysBehind == 0 && others.AbleStake == others.Stake {
		return true
	}
	return now.Sub(r.quorumSince) >= Patience && 2*others.AbleStake >= others.Stake
}

// Command returns what begins an edition, or nil if fewer than Q have signed for it.
func (r *Reports) Command(now time.Time, number uint32) *rulespb.Edition {
	command := &rulespb.Edition{Number: number}
	for _, report := range r.heard {
		if report.isFor(now, number) && report.attestation != nil {
			command.Attestations = append(command.Attestations, report.attestation)
		}
	}
	if len(command.Attestations) < r.signers {
		return nil
	}
	return command
}
