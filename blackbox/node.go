//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Every node has a loopback address of its own, and these ports on it.
const port, adminPort, socksPort = ":27400", ":27401", ":27402"

// A node is one process, restarted after 2 s if it fails, as deploy/*.service would.
type node struct {
	*world
	name, role, ip, dir, key string

	busy, mayExit, leaving, left atomic.Bool
	mute, deaf, flaky, upgraded  atomic.Bool
	unplugged                    atomic.Bool
	unseated                     atomic.Bool            // before the handover that brings it, or after the one that it leaves by
	disk                         *disk                  // if the run has faults that need one
	deceit                       atomic.Pointer[deceit] // of a replica, while it lies to its peers
	cutFrom                      atomic.Pointer[[]*node]

	life   sync.Mutex
	wanted bool
	extra  []string
	cmd    *exec.Cmd
	exited chan struct{}
	dead   *Span
}

func (w *world) newNode(role string, i int) *node {
	n := &node{world: w, role: role, name: fmt.Sprintf("%s-%d", role, i), ip: fmt.Sprintf("%s.%d", w.subnet, len(w.all)+1)}
	n.dir = filepath.Join(w.root, n.name)
	must(0, os.MkdirAll(n.dir, 0o700))
	must(0, os.WriteFile(n.path("clock"), make([]byte, 9), 0o600))
	must(0, os.WriteFile(n.path("log"), nil, 0o600))
	w.all, w.names[n.listedURL()] = append(w.all, n), n.name
	if w.watchesDisks {
		n.disk = newDisk(n)
	}
	if n.hasFront() {
		n.serveFront()
	}
	if role != "ledger" && role != "box" {
		must(0, os.Mkdir(n.path("keys"), 0o700))
		n.key = w.mustCLI("key", "new", n.path("keys/identity.key"))
	}
	return n
}

func (n *node) path(name string) string { return filepath.Join(n.dir, name) }

// listedURL is where a gateway's clients are sent, and url where it really is.
func (n *node) listedURL() string { return "http://" + n.ip + port }

// listing names a gateway in the settings.
func (n *node) listing() string {
	if *from != "" {
		return n.key + "," + n.listedURL() + "," + n.ip + membersPort
	}
	return n.key + "," + n.listedURL()
}

func (n *node) listen() string {
	if n.hasFront() {
		return n.ip + backPort
	}
	return n.ip + port
}

func (n *node) url() string {
	if n.role != "gateway" {
		return "https://" + n.listen()
	}
	return "http://" + n.listen()
}

// configure writes the node's file as docs/runbook.md does.
func (n *node) configure(stake int64) {
	text := fmt.Sprintf("genesis = %s\nadmin = %s\nkeys = %s\n", n.published, n.ip+adminPort, n.path("keys"))
	switch n.role {
	case "ledger":
		text += fmt.Sprintf("listen = %s\ndata = %s\nlog-mib = %d\nscrub-rest = 5s\n", n.ip+port, n.path("data"), *logMiB)
	case "box":
		text += fmt.Sprintf("listen = %s\ndata = %s\nscrub-rest = 5s\n", n.ip+port, n.path("data"))
	case "gateway":
		text += "listen = " + n.listen() + "\n"
		if *from != "" {
			text += "listen-members = " + n.ip + membersPort + "\n"
		}
	case "operator":
		text += fmt.Sprintf("data = %s\nstake = %d\nepoch = %s\n", n.path("data"), stake, *epoch)
	}
	if n.proxied {
		text += "proxy = socks5://" + n.ip + socksPort + "\n"
		go n.serveSocks(must(net.Listen("tcp", n.ip+socksPort)))
	}
	must(0, os.WriteFile(n.path("conf"), []byte(text), 0o600))
}

func (n *node) start() {
	n.life.Lock()
	defer n.life.Unlock()
	n.wanted = !n.left.Load() && !n.unseated.Load()
	n.spawn()
}

