package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// notesTable flushes a replica's database, and returns a table file that holds notes
// and that nothing but a copy will read.
func (c *cluster) notesTable(i int) string {
	c.t.Helper()
	book := c.processes[i].book
	db := locked(book, &book.db)
	if err := db.Compact(c.t.Context(), []byte{0}, []byte{0xff}, false); err != nil {
		c.t.Fatal(err)
	}
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(noteKey(0), []byte{0xff}))
	if err != nil {
		c.t.Fatal(err)
	}
	for _, tables := range levels {
		for _, table := range tables {
			return filepath.Join(c.configs[i].Dir, "db", table.BackingSSTNum.String()+".sst")
		}
	}
	c.t.Fatal("no table holds the notes")
	return ""
}

func flipMiddleByte(t testing.TB, name string) {
	t.Helper()
	data, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	data[len(data)/2] ^= 1
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// The new replica's copy once ran into the bad block. Its source stopped and blanked
// itself, and the gate then waited for ever beside a sound third copy.
func TestOneFlippedBitAndOneNewDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLog)
	c.write(0, 50, 10_000)
	c.check()
	table := c.notesTable(0)
	c.stop(0, 1, 2)
	flipMiddleByte(t, table)
	for i := range 3 {
		c.start(i)
	}
	c.write(2, 1, 100)
	c.write(0, 1, 100)
	c.stop(0, 1, 2) // so that the logs are level, or the first's is the best
	c.wipe(1)
	for i := range 3 {
		c.start(i)
	}
	c.write(1, 1, 100)
	c.checkOnly(1, 2)
}

// checkOnly is check for some of the replicas.
func (c *cluster) checkOnly(members ...int) {
	all := c.processes
	defer func() { c.processes = all }()
	c.processes = make([]*process, len(all))
	for _, i := range members {
		c.processes[i] = all[i]
	}
	c.check()
}

// Pebble does not mark this as corruption, so it once ended every start.
func TestATruncatedTable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(0, 50, 10_000)
	table := c.notesTable(0)
	c.stop(0)
	if err := os.Truncate(table, 1000); err != nil {
		t.Fatal(err)
	}
	c.start(0)
	c.check()
}

// Only replica 0 has the last notes, since 2 was down and 1 has lost its disk.
// It once gave them up as soon as applying met damage, and the gate then waited for a reset.
func TestDamageThatApplyingMeetsLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stop(2)
	c.write(0, 20, 1000)
	p := c.processes[0]
	p.book.mu.Lock()
	p.book.failure = pebble.ErrCorruption
	p.book.mu.Unlock()
	c.awaitRestart(0)
	c.stop(1)
	c.wipe(1)
	c.start(1)
	c.start(2)

	c.awaitRestart(0)
	c.check()
	if _, err := os.Stat(filepath.Join(c.configs[0].Dir, "db.corrupt")); err != nil {
		t.Errorf("the database was not rebuilt: %v", err)
	}
}

// awaitRestart does what the command line does for a replica that stops for damage.
func (c *cluster) awaitRestart(i int) {
	c.t.Helper()
	p := c.processes[i]
	select {
	case <-p.done:
	case <-time.After(time.Minute):
		c.t.Fatalf("replica %d runs on: %+v", i, p.Status())
	}
	if !errors.Is(p.err, ErrDamaged) {
		c.t.Fatalf("replica %d stopped with %v", i, p.err)
	}
	c.start(i)
}
