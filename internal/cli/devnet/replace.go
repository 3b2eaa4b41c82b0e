package devnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// ReplaceKeeper erases the keys of a keeper whose nodes are dead and wiped, and hands its seat to a newcomer with the
// same folders and addresses. It calls start when the newcomer's nodes must run. Their Identity stays the founder's.
func (n *Network) ReplaceKeeper(index int, start func()) error {
	n.handingOver.Lock()
	defer n.handingOver.Unlock()
	s := &script{network: n}
	var folder string
	folder, s.err = os.MkdirTemp(n.Dir, "handover-")
	newcomer := n.Ledgers[index]
	s.renew(newcomer, keeperPath(newcomer))
	plan := []string{"handover", "plan", folder, fmt.Sprintf("--seat=%d=%s", index+1, newcomer.Address)}
	for i := index; i < len(n.Boxes); i += len(n.Ledgers) {
		box := n.Boxes[i]
		key := s.renew(box, filepath.Join(box.KeysDir, "identity.key"))
		line := s.run("settings", "sign-box", fmt.Sprint(i/len(n.Ledgers)), key, box.Address, "--key", keeperPath(newcomer))
		plan = append(plan, fmt.Sprintf("--box=%d=%s", index+1, line))
	}
	s.run(plan...)
	// Each takes its turn until it has finished, which is by its third.
	for waiting := n.Ledgers[:len(n.Ledgers):len(n.Ledgers)]; len(waiting) > 0 && s.err == nil; waiting = waiting[1:] {
		node := waiting[0]
		keeper := s.run("key", "show", keeperPath(node))
		if said := s.run("handover", "join", folder, "--number", fmt.Sprint(node.Index+1), "--keeper", keeper, "--keys", node.KeysDir, "--data", node.DataDir, "--json"); !strings.Contains(said, `"era":`) {
			waiting = append(waiting, node)
		}
	}
	charter := filepath.Join(folder, "charter.json")
	for _, node := range n.Ledgers {
		if node != newcomer {
			s.run("handover", "sign", charter, "--key", keeperPath(node))
		}
	}
	start()
	s.run("handover", "submit", charter, "--now", "--timeout", startTimeout.String())
	return s.err
}

func keeperPath(replica *Node) string {
	return filepath.Join(filepath.Dir(replica.KeysDir), "keeper.key")
}

// A script does nothing after its first error.
type script struct {
	network *Network
	err     error
}

// run returns what a command of the product prints.
func (s *script) run(args ...string) string {
	if s.err != nil {
		return ""
	}
	var complaints strings.Builder
	cmd := exec.Command(s.network.Ledgers[0].installed(), args...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), s.network.Env()...), &complaints
	output, err := cmd.Output()
	if err != nil {
		s.err = fmt.Errorf("%s %s: %w: %s", args[0], args[1], err, &complaints)
	}
	return strings.TrimSpace(string(output))
}

// renew leaves a node with nothing but one new key, and returns its public half.
func (s *script) renew(node *Node, keyPath string) string {
	if s.err == nil {
		s.err = errors.Join(os.RemoveAll(node.KeysDir), os.RemoveAll(keyPath), os.Mkdir(node.KeysDir, 0o700))
	}
	return s.run("key", "new", keyPath)
}
