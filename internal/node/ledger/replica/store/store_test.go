package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func config(fs vfs.FS, dir string) Config {
	return Config{Disk: NewDisk(fs), Dir: dir, Logger: slog.New(slog.DiscardHandler)}
}

func mustOpen(t testing.TB, cfg Config) (*Store, core.State) {
	t.Helper()
	s, state, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return s, state
}

func entries(term, first, last uint64) (list []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		list = append(list, &raftpb.Entry{Term: &term, Index: new(index), Data: fmt.Append(nil, term, index)})
	}
	return list
}

// fill gives a store a log and an application's state that both depend on name.
func fill(s *Store, name string, through core.Position) {
	s.Write([]core.Write{{Vote: &core.Vote{Term: 9, For: 1}, Entries: entries(through.Term, 1, through.Index+2)}})
	batch := s.DB().NewIndexedBatch()
	defer batch.Close()
	for i := range 100 {
		batch.Set(fmt.Append(nil, name, i), bytes.Repeat([]byte(name), i), nil)
	}
	AddReferences(batch, [32]byte{name[0]}, 1)
	s.Commit(batch, core.Progress{Position: through, Time: 7})
	s.Write([]core.Write{{Vote: &core.Vote{Term: 9, For: 1}}}) // syncs the Commit
}

func prepare(s *Store, snapshot []byte) (*Incoming, error) {
	r := bufio.NewReader(bytes.NewReader(snapshot))
	if _, err := ReadHead(r); err != nil {
		return nil, err
	}
	return s.Prepare(r, nil, nil)
}

func snapshotOf(t testing.TB, s *Store) []byte {
	var snapshot bytes.Buffer
	cut := s.Cut(nil, nil)
	defer cut.Close()
	if err := cut.Write(t.Context(), &snapshot); err != nil {
		t.Fatal(err)
	}
	return snapshot.Bytes()
}

func TestWritesSurviveACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, state := mustOpen(t, config(fs, "a/b"))
	defer s.Close()
	if !state.Blank {
		t.Error("a new store is not blank")
	}
	fill(s, "state", core.Position{Term: 1, Index: 8})
	s.Write([]core.Write{
		{Entries: entries(2, 9, 20)},
		{Entries: entries(3, 11, 12)}, // drops 13 to 20
		{Base: &core.Position{Term: 1, Index: 5}},
	})

	after, state := mustOpen(t, config(fs.CrashClone(vfs.CrashCloneCfg{}), "a/b"))
	defer after.Close()
	want := core.State{
		Vote:    core.Vote{Term: 9, For: 1},
		Base:    core.Position{Term: 1, Index: 5},
		Last:    core.Position{Term: 3, Index: 12},
		Applied: core.Progress{Position: core.Position{Term: 1, Index: 8}, Time: 7},
	}
	if state != want {
		t.Errorf("got %+v, want %+v", state, want)
	}
	read := after.Entries(8, 13, 1<<20)
	var got []string
	for _, e := range read {
		got = append(got, string(e.Data))
	}
	if fmt.Sprintf("%q", got) != `["1 8" "2 9" "2 10" "3 11" "3 12"]` {
		t.Errorf("the log holds %q", got)
	}
}

// The power fails at each operation of an installation in turn, with a random
// part of the unsynced data kept. The result is the old state or the new one.
func TestSnapshotInstallIsAtomic(t *testing.T) {
	source, _ := mustOpen(t, config(vfs.NewMem(), "source"))
	defer source.Close()
	at := core.Position{Term: 4, Index: 50}
	fill(source, "new", at)
	snapshot := snapshotOf(t, source)

	fs := vfs.NewCrashableMem()
	crashes := make(chan *vfs.MemFS, 10_000)
	armed := make(chan struct{})
	s, _ := mustOpen(t, config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		select {
		case <-armed:
			random := rand.New(rand.NewPCG(uint64(len(crashes)), 0))
			crashes <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 3), RNG: random})
		default:
		}
		return nil
	})), "target"))
	fill(s, "old", core.Position{Term: 2, Index: 60})
	old := snapshotOf(t, s)
	close(armed)
	incoming, err := prepare(s, snapshot)
	if err != nil {
		t.Fatal(err)
	}
	incoming.Install()
	finished := fs.CrashClone(vfs.CrashCloneCfg{})
	s.Close()
	crashes <- finished
	close(crashes)

	sawOld := false
	for crashed := range crashes {
		after, state := mustOpen(t, config(crashed, "target"))
		got := snapshotOf(t, after)
		after.Close()
		isOld := bytes.Equal(got, old) && state.Last == core.Position{Term: 2, Index: 62} && crashed != finished
		isNew := bytes.Equal(got, snapshot) && state.Base == at && state.Last == at
		if !isOld && !isNew || state.Vote.Term != 9 {
			t.Fatalf("a crash left %+v, with %d bytes of state", state, len(got))
		}
		sawOld = sawOld || isOld
	}
	if !sawOld {
		t.Error("no crash came before the installation")
	}
}

