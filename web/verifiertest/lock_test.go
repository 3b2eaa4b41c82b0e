package verifiertest

import (
	"archive/zip"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestALockedPollFromTheCommandLine(t *testing.T) {
	needNode(t)
	s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir()}
	s.Network = devnettest.Start(t, devnet.Config{Binary: s.binary, Profile: "standard", Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(3)})
	says := func(line string, wantCode int, want string) {
		t.Helper()
		if output, code := s.run("sh", "-c", `"$0" `+line+" 2>&1", s.binary); code != wantCode || !strings.Contains(output, want) {
			t.Fatalf("%s exits with %d, and says: %s", line, code, output)
		}
	}
	says("poll create --locked --kind stv --option Ada --option Bo --voters 3 --committee 3 --earliest-close 0s", 0, "Poll 1 is open")
	passes := must(csv.NewReader(strings.NewReader(string(must(os.ReadFile(filepath.Join(s.dir, "poll-1-credentials.csv")))))).ReadAll())
	for _, row := range passes[1:] {
		s.succeed(s.binary, "vote", row[slices.Index(passes[0], "credential")], "Bo,Ada")
	}
	says("poll show 1", 0, "locked")
	says("poll release 1 --json", 3, "TooEarly")
	s.succeed(s.binary, "poll", "close", "1")
	says("results 1 --wait", 0, "3 of 3 voted")
	says("results 1 --json", 0, `"locked":true`)
	says("results 1 --without-proofs", 0, "read without their proofs, on request")
	says("audit 1 --quick --unlock", 0, "Bo")
	s.succeed(s.binary, "key", "new", "other.key")
	says("results 1 --key other.key --json", 3, "Locked")
	says("poll release 1 --key other.key --json", 3, "NotAllowed")
	s.compare(0, "1", "--quick")

	for range 2 {
		says("poll release 1", 0, "is released")
	}
	says("results 1 --key other.key", 0, "3 of 3 voted")
	says("audit poll-1-locked.zip", 0, "result is locked")
	says("audit poll-1-locked.zip --unlock", 0, "Bo")
	s.compare(0, "poll-1-locked.zip")
	says("audit 1", 0, "is established")
	s.succeed(s.binary, "audit", "log")
	s.compare(0, "1", "--quick")
	s.succeed(s.binary, "export", "1")
	s.compare(0, "poll-1.zip")

	archive := must(zip.OpenReader(filepath.Join(s.dir, "poll-1.zip")))
	defer archive.Close()
	must(0, os.CopyFS(filepath.Join(s.dir, "altered"), archive))
	must(0, os.WriteFile(filepath.Join(s.dir, "altered", "release"), []byte("another"), 0o600))
	s.compare(6, "altered")
	const withoutADealing = `rm "$(ls *.dealing | head -1)" && echo >>`
	edit := func(file, change string) string {
		return fmt.Sprintf(`node -e 'it = JSON.parse(fs.readFileSync("%s")); %s; fs.writeFileSync("%[1]s", JSON.stringify(it))'`, file, change)
	}
	for spoil, verdict := range map[string]int{
		edit("unlocked.json", "it.leaves.push(it.leaves[0])"):                         6,
		edit("checkpoint.json", `it.sinceRoot = Buffer.alloc(32).toString("base64")`): 0,
		withoutADealing + "total":                           6,
		withoutADealing + "release":                         6,
		withoutADealing + `"$(ls *.share-proof | head -1)"`: 6,
	} {
		spoilt := t.TempDir()
		must(0, os.CopyFS(spoilt, archive))
		s.succeed("sh", "-c", `cd "$0" && `+spoil, spoilt)
		s.compare(verdict, spoilt)
	}
	says("poll release 1 --output altered", 2, "cannot be read from it")
}
