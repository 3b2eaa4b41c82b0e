package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A machine is a replica's state, with no replica around it.
type machine struct {
	*State
	store    *pebble.DB
	reported map[uint64]string
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func newMachine(t testing.TB, g *genesis.Genesis) *machine {
	m := &machine{store: must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}})), reported: map[uint64]string{}}
	t.Cleanup(func() { m.store.Close() })
	m.State = New(g, must(authority.New(g)), func(entry replica.Entry, err error) { m.reported[entry.Index] = err.Error() })
	must(0, m.Load(m.store))
	return m
}

func (m *machine) apply(entries ...replica.Entry) (results []rules.Result) {
	tx := &replica.Tx{Batch: m.store.NewIndexedBatch()}
	defer tx.Close()
	for _, result := range must(m.Apply(tx, entries)) {
		results = append(results, result.(rules.Result))
	}
	must(0, tx.Commit(pebble.NoSync))
	m.Applied()
	return results
}

// dump returns all that is stored, but the place of the last entry.
func (m *machine) dump() (all []byte) {
	must(0, scan(m.store, []byte{replica.FirstKeyByte}, []byte{replica.LastKeyByte + 1}, func(key, value []byte) error {
		if table(key[0]) != revision {
			all = fmt.Appendf(all, "%x %x\n", key, hashOf(string(value)))
		}
		return nil
	}))
	return all
}

const (
	badSignature   = api.Reason_REASON_BAD_SIGNATURE
	badCertificate = api.Reason_REASON_BAD_CERTIFICATE
	malformed      = api.Reason_REASON_MALFORMED
)

func changed(command *rulespb.Command, change func(*rulespb.Write)) *rulespb.Command {
	change(command.GetWrite())
	return command
}

// playForgeries takes a poll to its first share. Each true command follows its forgeries.
func playForgeries(t testing.TB) *script {
	s := newScript(t)
	s.forgeWrites()
	s.forgeChanges()
	s.forgeKey()
	s.forgeVoting()
	return s
}

func (s *script) forgeWrites() {
	s.refuseBytes("noise", []byte{0xff, 0xff}, malformed)
	s.refuseBytes("a field of a later edition", append(must(authority.Encode(s.transfer("alice"))), 0xf8, 0x07, 1), malformed)
	s.refuse("an empty write", &rulespb.Command{Kind: &rulespb.Command_Write{Write: new(rulespb.Write)}}, malformed)
	s.refuse("an unsigned transfer", changed(s.transfer("alice"), func(w *rulespb.Write) { w.Signed.Signature = nil }), badSignature)
	s.refuse("a transfer in another's name", changed(s.transfer("thief"), func(w *rulespb.Write) { w.Signed.Signer = publicOf("alice") }), badSignature)
	s.refuse("a transfer to a key of small order", s.write("alice", &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: make([]byte, 32), Amount: 1}}}), malformed)
	s.accept(s.transfer("alice"))

	// What the proposer says of a write beside its signed bytes counts for nothing.
	claimed := changed(s.transfer("thief"), func(w *rulespb.Write) { w.Signer, w.Write.GetTransfer().Amount = publicOf("alice"), 500 })
	if s.add(must(proto.Marshal(claimed))) != nil || s.machine.Balance(publicOf("thief")) != 1 {
		s.t.Error("a write was taken for what its proposer said")
	}

	s.refuse("a key that nobody attests", s.register("op1"), badSignature)
	s.refuse("a key that k - 1 attest", s.attested(s.register("op1"), nil, 1, 2), badSignature)
	s.refuse("a key that one attests twice", s.attested(s.register("op1"), nil, 1, 2, 2), badSignature)
	s.refuse("an attestation in another's name", changed(s.attested(s.register("op1"), nil, 1, 2, 3), func(w *rulespb.Write) { w.Attestations[2].Replica = 4 }), badSignature)
	s.refuse("an attestation by no replica", changed(s.attested(s.register("op1"), nil, 1, 2, 3), func(w *rulespb.Write) { w.Attestations[2].Replica = 6 }), badSignature)
	for _, name := range operatorNames {
		s.accept(s.attested(s.register(name), nil, 5, 1, 3))
	}
}

func (s *script) forgeKey() {
	s.refuse("a draw for no job", drawOf(1, s.beacon.Beacon(s.genesis, new(api.Requested))), api.Reason_REASON_NOT_FOUND)
	s.accept(s.request())
	s.refuse("another request's beacon", drawOf(1, s.beacon.Beacon(s.genesis, new(api.Requested))), badSignature)
	s.accept(drawOf(1, s.beacon.Beacon(s.genesis, s.job().Requested)))

	attested := func() *rulespb.Command { return s.attested(s.deal(1), s.job(), 1, 2, 3) }
	s.refuse("a dealing in a member's name", changed(attested(), func(w *rulespb.Write) { w.Signed.Signature[0] ^= 1 }), badSignature)
	s.refuse("a swapped key part", changed(attested(), func(w *rulespb.Write) { w.KeyPart[0] = 1 }), badSignature)
	s.refuse("swapped slices", changed(attested(), func(w *rulespb.Write) { w.SlicesHash[0] ^= 1 }), badSignature)
	s.refuse("another dealing's attestations", changed(attested(), func(w *rulespb.Write) { w.Signed = s.deal(2).GetWrite().Signed }), badSignature)
	s.refuse("a dealing of another history", s.attested(s.deal(1), s.elsewhere(func(j *api.Job) { j.Drawn.JobDigest[0] ^= 1 }), 1, 2, 3), badSignature)
	s.refuse("an anchor before the key", s.anchor("early"), api.Reason_REASON_TOO_EARLY)
	s.accept(attested())
	s.accept(s.attested(s.deal(2), s.job(), 1, 2, 3, 4))
}

