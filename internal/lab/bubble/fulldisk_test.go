package bubble_test

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A filling disk takes half of the write that fills it, and then nothing.
type filling struct {
	vfs.FS
	full *atomic.Bool
}

func (d filling) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &fillingFile{File: file, full: d.full}, err
}

func (d filling) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(old, name, category)
	return &fillingFile{File: file, full: d.full}, err
}

type fillingFile struct {
	vfs.File
	full *atomic.Bool
	torn bool
}

func (f *fillingFile) Write(p []byte) (int, error) {
	if !f.full.Load() {
		return f.File.Write(p)
	} else if f.torn {
		return 0, syscall.ENOSPC
	}
	f.torn = true
	n, _ := f.File.Write(p[:len(p)/2])
	return n, syscall.ENOSPC
}

func TestReplicasWithFullDisksGiveResultsAndReceiptsAndThenGoOn(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	config := bubble.Config{Replicas: 3, Replica: func(_ *bubble.Node, cfg *ledger.Config) { cfg.Disk = filling{vfs.Default, &full} }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		ended, open := n.Request(n.Spec(10*time.Second)), n.Request(n.Spec(time.Minute))
		crowd(t, ended)()
		wantTheCrowdsResult(t, n, ended)

		full.Store(true)
		voted := crowd(t, open)
		time.Sleep(15 * time.Second)
		if status, err := n.Ledger.Status(n.Context()); err == nil && status.Open {
			t.Error("a replica with a full disk says that it serves")
		}
		newcomer := n.NewClient()
		if result, err := observing.New(newcomer).Result(n.Context(), ended.ID); err != nil || !slices.Equal(result.Counts, []uint64{4, 3, 3}) {
			t.Errorf("the result is %v, %v", result, err)
		}
		if _, err := voting.New(newcomer).Receipt(n.Context(), ended.ID, 3); err != nil {
			t.Errorf("the receipt: %v", err)
		}

		full.Store(false)
		voted()
		for _, replica := range n.Replicas { // what was written in two parts must read back
			replica.Kill()
		}
		for _, replica := range n.Replicas {
			replica.Start()
		}
		wantTheCrowdsResult(t, n, open)
	})
}

func TestTheOthersGoOnWithoutALeaderWhoseDiskIsFull(t *testing.T) {
	t.Parallel()
	var full [genesis.MaxReplicas]atomic.Bool
	config := bubble.Config{Replicas: 3, Replica: func(node *bubble.Node, cfg *ledger.Config) { cfg.Disk = filling{vfs.Default, &full[node.Index]} }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll, disk := n.Request(n.Spec(30*time.Second)), &full[leader(t, n).Index]
		disk.Store(true)
		defer disk.Store(false) // or it could not stop
		began := time.Now()
		crowd(t, poll)()
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("the receipts took %v of simulated time", took)
		}
		wantTheCrowdsResult(t, n, poll)
	})
}
