// Package seal checks how a poll's voting ended.
//
// Before edition 3, each of a poll's gateways holds it open past its close, so that whoever is in
// line is counted. A hold ends with the gateway's signed release, or when a
// quorum of replicas sign that they have listened for the gateway in vain. The
// entry that seals a poll carries one or the other for every gateway, so no
// replica can seal early and thereby choose who votes.
package seal

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const (
	// LapseAfter is the least unbroken silence that ends a hold.
	LapseAfter = 1500 * time.Millisecond
	// lastMinute is the time before a close in which most voters come. A gateway
	// that was silent for all of it had nobody in line.
	lastMinute = time.Minute

	releaseLabel = "quorumglass/v2/release\n"
	reportLabel  = "quorumglass/v2/report\n"
	lapseLabel   = "quorumglass/v2/lapse\n"
)

// A Network signs and checks one network's releases and lapses.
type Network struct {
	id       [32]byte
	replicas []genesis.Replica
	signers  int
}

// NewNetwork returns the network that g founds.
func NewNetwork(g *genesis.Genesis) Network { return Network{g.ID(), g.Replicas, g.Signers} }

func (n Network) message(label string, name []byte, numbers ...uint64) []byte {
	message := slices.Concat([]byte(label), n.id[:], name)
	for _, number := range numbers {
		message = binary.BigEndian.AppendUint64(message, number)
	}
	return message
}

func (n Network) releaseMessage(job *api.Job, r *api.Release) []byte {
	numbers := []uint64{uint64(r.GetTurnedAway()), uint64(r.GetServingSinceMs())}
	switch {
	case r.GetLeftInLine() != 0:
		numbers = append(numbers, uint64(r.Unreached), uint64(r.LeftInLine))
	case r.GetUnreached() != 0:
		numbers = append(numbers, uint64(r.Unreached))
	}
	return n.message(releaseLabel, job.GetRequested().GetDigest(), numbers...)
}

func (n Network) lapseMessage(gateway []byte, l *api.Lapse) []byte {
	return n.message(lapseLabel, gateway, uint64(l.GetFromMs()), uint64(l.GetUntilMs()))
}

// Release signs a gateway's release of a job, and its word on the members that have no stream to it.
func (n Network) Release(gateway ed25519.PrivateKey, job *api.Job, turnedAway uint32, servingSince time.Time, unreached ...int) *api.Release {
	return n.ReleaseLeaving(gateway, job, 0, turnedAway, servingSince, unreached...)
}

// ReleaseLeaving is Release for a gateway that may still have voters in line.
func (n Network) ReleaseLeaving(gateway ed25519.PrivateKey, job *api.Job, left, turnedAway uint32, servingSince time.Time, unreached ...int) *api.Release {
	release := &api.Release{LeftInLine: left, TurnedAway: turnedAway, ServingSinceMs: servingSince.UnixMilli(), Unreached: maskOf(unreached)}
	release.Signature = ed25519.Sign(gateway, n.releaseMessage(job, release))
	return release
}

// Lapse signs that a replica, numbered from 1, heard nothing of a gateway for a
// time. It names no poll: it is true of every one that had closed by its end.
func (n Network) Lapse(key ed25519.PrivateKey, replica uint32, gateway []byte, from, until time.Time) *api.Lapse {
	lapse := &api.Lapse{Replica: replica, FromMs: from.UnixMilli(), UntilMs: until.UnixMilli()}
	lapse.Signature = ed25519.Sign(key, n.lapseMessage(gateway, lapse))
	return lapse
}

// ReleaseClaim is what must hold for a release to be the gateway's.
func (n Network) ReleaseClaim(gateway []byte, job *api.Job, release *api.Release) signature.Claim {
	return signature.Claim{Key: gateway, Message: n.releaseMessage(job, release), Signature: release.GetSignature(), Recurs: true}
}

