package lab

// Voters with devices hold a connection to each gateway that they try, which is more files than
// one process may have. So they are played by child processes: the calling program run again.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/voters"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

const (
	childVariable = "QUORUMGLASS_LAB_VOTERS"
	// All voters may be waiting at once, each at so many gateways. A child needs spareFiles besides.
	usualConnections, spareFiles = 4, 500
	mostChildren                 = 64
)

// An order is a line of a child's input, and has one field set. Its output is its voters' lines of the history.
type order struct {
	Setup *setup
	Start time.Time
	Vote  *voteOrder
	// Finish says that no more polls will come. The child closes its output when all its voters have answers.
	Finish bool
	GiveUp bool
}

type setup struct {
	Dir         string
	Workload    *workload.Workload
	Part, Parts int
	Memory      int64
	Proxy       string
}

type voteOrder struct {
	Poll  int
	Job   uint64
	Opens float64
}

// children play one player's voters.
type children struct {
	all []*child
	mu  sync.Mutex // orders come from many goroutines
}

type child struct {
	*exec.Cmd
	orders *json.Encoder
	casts  io.Reader
}

func (p *player) childrenNeeded() int {
	var files syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // with no limit known, it takes the most
	connections := 0
	for _, poll := range p.plan.Polls {
		connections += poll.SubmissionCount() * min(len(p.network.Gateways), usualConnections)
	}
	return min(1+connections/p.parts/max(1, int(min(files.Cur, 1<<20))-spareFiles), mostChildren)
}

func (p *player) startChildren() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	n := p.childrenNeeded()
	for i := range n {
		cmd := exec.Command(self)
		cmd.Env, cmd.Stderr = append(os.Environ(), childVariable+"=1"), os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the lab
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			return fmt.Errorf("starting a process of voters: %w", err)
		}
		c := &child{cmd, json.NewEncoder(in), out}
		p.children.all = append(p.children.all, c)
		s := setup{Dir: p.network.Dir, Workload: p.plan.Workload, Part: p.part + i*p.parts, Parts: n * p.parts, Memory: int64(ballotMemory()) / int64(n)}
		if proxy := p.proxy(relay.Client, false); proxy != nil {
			s.Proxy = proxy.String()
		}
		if err := c.orders.Encode(order{Setup: &s}); err != nil {
			return err
		}
	}
	return nil
}

// tell ignores errors: a child that has died leaves submissions unsent, which spoils the run.
func (cs *children) tell(o order) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.all {
		c.orders.Encode(o)
	}
}

// run has the children vote until ctx ends. Call finish once the polls have ended, to wait for their last answers.
func (cs *children) run(ctx context.Context, log *history.Log) (finish func()) {
	cs.tell(order{Start: log.Start})
	giveUp := func() { cs.tell(order{GiveUp: true}) }
	stop := context.AfterFunc(ctx, giveUp)
	var copying sync.WaitGroup
	for _, c := range cs.all {
		copying.Go(func() {
			if err := log.Merge(c.casts); err != nil {
				log.Troublef("reading from a process of voters: %v", err)
			}
		})
	}
	return func() {
		defer stop()
		defer time.AfterFunc(history.Duration(recovery), giveUp).Stop()
		cs.tell(order{Finish: true})
		copying.Wait()
	}
}

func (cs *children) pids() (pids []int) {
	for _, c := range cs.all {
		pids = append(pids, c.Process.Pid)
	}
	return pids
}

// close comes after the last measurement, since a process that has ended takes its CPU time with it.
func (cs *children) close() {
	for _, c := range cs.all {
		c.Process.Kill()
		c.Wait()
	}
}

// init turns a child into voters, whichever program or test it is. It ends when its parent's pipe closes.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	if err := obey(json.NewDecoder(os.Stdin), os.Stdout); err != io.EOF {
		fmt.Fprintln(os.Stderr, "a process of voters failed:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func obey(orders *json.Decoder, casts io.WriteCloser) error {
	var first, second order
	if err := orders.Decode(&first); err != nil {
		return err
	}
	s := newSession(plan.New(first.Setup.Workload), Options{})
	var err error
	if s.network, err = devnet.New(devnet.Config{Dir: first.Setup.Dir}); err != nil {
		return err
	}
	if err := orders.Decode(&second); err != nil {
		return err
	}
	s.log = history.NewLog(casts, history.Run{Start: second.Start})
	crowd, err := s.crowdWithDevices(first.Setup)
	if err != nil {
		return err
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	go crowd.Run(ctx, nil)
	var polls sync.WaitGroup
	for {
		var o order
		switch err := orders.Decode(&o); {
		case err != nil:
			return err
		case o.Vote != nil:
			polls.Go(func() {
				if open := s.openToVote(ctx, voting.New(crowd.Client), o.Vote.Poll, o.Vote.Job); open != nil {
					crowd.Vote(s.plan.Polls[o.Vote.Poll], open, o.Vote.Opens)
				}
			})
		case o.GiveUp:
			giveUp()
		case o.Finish:
			go func() {
				polls.Wait()
				s.log.Flush()
				casts.Close()
			}()
		}
	}
}

func (s *session) crowdWithDevices(setup *setup) (_ *voters.Crowd, err error) {
	devices := &voters.Devices{
		Genesis: s.network.Genesis, URLs: s.network.GatewayURLs(), Trust: s.network.Trust(), Addresses: setup.Workload.Devices.Addresses,
		Exhausted: func(err error) { s.log.Troublef("the lab could not give a voter a connection: %v", err) },
	}
	if setup.Proxy != "" {
		if devices.Proxy, err = url.Parse(setup.Proxy); err != nil {
			return nil, err
		}
	}
	c, err := s.newClient(s.observerTransport(devices.Proxy))
	return voters.New(voters.Config{
		Client: c, Devices: devices, Gateways: s.gatewayNames(), Registrar: s.deriveKey("registrar"),
		Log: s.log, Part: setup.Part, Parts: setup.Parts, Memory: setup.Memory, Busy: func() bool { return false },
	}), err
}
