package audit_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type tampering struct {
	name   string
	tamper func(*forgery)
	// want lists every fault that a full audit finds.
	want []audit.Fault
	// quick is whether a quick audit finds a fault too.
	quick bool
}

func faults(f ...audit.Fault) []audit.Fault { return f }

func changeResult(g *forgery) { g.job.Final.Counts = []uint64{1, fixtureBallots - 1} }

func changeShare(g *forgery) { g.job.Final.Shares[0].Value[0] ^= 1 }

func (g *forgery) anchored() *api.Share { return g.job.Final.Shares[1] }

func anchorFile(share *api.Share) string { return fmt.Sprintf("member-%02d.anchor", share.Member) }

// restOn makes a share name an anchor, and puts that in the archive.
func (g *forgery) restOn(share *api.Share, anchor []byte) {
	hash := sha256.Sum256(anchor)
	share.AnchorHash = hash[:]
	g.write(anchorFile(share), anchor)
}

// unusedAnchor returns the true anchor of the member whose share is plain.
func (g *forgery) unusedAnchor() []byte { return ofVersion2("plain.unused-anchor") }

func swapMember(g *forgery) {
	for _, node := range g.network.Operators {
		if g.job.MemberNumber(node.Identity) == 0 {
			unpaid := g.job.Drawn.Committee[0].Operator
			g.job.Drawn.Committee[0].Operator = node.Identity
			for _, payout := range g.job.Payment.Payouts {
				if slices.Equal(payout.Account, unpaid) {
					payout.Account = node.Identity
				}
			}
			return
		}
	}
}

// byAnyone is what can be done to an archive with no key.
var byAnyone = []tampering{
	{"nothing", func(*forgery) {}, nil, false},
	{"stray slices", func(g *forgery) { g.write(fmt.Sprintf("member-%02d.slice", g.job.Shares[0].Member), []byte("junk")) }, nil, false},
	{"ballot dropped", func(g *forgery) { g.remove(ballotFile(1)) }, faults(audit.BallotDropped), false},
	{"batch dropped", func(g *forgery) { g.remove("batches/000003") }, faults(audit.BallotDropped), false},
	{"valid ballot added", func(g *forgery) { g.write(batchFile(0, "7.ballot"), g.ballot(7)) }, faults(audit.BallotAdded), false},
	{"batch added", func(g *forgery) { g.write(batchFile(9, "7.ballot"), g.ballot(7)) }, faults(audit.BallotAdded), false},
	{"batch repeated", func(g *forgery) {
		g.write(batchFile(9, "0.ballot"), g.files[ballotFile(0)].Data)
		g.write(batchFile(9, "proof.json"), g.files[batchFile(0, "proof.json")].Data)
	}, faults(audit.BallotAdded), false},
	{"ballot altered", func(g *forgery) { g.flip(ballotFile(2)) }, faults(audit.BallotAltered), false},
	{"ballot replaced by a valid one", func(g *forgery) { g.write(ballotFile(2), g.ballot(2)) }, faults(audit.BallotAltered), false},
	{"share", changeShare, faults(audit.NotInLog, audit.WrongShare), true},
	{"share's proof", func(g *forgery) { g.flip(fmt.Sprintf("member-%02d.share-proof", g.job.Shares[0].Member)) }, faults(audit.WrongShare), true},
	{"anchored share's proof", func(g *forgery) { g.flip(fmt.Sprintf("member-%02d.share-proof", g.anchored().Member)) }, faults(audit.WrongShare), true},
	{"anchor", func(g *forgery) { g.flip(anchorFile(g.anchored())) }, faults(audit.WrongShare), true},
	{"anchor swapped", func(g *forgery) { g.write(anchorFile(g.anchored()), g.unusedAnchor()) }, faults(audit.WrongShare), true},
	{"result", changeResult, faults(audit.NotInLog, audit.WrongResult), true},
	{"committee", swapMember, faults(audit.NotInLog, audit.WrongCommittee), true},
	{"registry", func(g *forgery) { g.flip("registry") }, faults(audit.WrongCommittee), true},
	{"dealing", func(g *forgery) { g.flip(fmt.Sprintf("member-%02d.dealing", g.job.Dealings[0].Member)) }, faults(audit.WrongDealing), false},
	{"key", func(g *forgery) { g.flip("key") }, faults(audit.WrongKey), false},
	{"operator key", func(g *forgery) { g.flip(fmt.Sprintf("member-%02d.key", g.job.Shares[0].Member)) }, faults(audit.WrongKey), true},
	{"total", func(g *forgery) { g.flip("total") }, faults(audit.WrongTotal), true},
	{"proof removed", func(g *forgery) { g.remove("proof.json") }, faults(audit.NotInLog), true},
	{"inclusion proof", func(g *forgery) {
		proof := new(api.LogProof)
		g.readJSON("proof.json", proof)
		proof.Leaves[1].Path[0][0] ^= 1
		g.writeJSON("proof.json", proof)
	}, faults(audit.NotInLog), true},
	{"a signature too few", func(g *forgery) { g.changeCheckpoint(checkpointtest.DropSigner) }, faults(audit.NotInLog), true},
	{"one signer twice", func(g *forgery) { g.changeCheckpoint(checkpointtest.RepeatSigner) }, faults(audit.NotInLog), true},
	{"fork with its proof", (*forgery).fork, faults(audit.Forked), true},
	{"log forked", func(g *forgery) {
		later := g.files["checkpoint.json"].Data
		g.resign()
		g.write("checkpoint.json", later)
	}, faults(audit.NotInLog), true},
}

