package main

import (
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // for --admin
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// With --admin, only so many operators serve metrics: thousands would take memory.
const adminOperators = 5

// settings holds the flags that several commands have.
type settings struct {
	lab.Options
	seed      uint64
	bestRate  float64
	nodeFlags map[devnet.Kind]*string
	admin     int
}

// addFounding adds the flags of a command that founds a network.
func (s *settings) addFounding(cmd *cobra.Command) {
	s.addBinary(cmd)
	cmd.Flags().Uint64Var(&s.seed, "seed", 0, "use this seed in place of the workload's")
	cmd.Flags().Float64Var(&s.bestRate, "best-rate", 0, "size the workload's loads by so many `receipts` a second, as its ramp gave on these cores")
	cmd.Flags().DurationVar(&s.Retention, "retention", 0, "how long the network keeps ballots and proofs, if not its default")
}

func (s *settings) addBinary(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.Binary, "bin", "", "the quorumglass `program` to test; by default, the one beside this or on the PATH")
}

// addNodes adds the flags of a command that starts nodes.
func (s *settings) addNodes(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&s.Dir, "dir", "", "keep the nodes' data under this `folder`, and not in the temporary one")
	s.addAdmin(cmd)
	s.nodeFlags = map[devnet.Kind]*string{}
	for _, kind := range []devnet.Kind{devnet.Ledger, devnet.Box, devnet.Gateway, devnet.Operator} {
		s.nodeFlags[kind] = flags.String(string(kind)+"-flags", "", fmt.Sprintf("further `flags` for every %s", kind))
	}
}

func (s *settings) addAudits(cmd *cobra.Command) {
	cmd.Flags().IntVar(&s.Audits, "audits", 0, "audit only so many `polls` in all, drawn at random; on many machines, give every part the same")
}

func (s *settings) addAdmin(cmd *cobra.Command) {
	// Shows where a run's time goes. Off, because it needs fixed ports. Turn it on to take a profile. Not
	// measured, and no journal entry.
	cmd.Flags().IntVar(&s.admin, "admin", 0, "serve profiles on loopback: the lab's at this `port`, replica N's at port+N, operator N's (up to 5) at port+10+N, gateway N's at port+20+N, box N's at port+40+N")
}

func (s *settings) workload(cmd *cobra.Command, path string) (*workload.Workload, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	return w, s.override(cmd, w)
}

// override applies the flags that replace a part of the workload, and checks the result.
func (s *settings) override(cmd *cobra.Command, w *workload.Workload) error {
	if cmd.Flags().Changed("seed") {
		w.Seed = s.seed
	}
	if cmd.Flags().Changed("best-rate") {
		w.BestRate = s.bestRate
	}
	return w.Check()
}

func (s *settings) options(cmd *cobra.Command) (options lab.Options, err error) {
	options = s.Options
	options.Flags = s.flagsOf
	options.Progress = func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
	if s.admin != 0 {
		listener, err := net.Listen("tcp", loopback(s.admin))
		if err != nil {
			return options, err
		}
		go http.Serve(listener, nil)
	}
	if cmd.Flags().Lookup("bin") != nil {
		options.Binary, err = findProduct(s.Binary)
	}
	return options, err
}

func (s *settings) flagsOf(node *devnet.Node) []string {
	flags := strings.Fields(*s.nodeFlags[node.Kind])
	if s.admin == 0 || (node.Kind == devnet.Operator && node.Index >= adminOperators) {
		return flags
	}
	offset := map[devnet.Kind]int{devnet.Ledger: 0, devnet.Operator: 10, devnet.Gateway: 20, devnet.Box: 40}[node.Kind]
	return append(flags, "--admin", loopback(s.admin+offset+node.Index+1))
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func findProduct(given string) (string, error) {
	if given != "" {
		path, err := filepath.Abs(given)
		if err != nil {
			return "", err
		}
		return exec.LookPath(path)
	}
	self, _ := os.Executable() // without it there is still the PATH
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), "quorumglass"), "quorumglass"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("there is no quorumglass beside %s or on the PATH; run make build, or name it with --bin", self)
}
