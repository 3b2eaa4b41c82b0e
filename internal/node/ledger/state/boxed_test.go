package state

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// The numbers that playBoxed gives out.
const standingRoll, sharingPoll, ownPoll = 1, 2, 3

var quorum = []uint32{1, 2, 3, 4}

// playBoxed takes a poll of a standing roll and one with its own to their ends. Each true command follows its forgeries.
func playBoxed(t testing.TB) *script {
	s := newBoxedScript(t, rules.ThirdEdition)
	s.forgeRolls()
	s.forgeBundles()
	s.forgeBeats()
	s.forgeTotals()
	s.pass(time.Hour)
	s.pass(s.genesis.Retention())
	return s
}

func (s *script) forgeRolls() {
	s.accept(s.write("alice", &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: publicOf("registrar"), Size: 9}}}))
	request := func() *api.Write { return s.requestV3(func(spec *api.JobSpec) { spec.Roll = standingRoll }) }
	for _, write := range []func() *api.Write{request, func() *api.Write { return raise(standingRoll, 0, 5, 1) }} {
		s.refuse("no countersignature", s.write("alice", write()), badSignature)
		s.refuse("another's countersignature", s.countersigned("thief", write()), badSignature)
		stolen := s.countersigned("registrar", write())
		w := stolen.GetWrite().Write
		stolen.GetWrite().Signed = must(records.SignWriteWith(keyOf("op1"), s.machine.network, time.UnixMilli(w.ExpiresMs), records.Nonce(w.Nonce), w))
		s.refuse("a countersignature for another payer", stolen, badSignature)
		s.refuse("a countersignature of an earlier write", s.write("alice", w), badSignature)
	}
	s.refuse("a needless countersignature", s.countersigned("registrar", s.transfer("alice").GetWrite().Write), malformed)
	s.open(s.countersigned("registrar", request()))
	s.open(s.write("alice", s.requestV3(func(spec *api.JobSpec) {
		spec.Breakdowns = []*api.Breakdown{{Name: "side", Groups: []string{"left", "right"}}}
		spec.UsedBreakdowns, spec.GroupMinimum, spec.CellMinimum = []uint32{0}, 3, 3
	})))
	s.accept(s.countersigned("registrar", raise(standingRoll, 0, 5, 1)))
	s.accept(s.countersigned("registrar", raise(standingRoll, 1, 5, 3)))
	s.accept(s.countersigned("registrar", raise(ownPoll, 0, 8, 1)))
	move := &api.Move{Job: ownPoll, Number: 1, ClosesMs: s.record(ownPoll).ClosesMs() + 1000}
	s.accept(s.write("alice", &api.Write{Action: &api.Write_Move{Move: move}}))
}

func (s *script) forgeBundles() {
	row := func() *api.Row { return rowOf(sharingPoll, 0, 0) }
	forge := func(what string, alter func(*api.Bundle), want api.Reason) {
		s.refuse(what, altered(s.bundle(row()), func(c *rulespb.Command) { alter(c.GetBundle()) }), want)
	}
	s.refuse("Q - 1 boxes", s.bundleFrom("gateway", 0, quorum[1:], row()), badCertificate)
	s.refuse("one keeper twice", s.bundleFrom("gateway", 0, []uint32{1, 2, 2, 3}, row()), badCertificate)
	s.refuse("a sixth keeper", s.bundleFrom("gateway", 0, []uint32{1, 2, 3, 6}, row()), badCertificate)
	s.refuse("a stranger's bundle", s.bundleFrom("thief", 0, quorum, row()), api.Reason_REASON_NOT_ALLOWED)
	s.refuse("no rows", s.bundle(), malformed)
	s.refuse("too many rows", s.bundle(slices.Repeat([]*api.Row{row()}, intake.MaxRows+1)...), malformed)
	forge("a heavier row", func(b *api.Bundle) { b.Rows[0].Weight++ }, badCertificate)
	forge("a turn that wraps", func(b *api.Bundle) { b.Rows[0].Turn += 256 }, malformed)
	forge("a longer life", func(b *api.Bundle) { b.Helds[3].TimeMs++ }, badCertificate)
	forge("more of the log", func(b *api.Bundle) { b.LogRead++ }, badSignature)
	forge("another shard's name", func(b *api.Bundle) { b.Shard = 1 }, badCertificate)
	forge("no shard", func(b *api.Bundle) { b.Shard = 2 }, api.Reason_REASON_NOT_FOUND)
	// These are true, and none of their rows is taken.
	const inVain = api.Reason_REASON_UNSPECIFIED
	s.refuse("another shard's boxes", s.bundleFrom("gateway", 1, quorum, row()), inVain)
	s.refuse("replaced passes", s.bundle(&api.Row{Job: sharingPoll, Serial: 5, Generation: 2, Digest: hashOf("")}, rowOf(ownPoll, 8, 0)), inVain)

	first := s.bundle(row(), rowOf(ownPoll, 0, 0), rowOf(sharingPoll, 1, 0))
	s.accept(first)
	s.refuse("a replay", first, inVain)
	stored := must(s.machine.get(jobs.at(ownPoll)))
	for serial := uint32(1); serial < 7; serial++ {
		s.accept(s.bundle(&api.Row{Job: ownPoll, Serial: serial, Cell: serial % 2, Weight: 1, Digest: hashOf("")}))
	}
	if !bytes.Equal(stored, must(s.machine.get(jobs.at(ownPoll)))) || s.record(ownPoll).Turnout.Ballots != 7 {
		s.t.Error("ballots rewrote their job's record, or were not counted")
	}
	s.accept(s.bundle(rowOf(sharingPoll, 0, 1), rowOf(sharingPoll, 0, 2)))
	late := s.bundle(rowOf(sharingPoll, 2, 0))
	s.pass(intake.HeldLife + time.Second)
	s.refuse("expired words", late, api.Reason_REASON_EXPIRED)
}

