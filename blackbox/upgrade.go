//go:build linux

package main

import (
	"cmp"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

const (
	upgradeRound = 1        // a network of version 2 is killed about this round's close, and no fault comes before
	lateBy       = 20_000   // one replica and two operators are upgraded so much later than the rest
	membersPort  = ":27403" // of a gateway of version 2
)

// upgrade follows "From version 2" in docs/upgrading.md, but at the worst time, and kills where that would stop.
// One operator stays off for a while. Another goes on with version 2, and so does a replica if one can be spared.
func (w *world) upgrade(rng *rand.Rand) {
	w.oldUsers.Wait()
	sleepUntil(w.Began + closeOf(upgradeRound) + pick[int64](rng, -2000, -100, 50, 300, 500))
	w.locks["ledger"].Lock()
	defer w.locks["ledger"].Unlock()
	s := w.newStrike("the upgrade", now(), nil, 0, rng)
	w.requesting.Lock()
	each(w.all, len(w.all), func(n *node) { n.busy.Store(true); n.kill(syscall.SIGKILL) })
	w.record(func() { w.Upgraded, s.From, s.To, s.Landed = now(), now(), now()+lateBy, true })
	w.requesting.Unlock()

	off, late := w.operators[0], map[*node]bool{w.operators[0]: true, w.operators[1]: true}
	if len(w.replicas()) > w.Signers {
		late[pick(rng, w.replicas()...)] = true
	}
	for _, n := range w.all {
		n.upgraded.Store(!late[n])
		n.mayExit.Store(late[n] && n.role == "ledger")
		n.busy.Store(late[n])
		if n != off {
			n.start()
		}
	}
	endDoubt := s.doubt(w.operators[1])
	defer endDoubt()
	w.awaitEdition("P45", 3)
	var group sync.WaitGroup
	for n := range late {
		group.Go(func() { s.upgradeLate(n) })
	}
	group.Wait()
}

func (s *strike) upgradeLate(n *node) {
	defer n.busy.Store(false)
	endDoubt := s.doubt(n)
	nap(lateBy)
	n.kill(syscall.SIGTERM)
	n.mayExit.Store(false)
	n.upgraded.Store(true)
	n.start()
	endDoubt()
	if ready([]*node{n}, 30_000) != nil {
		n.alarm("P45: %s is not ready 30 s after its late upgrade: %s %s", n.name, n.readyz(), n.lastWords())
	}
}

func (w *world) awaitEdition(promise string, number uint32) {
	for until := now() + 30_000; now() < until; nap(20) {
		var status api.GetStatusResponse
		if call(anyOf(w.replicas()...), "GetStatus", 200, &api.GetStatusRequest{}, &status); status.Edition >= number {
			return
		}
	}
	w.alarm("%s: edition %d has not begun 30 s after the upgrade", promise, number)
}

// awaitHandIn waits until the boxes have the ballots that version 2 left with its operators: docs/old-ballots.md.
func (w *world) awaitHandIn() {
	if *from == "" {
		return
	}
	until := now() + levelWithin
	for _, n := range w.shard(0) {
		status, reason := n.boxStatus()
		for ; (reason != "" || status.OldMissing > 0) && now() < until; nap(200) {
			status, reason = n.boxStatus()
		}
		if reason != "" || status.OldMissing > 0 {
			w.alarm("P46: the box of %s lacks %d old batches 30 s after the last fault %s", n.name, status.OldMissing, reason)
		}
	}
}

// voteBeforeUpgrade has a poll's first voters use the command of version 2, and returns how many did.
func (w *world) voteBeforeUpgrade(p *plan, leads []int64, group *sync.WaitGroup) int {
	var r api.GetJobResponse
	w.persist("GetJob", 3000, &api.GetJobRequest{Id: uint64(p.ID)}, &r)
	b := w.newBooth(r.Job)
	for serial, lead := range leads {
		if w.awaitUpgrade(p.Close - lead) {
			return serial
		}
		c, answers := p.choose(p.voter(serial))
		pass, _ := b.pass(p.registrar, c)
		killAfter := p.rng.Int64N(100)
		group.Go(func() { b.voteByCommand(c, pass, answers, killAfter) })
	}
	return len(leads)
}

func (w *world) awaitUpgrade(until int64) bool {
	for !w.isUpgraded() && now() < until {
		nap(min(20, until-now()))
	}
	return w.isUpgraded()
}

// presentCommand is of the version that the network runs.
func (w *world) presentCommand(args ...string) *exec.Cmd {
	if w.isUpgraded() {
		return w.command(args...)
	}
	return w.oldCommand(args...)
}

// runPresent runs that. The upgrade cuts a command of version 2 short, with its outcome not known.
func (w *world) runPresent(args ...string) (says string, code int) {
	if w.isUpgraded() {
		return w.cli(args...)
	}
	var text strings.Builder
	cmd := w.oldCommand(args...)
	cmd.Stdout, cmd.Stderr = &text, &text
	must(0, cmd.Start())
	go func() { w.awaitUpgrade(forever); cmd.Process.Kill() }()
	if cmd.Wait(); !cmd.ProcessState.Exited() {
		w.count("commands of version 2 that version 3 finished")
		return "", notKnownYet
	}
	return text.String(), cmd.ProcessState.ExitCode()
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
	u.awaitUpgrade(forever)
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

func (n *node) isOld() bool { return *from != "" && !n.upgraded.Load() }

func (n *node) isLeftBehind() bool { return n.isOld() && n.isUpgraded() }

func (n *node) program() string {
	if older := cmp.Or(*from, *rolling); older != "" && !n.upgraded.Load() {
		return filepath.Join(older, "quorumglass")
	}
	return n.bin
}
