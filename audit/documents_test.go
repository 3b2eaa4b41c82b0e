package audit_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// byTheDocuments is signed into the log too. Each case is a sentence of the documents, as
// the second verifier's author read it.
var byTheDocuments = []tampering{
	{"drawn too late", func(g *forgery) { g.job.Drawn.TimeMs = g.job.Spec().ClosesMs }, faults(audit.BrokenRule), true},
	{"keyed too late", func(g *forgery) { g.job.Keyed.TimeMs = g.job.Spec().ClosesMs }, faults(audit.BrokenRule), true},
	{"a share before the close", func(g *forgery) { g.job.Final.Shares[0].TimeMs = g.job.Spec().ClosesMs - 1 }, faults(audit.BrokenRule), true},
	{"a share after its window", func(g *forgery) { g.job.Final.Shares[1].TimeMs = g.lastDeadline() }, faults(audit.BrokenRule), true},
	{"the weight so far", func(g *forgery) { g.batches[1].TotalWeight++ }, faults(audit.BrokenRule), false},
	{"the weight in all", func(g *forgery) { g.job.Closed.Turnout.Weight++; g.job.Final.Turnout.Weight++ }, faults(audit.BallotAltered), false},
	{"the request's time", func(g *forgery) { g.job.Requested.TimeMs-- }, faults(audit.WrongCommittee), true},
	{"the total's short half", func(g *forgery) { g.job.Closed.TotalC0[0] ^= 1 }, faults(audit.WrongTotal), true},
	{"a group withheld", func(g *forgery) { g.job.Closed.Withheld = []uint32{0} }, faults(audit.BrokenRule, audit.WrongShare, audit.WrongResult), true},
	{"one dealing twice", func(g *forgery) { g.job.Keyed.Dealings[1] = g.job.Keyed.Dealings[0] }, faults(audit.Unsigned, audit.WrongDealing, audit.WrongFee), true},
	{"a complete poll that blames a member", func(g *forgery) { g.job.Final.Absent = []uint32{1} }, faults(audit.BrokenRule), true},
	{"a certificate with a signature too few", func(g *forgery) {
		certificate := g.batches[1].Certificate
		certificate.Signatures = certificate.Signatures[:1]
	}, faults(audit.WrongCertificate, audit.BrokenRule, audit.WrongFee), false},
	{"a certificate with one signer twice", func(g *forgery) {
		certificate := g.batches[1].Certificate
		certificate.Signatures[1] = certificate.Signatures[0]
	}, faults(audit.WrongCertificate, audit.BrokenRule, audit.WrongFee), false},
	{"a certificate that misstates a ciphertext", func(g *forgery) {
		g.batches[1].Certificate.Entries[0].CiphertextDigest[0] ^= 1
		g.recertify(1)
	}, faults(audit.InvalidBallot), false},

	{"decryption timeout", func(g *forgery) { g.fail(api.Failure_FAILURE_DECRYPTION_TIMEOUT, 1, 2) }, nil, false},
	{"decryption timeout with enough members", func(g *forgery) { g.fail(api.Failure_FAILURE_DECRYPTION_TIMEOUT, 1) }, faults(audit.BrokenRule), true},
	{"key timeout with a key", func(g *forgery) { g.fail(api.Failure_FAILURE_KEYGEN_TIMEOUT, 1, 2) }, faults(audit.NotInLog), true},
	{"too few ballots with enough", func(g *forgery) {
		g.fail(api.Failure_FAILURE_TOO_FEW_BALLOTS)
		g.job.Closed = nil
	}, faults(audit.BrokenRule), true},
	{"cancelled by the ledger", func(g *forgery) { g.fail(api.Failure_FAILURE_CANCELLED) }, faults(audit.Unsigned, audit.BrokenRule), true},

	{"a batch dated before the opening", func(g *forgery) { g.batches[0].TimeMs = -1 }, faults(audit.BallotAdded), false},
	{"a batch dated after the seal", func(g *forgery) {
		g.batches[3].TimeMs = g.job.Sealed.TimeMs + 1
		g.job.Closed.Turnout.AfterClose, g.job.Final.Turnout.AfterClose = 1, 1
	}, faults(audit.BallotAdded), false},
	{"batches out of order", func(g *forgery) { g.batches[1], g.batches[2] = g.batches[2], g.batches[1] }, faults(audit.BrokenRule), false},
	{"a batch that skips what it lacks", func(g *forgery) { g.batches[1].Skipped = []uint32{0} }, faults(audit.BrokenRule), false},

	{"a revoked pass", func(g *forgery) { g.skipRevoked(g.network.Treasury) }, nil, false},
	{"a replaced pass", func(g *forgery) { g.replaces = true; g.skipRevoked(g.network.Treasury) }, nil, false},
	{"a revoked pass that is counted", func(g *forgery) { g.skipRevoked(g.network.Treasury, 1) }, faults(audit.BallotAdded), false},
	{"a pass revoked by another", func(g *forgery) { g.skipRevoked(g.replicaKey(0)) }, faults(audit.BallotDropped), false},
	{"a pass said to be revoked", func(g *forgery) {
		g.skipRevoked(g.network.Treasury)
		g.revoked = nil
	}, faults(audit.BallotDropped), false},

	{"a failed poll with counts", func(g *forgery) {
		g.declareOutage(0)
		g.job.Final.Counts = []uint64{0, 1000}
	}, faults(audit.BrokenRule), true},
	{"a group's weight with no ballot", func(g *forgery) {
		g.end(api.Failure_FAILURE_TOO_FEW_BALLOTS, stop{3, false}, nil)
		g.job.Final.Turnout.GroupWeights = []uint64{5}
	}, faults(audit.BallotAltered), false},
	{"a failure of no known kind", func(g *forgery) { g.fail(99) }, faults(audit.BrokenRule), true},
	{"more ballots than voters", func(g *forgery) {
		g.job.Closed.Turnout.Ballots = g.job.Spec().MaxVoters + 1
		g.job.Final.Turnout.Ballots = g.job.Spec().MaxVoters + 1
	}, faults(audit.BrokenRule, audit.BallotAdded), true},

	{"a voter turned away", func(g *forgery) { g.release(1, g.job.Keyed.TimeMs) }, nil, false},
	{"a gateway that served just long enough", func(g *forgery) { g.release(0, g.job.Keyed.TimeMs+10_000) }, nil, false},
	{"a gateway that began again", func(g *forgery) { g.release(0, g.job.Keyed.TimeMs+10_001) }, nil, false},
	{"an early release", func(g *forgery) { g.releaseEarly() }, nil, false},
	{"an early release that is not marked", func(g *forgery) { g.releaseEarly(); g.job.Sealed.CutShort = false }, faults(audit.WrongSeal), true},
	{"an early release whose count was lowered", func(g *forgery) { g.releaseEarly().LeftInLine-- }, faults(audit.WrongSeal), true},
	{"an early release passed off as a plain one", func(g *forgery) {
		g.releaseEarly().LeftInLine = 0
		g.job.Sealed.CutShort = false
	}, faults(audit.WrongSeal), true},
	{"a plain release passed off as an early one", func(g *forgery) {
		g.job.Sealed.Holds[0].Release.LeftInLine, g.job.Sealed.CutShort = 3, true
	}, faults(audit.WrongSeal), true},
	{"no gateway, and so not cut short", func(g *forgery) { g.job.Requested.Gateways, g.job.Sealed.Holds = nil, nil }, faults(audit.WrongCommittee), true},
	{"a lapse", func(g *forgery) { g.lapse(1500, 0, 1) }, nil, false},
	{"a note", func(g *forgery) { g.note(g.gatewayKey()) }, nil, false},
	{"a note by another", func(g *forgery) { g.note(g.network.Treasury) }, faults(audit.Unsigned), true},
	{"a note that was lowered", func(g *forgery) { g.note(g.gatewayKey()).Ballots = 0 }, faults(audit.Unsigned), true},
	{"a note of no gateway", func(g *forgery) { g.note(g.gatewayKey()).Gateway = 1 }, faults(audit.Unsigned), true},
	{"a note twice", func(g *forgery) {
		g.note(g.gatewayKey())
		g.note(g.gatewayKey())
	}, faults(audit.NotInLog), true},
	{"a lapse that is too short", func(g *forgery) { g.lapse(1499, 0, 1) }, faults(audit.WrongSeal), true},
	{"a lapse on too few replicas' word", func(g *forgery) { g.lapse(1500, 0) }, faults(audit.WrongSeal), true},
	{"a lapse on one replica's word twice", func(g *forgery) { g.lapse(1500, 1, 1) }, faults(audit.WrongSeal), true},
	{"a forged lapse", func(g *forgery) {
		g.lapse(1500, 0, 1)
		g.job.Sealed.Holds[0].Lapses[1].FromMs--
	}, faults(audit.WrongSeal), true},
}

