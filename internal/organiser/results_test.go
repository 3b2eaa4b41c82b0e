package organiser

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func TestALockedResultIsNotStoredInPlainText(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		report := []byte("The motion was carried.")
		o, locked := officeIn(t, n), draft("3m")
		o.Desk.config.Render = func(*observing.Result) (map[string][]byte, error) { return map[string][]byte{"txt": report}, nil }
		locked.Locked = true
		o.must(o.SaveDraft(o.id, locked))
		o.must(o.launching(t.Context()))
		o.run()
		o.await(isOpen)
		for voter := range uint32(3) {
			o.must(o.vote(o.link(voter)))
		}
		time.Sleep(3 * time.Minute)
		o.await(func(s Status) bool { return s.HasResult })
		o.stop()
		var backup bytes.Buffer
		o.must(o.Backup(&backup, passphrase))
		other, err := Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "other.sqlite")})
		o.must(err)
		defer other.Close()
		_, err = other.Restore(&backup, typing(passphrase))
		o.must(err)
		for _, desk := range []*Desk{o.Desk, other} {
			o.wantSealed(desk, report)
		}
	})
}

func (o *office) wantSealed(desk *Desk, report []byte) {
	o.Helper()
	if got, err := desk.Result(o.id, "txt"); !bytes.Equal(got, report) {
		o.Errorf("the result is %.80q: %v", got, err)
	}
	files, _ := filepath.Glob(filepath.Join(filepath.Dir(desk.config.Path), "*.sqlite*"))
	for _, path := range files {
		if content, err := os.ReadFile(path); err != nil || bytes.Contains(content, report[:20]) {
			o.Errorf("%s shows the result: %v", path, err)
		}
	}
}

// format2 turns a store back into what version 3.1 wrote. It also leaves stale copies of the results in unused space.
const format2 = `
	PRAGMA secure_delete = OFF;
	INSERT INTO files SELECT poll, 'result.' || extension, unseal(content) FROM results;
	CREATE TABLE stale AS SELECT * FROM files, (VALUES (1), (2), (3), (4), (5));
	DROP INDEX members_by_holder; ALTER TABLE members DROP holder; ALTER TABLE members DROP member_no;
	ALTER TABLE members DROP language; ALTER TABLE members DROP postal; ALTER TABLE members DROP other;
	DROP TABLE stale; DROP TABLE results; PRAGMA user_version = 2`

func TestResultsThatVersion3StoredAreSealed(t *testing.T) {
	t.Parallel()
	o := oldOffice{&office{T: t}, unpack(t, "2.1")}
	o.openConsole("console")
	o.id = o.account("console").ID
	report := bytes.Repeat([]byte("The motion was carried. "), 2000)
	o.must(o.db.Files.PutResult(o.id, "txt", report))
	_, err := o.db.TestingOnlyDB().Exec(format2)
	o.must(err)
	o.must(o.Close())
	old := o.read("console/console.sqlite")
	o.must(os.WriteFile(filepath.Join(o.dir, "console", "before-restore-2026-01-01-1.sqlite"), old, 0o600))
	if had := o.filesWith(filepath.Join(o.dir, "console"), report[:20]); len(had) != 2 {
		t.Fatalf("%v have the result to begin with", had)
	}

	o.openConsole("console")
	o.wantConsole()
	o.wantSealed(o.Desk, report)
	_, err = o.Restore(bytes.NewReader(old), nil)
	o.must(err)
	o.wantSealed(o.Desk, report)
}

func TestCommitsFlushTheDriveOnAMac(t *testing.T) {
	o := oldOffice{&office{T: t}, t.TempDir()}
	o.openConsole("new")
	var isOn bool
	if err := o.db.TestingOnlyDB().QueryRow("PRAGMA fullfsync").Scan(&isOn); !isOn {
		t.Errorf("fullfsync is off: %v", err)
	}
}
