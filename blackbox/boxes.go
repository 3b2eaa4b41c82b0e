//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

// levelWithin is how long a box may take to be level, once nothing is struck. Its first 10 s are a fixed wait.
const levelWithin = repairTime

// newShards makes the boxes that run apart, and returns the flags that found a network with them.
func (w *world) newShards() (flags []string) {
	for range *shards {
		var names, addresses []string
		for range w.replicas() {
			n := w.newNode("box", len(w.boxes)+1)
			w.boxes, names, addresses = append(w.boxes, n), append(names, n.name), append(addresses, n.ip+port)
		}
		w.Shards, flags = append(w.Shards, names), append(flags, "--shard", strings.Join(addresses, ","))
	}
	return flags
}

func (w *world) shard(number int) (nodes []*node) {
	for _, name := range w.roster().Shards[number] {
		nodes = append(nodes, w.node(name))
	}
	return nodes
}

// boxFolder is "" for a node that has no box.
func (n *node) boxFolder() string {
	switch {
	case n.role == "box":
		return "data"
	case n.role == "ledger" && len(n.boxes) == 0:
		return "data-box"
	}
	return ""
}

// dataFolders are on one disk, and share its fate.
func (n *node) dataFolders() []string {
	if n.boxFolder() == "data-box" {
		return []string{"data", "data-box"}
	}
	return []string{"data"}
}

func (n *node) loseDisk() {
	n.noteLostBallots()
	for _, folder := range n.dataFolders() {
		must(0, os.RemoveAll(n.path(folder)))
	}
}

// noteLostBallots records that a box may lack ballots from now until it says that it is level. One that runs is given time to find the damage.
// The checker believes that for repairTime at most.
func (n *node) noteLostBallots() {
	if n.boxFolder() == "" {
		return
	}
	span := n.begin(ballotsOf(n.name), "disk")
	go func() {
		for nap(10_000); !n.isLevel() && !n.over.Load(); {
			nap(200)
		}
		n.end(span)
	}()
}

func (n *node) boxStatus() (*api.GetBoxStatusResponse, string) {
	status := new(api.GetBoxStatusResponse)
	return status, call(n, "BoxService/GetBoxStatus", 1000, &api.GetBoxStatusRequest{}, status)
}

func (n *node) isLevel() bool {
	status, _ := n.boxStatus()
	return status.Level
}

func (w *world) awaitLevel(when string) {
	until := now() + levelWithin
	for _, name := range slices.Concat(w.roster().Shards...) {
		n := w.node(name)
		for !n.isLevel() && now() < until {
			nap(200)
		}
		if status, reason := n.boxStatus(); !status.Level {
			w.alarm("P36: the box of %s is not level 30 s %s: %v %s %s", name, when, status, reason, n.lastWords())
		}
	}
}

// auditBoxes audits with every operator wiped and off, and without the first Q − 1 boxes of each shard. Once those have
// been refilled it does so without the last Q − 1, so the repair must really have been made.
func (w *world) auditBoxes(polls []*Poll) {
	restart := w.wipeAll(w.operators)
	defer restart()
	for turn, first := range []int{0, len(w.replicas()) - (w.roster().Signers - 1)} {
		w.awaitLevel(fmt.Sprint("after the faults and ", turn, " more losses"))
		var lost []*node
		for number := range w.Shards {
			lost = append(lost, w.shard(number)[first:][:w.roster().Signers-1]...)
		}
		heal := strikeAll(lost, (*node).loseBox)
		ready(w.servers(), 30_000)
		w.auditAll(slices.DeleteFunc(slices.Clone(polls), func(p *Poll) bool { return p.Audit != 0 }))
		heal()
	}
}

// loseBox wipes a box and keeps it from working. A replica runs on, with a plain file where its box's folder was.
func (n *node) loseBox() (heal func()) {
	folder := n.path(n.boxFolder())
	n.kill(syscall.SIGKILL)
	must(0, os.RemoveAll(folder))
	if n.role == "box" {
		return n.start
	}
	must(0, os.WriteFile(folder, nil, 0o600))
	n.start()
	return func() { must(0, os.Remove(folder)) }
}

func strikeAll(nodes []*node, hit func(*node) (heal func())) (heal func()) {
	var heals []func()
	for _, n := range nodes {
		heals = append(heals, hit(n))
	}
	return func() { each(heals, 64, func(do func()) { do() }) }
}

// boxesOf returns so many boxes of the target's shard, or the replicas that they are in.
func (s *strike) boxesOf(count int) []*node {
	nodes := s.shard(int(s.job().GetRequested().GetShard()))
	s.record(func() { s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] }) })
	return nodes[:count]
}

// stayAway kills its victims. Just t of them return, and the rest only after the target's deadline.
func stayAway(s *strike, n *node) (heal func()) {
	n.kill(syscall.SIGKILL)
	return func() {
		if slices.Index(s.Nodes, n.name) >= s.target.T {
			sleepUntil(s.Close + s.target.DecWin)
		}
		n.start()
	}
}

// unplug breaks the proxy before a gateway, which runs on.
func unplug(s *strike, n *node) (heal func()) {
	span := s.begin(n.name, "unplugged")
	return flagged(&n.unplugged, func() { s.end(span) })
}