// elsewhere returns the job as another history has it.
func (s *script) elsewhere(differ func(*api.Job)) *api.Job {
	job := proto.CloneOf(s.job())
	differ(job)
	return job
}

func (s *script) forgeVoting() {
	anchor := func() *rulespb.Command { return s.attested(s.anchor("true"), s.job(), 1, 2, 3) }
	s.refuse("a swapped commitment", changed(anchor(), func(w *rulespb.Write) { w.Signed = s.anchor("false").GetWrite().Signed }), badSignature)
	s.refuse("an anchor of another key", s.attested(s.anchor("true"), s.elsewhere(func(j *api.Job) { j.Keyed.KeyDigest[0] ^= 1 }), 1, 2, 3), badSignature)
	s.refuse("an anchor of other slices", s.attested(s.anchor("true"), s.elsewhere(func(j *api.Job) { j.Keyed.Dealings[0].Hash[0] ^= 1 }), 1, 2, 3), badSignature)
	s.accept(anchor())

	s.refuse("a batch that t - 1 signed", s.batch(s.member(1)), badCertificate)
	s.refuse("a batch signed in a member's name", s.batch(s.member(1), "thief"), badCertificate)
	otherSum, padded := s.batch(s.member(1), s.member(2)), s.batch(s.member(1), s.member(2))
	otherSum.GetBatch().Sum[0] = 1
	padded.GetBatch().Certificate.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1})
	s.refuse("a swapped sum", otherSum, badCertificate)
	s.refuse("a padded certificate", padded, malformed)
	s.accept(s.batch(s.member(1), s.member(2)))

	longer := s.away(1, 2, 3)
	longer.GetAway().Silences[2].Operators = append(longer.GetAway().Silences[2].Operators, publicOf("op2"))
	s.refuse("a silence of k - 1", s.away(1, 2), badSignature)
	s.refuse("a silence told twice", s.away(1, 2, 1), badSignature)
	s.refuse("a silence with a name added", longer, badSignature)
	s.accept(s.away(1, 2, 3))

	stretched := s.swamped(1, 2, 3)
	stretched.GetSwamped().Spells[2].SinceMs--
	s.refuse("a spell of k - 1", s.swamped(1, 2), badSignature)
	s.refuse("a spell told twice", s.swamped(1, 2, 1), badSignature)
	s.refuse("a spell made longer", stretched, badSignature)
	s.accept(s.swamped(1, 2, 3))

	s.refuse("a share before the close", s.share(), api.Reason_REASON_TOO_EARLY)
	s.now = s.now.Add(time.Hour + 6*time.Minute)
	s.add(nil)
	s.refuse("a share of another total", s.attested(s.share(), s.elsewhere(func(j *api.Job) { j.Closed.TotalDigest[0] ^= 1 }), 1, 2, 3), badSignature)
	s.accept(s.attested(s.share(), s.job(), 1, 2, 3))

	// Once a job is final a forgery is merely late, also in a group that began before.
	forged, late := s.attested(s.share(), s.job(), 1), s.batch(s.member(1), "thief")
	s.now = s.now.Add(time.Hour)
	s.add(nil)
	s.add(must(authority.Encode(forged)))
	s.add(must(authority.Encode(late)))
}

func TestForgedCommandsAreRefusedAndChangeNothing(t *testing.T) {
	s := playForgeries(t)
	for _, entry := range s.entries {
		if _, reported := s.machine.reported[entry.Index]; reported != s.forged[entry.Index] {
			t.Errorf("entry %d: forged %v, reported %v", entry.Index, s.forged[entry.Index], reported)
		}
	}
}

func TestHowEntriesAreGroupedChangesNoVerdict(t *testing.T) {
	s := playForgeries(t)
	verdicts := func(group func() int) (*machine, []string) {
		m := newMachine(t, s.genesis)
		var all []string
		for rest := s.entries; len(rest) > 0; {
			size := min(group(), len(rest))
			if size > 1 && len(rest)%3 > 0 {
				// Some are judged ahead of their turn. One of those is later replaced, by another leader's entry.
				m.Foresee([]replica.Entry{{Index: rest[1].Index, Command: rest[0].Command}})
				m.Foresee(rest[:min(len(rest), 2*size)])
			}
			for _, result := range m.apply(rest[:size]...) {
				all = append(all, fmt.Sprint(result.Err))
			}
			rest = rest[size:]
		}
		return m, all
	}
	_, want := verdicts(func() int { return 1 })
	random := rand.New(rand.NewPCG(1, 2))
	for longest := 2; longest < 4*len(s.entries); longest += 1 + longest/8 {
		m, got := verdicts(func() int { return 1 + random.IntN(longest) })
		if !slices.Equal(got, want) || !bytes.Equal(m.dump(), s.machine.dump()) || len(m.reported) != len(s.forged) {
			t.Fatalf("groups of up to %d differ:\n%q\n%q", longest, got, want)
		}
	}
}

// FuzzApply puts a command at each stage of a poll. None may stop a replica.
func FuzzApply(f *testing.F) {
	s := playForgeries(f)
	for i, entry := range s.entries {
		f.Add(uint8(i), entry.Command)
	}
	f.Fuzz(func(t *testing.T, place uint8, command []byte) {
		entries := slices.Clone(s.entries[:1+int(place)%len(s.entries)])
		entries[len(entries)-1].Command = command
		results := newMachine(t, s.genesis).apply(entries...)
		if err := results[len(results)-1].Err; err != nil && api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
			t.Errorf("a refusal with no name: %v", err)
		}
	})
}