// byTheLedger is signed into the log, so only the cryptography and the rules can tell.
var byTheLedger = []tampering{
	{"nothing", func(*forgery) {}, nil, false},
	{"result", changeResult, faults(audit.Unsigned, audit.WrongResult), true},
	{"share", changeShare, faults(audit.Unsigned, audit.WrongShare), true},
	{"anchored share", func(g *forgery) { g.anchored().Value[0] ^= 1 }, faults(audit.Unsigned, audit.WrongShare), true},
	{"anchor with a false proof", func(g *forgery) {
		anchor := g.files[anchorFile(g.anchored())].Data
		anchor[len(anchor)-1] ^= 1 // the share's own proof still holds
		g.restOn(g.anchored(), anchor)
	}, faults(audit.Unsigned, audit.WrongShare), true},
	{"another member's anchor", func(g *forgery) { g.restOn(g.anchored(), g.unusedAnchor()) }, faults(audit.Unsigned, audit.WrongShare), true},
	{"anchored share called plain", func(g *forgery) { g.anchored().AnchorHash = nil }, faults(audit.Unsigned, audit.WrongShare), true},
	{"plain share called anchored", func(g *forgery) { g.restOn(g.job.Final.Shares[0], g.unusedAnchor()) }, faults(audit.Unsigned, audit.WrongShare), true},
	{"share counted twice", func(g *forgery) { g.job.Final.Shares[1] = g.job.Final.Shares[0] }, faults(audit.Unsigned, audit.WrongResult, audit.WrongFee), true},
	{"committee", swapMember, faults(audit.Unsigned, audit.WrongCommittee), true},
	{"beacon", func(g *forgery) { g.job.Drawn.Beacon.Signature[9] ^= 1 }, faults(audit.WrongCommittee), true},
	{"acknowledged ballot not counted", func(g *forgery) {
		g.setTurnout(fixtureBallots - 1)
	}, faults(audit.BallotDropped), false},
	{"counted ballot never acknowledged", func(g *forgery) {
		g.job.Closed.Turnout.Ballots++
		g.job.Final.Turnout.Ballots++
	}, faults(audit.BallotAdded), false},
	{"batch left out of the numbering", func(g *forgery) {
		g.batches[3].Number = 4
		g.write(batchFile(4, "3.ballot"), g.files[ballotFile(3)].Data)
		g.remove("batches/000003")
	}, faults(audit.BallotDropped), false},
	{"serial counted twice", func(g *forgery) {
		g.replaceBatch(1, g.ballot(0))
	}, faults(audit.BallotAdded, audit.WrongTotal), false},
	{"late ballot", func(g *forgery) {
		g.batches[3].TimeMs = records.SealsBy(g.job.Spec())
		g.job.Closed.Turnout.AfterClose, g.job.Final.Turnout.AfterClose = 1, 1
	}, faults(audit.BallotAdded), false},
	{"ballot after the close not owned up to", func(g *forgery) { g.batches[3].TimeMs = g.job.Spec().ClosesMs }, faults(audit.BrokenRule), false},
	{"a clash", func(g *forgery) { g.addSkipped(1, 0) }, nil, false},
	{"a ballot skipped before it was counted", func(g *forgery) { g.addSkipped(0, 1) }, faults(audit.BallotDropped), false},
	{"a clash that is not marked", func(g *forgery) {
		g.addSkipped(1, 0)
		g.batches[1].Skipped = nil
	}, faults(audit.BallotAdded, audit.BallotDropped), false},
	{"sealed with no release", func(g *forgery) { g.job.Sealed.Holds[0].Release, g.job.Sealed.CutShort = nil, true }, faults(audit.WrongSeal), true},
	{"sealed with a forged release", func(g *forgery) { g.job.Sealed.Holds[0].Release.TurnedAway++ }, faults(audit.WrongSeal), true},
	{"cut short and not marked", func(g *forgery) {
		g.job.Sealed.Holds[0].Release, g.job.Sealed.TimeMs = nil, records.SealsBy(g.job.Spec())
	}, faults(audit.WrongSeal), true},
	{"sealed over other serials", func(g *forgery) { g.job.Sealed.SerialsHash = []byte("others") }, faults(audit.WrongSeal), false},
	{"total of other ballots", func(g *forgery) { g.replaceBatch(1, g.ballot(1)) }, faults(audit.WrongTotal), false},
	{"illegal vote certified", func(g *forgery) {
		crypto := g.crypto
		tenVotes := must(crypto.Job.Encrypt(crypto.Key, []uint64{10, 0}, [bfv.SeedSize]byte{}))
		honest := must(ballot.Split(crypto.Job.Params(), g.ballot(1)))
		g.replaceBatch(1, ballot.Seal(g.pass(1), tenVotes.Bytes(), honest.Proof))
	}, faults(audit.InvalidBallot), false},
	{"false sum certified", func(g *forgery) {
		g.batches[1].Certificate.SumDigest = g.batches[0].Certificate.SumDigest
		g.recertify(1)
	}, faults(audit.WrongCertificate), false},
	{"batch signed by nobody", func(g *forgery) {
		g.certify(1, func(ed25519.PrivateKey) []byte { return make([]byte, ed25519.SignatureSize) })
	}, faults(audit.WrongCertificate), false},
	{"dealing", func(g *forgery) {
		dealing := g.job.Keyed.Dealings[0]
		data := g.files[fmt.Sprintf("member-%02d.dealing", dealing.Member)].Data
		data[len(data)-1] ^= 1 // in its proof
		hash := sha256.Sum256(data)
		dealing.Hash = hash[:]
	}, faults(audit.Unsigned, audit.WrongDealing), true},
	{"a dealing's slices", func(g *forgery) { g.job.Keyed.Dealings[0].SlicesHash[0] ^= 1 }, faults(audit.WrongDealing), false},
	{"a member's key", func(g *forgery) { g.job.Drawn.Committee[0].Key.Epoch++ }, faults(audit.Unsigned), true},
	{"the publisher", func(g *forgery) { g.job.Final.Publisher = keyfile.Public(g.network.Treasury) }, faults(audit.Unsigned), true},
	{"closed early", func(g *forgery) { g.job.Closed.TimeMs = g.job.Spec().ClosesMs - 1 }, faults(audit.BrokenRule), true},
	{"outage declared with the window still open", func(g *forgery) { g.declareOutage(-1) }, faults(audit.BrokenRule), true},
	{"outage that blames a member", func(g *forgery) {
		g.declareOutage(0)
		g.job.Final.Absent = []uint32{1}
	}, faults(audit.BrokenRule), true},
	{"signers hidden", func(g *forgery) { g.job.Final.BatchesSigned = nil }, faults(audit.BrokenRule), false},
	{"fee paid twice", func(g *forgery) { g.job.Payment.Refund = g.job.Spec().Fee }, faults(audit.WrongFee), true},
	{"fee paid to an outsider", func(g *forgery) {
		g.job.Payment.Payouts[0].Account = keyfile.Public(g.network.Treasury)
	}, faults(audit.WrongFee), true},
	{"fee divided unfairly", func(g *forgery) {
		g.job.Payment.Payouts[0].Amount++
		g.job.Payment.Payouts[1].Amount--
	}, faults(audit.WrongFee), false},
}

