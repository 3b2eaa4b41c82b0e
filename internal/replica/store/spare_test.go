package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/replica/core"
)

func logsIn(fs vfs.FS, dir string) []string {
	names, _ := fs.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, "log") })
}

// Pebble's spare logs once grew by 150 MB in the twenty minutes after a restart.
func TestAtMostOneOldLogIsKept(t *testing.T) {
	fs := vfs.NewMem()
	s, _ := mustOpen(t, config(fs, "a"))
	for index := range uint64(8) {
		s.Write([]core.Write{{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, 500_000)}}}})
	}
	if err := s.DB().Flush(); err != nil {
		t.Fatal(err)
	}
	s.Close()
	if logs := logsIn(fs, s.path(dbName)); len(logs) == 0 || len(logs) > 2 {
		t.Errorf("the write-ahead logs are %q", logs)
	}
}

func TestOnlyABusyDatabaseKeepsAnOldLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		r := newLogReuser(NewDisk(fs), "")
		old := ""
		for i, step := range []struct {
			after time.Duration
			logs  int
		}{{0, 1}, {time.Second, 2}, {time.Second, 2}, {busyWithin, 1}, {busyWithin, 1}} {
			time.Sleep(step.after)
			name := string(rune('1'+i)) + ".log"
			log, _ := r.Create(name, vfs.WriteCategoryUnspecified)
			log.Close()
			r.Remove(old)
			if old = name; len(logsIn(fs, "")) != step.logs {
				t.Errorf("with %s begun, there are %q", name, logsIn(fs, ""))
			}
		}
	})
}

// Each log is shorter than the one that it writes over, and replaces its entries.
// No old record may come back after a power cut, nor a new one be missing.
func TestAReusedLogSurvivesACrash(t *testing.T) {
	const rounds = 8
	memory := vfs.NewCrashableMem()
	var reused atomic.Int32
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpReuseForWrite {
			reused.Add(1)
		}
		return nil
	}))
	s, _ := mustOpen(t, config(fs, "a"))
	defer s.Close()
	for term := uint64(1); term <= rounds; term++ {
		last, data := 2*(rounds-term)+1, bytes.Repeat([]byte{byte(term)}, 10_000)
		for index := uint64(1); index <= last; index++ {
			s.Write([]core.Write{{Entries: []*raftpb.Entry{{Term: &term, Index: &index, Data: data}}}})
		}
		cut := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(term, 0))}
		after, state := mustOpen(t, config(memory.CrashClone(cut), "a"))
		read, _ := after.Entries(1, last+1, 1<<30)
		wrong := slices.ContainsFunc(read, func(e *raftpb.Entry) bool { return !bytes.Equal(e.Data, data) })
		if wrong || len(read) != int(last) || state.Last != (core.Position{Term: term, Index: last}) {
			t.Errorf("in term %d the log has %d of %d entries, to %+v (wrong ones: %v)", term, len(read), last, state.Last, wrong)
		}
		after.Close()
		if err := s.DB().Flush(); err != nil {
			t.Fatal(err)
		}
		s.DB().TestOnlyWaitForCleaning()
	}
	if reused.Load() == 0 {
		t.Error("no log was reused")
	}
}
