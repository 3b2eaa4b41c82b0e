package audit_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

var lockedCounts = []uint64{1, 0, 2}

func (s *rowSite) lockedPoll() *rowPoll {
	spec := s.Spec(8 * time.Second)
	spec.LockKey = organising.AskForLock(true)
	p := &rowPoll{Poll: s.Request(spec), site: s}
	for serial, option := range []int{0, 2, 2} {
		must(p.Vote(uint32(serial), voting.Answer{option}))
	}
	p.archive, _ = p.export(s.Client)
	return p
}

// auditEveryWay does so live and from the archive, at both depths.
func (p *rowPoll) auditEveryWay(t *testing.T, options audit.Options, locked bool, counts []uint64) {
	t.Helper()
	s := p.site
	for _, options.Depth = range []audit.Depth{audit.Full, audit.Quick} {
		for from, report := range map[string]*audit.Report{
			"the network": must(audit.Live(s.Context(), s.Client, p.ID, options)),
			"the archive": must(audit.Archive(s.Context(), s.Genesis, openZip(p.archive), options)),
		} {
			established := counts != nil && options.Depth == audit.Full
			if report.Verdict != audit.OK || report.Locked != locked || report.Established != established || !slices.Equal(report.Counts, counts) {
				t.Errorf("at depth %d, %s is locked: %t, is established: %t, and has the counts %v, after %v",
					options.Depth, from, report.Locked, report.Established, report.Counts, report.Checks)
			}
		}
	}
}

func TestALockedResultIsAuditedByItsOrganiserAndThenByAnybody(t *testing.T) {
	t.Parallel()
	withRowSite(t, func(t *testing.T, s *rowSite) {
		p, other := s.lockedPoll(), s.lockedPoll()
		p.auditEveryWay(t, audit.Options{}, true, nil)
		p.auditEveryWay(t, audit.Options{Organiser: s.Treasury}, true, lockedCounts)
		report := must(audit.Archive(s.Context(), s.Genesis, openZip(p.archive), audit.Options{Organiser: s.registrar}))
		if report.Counts != nil || report.Established || len(report.Findings) > 0 {
			t.Errorf("a stranger's key gives the counts %v, and finds %v", report.Counts, report.Findings)
		}

		for _, each := range []*rowPoll{p, other} {
			must(0, organising.New(s.Client).Release(s.Context(), s.Treasury, each.ID))
			each.archive, _ = each.export(s.Client)
		}
		p.auditEveryWay(t, audit.Options{}, false, lockedCounts)

		for _, swapped := range [][]string{{"release"}, {"unlocked.json"}, {"release", "unlocked.json"}} {
			dir := t.TempDir()
			must(0, os.CopyFS(dir, openZip(p.archive)))
			for _, name := range swapped {
				must(0, os.WriteFile(filepath.Join(dir, name), must(fs.ReadFile(openZip(other.archive), name)), 0o600))
			}
			if report := must(audit.Archive(s.Context(), s.Genesis, os.DirFS(dir), audit.Options{})); report.Verdict != audit.Faulty || report.Counts != nil {
				t.Errorf("with another poll's %v, it has the counts %v, after %v", swapped, report.Counts, report.Checks)
			}
		}
	})
}
