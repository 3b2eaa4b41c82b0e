// Package relay stands between nodes so that the lab can, without root, cut one
// off, delay all traffic, or hold back a poll's publishing. Nodes reach it through
// their ordinary SOCKS proxy setting, giving their name as the user.
//
// The work is done in child processes, for two reasons: one process may not hold
// enough files, and the lab's own is busy checking proofs just when a delay would
// spoil a measurement. A child is the calling program run again; see init.
package relay

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"net/rpc"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

const childVariable = "QUORUMGLASS_LAB_RELAY"

// init turns a process that was started by this package into a relay, whichever
// program or test it is. The child ends when its parent's pipe closes.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	server := rpc.NewServer()
	if err := errors.Join(server.Register(newSwitch()), server.Register(newGate())); err != nil {
		panic(err)
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

type child struct {
	*rpc.Client
	cmd     *exec.Cmd
	address string
}

func startChild() (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=4")
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the lab, which stops things in order
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, fmt.Errorf("starting a relay: %w", err)
	}
	return &child{Client: rpc.NewClient(pipes{out, in}), cmd: cmd}, nil
}

// Config describes a relay.
type Config struct {
	// Switches is the number of processes that carry nodes' connections.
	Switches  int
	RoundTrip time.Duration
	// Replicas are needed only to hold back publishing.
	Replicas []Replica
	// Members are the keys of those who may be inspected. Boxes take work from nobody else.
	Members []ed25519.PrivateKey
}

// Replica is a ledger replica, or a box, that the relay can pose as.
type Replica struct {
	Address string
	Key     ed25519.PrivateKey
}

// Client is the name under which the lab's own clients connect. They have a
// process to themselves.
const Client = "client"

// Relay is safe for concurrent use.
type Relay struct {
	children []*child
	switches []*child // the first is the clients'
	gate     *child
	detours  map[string]string // the gate's address for each replica's
}

// Start starts a relay. Close it when done.
func Start(config Config) (_ *Relay, err error) {
	r := new(Relay)
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	for range 1 + config.Switches {
		c, err := r.addChild()
		if err != nil {
			return nil, err
		}
		if err := c.Call("Switch.Listen", config.RoundTrip, &c.address); err != nil {
			return nil, err
		}
		r.switches = append(r.switches, c)
	}
	if len(config.Replicas) == 0 {
		return r, nil
	}
	if r.gate, err = r.addChild(); err != nil {
		return nil, err
	}
	return r, r.gate.Call("Gate.Listen", config, &r.detours)
}

func (r *Relay) addChild() (*child, error) {
	c, err := startChild()
	if err == nil {
		r.children = append(r.children, c)
	}
	return c, err
}

// Close ends the relay's processes, and with them every connection.
func (r *Relay) Close() {
	for _, c := range r.children {
		c.cmd.Process.Kill()
		c.Close()
		c.cmd.Wait()
	}
}

// Pids returns the ids of the relay's processes.
func (r *Relay) Pids() []int {
	var pids []int
	for _, c := range r.children {
		pids = append(pids, c.cmd.Process.Pid)
	}
	return pids
}

// Proxy returns the proxy setting of the node with the given name.
func (r *Relay) Proxy(name string) *url.URL {
	return &url.URL{Scheme: "socks5", User: url.UserPassword(name, "x"), Host: r.switchOf(name).address}
}

func (r *Relay) switchOf(name string) *child {
	if name == Client {
		return r.switches[0]
	}
	hash := fnv.New32a()
	hash.Write([]byte(name))
	return r.switches[1+int(hash.Sum32()%uint32(len(r.switches)-1))]
}

// SetCut replaces the set of names from which, addresses to which, and paths along
// which nothing passes. Connections stay open and lose nothing, as when a cable is pulled.
func (r *Relay) SetCut(ends []string) error {
	errs := make([]error, len(r.switches))
	var calls sync.WaitGroup
	for i, c := range r.switches {
		calls.Go(func() { errs[i] = c.Call("Switch.SetCut", ends, nil) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// Inspect drops a node's connections to the ledger and the boxes, and has its later ones
// opened and read, so that a Hold applies to them.
func (r *Relay) Inspect(name string) error {
	return r.switchOf(name).Call("Switch.Divert", Diversion{name, r.detours}, nil)
}

// Work is a kind of write that members make.
type Work int

const (
	Publishing Work = iota
	Dealing
	Sharing
)

// Hold names the calls that do one kind of work for one job: one signer's, or
// with no signer, everyone's.
type Hold struct {
	Job    uint64
	Work   Work
	Signer string // a public key's bytes
}

// Call is a write that an inspected node sent for a job.
type Call struct {
	Hold
	// Share is the value of a decryption share.
	Share []byte
	// Passed is when it went on to the ledger, and is zero if it never did.
	Arrived, Passed time.Time
	// Status and Answer are the ledger's HTTP response.
	Status int
	Answer []byte
}

// Calls returns a job's calls that have ended.
func (r *Relay) Calls(job uint64) (calls []Call, err error) {
	err = r.gate.Call("Gate.Calls", job, &calls)
	return calls, err
}

// Hold keeps such calls of inspected nodes waiting, until as many calls of Release.
func (r *Relay) Hold(hold Hold) error { return r.gate.Call("Gate.Hold", hold, nil) }

// Release undoes one Hold. Calls that were held by nothing else all go on at once.
func (r *Relay) Release(hold Hold) error { return r.gate.Call("Gate.Release", hold, nil) }

// Waiting returns the signers whose calls to publish a job are being held.
func (r *Relay) Waiting(job uint64) (signers []string, err error) {
	err = r.gate.Call("Gate.Waiting", job, &signers)
	return signers, err
}

// Relayed returns how many bytes the relay has sent on.
func (r *Relay) Relayed() (total uint64, err error) {
	for _, c := range r.switches {
		var bytes uint64
		err = errors.Join(err, c.Call("Switch.Relayed", true, &bytes))
		total += bytes
	}
	return total, err
}
