//go:build linux

package main

import (
	"cmp"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

// lastEntered is the latest edition that a running network goes over to.
const lastEntered = 2

// upgrade moves every node from the older build to this one, in the runbook's order. Some go back once, as the runbook allows until the edition begins.
func (w *world) upgrade(rng *rand.Rand) {
	w.oldUsers.Wait()
	order := slices.Concat(w.gateways, w.operators, w.replicas)
	rng.Shuffle(len(w.replicas), func(i, j int) {
		replicas := order[len(order)-len(w.replicas):]
		replicas[i], replicas[j] = replicas[j], replicas[i]
	})
	for i, n := range order {
		pause, isLast := map[string]int64{"gateway": 2000, "operator": 500, "ledger": 5000 + rng.Int64N(3000)}[n.role], i == len(order)-1
		if !isLast && rng.IntN(3) == 0 {
			for _, upgraded := range []bool{true, false} {
				nap(pause / 2)
				release := n.claim()
				n.install(upgraded, rng)
				release()
			}
			w.count("nodes that went back to the older build")
		}
		nap(pause)
		release := n.claim()
		w.record(func() { w.LastOldNode = now() })
		n.install(true, rng)
		if isLast { // it keeps other faults from the replicas, but not its own
			n.busy.Store(false)
			w.record(func() { w.Upgraded = now() })
			w.crossOver(rng)
		}
		release()
	}
}

// install restarts a node on one build or the other. But half are killed where the runbook would stop them, and killed again as they first start.
func (n *node) install(upgraded bool, rng *rand.Rand) {
	signal := pick(rng, syscall.SIGTERM, syscall.SIGKILL)
	n.kill(signal)
	n.upgraded.Store(upgraded)
	n.start()
	if signal == syscall.SIGKILL {
		nap(rng.Int64N(400))
		n.kill(signal)
		n.start()
	}
	if ready([]*node{n}, 30_000) != nil {
		n.alarm("P40: %s is not ready 30 s after it was given %s: %s %s", n.name, n.program(), n.readyz(), n.lastWords())
	}
}

// crossOver strikes the ledger while it signs for the new edition, at the first sight of that, and once more. An old disk is one that the older build left.
func (w *world) crossOver(rng *rand.Rand) {
	if w.Edition >= lastEntered {
		return
	}
	hit := func(names ...string) {
		s := w.newStrike(pick(rng, names...), now(), &Poll{ID: rng.Int64N(100)}, pick[int64](rng, 1, 300, 1000), rng)
		verb, victims, _ := strings.Cut(s.Name, "-")
		s.land(verb, whom[victims](s), now(), true)
	}
	if !w.awaitEdition(rng.Int64N(1500)) {
		w.count("strikes before the edition")
		hit("kill-leader", "kill-follower", "stop-leader", "kill-ledger")
	}
	if !w.awaitEdition(60_000) {
		w.alarm("P40: the edition has not begun a minute after the last upgrade")
		return
	}
	hit("kill-ledger", "kill-leader", "blackout-ledger", "flap-ledger")
	nap(3000)
	hit("old-leader", "old-follower", "wipe-leader", "wipe-follower")
}

// awaitEdition is true as soon as any replica has left the edition that the network was founded in.
func (w *world) awaitEdition(within int64) bool {
	for i, until := 0, now()+within; now() < until; i++ {
		var status api.GetStatusResponse
		call(w.replicas[i%len(w.replicas)], "GetStatus", 200, &api.GetStatusRequest{}, &status)
		if int(status.Edition) > max(1, w.Edition) {
			return true
		}
		nap(2)
	}
	return false
}

// newOrganiser begins their first poll with the older build, if the run has one, before any node is upgraded.
func (w *world) newOrganiser(rng *rand.Rand) *user {
	u := w.newUser(rng)
	if u.isOld = *from != ""; u.isOld {
		w.oldUsers.Add(1)
	}
	return u
}

// upgradeToo has an organiser wait until the nodes are upgraded, and go on with this build, from the files that the older one left.
func (u *user) upgradeToo() {
	if !u.isOld {
		return
	}
	u.oldUsers.Done()
	for !u.isUpgraded() {
		nap(100)
	}
	u.isOld = false
	u.count("organisers who were upgraded in mid-poll")
}

func (u *user) command(args ...string) *exec.Cmd {
	if u.isOld {
		return u.oldCommand(args...)
	}
	return u.world.command(args...)
}

func (w *world) oldCommand(args ...string) *exec.Cmd {
	cmd := w.command(args...)
	cmd.Path = filepath.Join(*from, "quorumglass")
	return cmd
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