func (g *forgery) setTurnout(ballots uint32) {
	turnout := &api.Turnout{Ballots: ballots, Weight: uint64(ballots), Batches: ballots}
	g.job.Closed.Turnout, g.job.Final.Turnout = turnout, turnout
}

// replaceBatch has a corrupt committee certify a batch of one unchecked ballot.
func (g *forgery) replaceBatch(number int, data []byte) {
	params := g.crypto.Job.Params()
	parts := must(ballot.Split(params, data))
	digest, sum := ballot.Digest(data), bfv.CiphertextDigest(parts.Ciphertext)
	certificate := g.batches[number].Certificate
	certificate.Entries = []*api.Certificate_Entry{{Serial: parts.Credential.Serial, Weight: 1, BallotDigest: digest[:], CiphertextDigest: sum[:]}}
	certificate.SumDigest = sum[:]
	g.recertify(number)
	g.remove(ballotFile(number))
	g.write(batchFile(number, fmt.Sprintf("%d.ballot", parts.Credential.Serial)), data)
}

// addSkipped puts into one batch the ballot of another, marked as skipped.
func (g *forgery) addSkipped(number, other int) {
	crypto := g.crypto
	data := g.files[ballotFile(other)].Data
	ballots := []*ballot.Ballot{must(crypto.Verify(g.files[ballotFile(number)].Data)), must(crypto.Verify(data))}
	batch, _, err := crypto.NewBatch(ballots)
	must(0, err)
	logged := g.batches[number]
	signatures := logged.Certificate.Signatures
	logged.Certificate, logged.Skipped = records.Certificate(batch, nil), []uint32{uint32(other)}
	logged.Certificate.Signatures = signatures
	g.recertify(number)
	g.write(batchFile(number, fmt.Sprintf("%d.ballot", other)), data)
}

