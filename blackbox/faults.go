//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Each strikes a node, and returns what ends the fault.
var how = map[string]func(*strike, *node) (heal func()){
	"kill":    func(s *strike, n *node) func() { n.kill(syscall.SIGKILL); return n.start },
	"term":    func(s *strike, n *node) func() { n.kill(syscall.SIGTERM); return n.start },
	"restart": func(s *strike, n *node) func() { n.kill(syscall.SIGKILL); n.start(); return func() {} },
	"upgrade": func(s *strike, n *node) func() { n.kill(syscall.SIGTERM); n.start(); return func() {} }, // systemctl restart
	"stop":    func(s *strike, n *node) func() { return n.pause() },
	"stutter": func(s *strike, n *node) func() { // paused for 700 ms in every 720
		for until := now() + s.hold; now() < until; nap(20) {
			resume := n.pause()
			nap(700)
			resume()
		}
		return func() {}
	},
	"flap":     flap(nil), // killed again and again as it starts
	"wipeflap": flap((*node).loseDisk),
	"oldflap":  flap((*node).rollBack),
	"full": func(s *strike, n *node) func() { // no file can be written, as on a full disk; a replica then stops, and is restarted
		span, limit := s.begin(n.name, "doubt"), func(size uint64) {
			if pid := n.pid(); pid != 0 {
				unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
			}
		}
		n.mayExit.Store(n.role == "ledger")
		limit(0)
		return func() { limit(unix.RLIM_INFINITY); s.end(span); nap(500); n.mayExit.Store(false) }
	},
	// These two keep their victims down, and meanwhile restart one more replica, on its own disk or an empty one.
	"short":       short(func(*node) {}),
	"shortwipe":   short((*node).loseDisk),
	"hang":        hangDisk,
	"eio":         failDisk,
	"power":       cutPower,
	"badread":     badReads(true, oneReadFails),
	"unread":      badReads(false, everyReadFails),
	"misread":     badReads(true, someReadsFlip),
	"ahead":       skew(1, false),
	"behind":      skew(-1, false),
	"startahead":  skew(1, true),
	"startbehind": skew(-1, true),
	"retire":      retire,
	"lose":        loseKeeper,
	"grow":        grow,
	"fumble":      fumble,
	"amend":       amend,
	"contest":     contest,
	"lie":         lieToPeers,
	"flood":       flood,
	"away":        stayAway,
	"unplug":      unplug,
	"wipe":        wipe,
	"old":         tamper("disk", func(s *strike, n *node) { n.rollBack() }),
	"flip":        tamper("disk", func(s *strike, n *node) { s.damageDisk(n, true) }),
	"chop":        tamper("disk", func(s *strike, n *node) { s.damageDisk(n, false) }),
	"manifest": func(s *strike, n *node) func() { // it refills an empty disk and works for a while; then one bit flips in the middle of its database's manifest
		wipe(s, n)()
		ready([]*node{n}, 20_000)
		nap(2000)
		return tamper("disk", func(s *strike, n *node) {
			for _, path := range must(filepath.Glob(n.path("data/db/MANIFEST-*"))) {
				if data := must(os.ReadFile(path)); len(data) > 0 {
					data[len(data)/2] ^= 1
					must(0, os.WriteFile(path, data, 0o600))
				}
			}
		})(s, n)
	},
	"rot": func(s *strike, n *node) func() { s.damageDisk(n, true); return func() {} }, // under a running node
	"replace": tamper("disk", func(s *strike, n *node) { // the runbook's "Replace a replica", with the offline copy of its keys
		n.loseDisk()
		copyFolder(n.path("old-keys"), n.path("keys"))
	}),
	"blackout": tamper("disk", func(s *strike, n *node) { // all are killed, and a minority come back with an empty or old disk
		if place := (slices.Index(s.replicas(), n) + int(s.target.ID)) % len(s.replicas()); place < (len(s.replicas())-1)/2 {
			if (place+int(s.target.ID/2))%2 == 0 {
				n.rollBack()
			} else {
				n.loseDisk()
			}
		}
	}),
	"reset": func(s *strike, n *node) func() { // all are killed, and only the leader's data folder is left
		if n.name != s.Nodes[0] {
			return func() {}
		}
		each(s.replicas(), 8, func(n *node) { n.kill(syscall.SIGKILL) })
		for _, name := range s.Nodes[1:] {
			must(0, os.RemoveAll(s.node(name).path("data")))
		}
		s.applyReset(s.planReset(n, s.replicas()), s.replicas())
		return func() { each(s.replicas(), 8, (*node).start) }
	},
	"bar": func(s *strike, n *node) func() { // after a total outage it is barred; later it returns with no data, and the bar is lifted
		var spans []*Span
		others := slices.DeleteFunc(slices.Clone(s.replicas()), func(m *node) bool { return m == n })
		each(s.replicas(), 8, func(m *node) { m.kill(syscall.SIGKILL) })
		for _, m := range others {
			m.extra, spans = []string{"--bar", n.name[len("ledger-"):]}, append(spans, s.begin(m.name, "doubt"))
			m.start()
		}
		if m := ready(others, 10_000); m != nil {
			s.alarm("P40: %s is not ready 10 s after %s was barred: %s", m.name, n.name, m.readyz())
		}
		return func() {
			n.loseDisk()
			n.start()
			for _, m := range others {
				m.kill(syscall.SIGTERM)
				m.extra = nil
				m.start()
				ready([]*node{m}, 3000)
			}
			s.end(spans...)
		}
	},
	"lostkeys": tamper("keys", func(s *strike, n *node) {
		for _, file := range must(filepath.Glob(n.path("keys/[elp]*"))) { // all but identity.key
			os.Remove(file)
		}
	}),
	"leave": func(s *strike, n *node) func() {
		if !n.leaving.Swap(true) {
			if says, code := s.cli("operator", "leave", "--keys", n.path("keys")); code != 0 {
				s.alarm("P37: operator leave exits with %d: %s", code, says)
			}
		}
		return func() {}
	},
	"starve": func(s *strike, n *node) func() { // all victims share one core
		var all, one unix.CPUSet
		must(0, unix.SchedGetaffinity(0, &all))
		for cpu := 0; one.Count() == 0; cpu++ {
			if all.IsSet(cpu) {
				one.Set(cpu)
			}
		}
		span := s.begin(n.name, "starved")
		n.pin(&one)
		return func() { n.pin(&all); n.pin(&all); s.end(span) }
	},
	// Its callers still reach a node that is cut off from the replicas, as they do a stale leader.
	"cut": func(s *strike, n *node) func() { return s.cut(n, s.replicas(), "cut") },
	"split": func(s *strike, n *node) func() { // from half of the other replicas
		others := slices.DeleteFunc(slices.Clone(s.replicas()), func(m *node) bool { return m == n })
		return s.cut(n, others[:len(others)/2], "doubt")
	},
	// Only the connections that it dials, or only those that the other replicas dial to it.
	"mute": func(s *strike, n *node) func() { return flagged(&n.mute, s.cut(n, s.replicas(), "doubt")) },
	"deaf": func(s *strike, n *node) func() { return flagged(&n.deaf, s.cut(n, s.replicas(), "doubt")) },
	"flaky": func(s *strike, n *node) func() { // its connections keep breaking, so that requests and replies are lost
		return flagged(&n.flaky, s.cut(n, nil, "doubt"))
	},
	"blind":   func(s *strike, n *node) func() { return s.cut(n, s.boxesOf(len(s.replicas())), "cut") }, // a gateway, from the boxes
	"isolate": func(s *strike, n *node) func() { return s.cut(n, s.all, "cut") },
	"hide":    func(s *strike, n *node) func() { return s.cut(n, s.gateways, "doubt") }, // a box, from the gateways
}

