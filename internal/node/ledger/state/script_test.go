package state

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func hashOf(text string) []byte {
	hash := sha256.Sum256([]byte(text))
	return hash[:]
}

func keyOf(name string) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(hashOf(name)) }
func publicOf(name string) []byte          { return keyOf(name).Public().(ed25519.PublicKey) }

var (
	replicaNames  = []string{"r1", "r2", "r3", "r4", "r5"}
	operatorNames = []string{"op1", "op2", "op3"}
)

// A script is a replicated log that is being written, on a network of 4 of 5. Its
// signatures are real, and its blobs do not exist: applying never reads one.
type script struct {
	t       testing.TB
	genesis *genesis.Genesis
	checker *authority.Checker
	beacon  beacontest.Shares
	now     time.Time

	machine *machine
	entries []replica.Entry
	forged  map[uint64]bool // by index
}

func newScript(t testing.TB, amendments ...func(*genesis.Genesis)) *script {
	s := &script{t: t, genesis: genesis.New("test", "toy"), now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), forged: map[uint64]bool{}}
	s.genesis.Edition, s.genesis.Signers = rules.SecondEdition, 4
	for _, name := range replicaNames {
		s.genesis.Replicas = append(s.genesis.Replicas, genesis.Replica{Key: publicOf(name), Keeper: publicOf("keeper of " + name)})
	}
	s.beacon = beacontest.Enrol(s.genesis, 1)
	for _, name := range append([]string{"alice"}, operatorNames...) {
		s.genesis.Accounts = append(s.genesis.Accounts, genesis.Account{Key: publicOf(name), Balance: 1000})
	}
	for _, amend := range amendments {
		amend(s.genesis)
	}
	s.checker = must(authority.New(s.genesis))
	s.machine = newMachine(t, s.genesis)
	s.add(nil) // the first entry stores the opening balances
	return s
}

func (s *script) add(data []byte) error {
	entry := replica.Entry{Index: uint64(len(s.entries) + 1), Time: s.now, Command: data}
	s.entries = append(s.entries, entry)
	return s.machine.apply(entry)[0].Err
}

func (s *script) accept(command *rulespb.Command) {
	s.t.Helper()
	if err := s.add(must(authority.Encode(command))); err != nil {
		s.t.Fatalf("a true command is refused: %v", err)
	}
}

func (s *script) refuse(what string, command *rulespb.Command, want api.Reason) {
	s.t.Helper()
	s.refuseBytes(what, must(authority.Encode(command)), want)
}

func (s *script) refuseBytes(what string, data []byte, want api.Reason) {
	s.t.Helper()
	before := s.machine.dump()
	if err := s.add(data); api.ReasonOf(err) != want {
		s.t.Errorf("%s: got %v, want %s", what, err, want.Name())
	}
	if !bytes.Equal(before, s.machine.dump()) {
		s.t.Errorf("%s changed the state", what)
	}
	s.forged[uint64(len(s.entries))] = true
}

func (s *script) job() *api.Job { return must(s.machine.Job(1)) }

func (s *script) member(number int) string {
	for _, name := range operatorNames {
		if s.job().MemberNumber(publicOf(name)) == number {
			return name
		}
	}
	panic("no such member")
}

func (s *script) write(author string, w *api.Write) *rulespb.Command {
	signed := must(records.SignWrite(keyOf(author), s.genesis.ID(), s.now.Add(10*time.Second), w))
	id := records.WriteID(signed)
	return &rulespb.Command{Kind: &rulespb.Command_Write{Write: &rulespb.Write{Signed: signed, Id: id[:], Write: w}}}
}

// attested has replicas attest a write as it stands, for a job.
func (s *script) attested(command *rulespb.Command, job *api.Job, replicas ...int) *rulespb.Command {
	w := command.GetWrite()
	statement := must(s.checker.Statement(w, job))
	for _, number := range replicas {
		w.Attestations = append(w.Attestations, authority.Attest(keyOf(replicaNames[number-1]), number, statement))
	}
	return command
}

func (s *script) transfer(author string) *rulespb.Command {
	return s.write(author, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: publicOf("thief"), Amount: 1}}})
}

func (s *script) register(name string) *rulespb.Command {
	key := &api.EpochKey{Epoch: 1, Digest: hashOf("digest" + name), Hash: hashOf("key" + name)}
	return s.write(name, &api.Write{Action: &api.Write_Register{Register: &api.Register{Stake: 10, Key: key}}})
}

func (s *script) request() *rulespb.Command {
	return s.write("alice", &api.Write{Action: &api.Write_Request{Request: &api.JobSpec{
		Questions: []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 2, Registrar: publicOf("alice"), MaxVoters: 9, MaxWeight: 9, MinBallots: 1,
		ClosesMs: s.now.Add(time.Hour).UnixMilli(), KeygenWindowMs: 600_000, DecryptWindowMs: 600_000,
	}}})
}

func drawOf(job uint64, beacon *api.Beacon) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Draw{Draw: &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: job, Beacon: beacon}}}}}
}

func (s *script) deal(member int) *rulespb.Command {
	name := s.member(member)
	command := s.write(name, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: 1, Hash: hashOf("dealing" + name)}}})
	command.GetWrite().KeyPart, command.GetWrite().SlicesHash = make([]byte, bfv.Toy.KeySize()), hashOf("slices"+name)
	return command
}

func (s *script) anchor(text string) *rulespb.Command {
	return s.write(s.member(1), &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: 1, Hash: hashOf(text)}}})
}

func (s *script) params() *bfv.Params { return must(records.Params(bfv.Toy, s.job().Spec())) }

func (s *script) share() *rulespb.Command {
	give := &api.GiveShare{Job: 1, Value: make([]byte, s.params().ShareValueSize()), ProofHash: hashOf("proof")}
	return s.write(s.member(1), &api.Write{Action: &api.Write_GiveShare{GiveShare: give}})
}

// batch has one ballot, and a signature in each member's name by each of the signers.
func (s *script) batch(signers ...string) *rulespb.Command {
	job, sum := s.job(), make([]byte, s.params().CiphertextSize())
	batch := ballot.Batch{
		JobDigest: bfv.Digest(job.Drawn.JobDigest), KeyDigest: bfv.Digest(job.Keyed.KeyDigest),
		SumDigest: bfv.CiphertextDigest(sum), Entries: []ballot.Entry{{Weight: 1}},
	}
	var signatures []ballot.Signature
	for i, name := range signers {
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: ballot.SignBatch(keyOf(name), batch.ID())})
	}
	return &rulespb.Command{Kind: &rulespb.Command_Batch{Batch: &rulespb.Batch{Job: 1, Certificate: records.Certificate(batch, signatures), Sum: sum}}}
}

func (s *script) away(replicas ...int) *rulespb.Command {
	away := new(rulespb.Away)
	for _, number := range replicas {
		silence := &rulespb.Silence{UntilMs: s.now.UnixMilli(), Operators: [][]byte{publicOf("op1")}}
		silence.Attestation = authority.Attest(keyOf(replicaNames[number-1]), number, s.checker.SilenceStatement(silence))
		away.Silences = append(away.Silences, silence)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Away{Away: away}}
}

func (s *script) swamped(replicas ...int) *rulespb.Command {
	swamped := new(rulespb.Swamped)
	for _, number := range replicas {
		spell := &rulespb.Spell{SinceMs: s.now.UnixMilli() - 1, UntilMs: s.now.UnixMilli()}
		spell.Attestation = authority.Attest(keyOf(replicaNames[number-1]), number, s.checker.SpellStatement(spell))
		swamped.Spells = append(swamped.Spells, spell)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: swamped}}
}
