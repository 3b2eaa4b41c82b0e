package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
)

// logAsVersion2 leaves a new folder in the old format, with one command that is yet to be applied.
func logAsVersion2(cfg Config, command string) error {
	cfg, _, _ = cfg.withDefaults()
	s, _, err := store.Open(storeConfig(cfg, store.NewDisk(cfg.FS), false))
	if err != nil {
		return err
	}
	header := []byte{0: 2, 25: 0}
	s.Write([]core.Write{{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: append(header, command...)}}}})
	stampKey := []byte{store.Local, 's'}
	stamp, value, err := s.DB().Get(stampKey)
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return errors.Join(s.DB().Set(stampKey, append([]byte{2}, stamp[1:]...), pebble.Sync), value.Close(), s.Close())
}

func TestACommandThatAnOldVersionOnlyLoggedIsNotMisapplied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.stop(0, 1)
	for i := range c.configs {
		cfg := &c.configs[i]
		cfg.Dir = t.TempDir() + "/data"
		if err := errors.Join(Found(*cfg), logAsVersion2(*cfg, "count")); err != nil {
			t.Fatal(err)
		}
		cfg.RaisesFormat = func(command []byte) bool { return string(command) == "count" }
	}
	for run := range uint64(2) {
		c.start(0)
		c.start(1)
		if number := c.propose(0, verbCount, nil); number < run+2 {
			t.Fatalf("run %d has applied only %d commands", run, number)
		}
		c.stop(0, 1)
	}
}
