package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestRunbookHandover replaces a keeper in the runbook's words, while polls are requested, voted on and closed.
func TestRunbookHandover(t *testing.T) {
	if testing.Short() {
		t.Skip("this follows the runbook on real processes, in real time")
	}
	t.Parallel()
	s := newSite(t, 6)
	p := s.newPublic()
	straddling, err := p.open(openForOutage)
	check(t, err)
	check(t, p.vote(straddling, 0, voters/2))
	stopLoad := p.load()
	leaver := s.handOver()
	check(t, p.vote(straddling, voters/2, voters))
	p.start()
	stopLoad()

	s.doctor()
	for _, m := range append(slices.Clone(s.ledgers), leaver) {
		find(`(is level)`, m.shell(m.root, "quorumglass handover finish", "", m.places()...))
	}
	if leaver.stop(); len(leaver.secrets()) > 0 {
		t.Error("the leaver still has a secret")
	}
	check(t, p.tally(straddling))
	p.audit(p.tallied...)
	for _, m := range s.ledgers {
		m.stop()
	}
	s.checkSecretsStayedHome()
	s.checkLogs()
}

// places moves the paths in a command to this machine's.
func (m *machine) places() []string {
	return []string{"/etc/quorumglass/genesis.json", filepath.Join(m.dir, "founding/genesis.json"), "/var/lib/quorumglass-ledger", m.root}
}

func (s *site) handOver() (leaver *machine) {
	const seat = 2 // as in the runbook, which counts from 1
	leaver, s.ledgers[seat] = s.ledgers[seat], s.prepare("ledger")
	public := []string{"genesis.json", filepath.Join(s.dir, "founding/genesis.json"), "https://vote.example.org", s.gateways[0].url(), "l8.example.org", s.ledgers[seat].host}
	s.shell(s.dir, "quorumglass handover plan", "", public...)
	s.send(filepath.Join(s.dir, "handover/plan.json"))

	keeper := s.run("key", "new", "newcomer.key")
	s.holdCeremony(`Era (\w+)`, func(m *machine, number int) string {
		more := ""
		if number == seat+1 {
			more = strings.Replace(find("adds `(--keeper KEEPER_KEY)`", read("../docs/runbook.md")), "KEEPER_KEY", keeper, 1)
		}
		return m.shell(m.root, "quorumglass handover join", more, append(m.places(), "--number 5", fmt.Sprint("--number ", number))...)
	})
	s.ledgers[seat].start()

	for _, i := range []int{0, 1, 3, 4, 6} {
		m := s.ledgers[i]
		s.shell(m.path("handover"), "quorumglass handover sign", "", append(public, "keeper.key", filepath.Join(m.dir, fmt.Sprintf("keeper-%d.key", i+1)))...)
		must(0, os.Rename(m.path("handover/charter.json"), filepath.Join(s.dir, fmt.Sprintf("charter-%d.json", i+1))))
	}
	for range 2 { // it may be repeated; and it must not wait for a lull, since polls are to close during the pause
		find(`(The era has begun)`, s.shell(s.dir, "quorumglass handover submit", "--now --timeout 5m", public...))
	}
	return leaver
}
