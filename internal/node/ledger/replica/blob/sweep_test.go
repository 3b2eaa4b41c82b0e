package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADateThatIsPutOffOutlastsASweepAndAPowerCut(t *testing.T) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(disk vfs.FS) *files {
		db, err := pebble.Open("", &pebble.Options{FS: disk})
		check(err)
		t.Cleanup(func() { db.Close() })
		return &files{db: db, check: check}
	}
	disk, hash, swept := vfs.NewCrashableMem(), Hash{1}, location{segment: 1, size: 1, namedByMs: 1000}
	c := &copying{Store: &Store{files: open(disk)}}
	check(c.files.db.Set(indexKey(hash), swept.encode(), pebble.Sync))
	c.prolong(listed{hash: hash, namedByMs: 2000})
	c.files.forget(hash, swept)
	c.syncDates()
	if at, _ := open(disk.CrashClone(vfs.CrashCloneCfg{})).lookUp(hash); at.namedByMs != 2000 {
		t.Errorf("the index has %+v", at)
	}
}