func (g *forgery) recertify(number int) {
	id := must(records.Batch(g.job, g.batches[number].Certificate)).ID()
	g.certify(number, func(identity ed25519.PrivateKey) []byte { return ballot.SignBatch(identity, id) })
}

func (g *forgery) audit(t *testing.T, depth audit.Depth) *audit.Report {
	g.writeJSON("poll.json", g.job)
	return must(g.examine(t, audit.Options{Depth: depth}))
}

func (test tampering) check(t *testing.T, g *forgery) {
	report := g.audit(t, audit.Full)
	found := map[audit.Fault]bool{}
	for _, finding := range report.Findings {
		found[finding.Fault] = true
	}
	verdict := audit.Faulty
	if test.want == nil {
		verdict = audit.OK
	}
	if report.Verdict != verdict || !slices.Equal(slices.Sorted(maps.Keys(found)), slices.Sorted(slices.Values(test.want))) {
		t.Errorf("got %s with %v, want %v", report.Verdict, report.Findings, test.want)
	}
	if quick := g.audit(t, audit.Quick); (quick.Verdict == audit.Faulty) != test.quick {
		t.Errorf("the quick audit gave %s with %v", quick.Verdict, quick.Findings)
	}
}

func TestAudit(t *testing.T) {
	f := newFixture(t, "plain")

	for _, test := range byAnyone {
		t.Run("anyone/"+test.name, func(t *testing.T) {
			g := f.forge()
			test.tamper(g)
			test.check(t, g)
		})
	}
	for _, test := range slices.Concat(byTheLedger, byTheDocuments) {
		t.Run("ledger/"+test.name, func(t *testing.T) {
			g := f.forge()
			test.tamper(g)
			g.resign()
			test.check(t, g)
		})
	}
	t.Run("no file may be left out", f.testNoFileMayBeLeftOut)
	t.Run("a missing anchor is named", func(t *testing.T) {
		g := f.forge()
		g.remove(anchorFile(g.anchored()))
		report := g.audit(t, audit.Quick)
		if report.Verdict != audit.Unavailable || !strings.Contains(fmt.Sprint(report.Checks), anchorFile(g.anchored())) {
			t.Errorf("got %s with %v", report.Verdict, report.Checks)
		}
	})
	t.Run("a field too few", f.testNoFieldMayBeLeftOut)
	t.Run("a field too many", f.testNoFieldMayBeAdded)
	t.Run("another network", func(t *testing.T) {
		other := *f.network.Genesis
		other.DrawCharge++
		_, err := audit.Archive(t.Context(), &other, openZip(f.archive), audit.Options{})
		if api.ReasonOf(err) != api.Reason_REASON_WRONG_NETWORK {
			t.Errorf("got %v", err)
		}
		genesis, archive := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "poll.zip")
		must(0, errors.Join(os.WriteFile(genesis, other.Marshal(), 0o600), os.WriteFile(archive, f.archive, 0o600)))
		if second := askSecondVerifier(t, genesis, archive); !strings.Contains(second.Verdict, "the genesis file is of") {
			t.Errorf("web/verifier says %s", second.Verdict)
		}
	})
	t.Run("what is established", f.testWhatIsEstablished)
	t.Run("an outage is the ledger's word", f.testAnOutageIsTheLedgersWord)
	t.Run("receipt", f.testReceipt)
	t.Run("every ending", f.testEveryEnding)
	t.Run("members out of reach", f.testMembersOutOfReach)
	t.Run("every field", f.testEveryField)
	t.Run("other spellings", f.testOtherSpellings)
	t.Run("other formats", f.testOtherFormatsAreRefused)
	t.Run("other zip files", f.testOtherZipFiles)
	t.Run("the second verifier agrees", f.testTheSecondVerifierAgrees)
}

