package organiser

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// Version 2.0 saved one if it was given the wrong folder.
func TestAnEmptyConsoleIsNoBackup(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	var empty bytes.Buffer
	o.must(o.Backup(&empty, passphrase))
	_, err = o.Restore(&empty, typing(passphrase))
	o.refused(err, "not a backup")
}

func TestADamagedConsoleSaysHowToRestoreIt(t *testing.T) {
	t.Parallel()
	o, path := &office{T: t}, filepath.Join(t.TempDir(), "desk.sqlite")
	o.must(os.WriteFile(path, bytes.Repeat([]byte{7}, 5000), 0o600))
	_, err := Open(Config{Keys: testKeys, Path: path})
	o.refused(err, "Then restore a backup")
}

func TestABackupOpensOnlyWholeAndWithItsPassphrase(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	o.openConsole("console")
	var backup bytes.Buffer
	o.refused(o.Backup(&backup, ""), "needs a passphrase")
	o.must(o.Backup(&backup, passphrase))
	for _, text := range append(o.secrets(), []byte("ann@example.org")) {
		if bytes.Contains(backup.Bytes(), text) {
			t.Errorf("the backup shows %q", text)
		}
	}

	o.openConsole("elsewhere")
	restore := func(file []byte, typed string) error {
		_, err := o.Restore(bytes.NewReader(file), typing(typed))
		return err
	}
	o.refused(restore(backup.Bytes(), "wrong"), "not this backup's passphrase")
	o.refused(restore(backup.Bytes()[:backup.Len()-1], passphrase), "damaged")
	o.refused(restore(o.read("console/console.sqlite"), passphrase), "only the console that made it")
	o.must(restore(backup.Bytes(), passphrase))
	o.must(o.Close())
	o.openConsole("elsewhere")
	o.wantConsole()
}

func TestAConsoleWithNoKeyStoreNeedsItsPassphrase(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	open := func(typed string, cancelled error) (err error) {
		keeper := vault.Keeper{Store: noKeyStore{}, Passphrase: func(bool) (string, error) { return typed, cancelled }}
		o.Desk, err = Open(Config{Path: filepath.Join(o.dir, "console", "console.sqlite"), Keys: keeper.Key})
		return err
	}
	o.refused(open("", Problem("Nobody answered.")), "Nobody answered")
	o.must(open(passphrase, nil))
	o.must(o.Close())
	o.refused(open("wrong", nil), "not the passphrase")
	o.must(open(passphrase, nil))
	defer o.Close()
	o.wantConsole()
}

type noKeyStore struct{}

func (noKeyStore) Set(string, string) error   { return errors.ErrUnsupported }
func (noKeyStore) Get(string) (string, error) { return "", errors.ErrUnsupported }

func TestAConsoleWhoseKeyIsElsewhereSaysSo(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	o.openConsole("console")
	o.must(o.Close())
	_, err := Open(Config{Path: o.db.Path(), Keys: vault.Keeper{Store: noKeyStore{}}.Key})
	o.refused(err, "On another computer, restore a backup")
	o.openConsole("console")
	o.wantConsole()
}

func TestADeletedRollIsGoneFromTheDiskWhileTheStoreIsOpen(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.must(o.Replace(t.Context(), o.id, 5, "right@example.org"))
	o.must(o.Cancel(t.Context(), o.id))
	o.await(func(s Status) bool { return s.Stage == Failed })
	o.stop()
	dir, domain := filepath.Dir(o.db.Path()), []byte("@example.org")
	if len(o.filesWith(dir, domain)) == 0 {
		t.Fatal("the roll is in no file to begin with")
	}
	o.must(o.Delete(o.id))
	if left := o.filesWith(dir, domain); len(left) > 0 {
		t.Errorf("%v still have addresses", left)
	}
}

func TestABackupCannotAskForMoreWorkThanAConsoleGives(t *testing.T) {
	t.Parallel()
	o, backup := emptyConsole(t)
	_, err := o.Restore(bytes.NewReader(bytes.Replace(backup, []byte(" 4\n"), []byte(" 19\n"), 1)), typing(passphrase))
	if !strings.Contains(Explain(err), "is not a backup of a Quorumglass console") {
		t.Errorf("got %v", err)
	}
}

func emptyConsole(t testing.TB) (d *Desk, backup []byte) {
	d, err := Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	var file bytes.Buffer
	if err := d.Backup(&file, passphrase); err != nil {
		t.Fatal(err)
	}
	return d, file.Bytes()
}

// FuzzBackup begins with a backup of version 2 too, which has no encryption to stop a changed byte.
func FuzzBackup(f *testing.F) {
	d, encrypted := emptyConsole(f)
	plain, err := os.ReadFile(filepath.Join(unpack(f, "2.1"), "backup.sqlite"))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encrypted)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, file []byte) {
		before, _ := d.db.Polls.All()
		_, refusal := d.Restore(bytes.NewReader(file), typing(passphrase))
		after, err := d.db.Polls.All()
		if err != nil || (refusal != nil && len(after) != len(before)) {
			t.Fatalf("after a restore that gave %v, %d polls have become %d: %v", refusal, len(before), len(after), err)
		}
		saved, _ := filepath.Glob(filepath.Join(filepath.Dir(d.db.Path()), "before-restore-*"))
		for _, path := range saved {
			os.Remove(path)
		}
	})
}
