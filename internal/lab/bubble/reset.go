package bubble

import (
	"log/slog"
	"os"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// CopyLedger returns a copy of the first replica's data folder. If that replica is running, it is restarted.
func (n *Network) CopyLedger() (dir string) {
	n.t.Helper()
	source, dir := n.Replicas[0], n.t.TempDir()
	if source.process.Load() != nil {
		source.Stop()
		defer source.AwaitReady()
		defer source.Start()
	}
	n.check(os.CopyFS(dir, os.DirFS(source.DataDir)))
	return dir
}

// ResetTo kills the replicas, deletes their data, and has their keepers reset them to a copy, with
// loss if need be. It leaves the boxes' folders alone, and starts nothing.
func (n *Network) ResetTo(copyDir string) reset.Verdict {
	n.t.Helper()
	for _, node := range n.Replicas {
		node.Kill()
		n.check(os.RemoveAll(node.DataDir))
	}
	n.check(os.CopyFS(n.Replicas[0].DataDir, os.DirFS(copyDir)))
	stopped, reports := make([]*ceremony.Stopped, len(n.Replicas)), make([]reset.Report, len(n.Replicas))
	for i, node := range n.Replicas {
		var err error
		stopped[i], err = ceremony.OpenStopped(n.Genesis, node.KeysDir, node.DataDir, slog.New(slog.NewTextHandler(&node.log, nil)))
		n.check(err)
		reports[i], err = stopped[i].Report(false)
		n.check(err)
	}
	plan, err := stopped[0].Plan(reports, nil)
	n.check(err)
	verdict, err := plan.Judge(n.Genesis)
	n.check(err)
	for _, until := range plan.Waits(verdict) {
		time.Sleep(time.Until(until))
	}
	if verdict.Loss != "" {
		for _, node := range n.Replicas {
			key, err := keyfile.Read(node.keeperPath())
			n.check(err)
			n.check(plan.SignCharter(verdict, key))
		}
	}
	for _, replica := range stopped {
		_, err := replica.Apply(plan, ceremony.Consent{Loss: true})
		n.check(err)
	}
	return verdict
}