// LapseClaim is what must hold for a lapse to be its replica's.
func (n Network) LapseClaim(gateway []byte, lapse *api.Lapse) signature.Claim {
	claim := signature.Claim{Message: n.lapseMessage(gateway, lapse), Signature: lapse.GetSignature()}
	if number := lapse.GetReplica(); number >= 1 && number <= uint32(len(n.replicas)) {
		claim.Key = n.replicas[number-1].Key
	}
	return claim
}

// Counts reports whether a lapse is long enough, and late enough, to count for a job.
func Counts(lapse *api.Lapse, job *api.Job) bool {
	from, until := lapse.GetFromMs(), lapse.GetUntilMs()
	return until >= job.Spec().GetClosesMs() && from <= until-LapseAfter.Milliseconds()
}

// Claims checks all of a job's holds but their signatures, and returns those.
func (n Network) Claims(job *api.Job, holds []*api.Hold) ([]signature.Claim, error) {
	gateways := job.GetRequested().GetGateways()
	if len(holds) != len(gateways) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "job %d has %d gateways, and the seal speaks of %d", job.GetId(), len(gateways), len(holds))
	}
	var claims []signature.Claim
	for i, hold := range holds {
		if err := n.checkLapses(job, hold); err != nil {
			return nil, err
		}
		if hold.GetRelease() != nil {
			claims = append(claims, n.ReleaseClaim(gateways[i].Key, job, hold.Release))
		}
		if hold.GetReport() != nil {
			claims = append(claims, n.ReportClaim(gateways[i].Key, job, hold.Report))
		}
		for _, lapse := range hold.GetLapses() {
			claims = append(claims, n.LapseClaim(gateways[i].Key, lapse))
		}
	}
	return claims, nil
}

func (n Network) checkLapses(job *api.Job, hold *api.Hold) error {
	const reason = api.Reason_REASON_BAD_SIGNATURE
	lapses := hold.GetLapses()
	switch {
	case len(lapses) == 0:
		return nil
	case hold.Release != nil:
		return api.Refuse(api.Reason_REASON_MALFORMED, "a hold on job %d is both released and lapsed", job.GetId())
	case len(lapses) != n.signers:
		return api.Refuse(reason, "%d replicas say that a hold on job %d has lapsed, and it takes %d", len(lapses), job.GetId(), n.signers)
	}
	for i, lapse := range lapses {
		if i > 0 && lapse.GetReplica() <= lapses[i-1].GetReplica() {
			return api.Refuse(reason, "the lapses of a hold on job %d must be of different replicas, in order", job.GetId())
		}
		if !Counts(lapse, job) {
			return api.Refuse(api.Reason_REASON_TOO_EARLY, "replica %d tells of a silence that is too short, or ended before job %d closed", lapse.GetReplica(), job.GetId())
		}
	}
	return nil
}

// Ended reports whether a hold was released or has lapsed.
func Ended(hold *api.Hold) bool { return hold.GetRelease() != nil || len(hold.GetLapses()) > 0 }

// Early reports whether a hold was released with voters in line.
func Early(hold *api.Hold) bool { return hold.GetRelease().GetLeftInLine() > 0 }

// AllEnded reports whether holds are enough to seal a job before its time runs out.
func AllEnded(holds []*api.Hold) bool {
	return !slices.ContainsFunc(holds, func(hold *api.Hold) bool { return !Ended(hold) })
}

// CutShort reports whether a seal with these holds may have left a ballot that was
// in line at two gateways, or at the only ones: because time ran out or was kept for the tally, or because
// two gateways that were lately at work lapsed, or all did.
func CutShort(job *api.Job, holds []*api.Hold) bool {
	lapsed, lately := 0, 0
	heardLately := func(l *api.Lapse) bool { return l.GetFromMs() > job.Spec().GetClosesMs()-lastMinute.Milliseconds() }
	for _, hold := range holds {
		if len(hold.GetLapses()) > 0 {
			lapsed++
		}
		if slices.ContainsFunc(hold.GetLapses(), heardLately) {
			lately++
		}
	}
	return !AllEnded(holds) || slices.ContainsFunc(holds, Early) || lately >= 2 || (lapsed > 0 && lapsed == len(holds))
}