func (s *script) forgeBeats() {
	s.pass(time.UnixMilli(s.record(sharingPoll).ClosesMs()).Sub(s.now))
	awaiting := func() *rulespb.Command { return s.beat("gateway", &api.Beat_Poll{Job: sharingPoll, Awaited: 1}) }
	for range 5 {
		s.pass(time.Second)
		s.refuse("a beat less its polls", altered(awaiting(), func(c *rulespb.Command) { c.GetBeats().Beats[0].Polls = nil }), badSignature)
		s.refuse("a stranger's beat", s.beat("thief"), api.Reason_REASON_NOT_ALLOWED)
		s.accept(awaiting())
		s.refuse("a replayed beat", awaiting(), api.Reason_REASON_EXPIRED)
	}
	s.refuse("too many beats", altered(awaiting(), func(c *rulespb.Command) { c.GetBeats().Beats = slices.Repeat(c.GetBeats().Beats, intake.MaxBeats+1) }), malformed)
	s.refuse("a total before the seal", s.total(sharingPoll, "true", 0, quorum), api.Reason_REASON_TOO_EARLY)
	s.pass(time.Second)
	s.accept(s.beat("gateway"))
	s.accept(s.countersigned("registrar", raise(standingRoll, 2, 6, 1)))
}

func (s *script) forgeTotals() {
	s.refuse("a total of Q - 1", s.total(sharingPoll, "true", 0, quorum[1:]), badCertificate)
	s.refuse("a total that one keeper signs twice", s.total(sharingPoll, "true", 0, []uint32{1, 1, 2, 3}), badCertificate)
	s.refuse("another shard's total", s.total(sharingPoll, "true", 1, quorum), badCertificate)
	s.refuse("a swapped total", altered(s.total(sharingPoll, "true", 0, quorum), func(c *rulespb.Command) { c.GetTotal().Total[0]++ }), badCertificate)
	s.refuse("another poll's total", altered(s.total(ownPoll, "true", 0, quorum), func(c *rulespb.Command) { c.GetTotal().Summed.Job = sharingPoll }), badCertificate)
	s.accept(s.total(sharingPoll, "true", 0, quorum))
	s.refuse("a second total", s.total(sharingPoll, "second", 0, quorum), api.Reason_REASON_DUPLICATE)
	s.refuse("a blob that k - 1 hold", s.total(ownPoll, "blob", 0, quorum, 1, 2), badSignature)
	s.refuse("a blob that one holds twice", s.total(ownPoll, "blob", 0, quorum, 1, 2, 2), badSignature)
	s.accept(s.total(ownPoll, "blob", 0, quorum, 1, 2, 5))
}

// playCarried seals poll 1, which counts voter 0 and revokes voter 1 in edition 2, and counts voter 2 in edition 3.
func playCarried(t testing.TB) *script {
	s := newBoxedScript(t, rules.SecondEdition)
	s.open(s.request())
	s.accept(s.batch(s.member(1), s.member(2)))
	s.accept(s.write("alice", &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: 1, Serials: []uint32{1}}}}))
	edition := &rulespb.Edition{Number: rules.ThirdEdition}
	for i, name := range replicaNames {
		edition.Attestations = append(edition.Attestations, authority.Attest(keyOf(name), i+1, s.checker.EditionStatement(edition.Number)))
	}
	s.accept(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: edition}})
	s.accept(s.bundle(rowOf(1, 0, 0), rowOf(1, 1, 0), rowOf(1, 2, 0)))
	s.pass(time.Hour + intake.W)
	s.accept(s.total(1, string(make([]byte, s.params().CiphertextSize())), 0, quorum))
	return s
}