func FuzzReceiveSnapshot(f *testing.F) {
	s, _ := mustOpen(f, config(vfs.NewMem(), "dir"))
	f.Cleanup(func() { s.Close() })
	fill(s, "x", core.Position{Term: 1, Index: 5})
	whole := snapshotOf(f, s)
	for _, cut := range []int{0, 1, 30, len(whole) - 1} {
		if _, err := prepare(s, whole[:cut]); err == nil {
			f.Errorf("a snapshot cut at %d: %v", cut, err)
		}
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) { prepare(s, data) })
}

// Damage that opening does not notice stops the run that meets it. The next run
// starts empty, knowing what it owes, if it has peers to recover from.
func TestCorruptionFoundLater(t *testing.T) {
	dir := t.TempDir()
	first := config(vfs.Default, dir)
	first.Replaceable = true
	s, _ := mustOpen(t, first)
	s.Write([]core.Write{{Vote: &core.Vote{Term: 1}, Entries: entries(1, 1, 10)}})
	s.DB().Set([]byte("key"), []byte("value"), pebble.Sync)
	if err := s.DB().Flush(); err != nil {
		t.Fatal(err)
	}
	tables, _ := filepath.Glob(dir + "/db/*.sst")
	for _, name := range tables {
		table, _ := os.OpenFile(name, os.O_WRONLY, 0)
		table.WriteAt([]byte("damage"), 40)
		table.Close()
	}
	err := s.cfg.Disk.Do(func() error {
		s.Entries(1, 11, 1<<20)
		return nil
	})
	if !errors.Is(err, ErrDisk) {
		t.Fatalf("reading a damaged table: %v", err)
	}

	// The stopped store still holds its locks, as only exiting releases them.
	next := t.TempDir()
	if err := os.CopyFS(next, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	cfg := config(vfs.Default, next)
	if _, _, err := Open(cfg); !errors.Is(err, ErrDisk) {
		t.Errorf("opening the only copy: %v", err)
	}
	cfg.Replaceable = true
	s, state := mustOpen(t, cfg)
	defer s.Close()
	if state != (core.State{Vote: core.Vote{Term: 1}, Owed: core.Position{Term: 1, Index: 10}}) {
		t.Errorf("a corrupt store opened as %+v", state)
	}
}

// Taken for corrupt, the database would be set aside for a blank one.
func TestALaterFormatIsRefused(t *testing.T) {
	cfg := config(vfs.NewMem(), "data")
	cfg.Replaceable = true
	s, _ := mustOpen(t, cfg)
	fill(s, "a", core.Position{Term: 1, Index: 5})
	snapshot := snapshotOf(t, s)
	snapshot[0]++
	if _, err := prepare(s, snapshot); !errors.Is(err, errSnapshot) || snapshot[0] != snapshotVersion+1 {
		t.Errorf("a snapshot of format %d: %v", snapshot[0], err)
	}
	if err := errors.Join(s.db.Set(stampKey, []byte{formatVersion + 1, 0}, pebble.Sync), s.Close()); err != nil {
		t.Fatal(err)
	}
	if _, state, err := Open(cfg); err == nil {
		t.Errorf("the folder was opened as %+v", state)
	}
}

func TestAnOldFolderIsRaisedOnlyByWhatVersion2CannotRead(t *testing.T) {
	source, _ := mustOpen(t, config(vfs.NewMem(), "data"))
	defer source.Close()
	fill(source, "a", core.Position{Term: 1, Index: 5})
	logs := func(command string) func(*Store) {
		entry := entries(1, 1, 1)
		entry[0].Data = append([]byte{0: 2, 25: 0}, command...) // a command's header
		return func(s *Store) { s.Write([]core.Write{{Entries: entry}}) }
	}
	installs := func(s *Store) {
		incoming, err := prepare(s, snapshotOf(t, source))
		if err != nil {
			t.Fatal(err)
		}
		incoming.Install()
	}
	for name, test := range map[string]struct {
		do   func(*Store)
		want byte
	}{"an old command": {logs("old"), oldFormat}, "a new command": {logs("new"), formatVersion}, "a snapshot": {installs, formatVersion}} {
		cfg := config(vfs.NewMem(), "data")
		cfg.RaisesFormat = func(command []byte) bool { return string(command) == "new" }
		s, _ := mustOpen(t, cfg)
		owner := s.stamp()[1:]
		if err := errors.Join(s.db.Set(stampKey, append([]byte{oldFormat}, owner...), pebble.Sync), s.Close()); err != nil {
			t.Fatal(err)
		}
		s, _ = mustOpen(t, cfg)
		if test.do(s); !holds(s.db, stampKey, append([]byte{test.want}, owner...)) {
			t.Errorf("after %s, the folder is not of format %d", name, test.want)
		}
		s.Close()
	}
}

// Pebble's spare logs once grew by 150 MB in the twenty minutes after a restart.
func TestOldWriteAheadLogsAreDeleted(t *testing.T) {
	dir := t.TempDir()
	s, _ := mustOpen(t, config(vfs.Default, dir))
	for index := range uint64(8) {
		s.Write([]core.Write{{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, 500_000)}}}})
	}
	if err := s.DB().Flush(); err != nil {
		t.Fatal(err)
	}
	s.Close()
	if logs, _ := filepath.Glob(filepath.Join(dir, "*", "*.log")); len(logs) != 1 {
		t.Errorf("the write-ahead logs are %q", logs)
	}
}

