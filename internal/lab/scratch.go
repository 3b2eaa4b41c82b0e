package lab

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
)

// A scratch folder is removed even if the lab is killed. A shell of its own waits
// for the lab's end of a pipe to close, and the kernel ends the nodes meanwhile.
type scratch struct {
	dir     string
	janitor *exec.Cmd
	pipe    io.Closer
}

const janitorScript = `read _; rm -rf "$0" || { sleep 5; rm -rf "$0"; }`

func newScratch(parent string, need uint64) (*scratch, error) {
	dir, err := os.MkdirTemp(parent, "quorumglass-lab-")
	if err != nil {
		return nil, err
	}
	s := &scratch{dir: dir, janitor: exec.Command("sh", "-c", janitorScript, dir)}
	s.janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if s.pipe, err = s.janitor.StdinPipe(); err == nil {
		err = s.janitor.Start()
	}
	if err != nil {
		os.Remove(dir)
		return nil, err
	}
	if free, err := usage.FreeDisk(dir); err == nil && free < need {
		s.remove()
		return nil, fmt.Errorf("this workload needs about %d MB of disk, and %s has %d MB free; choose another place with --dir", need>>20, dir, free>>20)
	}
	return s, nil
}

// Scratch makes a folder for a trial that runs its own networks. It is removed even if the lab is killed.
func Scratch(parent string, need uint64) (dir string, remove func() error, err error) {
	s, err := newScratch(parent, need)
	if err != nil {
		return "", nil, err
	}
	return s.dir, s.remove, nil
}

func (s *scratch) remove() error {
	s.pipe.Close()
	if err := s.janitor.Wait(); err != nil {
		return fmt.Errorf("removing %s: %w", s.dir, err)
	}
	return nil
}

// diskNeed is a generous guess at what so many of a run's nodes will keep.
func diskNeed(p *plan.Plan, nodes map[devnet.Kind]int) uint64 {
	const (
		// Q boxes keep a ballot whole, and the others its ciphertext.
		perBallot, perCiphertext = 40 << 10, 16 << 10
		perSeat                  = 384 << 10 // a dealing and a share, at one box
		perPoll                  = 256 << 10 // at one replica
		perReplica               = 256 << 20
		perOperator              = 256 << 10
	)
	n := p.Workload.Network
	var ballots, seats int
	for _, poll := range p.Polls {
		ballots, seats = ballots+poll.SubmissionCount(), seats+poll.Group.Committee
	}
	perBox := (ballots*(n.Quorum()*perBallot+(n.Ledgers-n.Quorum())*perCiphertext)/n.Ledgers + seats*perSeat) / max(1, n.Shards)
	boxes := nodes[devnet.Box]
	if n.Shards == 0 {
		boxes = nodes[devnet.Ledger]
	}
	bulk := boxes*perBox + nodes[devnet.Ledger]*len(p.Polls)*perPoll
	if p.Workload.Profile == "toy" {
		bulk /= 4
	}
	return uint64(bulk + nodes[devnet.Ledger]*perReplica + nodes[devnet.Operator]*perOperator)
}
