package verifiertest

import (
	"archive/zip"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func needNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in Node")
	}
	bugtest.Tool(t, "node")
	// Reading the scripts makes a change to them run these tests again.
	for _, dir := range []string{".", "../verifier", "../module"} {
		must(0, os.CopyFS(t.TempDir(), os.DirFS(dir)))
	}
	t.Parallel()
}

func TestVectors(t *testing.T) { runNodeTest(t, "vectors.test.js") }

func TestVectorsOfVersion3(t *testing.T) { runNodeTest(t, "vectors-3.test.js") }

func TestGateways(t *testing.T) { runNodeTest(t, "gateways.test.js") }

func TestBugALoneGatewayThatTricklesHoldsTheSecondVerifier(t *testing.T) {
	if bugtest.Open(t, `it took [\d.]+ minutes`) {
		return
	}
	runNodeTest(t, "trickler.js")
}

func runNodeTest(t *testing.T, file string) {
	needNode(t)
	output, err := exec.CommandContext(t.Context(), "node", "--test", file).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

const everyKind = `
title: Every kind, "résumé" and all
description: "Two\nlines"
organiser: The council
contact: council@example.org
shuffle: true
questions:
  - {text: Pick, options: [A, B, C], min: 0, max: 2}
  - {text: Scale, labels: [Poor, Fair, Good], optional: true}
  - {text: Number, kind: number, min: 3, max: 40, optional: true, variance: true}
  - {text: Budget, kind: budget, options: [A, B], max: 10}
  - {text: Quadratic, kind: quadratic, options: [A, B], max: 5}
  - {text: Ties, kind: ranking, options: [A, B, C], ties: true}
  - {text: Ranking, kind: ranking, options: [A, B, C]}
  - {text: Borda, kind: borda, options: [A, B, C], description: Scores only}
`

// The weights take two slots for each counter. West is too small to show, and North is withheld to cover it.
const groups = "name,group,weight\na,North,1\nb,North,700\nc,South,3000000000\nd,South,2\ne,West,5\n"

type vote struct {
	Pass    string  `json:"pass"`
	Answers [][]int `json:"answers"`
}

// A site is a devnet, and a folder to work in.
type site struct {
	*devnet.Network
	t           *testing.T
	binary, dir string
	// window is how long its polls take votes.
	window time.Duration
}

// run runs a program, and returns what it prints and its exit code.
func (s *site) run(program string, args ...string) (string, int) {
	command := exec.CommandContext(s.t.Context(), program, args...)
	command.Dir, command.Stderr = s.dir, s.t.Output()
	command.Env = append(os.Environ(),
		"QUORUMGLASS_GENESIS="+s.GenesisPath, "QUORUMGLASS_KEY="+s.TreasuryPath, "QUORUMGLASS_GATEWAY="+strings.Join(s.GatewayURLs()[:2], ","))
	output, _ := command.Output() // the exit code tells
	return string(output), command.ProcessState.ExitCode()
}

func (s *site) succeed(program string, args ...string) string {
	s.t.Helper()
	output, code := s.run(program, args...)
	if code != 0 {
		s.t.Fatalf("%.60s exited with %d: %s", fmt.Sprint(args), code, output)
	}
	return output
}

// votes returns a vote in a poll with each of these answers.
func (s *site) votes(poll int, answers ...[][]int) (votes []vote) {
	file := must(os.ReadFile(filepath.Join(s.dir, fmt.Sprintf("poll-%d-credentials.csv", poll))))
	rows := must(csv.NewReader(strings.NewReader(string(file))).ReadAll())[1:]
	for i, answer := range answers {
		votes = append(votes, vote{rows[i][3], answer})
	}
	return votes
}

// A report is what the two verifiers' JSON has in common.
type report struct {
	Verdict     string
	Established bool
	Checks      []struct{ Name, Verdict string }
	Findings    []struct{ Fault string }
	Counts      []json.Number
}

// compare has both verifiers audit something, and wants this exit code and the same report of them.
func (s *site) compare(want int, args ...string) {
	s.t.Helper()
	args = append(args, "--json")
	first, firstCode := s.run(s.binary, append([]string{"audit"}, args...)...)
	second, secondCode := s.run("node", append([]string{must(filepath.Abs("../verifier/audit.mjs"))}, args...)...)
	if firstCode != want || secondCode != want {
		s.t.Fatalf("%v: the exit codes are %d and %d, not %d:\n%s\n%s", args, firstCode, secondCode, want, first, second)
	}
	var reports [2]report
	for i, output := range []string{first, second} {
		must(0, json.Unmarshal([]byte(output), &reports[i]))
		reports[i].Counts = append([]json.Number{}, reports[i].Counts...)
	}
	diff := cmp.Diff(reports[0], reports[1])
	if diff != "" {
		s.t.Errorf("%v: Go (-) and JavaScript (+) differ:\n%s", args, diff)
	}
}

// repack writes an archive again, compressed, and without the files whose names end in omit.
func (s *site) repack(from, to, omit string) {
	source := must(zip.OpenReader(filepath.Join(s.dir, from)))
	defer source.Close()
	file := must(os.Create(filepath.Join(s.dir, to)))
	defer file.Close()
	writer := zip.NewWriter(file)
	for _, entry := range source.File {
		if !strings.HasSuffix(entry.Name, omit) {
			must(must(writer.Create(entry.Name)).Write(must(fs.ReadFile(source, entry.Name))))
		}
	}
	must(0, writer.Close())
}

// Every ballot here is made by the page's prover, and one of the three gateways lapses.
func TestRealPolls(t *testing.T) {
	needNode(t)
	for _, profile := range []string{"standard", "toy"} {
		t.Run(profile, func(t *testing.T) {
			t.Parallel()
			s := holdPolls(t, profile)
			for poll := 1; poll <= 4; poll++ {
				s.run(s.binary, "poll", "watch", fmt.Sprint(poll)) // which ends with the poll, and fails if that does
				s.succeed(s.binary, "export", fmt.Sprint(poll), "--output", fmt.Sprint(poll, ".zip"))
				s.compare(0, fmt.Sprint(poll, ".zip"))
			}
			s.succeed(s.binary, "results", "1")
			s.succeed(s.binary, "results", "2")
			s.compare(0, "2", "--quick")
			s.repack("1.zip", "whole.zip", "nothing")
			s.compare(0, "whole.zip")
			s.repack("1.zip", "dropped.zip", "/1-0.ballot")
			s.compare(6, "dropped.zip")
			s.checkThroughALiar()
		})
	}
}

// holdPolls requests two polls that will complete, and two that will fail. A poll's close is fixed
// before its key and its ballots can be made, so a machine that is too slow for one window gets a longer one.
func holdPolls(t *testing.T, profile string) *site {
	for window := 30 * time.Second; window <= 2*time.Minute; window *= 2 {
		s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir(), window: window}
		s.Network = devnettest.Start(t, devnet.Config{Binary: s.binary, Profile: profile, Ledgers: 3, Gateways: 3, Stakes: devnet.EqualStakes(4)})
		if s.voteInTime() {
			s.Gateways[2].Kill()
			s.succeed(s.binary, creation(time.Hour, plain+"--voters 5")...)
			s.succeed(s.binary, "poll", "cancel", "4")
			return s
		}
		t.Logf("this machine did not make the keys and the ballots in %v", window)
		for _, node := range slices.Concat(s.Operators, s.Gateways, s.Ledgers) {
			node.Kill()
		}
	}
	t.Fatal("no window was long enough")
	return nil
}

