//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

// upgrade moves every node from the older build to this one, in the runbook's order. But half are killed where it would stop them,
// and killed again as they first start.
func (w *world) upgrade(rng *rand.Rand) {
	for _, n := range slices.Concat(w.gateways, w.operators, w.replicas) {
		nap(map[string]int64{"gateway": 2000, "operator": 500, "ledger": 5000 + rng.Int64N(3000)}[n.role])
		release := n.claim()
		n.upgraded.Store(true)
		signal := pick(rng, syscall.SIGTERM, syscall.SIGKILL)
		n.kill(signal)
		n.start()
		if signal == syscall.SIGKILL {
			nap(rng.Int64N(400))
			n.kill(signal)
			n.start()
		}
		if ready([]*node{n}, 30_000) != nil {
			w.alarm("P40: %s is not ready 30 s after its upgrade: %s %s", n.name, n.readyz(), n.lastWords())
		}
		release()
	}
	w.record(func() { w.Upgraded = now() })
	var status api.GetStatusResponse
	for until := now() + 60_000; status.Edition == 0 || status.Edition < status.LatestEdition; nap(100) {
		if now() > until {
			w.alarm("P40: the edition is still %d, a minute after the last upgrade", status.Edition)
			return
		}
		w.persist("GetStatus", 1000, &api.GetStatusRequest{}, &status)
	}
}

func (w *world) isUpgraded() (done bool) {
	w.record(func() { done = w.Upgraded != forever })
	return done
}

// claim waits until a node is under no fault, and keeps faults from it.
func (n *node) claim() (release func()) {
	lock := cmp.Or(n.locks[n.role], new(sync.Mutex))
	lock.Lock()
	for n.busy.Swap(true) {
		nap(50)
	}
	return func() { n.busy.Store(false); lock.Unlock() }
}

func (n *node) program() string {
	if *from != "" && !n.upgraded.Load() {
		return filepath.Join(*from, "quorumglass")
	}
	return n.bin
}

// amend changes the settings as the runbook says, and kills its victims while the change is submitted.
func amend(s *strike, n *node) (heal func()) {
	if n.name != s.Nodes[0] {
		nap(200)
		n.kill(syscall.SIGKILL)
		return n.start
	}
	file, capacity := filepath.Join(s.root, fmt.Sprint("change-", s.From, ".json")), fmt.Sprint(1_000_000+s.From%1_000_000)
	step := func(args ...string) string {
		says, code := s.cli(append([]string{"settings"}, args...)...)
		if code != 0 {
			s.alarm("P40: settings %s exits with %d: %.300s", args[0], code, says)
		}
		return says
	}
	step("propose", file, "--capacity", capacity)
	for i := range s.Signers {
		step("sign", file, "--key", filepath.Join(s.root, "founding", fmt.Sprint("replica-", i+1), "keeper.key"))
	}
	var submitting sync.WaitGroup
	submitting.Go(func() { step("submit", file) })
	nap(rand.Int64N(80))
	n.kill(syscall.SIGKILL)
	return func() {
		n.start()
		submitting.Wait()
		step("submit", file) // again
		if !strings.Contains(step("show", "--json"), capacity) {
			s.alarm("P27: a change of the settings was confirmed, and settings show does not have it")
		}
	}
}
