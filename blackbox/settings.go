//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A change is two rival proposals with one number, both signed by enough keepers. Each adds or drops a gateway, and sets the price of a write.
type change struct {
	submitting sync.WaitGroup
	rivals     []*Proposal
}

// contest kills its victims while both proposals are submitted, by commands that are themselves killed halfway.
func contest(s *strike, n *node) (heal func()) {
	s.once.Do(s.beginChange)
	nap(rand.Int64N(120))
	n.kill(syscall.SIGKILL)
	return func() {
		n.start()
		if n.name == s.Nodes[0] {
			go s.endChange()
		}
	}
}

func (s *strike) beginChange() {
	s.locks["settings"].Lock()
	s.change = new(change)
	gateway := []string{"--add-gateway", s.newcomer.listing()}
	if strings.Contains(s.keepersStep("show", "--json"), s.newcomer.key) {
		gateway = []string{"--drop-gateway", s.newcomer.listedURL()}
	}
	for rival := range int64(2) {
		p := &Proposal{Capacity: 2_000_000 + now()%1_000_000*2 + rival, At: now()}
		s.signProposal(s.fileOf(p.Capacity), append(gateway, "--capacity", fmt.Sprint(p.Capacity), "--write-charge", fmt.Sprint(1+s.rng.IntN(3)))...)
		s.change.rivals = append(s.change.rivals, p)
	}
	for _, p := range s.change.rivals {
		keeper := s.newUser(s.rng)
		keeper.lasted["settings submit"] = 200 * time.Millisecond
		s.change.submitting.Go(func() { p.Says, p.Exit = keeper.run("settings submit", s.fileOf(p.Capacity)) })
	}
}

func (s *strike) endChange() {
	defer s.locks["settings"].Unlock()
	s.change.submitting.Wait()
	s.record(func() { s.Proposals = append(s.Proposals, s.change.rivals...) })
	shown := s.keepersStep("show", "--json")
	for _, p := range s.change.rivals {
		if p.Exit == 0 && !strings.Contains(shown, fmt.Sprint(p.Capacity)) && !strings.Contains(shown, "its word alone") {
			s.alarm("P27: a change of the settings was confirmed, and settings show does not have it")
		}
	}
}

func (w *world) fileOf(capacity int64) string {
	return filepath.Join(w.root, fmt.Sprint("change-", capacity, ".json"))
}

func (w *world) keepersStep(args ...string) string {
	says, code := w.asKeeper(append([]string{"settings"}, args...)...)
	if code != 0 {
		w.alarm("P40: settings %s exits with %d: %.300s", args[0], code, says)
	}
	return says
}

func (w *world) signProposal(file string, changes ...string) {
	w.keepersStep(append([]string{"propose", file}, changes...)...)
	for i := range w.roster().Signers {
		w.keepersStep("sign", file, "--key", w.keeperKey(i))
	}
}

func (w *world) keeperKey(i int) string {
	return w.replicas()[i].path("keeper.key")
}

// amend changes the settings as the runbook says, and kills its victims while the change is submitted.
func amend(s *strike, n *node) (heal func()) {
	if n.name != s.Nodes[0] {
		nap(200)
		n.kill(syscall.SIGKILL)
		return n.start
	}
	capacity := 1_000_000 + s.From%1_000_000
	file := s.fileOf(capacity)
	s.signProposal(file, "--capacity", fmt.Sprint(capacity))
	var submitting sync.WaitGroup
	submitting.Go(func() { s.keepersStep("submit", file) })
	nap(rand.Int64N(80))
	n.kill(syscall.SIGKILL)
	return func() {
		n.start()
		submitting.Wait()
		s.keepersStep("submit", file) // again
		if !strings.Contains(s.keepersStep("show", "--json"), fmt.Sprint(capacity)) {
			s.alarm("P27: a change of the settings was confirmed, and settings show does not have it")
		}
	}
}
