package devnet

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const stopGrace = 10 * time.Second

// Kind is a kind of node, and the command that runs it.
type Kind string

const (
	Ledger   Kind = "ledger"
	Box      Kind = "box"
	Gateway  Kind = "gateway"
	Operator Kind = "operator"
)

// Node is one node, over all of its restarts. It is safe for concurrent use.
//
// Nothing waits on a running node: that would take a thread for each of
// thousands. A process is reaped when it is next asked about.
type Node struct {
	Kind Kind `json:"kind"`
	// Index counts the nodes of one kind from 0, and Name from 1.
	Index int    `json:"index"`
	Name  string `json:"name"`
	// An operator listens on nothing, so its address only says which machine it is on.
	Address string `json:"address"`
	HTTPS   bool   `json:"https,omitempty"`
	// Only operators have stake.
	Identity genesis.Hex `json:"identity,omitempty"`
	Stake    uint64      `json:"stake,omitempty"`

	KeysDir string `json:"-"`
	DataDir string `json:"-"`
	LogPath string `json:"-"`
	// BoxDir has the ballots of the box inside a replica. It is no part of DataDir.
	BoxDir string `json:"-"`

	config      *Config
	genesisPath string

	mu       sync.Mutex
	binary   string // if not the network's
	pid      int
	stopping bool
	crash    error
	expected bool // the next crash is for TakeCrash alone
	pastCPU  time.Duration
}

func (n *Node) locate(dir string) {
	n.KeysDir = filepath.Join(dir, n.Name, "keys")
	n.DataDir = filepath.Join(dir, n.Name, "data")
	n.LogPath = filepath.Join(dir, "logs", n.Name+".log")
	if n.Kind == Ledger {
		n.BoxDir = n.DataDir + "-box" // as in package keeper, which the ledger's tests could not import
	}
}

func (n *Node) makeIdentity() error {
	if n.Kind == Ledger || n.Kind == Box {
		return nil
	}
	if err := os.MkdirAll(n.KeysDir, 0o700); err != nil {
		return err
	}
	key, err := keyfile.Generate(filepath.Join(n.KeysDir, "identity.key"))
	if err == nil {
		n.Identity = genesis.Hex(keyfile.Public(key))
	}
	return err
}

// beside returns the path of a file in the network's folder.
func (n *Node) beside(name string) string { return filepath.Join(filepath.Dir(n.genesisPath), name) }

func (n *Node) args() []string {
	args := []string{string(n.Kind), "--genesis", n.genesisPath, "--keys", n.KeysDir}
	switch n.Kind {
	case Gateway:
		args = append(args, "--listen", n.Address)
	case Ledger:
		args = append(args, "--listen", n.Address, "--advertise", n.Address, "--data", n.DataDir)
	case Box:
		args = append(args, "--listen", n.Address, "--data", n.DataDir)
	case Operator:
		args = append(args, "--data", n.DataDir, "--stake", strconv.FormatUint(n.Stake, 10))
	}
	if n.HTTPS {
		args = append(args, "--tls-cert", n.beside(certificateFile), "--tls-key", n.beside(certificateKeyFile))
	}
	if n.config.Flags != nil {
		args = append(args, n.config.Flags(n)...)
	}
	return args
}

// gracefulOperators is how many operators catch signals. The rest save the
// threads that it takes, or 5,000 would pass a common limit of 32,768.
const gracefulOperators = 100

// Install has the node run another build from its next start.
func (n *Node) Install(binary string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.binary = binary
}

func (n *Node) installed() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.binary, n.config.Binary)
}

// Start starts the node's process, unless it is running.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.reap(noHang); n.pid != 0 {
		return nil
	}
	log, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(n.binary, n.config.Binary), n.args()...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()
	if n.Kind == Operator {
		// Otherwise the runtime starts threads for every core before the
		// operator can tell it not to. A busy operator takes more by itself.
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		if n.Index >= gracefulOperators {
			cmd.Env = append(cmd.Env, "QUORUMGLASS_NO_GRACE=1")
		}
	}
	if n.HTTPS { // gateways try each other's URLs
		cmd.Env = append(os.Environ(), "SSL_CERT_FILE="+n.beside(certificateFile))
	}
	cores := n.config.Cores
	if n.Kind == Gateway && n.config.GatewayCores != nil {
		cores = n.config.GatewayCores
	}
	if err := startOn(cmd, cores); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	if n.config.Niceness != 0 {
		renice(cmd.Process.Pid, n.config.Niceness)
	}
	n.pid, n.stopping, n.crash = cmd.Process.Pid, false, nil
	return cmd.Process.Release()
}

// Pid returns the id of the node's process, or 0 if it has none.
func (n *Node) Pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap(noHang)
	return n.pid
}

// Crashed returns an error if the node's last process ended without being asked to.
func (n *Node) Crashed() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.reap(noHang); n.expected {
		return nil
	}
	return n.crash
}

// ExpectCrash keeps the next crash for TakeCrash, from others who watch the node.
func (n *Node) ExpectCrash() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.expected = true
}

// TakeCrash is Crashed for a caller that expected the end, which is then forgotten.
func (n *Node) TakeCrash() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reap(noHang)
	crash := n.crash
	if crash != nil {
		n.crash, n.expected = nil, false
	}
	return crash
}

// PastCPU returns the CPU time of the node's processes that have ended.
func (n *Node) PastCPU() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pastCPU
}

// Signal signals the node's process, if it has one.
func (n *Node) Signal(signal syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.pid != 0 {
		kill(n.pid, signal) // unreaped, so the id is still ours
	}
}

// Kill ends the node as a crash would, and returns once its process is gone.
func (n *Node) Kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.reap(noHang); n.pid != 0 {
		n.stopping = true
		kill(n.pid, syscall.SIGKILL)
		n.reap(0)
	}
}

// Stop asks the node to shut down, and kills it if it takes too long.
func (n *Node) Stop() {
	n.terminate()
	n.await(time.Now().Add(stopGrace))
}

func (n *Node) terminate() {
	n.mu.Lock()
	n.reap(noHang)
	n.stopping = true
	n.mu.Unlock()
	n.Signal(syscall.SIGTERM)
	n.Signal(resume) // a paused node could not act on it
}

func (n *Node) await(deadline time.Time) {
	for n.Pid() != 0 && time.Now().Before(deadline) {
		time.Sleep(5 * time.Millisecond)
	}
	n.Kill()
}

func (n *Node) logTail() []byte {
	log, _ := os.ReadFile(n.LogPath)
	return log[max(0, len(log)-2000):]
}