const plain = "--title Plain --option A --option B "

func creation(window time.Duration, args string) []string {
	return strings.Fields(fmt.Sprintf("poll create --committee 3 --closes %ds %s", int(window.Seconds()), args))
}

// voteInTime makes three polls and votes in them, unless the ballots are made too late to cast. Any step that fails fails the test.
func (s *site) voteInTime() bool {
	must(0, os.WriteFile(filepath.Join(s.dir, "poll.yaml"), []byte(everyKind), 0o600))
	must(0, os.WriteFile(filepath.Join(s.dir, "roll.csv"), []byte(groups), 0o600))
	const timeToCast, tooLate = 10 * time.Second, 75
	castBy := time.Now().Add(s.window - timeToCast)
	for _, args := range []string{"poll.yaml --voters 3", plain + "--roll roll.csv --votes-may-show --group-minimum 2 --fee 1001", plain + "--voters 5"} {
		s.succeed(s.binary, creation(s.window, args)...)
	}
	a, b := [][]int{{0}}, [][]int{{1}}
	votes := slices.Concat(s.votes(1,
		[][]int{{0, 2}, {3}, {35}, {6, 4}, {2, -1}, {2, 2, 1}, {1, 3, 2}, {2, 1, 3}},
		[][]int{{}, {-1}, {-1}, {0, 0}, {0, 0}, {1, -1, -1}, {3, 2, 1}, {3, 1, 2}},
		[][]int{{1}, {1}, {3}, {0, 10}, {1, 1}, {1, 2, 3}, {1, 2, 3}, {1, 2, 3}}),
		s.votes(2, a, b, a, b, b), s.votes(3, a))
	setup := map[string]any{"gateways": s.GatewayURLs(), "genesis": string(s.Genesis.Marshal()), "castByMs": castBy.UnixMilli(), "votes": votes}
	output, code := s.run("node", must(filepath.Abs("vote.js")), string(must(json.Marshal(setup))))
	if code != 0 && code != tooLate {
		s.t.Fatalf("voting exited with %d: %s", code, output)
	}
	return code == 0
}

// A gateway that lies can hold up a quick check that has no other, but cannot make it find a fault.
func (s *site) checkThroughALiar() {
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/GetBlobs") {
			fmt.Fprint(w, `{"blobs": ["AAAA"]}`)
		} else if strings.HasSuffix(r.URL.Path, "/GetSlices") {
			fmt.Fprint(w, `{"slices": ["AAAA", "AAAA"]}`)
		} else {
			http.Redirect(w, r, s.GatewayURLs()[0]+r.URL.Path, http.StatusTemporaryRedirect)
		}
	}))
	defer liar.Close()
	for honest, want := range []int{4, 0, 0} {
		gateways := strings.Join(append([]string{liar.URL}, s.GatewayURLs()[:honest]...), ",")
		output, code := s.run("node", must(filepath.Abs("../verifier/audit.mjs")), "1", "--quick", "--gateway", gateways)
		if code != want {
			s.t.Errorf("with %d honest gateways, the exit code is %d, not %d:\n%s", honest, code, want, output)
		}
	}
}
