package organiser

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// Version 2.0 saved one if it was given the wrong folder.
func TestAnEmptyConsoleIsNoBackup(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	var empty bytes.Buffer
	o.must(o.Backup(&empty))
	_, err = o.Restore(&empty)
	o.refused(err, "not a backup")
}

func TestADamagedConsoleSaysHowToRestoreIt(t *testing.T) {
	t.Parallel()
	o, path := &office{T: t}, filepath.Join(t.TempDir(), "desk.sqlite")
	o.must(os.WriteFile(path, bytes.Repeat([]byte{7}, 5000), 0o600))
	_, err := Open(Config{Path: path})
	o.refused(err, "Then restore a backup")
}