func (f *fixture) testNoFileMayBeLeftOut(t *testing.T) {
	for name := range f.forge().files {
		if name == "genesis.json" || name == "poll.json" || name == "format" { // version 2 wrote no format
			continue
		}
		g := f.forge()
		g.remove(name)
		if report := g.audit(t, audit.Full); report.Verdict == audit.OK {
			t.Errorf("the audit passes without %s", name)
		}
	}
}

// An archive's record is hostile input, and may lack anything.
func (f *fixture) testNoFieldMayBeLeftOut(t *testing.T) {
	fields := new(api.Job).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		g := f.forge()
		if !g.job.ProtoReflect().Has(fields.Get(i)) {
			continue
		}
		g.job.ProtoReflect().Clear(fields.Get(i))
		g.writeJSON("poll.json", g.job)
		report, err := g.examine(t, audit.Options{})
		if err == nil && report.Verdict != audit.Faulty {
			t.Errorf("without %s: got %s", fields.Get(i).Name(), report.Verdict)
		}
	}
}

// A Job has more fields while its poll is open than the log gives it in the end.
func (f *fixture) testNoFieldMayBeAdded(t *testing.T) {
	fields := new(api.Job).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		g, field := f.forge(), fields.Get(i)
		job := g.job.ProtoReflect()
		switch {
		case job.Has(field):
			continue
		case field.IsList():
			list := job.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Message() != nil:
			job.Mutable(field)
		default:
			job.Set(field, near(job.Get(field))[0])
		}
		if report := g.audit(t, audit.Full); report.Verdict != audit.Faulty {
			t.Errorf("with %s: got %s", field.Name(), report.Verdict)
		}
	}
}

