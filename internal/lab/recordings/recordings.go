// Package recordings holds whole networks as earlier versions left them on disk, for
// the tests that today's build opens them. testdata/record.sh makes them.
//
// Each has four replicas of which three must sign, two gateways, three operators, and these polls:
//
//	complete    with groups and weights
//	too few     failed at its seal
//	no key      failed for lack of a dealing
//	cancelled   by the treasury
//	drawing     requested in the network's last milliseconds
//	keygen      has two dealings of three
//	voting      with groups, weights, revocations and an enlargement, and no anchor
//	anchored    voting; its epoch has ended, so all have anchored
//	closing     voting, and so near its close that two have anchored
//	busy        voting; if the network was killed, ballots were on their way
//	unsealed    closed, and held by its gateways
//	decrypting  has two shares of three
//	publishing  has its shares
//
// Those that were killed have a signed snapshot, which holds open polls. The others have none.
// The profile is the toy one, and the keys guard nothing.
package recordings

import (
	"archive/tar"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

const suffix = ".tar.zst"

//go:embed testdata/*.tar.zst
var packed embed.FS

// Wide names a recording of another shape, for handing pieces in. It has seven operators, and any three of a batch's six
// signers can rebuild it. Its polls are "ended"; "grouped", which is voting; and "long", which is too, and has 66 batches.
const Wide = "2.1-wide"

// Boxed names the recording of version 3.0, whose retention is ten minutes. Of the polls above it has "complete", "too few", "keygen",
// "voting", "unsealed", "decrypting" and "publishing". It also has "locked", which awaits its release, and "troubled", whose seal warns.
const Boxed = "3.0-edition3-killed"

// WithHome names the recording of version 3.1, whose retention is an hour. It has the polls of [Boxed], and "drawing". Its keepers began a
// second era after "earlier era" had ended, and while "across eras" was open. Beside it is [Manifest.Home], which owns these:
//
//	changes           voting, with groups, weights, a changed vote, a replaced link, and a ballot that was saved and not sent
//	motion            complete, on a standing roll that has since had a link replaced and a member removed
//	open motion       voting, on that roll
//	console complete  with its archive
//	console locked    likewise, and it awaits its release
//	console voting    with a replaced link and a late voter
//	console motion    voting, on the console's standing roll, which has a replaced link
const WithHome = "3.1-edition4-killed"

// WithElections names the recording of version 4.0. It has all that [WithHome] has. Its command line also owns these, each on a roll of its own
// with member numbers, weights and two regions. Their contests are "President" and "Seat for the North".
//
//	open election   m0 has voted in both, and m1 only for the president; m2's link was replaced; m5 holds m3's proxy
//	paper election  ended, with a signed return and its archives: online Ada has 4 and Bram 1, and on paper Bram has 7
//
// Its console has a team, two like elections, and "console meeting", at which m0 and m1 are checked in, and m1 holds m2's proxy.
const WithElections = "4.0-edition5-killed"

// Ranked names version 3.1's recording at the standard profile. Its polls are "complete" and "voting", and are both wide.
const Ranked = "3.1-wide"

// Names lists the recordings of version 2, but for [Wide]. Each is named for its version, its edition, and how it ended.
func Names() (names []string) {
	entries, _ := packed.ReadDir("testdata")
	for _, entry := range entries {
		if name := strings.TrimSuffix(entry.Name(), suffix); strings.HasPrefix(name, "2.") && name != Wide {
			names = append(names, name)
		}
	}
	return names
}

// A Recording is a test's own copy of one, laid out as by package devnet.
type Recording struct {
	Dir string
	Manifest
}

// Unpack copies a recording into a folder that lasts as long as the test.
func Unpack(t testing.TB, name string) *Recording {
	t.Helper()
	r := &Recording{Dir: t.TempDir()}
	if err := unpack(name, r.Dir); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(r.Read(t, ManifestFile), &r.Manifest); err != nil {
		t.Fatal(err)
	}
	return r
}

// Read returns a file that the manifest names.
func (r *Recording) Read(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(r.Dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Config resumes the network a second after it stopped. By the real clock its polls closed long ago.
func (r *Recording) Config() bubble.Config {
	return bubble.Config{Dir: r.Dir, Time: r.Stopped.Add(time.Second)}
}

func unpack(name, dir string) error {
	file, err := packed.Open("testdata/" + name + suffix)
	if err != nil {
		return err
	}
	defer file.Close()
	plain, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer plain.Close()
	for archive := tar.NewReader(plain); err == nil; {
		err = unpackNext(archive, dir)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func unpackNext(archive *tar.Reader, dir string) error {
	header, err := archive.Next()
	if err != nil {
		return err
	}
	path, mode := filepath.Join(dir, header.Name), header.FileInfo().Mode()
	if mode.IsDir() {
		return os.MkdirAll(path, mode.Perm())
	}
	data, err := io.ReadAll(archive)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, data, mode.Perm()); err != nil {
		return err
	}
	return os.Chtimes(path, header.ModTime, header.ModTime) // operators go by their files' ages
}