var menus = map[string]string{
	"crash":     "kill-leader stop-leader term-leader restart-leader stop-followers kill-spare kill-spares stop-spares kill-toomany stop-toomany restart-committee kill-combiner stop-combiner",
	"gateway":   "kill-gateway stop-gateway restart-gateway upgrade-gateway term-gateway",
	"disks":     "wipe-leader old-leader wipe-minority old-minority flip-leader chop-leader flip-follower chop-follower rot-leader replace-leader wipe-three old-three flip-three chop-three",
	"flaps":     "flap-leader wipeflap-leader oldflap-leader wipeflap-minority flap-ledger flap-spares wipeflap-three full-leader full-ledger full-spares full-committee",
	"keys":      "lostkeys-spares lostkeys-toomany lostkeys-member",
	"cuts":      "cut-leader cut-spare cut-follower split-leader split-follower mute-leader deaf-leader flaky-leader flaky-all cut-ledger cut-spares",
	"gray":      "stutter-leader stutter-spares stutter-follower",
	"syncs":     "hang-leader hang-follower hang-spares hang-ledger eio-leader eio-follower eio-ledger eio-spares eio-committee",
	"reads":     "badread-ledger badread-leader badread-committee unread-leader unread-ledger unread-committee misread-leader misread-minority misread-three",
	"power":     "power-leader power-majority power-ledger power-committee power-ledger+power-committee",
	"clocks":    "ahead-leader behind-leader startahead-leader startbehind-follower ahead-gateway behind-gateway startahead-gateway startbehind-gateway ahead-committee behind-committee startahead-committee startbehind-committee",
	"floods":    "flood-gateway flood-gateways flood-leader flood-ledger",
	"changes":   "contest-leader contest-ledger contest-gateway contest-gateways contest-committee contest-follower",
	"boxes":     "kill-box stop-box term-box restart-shard stop-shard kill-shard stutter-box flap-box cut-box hide-box isolate-box flaky-shard",
	"carriers":  "kill-shares stop-shares wipe-shares isolate-shares kill-dealings stop-dealings wipe-dealings isolate-dealings stop-home cut-home full-home flaky-home",
	"boxdisks":  "wipe-boxes old-boxes flip-boxes chop-boxes rot-box wipeflap-box full-box full-shard",
	"boxsyncs":  "power-shard power-box hang-box hang-shard eio-box eio-shard power-shard+power-ledger",
	"handovers": "retire-leader retire-follower lose-leader lose-follower fumble-leader fumble-follower grow-leader",
	"outages":   "kill-ledger stop-ledger kill-majority stop-majority blackout-ledger kill-all",
}

