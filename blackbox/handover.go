//go:build linux

package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// "Replace a keeper" of docs/runbook.md, as faults. check_handovers.go judges them.

var handoverVerbs = []string{"retire", "lose", "grow", "fumble"}

// ceremonyTime is how much sooner than other faults a handover begins, so that its charter is submitted when they would strike.
const ceremonyTime = 3000

const mostSeats = 7

// newSuccessors prepares a keeper's machines for each round.
func (w *world) newSuccessors() {
	for i := range *rounds {
		nodes := []*node{w.newNode("ledger", *replicas+i+1)}
		for range *shards {
			box := w.newNode("box", len(w.boxes)+1)
			w.boxes, nodes = append(w.boxes, box), append(nodes, box)
		}
		for _, n := range nodes {
			n.unseated.Store(true)
		}
		w.successors = append(w.successors, nodes)
	}
}

func (w *world) roster() *Roster { return w.present.Load() }

func (w *world) replicas() (nodes []*node) {
	for _, name := range w.roster().Replicas {
		nodes = append(nodes, w.node(name))
	}
	return nodes
}

func (w *world) servers() []*node { return append(w.replicas(), w.gateways...) }

// asKeeper runs a command with the latest genesis file. Other users keep the first.
func (w *world) asKeeper(args ...string) (string, int) {
	cmd := w.command(append(args, "--genesis", w.published)...)
	for _, n := range w.all {
		if n.disk != nil && slices.Contains(args, n.path("keys")) {
			return n.disk.output(cmd)
		}
	}
	return output(cmd)
}

// retire replaces a keeper whose nodes run on until the newcomer is level.
func retire(s *strike, n *node) func() { return s.newHandover(n).run(func() {}) }

// grow adds a seat, if there is room for one.
func grow(s *strike, n *node) func() {
	if len(s.replicas()) == mostSeats {
		return retire(s, n)
	}
	return retire(s, nil)
}

// fumble also kills one replica of either roster as the charter is submitted, and starts it again.
func fumble(s *strike, n *node) func() {
	h := s.newHandover(n)
	return h.run(func() {
		victim := anyOf(append(s.replicas(), h.coming[0])...)
		nap(rand.Int64N(400))
		victim.kill(syscall.SIGKILL)
		nap(rand.Int64N(1000))
		victim.start()
		s.record(func() { s.Detail = " and " + victim.name + " killed" })
	})
}

// loseKeeper replaces one whose machines are gone for good. The others bar it first, one at a time.
func loseKeeper(s *strike, n *node) func() {
	h := s.newHandover(n)
	if h == nil {
		return func() {}
	}
	for _, lost := range h.going {
		lost.kill(syscall.SIGKILL)
		lost.loseDisk()
		lost.unseated.Store(true)
	}
	others := slices.DeleteFunc(s.replicas(), func(m *node) bool { return m == n })
	for _, m := range others {
		m.kill(syscall.SIGTERM)
		m.extra = []string{"--bar", fmt.Sprint(h.seat + 1), "--bar-era", fmt.Sprintf("%.8x", h.follows)}
		m.start()
		ready([]*node{m}, 10_000)
	}
	finish := h.run(func() {})
	return func() {
		finish()
		for _, m := range others {
			m.extra = nil
		}
	}
}

type handover struct {
	*strike
	next          *Handover
	folder        string
	follows       []byte // the present era's id
	seat          int
	going, coming []*node // a replica, and then its keeper's boxes
	submitted     int64   // when that was over, and any mishap too
}

// newHandover gives a leaver's seat to the next successor, or with no leaver a new one. It returns nil if no successor is left.
func (s *strike) newHandover(leaver *node) *handover {
	if len(s.successors) == 0 {
		return nil
	}
	present := s.roster()
	h := &handover{strike: s, seat: len(present.Replicas), coming: s.successors[0], follows: s.era, next: new(Handover)}
	s.successors, h.folder = s.successors[1:], h.coming[0].path("handover")
	if len(s.Handovers) > 0 {
		h.follows = s.Handovers[len(s.Handovers)-1].Era
	}
	if leaver != nil {
		h.seat, h.going = slices.Index(present.Replicas, leaver.name), []*node{leaver}
		for number := range *shards {
			h.going = append(h.going, s.shard(number)[h.seat])
		}
	}
	return h
}

func (h *handover) run(meanwhile func()) (finish func()) {
	if h == nil || !h.plan() || !h.join() {
		return func() {}
	}
	for _, n := range h.coming {
		n.unseated.Store(false)
		n.start()
	}
	go h.observe(h.coming[0])
	charters := h.sign()
	if says, code := h.asKeeper(append([]string{"handover", "submit", "--timeout", "1s"}, charters[1:]...)...); len(charters) > 1 && (code == 0 || !strings.Contains(says, "sign")) {
		h.alarm("P47: a charter that Q − 1 keepers signed was answered with %d: %.300s", code, says)
	}
	sleepUntil(h.From + ceremonyTime)
	var mishap sync.WaitGroup
	mishap.Go(meanwhile)
	defer func() { mishap.Wait(); h.submitted = now() }()
	h.record(func() { h.next.Sent, h.Handovers = now(), append(h.Handovers, h.next) })
	// The plan of faults says when, whatever is closing.
	if _, ok := h.step("submit", append(charters, "--now")...); !ok {
		return func() {}
	}
	h.record(func() { h.next.Done = now() })
	h.present.Store(&h.next.Roster)
	for _, n := range h.coming {
		n.noteLostBallots()
	}
	return func() {
		h.step("submit", charters...) // again, which must change nothing
		h.finish()
	}
}

