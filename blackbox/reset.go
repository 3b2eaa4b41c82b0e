//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// The steps of "Reset the network" and "Bar a replica" in docs/runbook.md.

// tryResetStep runs it again for as long as it says that a refused write has yet to expire.
func (n *node) tryResetStep(args ...string) (says string, code int) {
	args = slices.Concat([]string{"ledger", "reset"}, args, []string{"--config", n.path("conf")})
	for until := now() + longLife; ; nap(1000) {
		if says, code = n.cli(args...); code == 0 || !strings.Contains(says, "once that time has passed") || now() > until {
			return says, code
		}
		n.count("seconds that a reset had to wait")
	}
}

func (n *node) resetStep(args ...string) {
	if says, code := n.tryResetStep(args...); code != 0 {
		n.alarm("P40: reset %s at %s exits with %d: %.300s", args[0], n.name, code, says)
	}
}

// planReset returns the file of a plan to go on from one stopped replica's copy.
func (w *world) planReset(source *node, keepers []*node) (plan string) {
	plan = filepath.Join(w.root, "plan.json")
	os.Remove(plan)
	args := []string{"plan", plan}
	for _, n := range keepers {
		os.Remove(n.path("floor.json"))
		n.resetStep("floor", n.path("floor.json"))
		args = append(args, n.path("floor.json"))
	}
	source.resetStep(args...)
	return plan
}

func (w *world) signCharter(plan string) {
	for i := range w.roster().Signers {
		w.mustCLI("ledger", "reset", "sign", plan, "--genesis", w.genesis, "--key", w.keeperKey(i))
	}
}

func (w *world) applyReset(plan string, keepers []*node, flags ...string) {
	for _, n := range keepers {
		n.resetStep(append([]string{"apply", plan}, flags...)...)
	}
}

func startWithout(barred *node, others []*node) {
	each(others, 8, func(n *node) { n.extra = []string{"--bar", barred.name[len("ledger-"):]}; n.start() })
	ready(others, 15_000)
}

// liftBars restarts one replica at a time.
func liftBars(replicas []*node) {
	for _, n := range replicas {
		n.kill(syscall.SIGTERM)
		n.extra = nil
		n.start()
		ready([]*node{n}, 5000)
	}
	ready(replicas, 15_000)
}