func (n *node) spawn() {
	if n.cmd != nil || !n.wanted || n.over.Load() {
		return
	}
	log := must(os.OpenFile(n.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	fmt.Fprintln(log, "--- started at", now())
	cmd := exec.Command(n.program(), append([]string{n.role, "--config", n.path("conf")}, n.extra...)...)
	cmd.Stderr, cmd.Env, cmd.SysProcAttr = log, []string{"BLACKBOX_CLOCK=" + n.path("clock")}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if n.role == "operator" {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
	}
	if n.disk != nil {
		must(0, n.disk.launch(n, cmd))
	} else {
		must(0, cmd.Start())
	}
	exited := make(chan struct{})
	n.end(n.dead)
	n.cmd, n.exited, n.dead = cmd, exited, nil
	go func() {
		cmd.Wait()
		n.life.Lock()
		if n.leaving.Load() && cmd.ProcessState.ExitCode() == 0 && n.wanted { // "you may delete data/"
			n.wanted = false
			n.left.Store(true)
			n.begin(n.name, "left")
			os.RemoveAll(n.path("data"))
		}
		unbidden := n.wanted
		n.cmd = nil
		if n.dead == nil {
			n.dead = n.begin(n.name, "dead")
		}
		n.life.Unlock()
		close(exited)
		if unbidden {
			if words := n.lastWords(); (!n.mayExit.Load() && (n.role != "ledger" || !strings.Contains(words, "file too large"))) || strings.HasPrefix(words, "panic") {
				n.alarm("P39: %s stopped unbidden (%v): %s", n.name, cmd.ProcessState, words)
			}
			nap(2000)
			n.life.Lock()
			defer n.life.Unlock()
			n.spawn()
		}
	}()
}

func (n *node) lastWords() string {
	text, _ := os.ReadFile(n.path("log"))
	text = text[max(0, bytes.LastIndex(text, []byte("--- started at"))):]
	if at := bytes.LastIndex(text, []byte("\npanic: ")); at >= 0 {
		return string(text[at+1 : min(len(text), at+400)])
	}
	text = bytes.TrimSpace(text)
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

func (n *node) kill(signal syscall.Signal) {
	n.life.Lock()
	n.wanted = false
	cmd, exited := n.cmd, n.exited
	if cmd != nil && n.dead == nil {
		n.dead = n.begin(n.name, "dead")
	}
	n.life.Unlock()
	if cmd != nil {
		cmd.Process.Signal(signal)
		select {
		case <-exited:
		case <-time.After(90 * time.Second): // systemd's patience
			n.alarm("P38: %s did not stop within 90 s of %v", n.name, signal)
			cmd.Process.Kill()
			<-exited
		}
	}
}

func (n *node) pid() int {
	n.life.Lock()
	defer n.life.Unlock()
	if n.cmd == nil {
		return 0
	}
	return n.cmd.Process.Pid
}

func (n *node) pause() (resume func()) {
	n.life.Lock()
	defer n.life.Unlock()
	cmd, span := n.cmd, n.begin(n.name, "paused")
	if cmd == nil {
		return func() { n.end(span) }
	}
	cmd.Process.Signal(syscall.SIGSTOP)
	return func() { cmd.Process.Signal(syscall.SIGCONT); n.end(span) }
}

// readyz returns "" if the node is ready, and else what it says.
func (n *node) readyz() string {
	r, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.ip + adminPort + "/readyz")
	if err != nil {
		return "no answer"
	}
	defer r.Body.Close()
	if text, _ := io.ReadAll(r.Body); r.StatusCode != 200 {
		return strings.TrimSpace(string(text)) + "."
	}
	return ""
}

// ready waits for /readyz of every node, and returns one that is not ready in time.
func ready(nodes []*node, within int64) *node {
	for until := now() + within; len(nodes) > 0; {
		if nodes[0].leaving.Load() || nodes[0].unseated.Load() || nodes[0].readyz() == "" {
			nodes = nodes[1:]
		} else if nap(100); now() > until {
			return nodes[0]
		}
	}
	return nil
}