func (h *handover) step(name string, args ...string) (says string, ok bool) {
	says, code := h.asKeeper(append([]string{"handover", name}, args...)...)
	if code != 0 {
		h.alarm("P54: handover %s exits with %d, in %s: %.600s", name, code, h.Name, says)
	}
	return says, code == 0
}

// seated returns a list with the newcomer's entry in their seat.
func (h *handover) seated(list []string, entry string) []string {
	return slices.Concat(list[:h.seat], []string{entry}, list[min(h.seat+1, len(list)):])
}

func (h *handover) plan() (ok bool) {
	present, replica := h.roster(), h.coming[0]
	keeper := h.mustCLI("key", "new", replica.path("keeper.key"))
	h.record(func() { h.Funds[keeper] = 0 })
	next := Roster{Signers: present.Signers, Replicas: h.seated(present.Replicas, replica.name), Keepers: h.seated(present.Keepers, keeper)}
	if h.going == nil {
		next.Signers = 2*len(next.Replicas)/3 + 1
	}
	args := []string{h.folder, "--seat", fmt.Sprint(h.seat+1, "=", replica.ip+port)}
	for number, box := range h.coming[1:] {
		must(0, os.Mkdir(box.path("keys"), 0o700))
		key := h.mustCLI("key", "new", box.path("keys/identity.key"))
		line := must(h.command("settings", "sign-box", fmt.Sprint(number), key, box.ip+port, "--key", replica.path("keeper.key")).Output())
		args = append(args, "--box", fmt.Sprint(h.seat+1, "=", strings.TrimSpace(string(line))))
		next.Shards = append(next.Shards, h.seated(present.Shards[number], box.name))
	}
	if next.Shards == nil {
		next.Shards = [][]string{next.Replicas}
	}
	h.next.Roster = next
	_, ok = h.step("plan", args...)
	return ok
}

// join plays the ceremony's three rounds, in a folder that all keepers share.
func (h *handover) join() bool {
	ids := make([]string, len(h.next.Replicas))
	for range 3 {
		for i, name := range h.next.Replicas {
			if ids[i] != "" {
				continue
			}
			n := h.node(name)
			args := []string{h.folder, "--number", fmt.Sprint(i + 1), "--keys", n.path("keys"), "--data", n.path("data")}
			if i == h.seat {
				args = append(args, "--keeper", h.next.Keepers[i])
			}
			says, ok := h.step("join", args...)
			if !ok {
				return false
			}
			ids[i] = longHex.FindString(says)
		}
	}
	h.next.Era = must(hex.DecodeString(ids[0]))
	if ids = slices.Compact(ids); len(ids) != 1 || ids[0] == "" {
		h.alarm("P54: a ceremony gave its keepers the ids %v", ids)
	}
	h.coming[0].key = public(h.coming[0].secret())
	h.next.ReplicaKeys = h.seated(h.roster().ReplicaKeys, h.coming[0].key)
	for _, name := range h.next.Replicas { // each renews the offline copy
		copyFolder(h.node(name).path("keys"), h.node(name).path("old-keys"))
	}
	return true
}

// sign returns the copies of Q present keepers. The leaver signs only if there are too few others.
func (h *handover) sign() (charters []string) {
	keepers := h.replicas()
	for i := range h.roster().Signers {
		n := keepers[(h.seat+1+i)%len(keepers)]
		file := filepath.Join(h.folder, "signed-by-"+n.name+".json")
		copyFolder(filepath.Join(h.folder, "charter.json"), file)
		h.step("sign", file, "--key", n.path("keeper.key"))
		charters = append(charters, file)
	}
	return charters
}

// publish adds the era to the latest genesis file. Gateways learn of it only when the pause is over, and until then the command must say so.
func (h *handover) publish() {
	fetched := filepath.Join(h.folder, "genesis.json")
	copyFolder(h.published, fetched)
	for until := h.submitted + longestHandover; ; nap(300) {
		isLate := now() > until
		says, code := h.cli("genesis", "fetch", "--genesis", fetched)
		if code == 0 && erasIn(fetched) > erasIn(h.published) {
			break
		} else if code != 0 || !strings.Contains(says, "no era was added") || isLate {
			h.alarm("P47: genesis fetch exits with %d after a handover, and has not added its era: %.300s", code, says)
			break
		}
	}
	must(0, os.Rename(fetched, h.published))
}

func erasIn(genesis string) int {
	var file struct{ Eras []json.RawMessage }
	must(0, json.Unmarshal(must(os.ReadFile(genesis)), &file))
	return len(file.Eras)
}

// finish publishes the era, has each keeper erase old keys as soon as the command lets them, and then destroys the leaver's disks.
func (h *handover) finish() {
	h.publish()
	keepers := h.replicas()
	if len(h.going) > 0 && !h.going[0].unseated.Load() {
		keepers = slices.Insert(keepers, 0, h.going[0])
	}
	until := now() + levelWithin
	for _, n := range keepers {
		for ; ; nap(300) {
			if says, code := h.asKeeper("handover", "finish", "--keys", n.path("keys"), "--timeout", "2s"); code == 0 {
				break
			} else if now() > until {
				h.alarm("P54: handover finish exits with %d at %s, 30 s after %s: %.600s", code, n.name, h.Name, says)
				break
			}
		}
		shares, stays := len(must(filepath.Glob(n.path("keys/beacon*.key")))), slices.Contains(h.next.Replicas, n.name)
		if (shares == 1) != stays || shares > 1 || exists(n.path("keys/identity.key")) != stays {
			h.alarm("P44: after handover finish, %s has %v", n.name, must(filepath.Glob(n.path("keys/*.key"))))
		}
	}
	for _, n := range h.going {
		n.unseated.Store(true)
		n.kill(syscall.SIGKILL)
		for _, folder := range n.dataFolders() {
			must(0, os.RemoveAll(n.path(folder)))
		}
	}
}
