package audit_test

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
)

// respelt replaces the first match of a pattern in a file.
func respelt(name, pattern, with string) func(*forgery) {
	return func(g *forgery) {
		data := g.files[name].Data
		at := regexp.MustCompile(pattern).FindIndex(data)
		g.write(name, []byte(string(data[:at[0]])+with+string(data[at[1]:])))
	}
}

func added(name, contents string) func(*forgery) {
	return func(g *forgery) { g.write(name, []byte(contents)) }
}

func witnessed(lines string) func(*forgery) {
	return func(g *forgery) { g.changeCheckpoint(func(signed string) string { return signed + lines }) }
}

// These change how an archive is written, and not what its messages say. Each goes to both verifiers.
func (f *fixture) testOtherSpellings(t *testing.T) {
	for verdict, changes := range map[string]map[string]func(*forgery){
		"ok": {
			"white space and an escape": respelt("poll.json", `"counts":`, "\r\n\"\\u0063ounts\" :"),
			"a witness":                 witnessed("— witness AAAAAAB=\n"),
			"a reset, as a liar says":   respelt("checkpoint.json", `\{`, `{"wasReset": true,`),
			"another network's genesis": respelt("genesis.json", `"draw_window_ms":\s*`, `"draw_window_ms": 1`),
			"no revocations to be had":  added(batchFile(0, "revoked.json.unavailable"), ""),
			"an early release, as version 2.0 exports it": func(g *forgery) {
				release := g.releaseEarly()
				g.resign()
				release.LeftInLine = 0
				g.writeJSON("poll.json", g.job)
			},
		},
		"refused": {
			"a checkpoint of another network": respelt("proof.json", `quorumglass/[0-9a-f]{64}`, "quorumglass/"+strings.Repeat("0", 64)),
		},
		"unreadable": {
			"a ballot that is too large":       added(ballotFile(0), strings.Repeat("x", 8<<20)),
			"other counts under the same name": respelt("poll.json", `"counts":`, `"counts": ["0", "4"], "counts":`),
			"a name as the proto has it":       respelt("poll.json", `"closesMs"`, `"closes_ms"`),
			"a number in quotes":               respelt("poll.json", `"committee":\s*3`, `"committee": "3"`),
			"a number that is nearly whole":    respelt("poll.json", `"committee":\s*3`, `"committee": 3.00000000000000000001`),
			"an empty list":                    respelt("poll.json", `\{`, `{"lost": [],`),
			"half a letter":                    respelt("poll.json", `"a"`, `"\ud800"`),
		},
		"faulty": {
			"an early release with another count": func(g *forgery) {
				release := g.releaseEarly()
				g.resign()
				release.LeftInLine = 1
				g.writeJSON("poll.json", g.job)
			},
			"two checkpoints":            respelt("proof.json", `\{`, `{"checkpoint": "",`),
			"a remark in a proof":        respelt(batchFile(0, "proof.json"), `\{`, `{"remark": "",`),
			"a space in base64":          respelt("proof.json", `"data":\s*"`, `"data": " `),
			"a witness with no base64":   witnessed("— witness !!!!!!!!\n"),
			"a witness with a plus":      witnessed("— a+b AAAAAAAA\n"),
			"a hundred witnesses":        witnessed(strings.Repeat("— witness AAAAAAAA\n", 100)),
			"a folder in a batch":        added(batchFile(0, "more/7.ballot"), "x"),
			"a proof that was not had":   added(batchFile(0, "proof.json.unavailable"), ""),
			"a batch for its revocation": func(g *forgery) { g.write(batchFile(0, "revoked.json"), g.files[batchFile(0, "proof.json")].Data) },
			"no key, and a ballot altered": func(g *forgery) {
				g.remove("key")
				g.flip(ballotFile(0))
			},
		},
	} {
		for name, change := range changes {
			t.Run(name, func(t *testing.T) {
				g := f.forge()
				change(g)
				if got := opinionOf(g.examine(t, audit.Options{})); got.Verdict != verdict {
					t.Errorf("got %+v, want %s", got, verdict)
				}
			})
		}
	}
}

func (f *fixture) testOtherZipFiles(t *testing.T) {
	g := f.forge()
	changeResult(g)
	falseRecord := must(api.ToJSON(g.job, ""))
	for _, test := range []struct {
		prefix, more string
		contents     []byte
		verdict      string
	}{
		{"./", "batches/000009/", nil, "ok"},
		{"", "video.mp4", make([]byte, 97<<20), "ok"},
		{"", "member-99.dealing", make([]byte, 97<<20), "unreadable"},
		{"", "notes.json", make([]byte, 17<<20), "faulty"},
		{"", batchFile(0, "9.ballot"), make([]byte, 8<<20), "unreadable"},
		{"", "./poll.json", falseRecord, "unreadable"},
		{"", "x/../poll.json", falseRecord, "unreadable"},
		{"", `batches\000000\9.ballot`, []byte("x"), "unreadable"},
		{"", "batches", []byte("x"), "unreadable"},
	} {
		var archive bytes.Buffer
		w := zip.NewWriter(&archive)
		for name, file := range g.files {
			must(must(w.Create(test.prefix + name)).Write(file.Data))
		}
		must(must(w.Create(test.more)).Write(test.contents))
		must(0, w.Close())
		name := filepath.Join(t.TempDir(), "poll.zip")
		must(0, os.WriteFile(name, archive.Bytes(), 0o600))
		first := opinionOf(audit.Archive(t.Context(), f.network.Genesis, openZip(archive.Bytes()), audit.Options{}))
		second := askSecondVerifier(t, f.network.GenesisPath, name)
		if strings.HasPrefix(second.Verdict, "no report") {
			second.Verdict = "unreadable"
		}
		if first.Verdict != test.verdict || second.Verdict != test.verdict {
			t.Errorf("with %s, Go says %s, and web/verifier %s", test.more, first.Verdict, second.Verdict)
		}
	}
}