func TestATotalOfEitherKindOutlivesTheRetention(t *testing.T) {
	s := playBoxed(t)
	if record := s.record(sharingPoll); !s.machine.Expired(record) || string(must(s.machine.Total(record))) != "true" {
		t.Errorf("the total of %v is gone", record)
	}
	if atBoxesOf, err := s.machine.Locate(hashOf("blob")); atBoxesOf != nil || err != nil {
		t.Error(err)
	}
	if left := dumpTables(s.machine.store, byte(turnouts), byte(runs)); left != "" {
		t.Errorf("these were never deleted:\n%s", left)
	}
}

func TestNoGroupingOrRestartChangesWhatEditionThreeStores(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range []*script{playBoxed(t), playCarried(t), playHorizon(t), playLocked(t), playSixth(t)} {
		for longest := 1; longest < 4*len(s.entries); longest += 1 + longest/2 {
			m := newMachine(t, s.genesis)
			for rest := s.entries; len(rest) > 0; {
				size := min(1+random.IntN(longest), len(rest))
				m.apply(rest[:size]...)
				if rest = rest[size:]; longest == 1 || random.IntN(2) == 0 {
					must(0, m.Load(m.store))
				}
			}
			if !bytes.Equal(m.dump(), s.machine.dump()) {
				t.Fatalf("groups of up to %d give other keys", longest)
			}
		}
	}
}

func dumpTables(db pebble.Reader, tables ...byte) (all string) {
	for _, t := range tables {
		must(0, scan(db, table(t).at(), table(t).end(), func(key, value []byte) error {
			if !bytes.HasPrefix(key, indexPrefix()) { // which no snapshot carries
				all += fmt.Sprintf("%x %x\n", key, hashOf(string(value)))
			}
			return nil
		}))
	}
	return all
}

func TestRowsTravelWithTheHistoryAndAreChecked(t *testing.T) {
	var history History
	var sent bytes.Buffer
	db := playBoxed(t).machine.store
	head, w := must(history.Head(db)), bufio.NewWriter(&sent)
	must(0, history.Send(w, db, 0, head))
	must(0, w.Flush())
	receive := func(data []byte) (string, error) {
		staged := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}}))
		defer staged.Close()
		err := history.Receive(bufio.NewReader(bytes.NewReader(data)), staged, head)
		return dumpTables(staged, history.Tables()...), err
	}
	if must(receive(sent.Bytes())) != dumpTables(db, history.Tables()...) {
		t.Error("the history was made again with other keys")
	}
	row := bytes.Index(sent.Bytes(), intake.AppendRow(nil, rowOf(sharingPoll, 1, 0)))
	for at := row; at < row+intake.RowSize; at += 4 {
		changed := bytes.Clone(sent.Bytes())
		changed[at] ^= 1
		if _, err := receive(changed); err == nil {
			t.Errorf("a row was taken with byte %d changed", at-row)
		}
	}
}

// BenchmarkApplyRows times the applying thread, signatures included, on groups of 16 bundles with Q = 4.
func BenchmarkApplyRows(b *testing.B) {
	for _, size := range []int{1, 16, intake.MaxRows} {
		b.Run(fmt.Sprint(size, " in a bundle"), func(b *testing.B) {
			s := newBoxedScript(b, rules.ThirdEdition)
			const polls, voters = 64, 1 << 14
			for range polls {
				s.open(s.write("alice", s.requestV3(func(spec *api.JobSpec) { spec.MaxVoters, spec.MaxWeight, spec.Changes = voters, voters, 0 })))
			}
			if b.N*size > polls*voters {
				b.Fatal("the polls have too few voters; give -benchtime 2000x")
			}
			var entries []replica.Entry
			for i := range b.N {
				var rows []*api.Row
				for n := i * size; len(rows) < size; n++ {
					rows = append(rows, rowOf(uint64(1+n%polls), uint32(n/polls*7919%voters), 0))
				}
				entries = append(entries, replica.Entry{Index: uint64(len(s.entries) + 1 + i), Time: s.now, Command: must(authority.Encode(s.bundle(rows...)))})
			}
			b.ResetTimer()
			for group := range slices.Chunk(entries, 16) {
				for _, result := range s.machine.apply(group...) {
					if len(result.Rows) != size {
						b.Fatal(result.Verdicts, result.Err)
					}
				}
			}
			b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/row")
		})
	}
}