// namedOtherwise is the one case that both refuse, and that the second verifier calls a broken rule instead.
const namedOtherwise = "key timeout with a key"

func (g *forgery) lastDeadline() int64 { return g.job.Spec().ClosesMs + g.job.Spec().DecryptWindowMs }

func (g *forgery) replicaKey(index int) ed25519.PrivateKey {
	return must(keyfile.Read(filepath.Join(g.network.Ledgers[index].KeysDir, "identity.key")))
}

func (g *forgery) gatewayKey() ed25519.PrivateKey {
	return must(keyfile.Read(filepath.Join(g.network.Gateways[0].KeysDir, "identity.key")))
}

// note has the only gateway lapse, and an author then count its line.
func (g *forgery) note(author ed25519.PrivateKey) *api.LeftInLine {
	g.lapse(1500, 0, 1)
	left := &api.LeftInLine{Ballots: 3}
	write := &api.Write{Action: &api.Write_CountLine{CountLine: &api.CountLine{Job: g.id, Ballots: left.Ballots}}}
	signed := must(records.SignWrite(author, g.network.Genesis.ID(), time.Now(), write))
	g.notes = append(g.notes, &api.Event{
		Kind:   &api.Event_LeftInLine{LeftInLine: left},
		Signed: []*api.Signed{records.Abridge(keyfile.Public(author), write, signed.Signature)},
	})
	return left
}

