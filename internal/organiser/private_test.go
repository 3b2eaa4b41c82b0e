//go:build unix

package organiser

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

// The desk's file is private, but SQLite's log beside it is not, and holds the same secrets.
func TestOrganiserSecretsAreInAFileThatOthersCanRead(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "polls")
	if err := os.Mkdir(dir, 0o755); err != nil { // as "mkdir polls; quorumglass console --dir polls"
		t.Fatal(err)
	}
	if info, _ := os.Stat(dir); info.Mode().Perm() != 0o755 {
		bugtest.Lack(t, "the usual umask, 022")
	}
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(1)})
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(dir, "console.sqlite")})
	o.must(err)
	defer o.Close()
	o.must(o.Join(t.Context(), network.GatewayURLs()[0], describe(network.Genesis).ID))
	o.must(o.Outbox.SetMail(outbox.Mail{Server: post.Server{Host: "smtp.example.org", User: "polls", Password: "the-mail-password"}}))
	_, key, err := o.account()
	o.must(err)

	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range files {
		info, _ := os.Stat(path)
		content, _ := os.ReadFile(path)
		for what, secret := range map[string]string{"the account's secret key": base64.StdEncoding.EncodeToString(key.Seed()), "the mail password": "the-mail-password"} {
			if info.Mode().Perm()&0o004 != 0 && bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s has mode %v, and holds %s", info.Name(), info.Mode(), what)
			}
		}
	}
}

// Version 2.0 was killed, and left a log that another user has opened.
func TestAReadableLogIsRetired(t *testing.T) {
	o := &office{T: t}
	old, path := filepath.Join(unpack(t, "2.0"), "console", "console.sqlite"), filepath.Join(t.TempDir(), "what? 100% #1.sqlite")
	for _, suffix := range []string{"", "-wal"} {
		content, err := os.ReadFile(old + suffix)
		o.must(err)
		o.must(errors.Join(os.WriteFile(path+suffix, content, 0o644), os.Chmod(path+suffix, 0o644)))
	}
	spy, err := os.Open(path + "-wal")
	o.must(err)
	defer spy.Close()

	o.Desk, err = Open(Config{Keys: testKeys, Path: path})
	o.must(err)
	defer o.Close()
	if m, _ := o.Outbox.Mail(); m.Host != "127.0.0.1" {
		t.Errorf("what was in the log is lost: %+v", m)
	}
	o.must(o.Outbox.SetMail(outbox.Mail{Server: post.Server{Password: "the-new-password"}}))
	if seen, _ := io.ReadAll(spy); bytes.Contains(seen, []byte("the-new-password")) {
		t.Error("whoever had the old log open can read new secrets")
	}
	for _, file := range []string{path, path + "-wal"} {
		if info, err := os.Stat(file); err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Error("others can still open", file)
		}
	}
}