func tamper(kind string, change func(*strike, *node)) func(*strike, *node) func() {
	return func(s *strike, n *node) func() {
		span := s.begin(n.name, kind)
		n.kill(syscall.SIGKILL)
		change(s, n)
		return func() { n.start(); s.end(span) }
	}
}

var wipe = tamper("disk", func(s *strike, n *node) { n.loseDisk() })

func (s *strike) doubt(n *node) (end func()) {
	span := s.begin(n.name, "doubt")
	return func() { s.end(span) }
}

func flagged(on *atomic.Bool, heal func()) func() {
	on.Store(true)
	return func() { on.Store(false); heal() }
}

func flap(change func(*node)) func(*strike, *node) func() {
	return func(s *strike, n *node) func() {
		var disk *Span
		n.kill(syscall.SIGKILL)
		if change != nil {
			disk = s.begin(n.name, "disk")
			change(n)
		}
		for until := now() + s.hold; now() < until; n.kill(syscall.SIGKILL) {
			n.start()
			nap(rand.Int64N([]int64{60, 200, 700}[rand.IntN(3)]))
		}
		return func() { n.start(); s.end(disk) }
	}
}

func short(change func(*node)) func(*strike, *node) func() {
	return func(s *strike, n *node) func() {
		n.kill(syscall.SIGKILL)
		if n.name == s.Nodes[0] {
			nap(2000)
			up := slices.DeleteFunc(s.leaderFirst(), func(m *node) bool { return slices.Contains(s.Nodes, m.name) })
			other := up[int(s.target.ID)%2]
			other.kill(syscall.SIGKILL)
			change(other)
			other.start()
			s.record(func() { s.Detail = " and " + other.name + " restarted" })
		}
		return n.start
	}
}

func (n *node) pin(cores *unix.CPUSet) {
	if pid := n.pid(); pid != 0 {
		threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
		for _, t := range threads {
			unix.SchedSetaffinity(must(strconv.Atoi(t.Name())), cores)
		}
	}
}

func (s *strike) cut(n *node, from []*node, kind string) func() {
	span := s.begin(n.name, kind)
	n.cutFrom.Store(&from)
	return func() { n.cutFrom.Store(nil); s.end(span) }
}