// fail has the ledger fail the poll at its last deadline.
func (g *forgery) fail(failure api.Failure, absent ...uint32) {
	g.declareOutage(0)
	g.job.Final.Failure, g.job.Final.Absent = failure, absent
}

// skipRevoked has an author revoke serial 7, whose ballot then comes in batch 1 and is skipped. They may revoke others too.
func (g *forgery) skipRevoked(author ed25519.PrivateKey, others ...uint32) {
	const serial = 7
	serials := append(others, serial)
	g.write(ballotFile(serial), g.ballot(serial))
	g.addSkipped(1, serial)
	g.remove(ballotFile(serial))

	at := g.job.Keyed.TimeMs
	write := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: g.id, Serials: serials, Replaces: g.replaces}}}
	signed := must(records.SignWrite(author, g.network.Genesis.ID(), time.UnixMilli(at), write))
	g.revoked = &api.Event{
		Kind:   &api.Event_Revoked{Revoked: &api.Revoked{TimeMs: at, Serials: serials}},
		Signed: []*api.Signed{records.Abridge(keyfile.Public(author), write, signed.Signature)},
	}
	g.job.Final.Roll.Revoked = uint32(len(serials))
}

// release has the only gateway sign another.
func (g *forgery) release(turnedAway uint32, servingSinceMs int64) {
	network := g.network.Genesis.ID()
	message := slices.Concat([]byte("quorumglass/v2/release\n"), network[:], g.job.Requested.Digest)
	message = binary.BigEndian.AppendUint64(message, uint64(turnedAway))
	message = binary.BigEndian.AppendUint64(message, uint64(servingSinceMs))
	signature := ed25519.Sign(g.gatewayKey(), message)
	g.job.Sealed.Holds[0] = &api.Hold{Release: &api.Release{TurnedAway: turnedAway, ServingSinceMs: servingSinceMs, Signature: signature}}
}

// releaseEarly has the only gateway release the poll with three voters in line.
func (g *forgery) releaseEarly() *api.Release {
	network, release := g.network.Genesis.ID(), &api.Release{ServingSinceMs: g.job.Keyed.TimeMs, LeftInLine: 3}
	message := slices.Concat([]byte("quorumglass/v2/release\n"), network[:], g.job.Requested.Digest)
	for _, number := range []uint64{0, uint64(release.ServingSinceMs), 0, uint64(release.LeftInLine)} {
		message = binary.BigEndian.AppendUint64(message, number)
	}
	release.Signature = ed25519.Sign(g.gatewayKey(), message)
	g.job.Sealed.Holds[0], g.job.Sealed.CutShort = &api.Hold{Release: release}, true
	return release
}

// lapse ends the only gateway's hold on the word of some replicas, who listened for so long up to the close.
func (g *forgery) lapse(lastedMs int64, replicas ...int) {
	network, until := g.network.Genesis.ID(), g.job.Spec().ClosesMs
	message := slices.Concat([]byte("quorumglass/v2/lapse\n"), network[:], g.job.Requested.Gateways[0].Key)
	message = binary.BigEndian.AppendUint64(message, uint64(until-lastedMs))
	message = binary.BigEndian.AppendUint64(message, uint64(until))
	hold := new(api.Hold)
	for _, index := range replicas {
		signature := ed25519.Sign(g.replicaKey(index), message)
		hold.Lapses = append(hold.Lapses, &api.Lapse{Replica: uint32(index + 1), FromMs: until - lastedMs, UntilMs: until, Signature: signature})
	}
	g.job.Sealed.Holds[0], g.job.Sealed.CutShort = hold, true
}