// forgedRecord sets a key. It is in the oldest format of Pebble's write-ahead log,
// which does not say which log a record belongs to.
func forgedRecord(key []byte) []byte {
	var batch pebble.Batch
	batch.Set(key, nil, nil)
	payload := bytes.Clone(batch.Repr())
	binary.LittleEndian.PutUint64(payload, 1<<40) // its sequence number
	const wholeRecord, crcMask = 1, 0xa282ead8
	body := append([]byte{wholeRecord}, payload...)
	crc := crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
	header := binary.LittleEndian.AppendUint32(nil, (crc>>15|crc<<17)+crcMask)
	return append(binary.LittleEndian.AppendUint16(header, uint16(len(payload))), body...)
}

// Old commands are full of forged records, and a crash ends the newest log at every
// offset into one. If that log had been written over an old one, Pebble would replay it.
func TestACommandsBytesAreNeverReplayedAsARecord(t *testing.T) {
	key := []byte("forged")
	record := forgedRecord(key)
	for offset := range len(record) {
		fs := vfs.NewCrashableMem()
		s, _ := mustOpen(t, config(fs, "a"))
		write := func(index uint64, command []byte) {
			s.Write([]core.Write{{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: &index, Data: command}}}})
		}
		for index := range uint64(4) {
			write(index+1, bytes.Repeat(record, 100))
			if err := s.DB().Flush(); err != nil {
				t.Fatal(err)
			}
			s.DB().TestOnlyWaitForCleaning()
		}
		write(5, make([]byte, 200+offset))
		after, _ := mustOpen(t, config(fs.CrashClone(vfs.CrashCloneCfg{}), "a"))
		if _, value, err := after.DB().Get(key); err == nil {
			value.Close()
			t.Errorf("at offset %d, a key that was never written is there", offset)
		}
		after.Close()
		s.Close()
	}
}

func TestAnOldFolderThatHasAppliedANewCommandIsFound(t *testing.T) {
	cfg := config(vfs.NewMem(), "data")
	s, _ := mustOpen(t, cfg)
	logged := entries(1, 1, 3)
	logged[1].Data = append([]byte{0: 2, 25: 0}, "new"...) // a command's header
	s.Write([]core.Write{{Entries: logged}})
	if err := errors.Join(s.db.Set(stampKey, append([]byte{oldFormat}, s.stamp()[1:]...), pebble.Sync), s.Close()); err != nil {
		t.Fatal(err)
	}
	cfg.RaisesFormat = func(command []byte) bool { return string(command) == "new" }
	s, state := mustOpen(t, cfg)
	defer s.Close()
	for state.Applied.Index = range uint64(4) {
		if got := s.Misapplied(state); got != (state.Applied.Index >= 2) {
			t.Errorf("with %d applied, it says %t", state.Applied.Index, got)
		}
	}
}