func TestALiveAudit(t *testing.T) {
	t.Parallel()
	s := startSite(t, devnet.Config{Ledgers: 3, Shards: 1, Gateways: 1, Stakes: devnet.EqualStakes(3)})
	f := &fixture{network: s.Network, client: s.honest}
	f.id, _ = s.vote(s.smallPoll(), make([]uint32, fixtureBallots)...)
	s.close(f.id)
	s.await(f.id, api.Stage_STAGE_COMPLETE)
	t.Run("live", func(t *testing.T) {
		var done int
		report := must(audit.Live(t.Context(), f.client, f.id, audit.Options{Progress: func(n, _ int) { done = n }}))
		if report.Verdict != audit.OK || report.Ballots != fixtureBallots || done != fixtureBallots {
			t.Errorf("got %+v after progress to %d", report, done)
		}
		if quick := must(audit.Live(t.Context(), f.client, f.id, audit.Options{Depth: audit.Quick})); quick.Verdict != audit.OK {
			t.Errorf("got %+v", quick)
		}
	})
	t.Run("fork", f.testAReceiptOfAnotherHistoryNamesItsSigners)
	t.Run("longer fork", f.testAReceiptOfALongerHistoryNamesItsSigners)
	t.Run("boxes down", f.testBoxesDown)
	t.Run("ballots lost", f.testBallotsLost) // last, since it wipes the boxes
}

func (f *fixture) testBoxesDown(t *testing.T) {
	for _, node := range f.network.Boxes {
		node.Kill()
	}
	// Were the wait for boxes as long as the timeout, this would never end.
	report := must(audit.Live(t.Context(), f.client, f.id, audit.Options{Timeout: time.Hour, MemberWait: time.Millisecond}))
	if report.Verdict != audit.Unavailable || len(report.Findings) > 0 || len(report.UnavailableSerials) != fixtureBallots {
		t.Errorf("got %+v", report)
	}
	time.AfterFunc(time.Second, func() {
		for _, node := range f.network.Boxes {
			must(0, node.Start())
		}
	})
	if report := must(audit.Live(t.Context(), f.client, f.id, audit.Options{})); report.Verdict != audit.OK {
		t.Errorf("with boxes that came back, got %+v", report)
	}
}

func (f *fixture) testBallotsLost(t *testing.T) {
	for _, node := range f.network.Boxes {
		node.Kill()
		must(0, os.RemoveAll(node.DataDir))
	}
	for _, node := range f.network.Boxes {
		must(0, node.Start())
	}
	archive, unavailable := f.export(t)
	lost, job := fixtureBallots, must(f.client.Job(t.Context(), f.id))
	if job.Edition >= genesis.FifthEdition { // its work was at the boxes too
		lost += len(job.Dealings) + len(job.Shares)
	}
	if len(unavailable) != lost {
		t.Errorf("the export lacks %v", unavailable)
	}
	for _, report := range []*audit.Report{
		must(audit.Live(t.Context(), f.client, f.id, audit.Options{MemberWait: time.Second})),
		must(audit.Archive(t.Context(), f.network.Genesis, openZip(archive), audit.Options{})),
	} {
		if report.Verdict != audit.Unavailable || len(report.Findings) > 0 || !slices.Equal(report.UnavailableSerials, []uint32{0, 1, 2, 3}) {
			t.Errorf("got %+v", report)
		}
	}
	counts := job.Final.Counts
	if job.Edition < genesis.FifthEdition {
		counts = must(observing.New(f.client).Result(t.Context(), f.id)).Counts
	} else {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		result, err := observing.New(f.client).ResultUnlessAway(ctx, nil, f.id)
		if _, isAway := errors.AsType[observing.ProofsAwayError](err); !isAway || api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("with no proof left, the result is %v, %v", result, err)
		}
	}
	if !slices.Equal(counts, []uint64{fixtureBallots, 0}) {
		t.Errorf("the tally is %v", counts)
	}
}
