package organiser

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func (o *office) folder() string { return filepath.Dir(o.config.Path) }

// moveTo shuts the desk, has prepare do what it likes with the old folder and a new one, and opens that.
func (o *office) moveTo(prepare func(from, to string) error) {
	config, to := o.config, filepath.Join(o.TempDir(), "console")
	config.Path = filepath.Join(to, filepath.Base(config.Path))
	o.must(o.Close())
	o.must(prepare(o.folder(), to))
	var err error
	o.Desk, err = Open(config)
	o.must(err)
}

func (o *office) backedUp() []byte {
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	return backup.Bytes()
}

func (o *office) restoreFrom(backup []byte) {
	_, err := o.Restore(bytes.NewReader(backup), typing(passphrase))
	o.must(err)
}

func TestNoBackupOrRestoreLosesTheOnlyArchive(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, early *bytes.Buffer) {
		o.stop()
		want := o.contentsOf(o.poll().Archive.Path)
		restoreOver := func(damaged []byte) {
			backup := o.backedUp()
			o.must(os.WriteFile(o.poll().Archive.Path, damaged, 0o600))
			o.restoreFrom(backup)
		}
		for _, c := range []struct {
			name string
			do   func()
		}{
			{"a renamed folder", func() { o.moveTo(os.Rename) }},
			{"a restore beside the old folder", func() {
				backup, old := o.backedUp(), o.folder()
				o.moveTo(func(_, _ string) error { return nil })
				o.restoreFrom(backup)
				o.must(os.RemoveAll(old))
			}},
			{"a store that was copied alone", func() {
				old := o.folder()
				o.moveTo(func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) })
				o.must(os.RemoveAll(o.archives.Dir()))
				o.keep(o.Context(), o.poll())
				o.must(os.RemoveAll(old))
			}},
			{"a file that was cut short", func() { restoreOver(want[:1000]) }},
			{"a hole in the file", func() {
				changed := bytes.Clone(want)
				clear(changed[len(changed)/2:][:1000])
				restoreOver(changed)
			}},
			{"a link that dangles", func() { o.must(os.Symlink("unplugged", filepath.Join(o.archives.Dir(), "old.zip"))) }},
			{"a backup from before the close", func() { o.restoreFrom(early.Bytes()) }},
		} {
			c.do()
			backup := o.backedUp()
			o.moveTo(func(from, _ string) error { return os.RemoveAll(from) })
			o.restoreFrom(backup)
			o.run()
			got := o.await(func(s Status) bool { return s.Archive.Audit != "" || s.Archive.Trouble != "" }).Archive
			o.stop()
			if has, _ := os.ReadFile(got.Path); got.Audit != audit.OK || !bytes.Equal(has, want) {
				o.Fatalf("after %s, the archive has %d of %d bytes: %+v", c.name, len(has), len(want), got)
			}
		}
	})
}

// hollow is an archive as a later era gives it after the retention.
func (o *office) hollow(archive []byte) []byte {
	archive = o.without(archive, ".dealing")
	from, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	o.must(err)
	var data bytes.Buffer
	to := zip.NewWriter(&data)
	for _, part := range from.File {
		o.must(to.Copy(part))
	}
	_, err = to.Create("eras.json")
	o.must(errors.Join(err, to.Close()))
	return data.Bytes()
}

func TestAWholeArchiveBeatsAHollowOne(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.must(o.Release(o.Context(), o.id))
		path := o.await(func(s Status) bool { return s.Archive.Released && !s.Resaving && s.Archive.Audit == audit.OK }).Archive.Path
		o.stop()
		whole, backup := o.contentsOf(path), o.backedUp()
		startWith := func(file []byte) Archive {
			o.must(os.WriteFile(path, file, 0o600))
			o.reopen()
			o.keep(o.Context(), o.poll())
			return o.poll().Archive
		}
		o.gone.Store(nil)
		if got := startWith(nil); got.Path != "" || got.Trouble != archiveLost {
			o.Errorf("with no file it is %+v", got)
		}
		if got := startWith(o.hollow(whole)); got.Missing == 0 || got.Audit == audit.OK {
			o.Errorf("a hollow file is %+v", got)
		}
		if got := startWith(whole); got.Missing > 0 || got.Audit != audit.OK {
			o.Errorf("the file that was put back is %+v", got)
		}
		startWith(o.hollow(whole))
		o.restoreFrom(backup)
		if got := o.poll().Archive; !bytes.Equal(o.contentsOf(got.Path), whole) || !got.Released || got.Stale {
			o.Errorf("after a restore it is %+v", got)
		}
	})
}

func TestAnArchiveThatHasGoneIsNotShownAsPassed(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		o.must(os.Truncate(o.poll().Archive.Path, 1000))
		o.moveTo(os.Rename)
		o.run()
		if got := o.await(func(s Status) bool { return s.Archive.Trouble != "" }).Archive; got.Audit != "" || !strings.Contains(got.Trouble, "Restore a backup") {
			o.Errorf("it is shown as %+v", got)
		}
	})
}

// flipABit damages a part of the poll's archive.
func (o *office) flipABit() {
	path := o.poll().Archive.Path
	data, err := os.ReadFile(path)
	o.must(err)
	parts, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	o.must(err)
	start, err := parts.File[0].DataOffset()
	o.must(err)
	data[start+int64(parts.File[0].CompressedSize64/2)] ^= 1
	o.must(os.WriteFile(path, data, 0o600))
}

func TestAnArchiveWithAFlippedBitIsNotShownAsPassed(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		passed := o.poll().Archive
		o.flipABit()
		for _, digest := range []string{passed.Digest, ""} { // version 3 kept none
			o.must(o.db.Set(o.id, func(p *Poll) { p.Archive.Audit, p.Archive.Finding, p.Archive.Digest = passed.Audit, "", digest }))
			o.moveTo(os.Rename)
			o.run()
			time.Sleep(time.Minute)
			o.stop()
			if got := o.poll().Archive; passed.Audit != audit.OK || got.Audit != audit.Unavailable || got.Finding != archiveDamaged {
				o.Errorf("it is damaged, and is shown as %+v", got)
			}
		}
	})
}

func TestADamagedArchiveIsNotHandedOutAndIsSavedAgain(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.Desk.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
		o.open()
		o.must(o.vote(o.link(0)))
		time.Sleep(time.Until(o.poll().Closes()))
		passes := func(s Status) bool { return s.Archive.Audit == audit.OK }
		o.await(passes)
		o.must(o.CheckArchive(o.id))
		o.flipABit()
		o.refused(o.CheckArchive(o.id), "has changed")
		time.Sleep(deferral)
		file, err := zip.OpenReader(o.await(passes).Archive.Path)
		o.must(err)
		defer file.Close()
		if o.must(o.CheckArchive(o.id)); !isSound(file) {
			t.Error("it is still damaged")
		}
	})
}
