package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// Nobody has touched these polls, and no file of their archives is changed.
func TestTheSecondVerifierRefusesHonestArchives(t *testing.T) {
	t.Parallel()
	compare := func(t *testing.T, s *site, archive string) {
		files := os.DirFS(archive)
		if strings.HasSuffix(archive, ".zip") {
			files = openZip(must(os.ReadFile(archive)))
		}
		first := must(audit.Archive(t.Context(), s.Genesis, files, audit.Options{}))
		if second := askSecondVerifier(t, s.GenesisPath, archive); first.Verdict != audit.OK || second.Verdict != "ok" {
			open := slices.DeleteFunc(second.Checks, func(c audit.Check) bool { return c.Verdict == audit.OK })
			t.Errorf("Go says %s, and web/verifier %s: %v", first.Verdict, second.Verdict, open)
		}
	}
	t.Run("with a stray file, as a file manager leaves", func(t *testing.T) {
		s := startSite(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
		id, _ := s.vote(s.smallPoll(), 0, 0)
		s.close(id)
		s.await(id, api.Stage_STAGE_COMPLETE)
		unpacked := t.TempDir()
		must(0, os.CopyFS(unpacked, openZip(must(os.ReadFile(s.export(s.honest, id))))))
		must(0, os.WriteFile(filepath.Join(unpacked, "bundles", ".DS_Store"), []byte("icons"), 0o600))
		compare(t, s, unpacked)
	})
	t.Run("of version 2, with a stray file", func(t *testing.T) {
		f, unpacked := newFixture(t, "plain"), t.TempDir()
		must(0, os.CopyFS(unpacked, openZip(f.archive)))
		must(0, os.WriteFile(filepath.Join(unpacked, "batches", ".DS_Store"), []byte("icons"), 0o600))
		compare(t, &site{Network: f.network}, unpacked)
	})
	t.Run("of a poll that was asked of a network with no operator", func(t *testing.T) {
		archive, network := loneArchive(t, "no-operator.zip")
		compare(t, &site{Network: network}, archive)
	})
}

// archives.md lists what an audit checks, and says that the two verifiers refuse the same archives.
// Each of these is signed into the log by the replicas.
func TestTheAuditLeavesOutChecksThatTheDocumentsList(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "plain")
	genesis := f.network.GenesisPath
	check := func(name string, forge func(*forgery)) {
		t.Run(name, func(t *testing.T) {
			g := f.forge()
			forge(g)
			g.writeJSON("poll.json", g.job)
			unpacked := t.TempDir()
			must(0, os.CopyFS(unpacked, g.files))
			first := must(audit.Archive(t.Context(), f.network.Genesis, g.files, audit.Options{}))
			if second := askSecondVerifier(t, genesis, unpacked); first.Verdict != audit.Faulty || second.Verdict != "faulty" {
				t.Errorf("Go says %s, with counts %v and %d left in line; web/verifier says %s %v",
					first.Verdict, first.Counts, first.ShutOut.LeftInLine, second.Verdict, second.Findings)
			}
		})
	}
	check("a failed poll with counts", func(g *forgery) {
		g.declareOutage(0)
		g.job.Final.Counts = []uint64{0, 1000}
		g.resign()
	})
	check("a failure of no known kind, before any deadline", func(g *forgery) {
		at := g.job.Final.TimeMs
		g.declareOutage(0)
		g.job.Final.Failure, g.job.Final.TimeMs = 99, at
		g.resign()
	})
	check("a gateway's note that it never signed", func(g *forgery) {
		g.lapse(1500, 0, 1)
		g.resign()
		note := &api.Event{Kind: &api.Event_LeftInLine{LeftInLine: &api.LeftInLine{Ballots: 500}}}
		g.writeJSON("notes.json", g.sign([]*api.Event{note}))
	})
	check("a certificate signed by a member who does not exist", func(g *forgery) {
		g.batches[1].Certificate.Signatures[0].Member = 4
		g.resign()
	})

	// The quick audit "leaves out key and ballots", and rules checks that "the right groups are withheld".
	t.Run("a lone voter's group is decrypted, in a quick audit", func(t *testing.T) {
		g := newFixture(t, "even-groups").forge()
		for _, turnout := range []*api.Turnout{g.job.Closed.Turnout, g.job.Final.Turnout} {
			turnout.Groups, turnout.GroupWeights = []uint32{3, 1}, []uint64{3, 1}
		}
		g.resign()
		if report := g.audit(t, audit.Quick); report.Verdict != audit.Faulty {
			t.Errorf("groups of %v ballots, a minimum of 2, and %v withheld: the quick audit is %s",
				g.job.Closed.Turnout.Groups, g.job.Closed.Withheld, report.Verdict)
		}
	})
}
