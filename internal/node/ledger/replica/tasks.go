package replica

import (
	"fmt"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// The slow work that the Node asks for. Each task runs off the loop, and returns
// the event that tells the Node how it went.

// stopWith ends the replica from within a task.
func (l *loop) stopWith(err error) event {
	l.r.stop(l.r.store.Blame(err))
	return func(*core.Node) {}
}

func (l *loop) write(writes []core.Write) event {
	l.r.store.Write(writes)
	return func(n *core.Node) { n.Written(len(writes)) }
}

func (l *loop) apply(applies []core.Apply) event {
	var entries []Entry
	var proposals []uint64
	for _, a := range applies {
		for _, e := range a.Entries {
			entries = append(entries, Entry{Index: e.Index, Time: e.Time, Outage: e.Outage, Command: e.Command, Sender: e.Sender})
			proposals = append(proposals, e.Proposal)
		}
	}
	results, err := l.r.execute(entries, applies[len(applies)-1].Through)
	if err != nil {
		return l.stopWith(err)
	}
	deadline := l.r.cfg.Application.NextDeadline()
	return func(n *core.Node) {
		n.Applied(len(applies), deadline)
		for i, id := range proposals {
			finish(l.proposals, id, answer{result: results[i]})
		}
	}
}

func (r *Replica) execute(entries []Entry, through core.Progress) ([]any, error) {
	tx := &Tx{Batch: r.store.DB().NewIndexedBatch()}
	defer tx.Close()
	if len(entries) == 0 {
		r.store.Commit(tx.Batch, through)
		return nil, nil
	}
	results, err := r.cfg.Application.Apply(tx, entries)
	if err == nil && len(results) != len(entries) {
		err = fmt.Errorf("%d results for %d entries", len(results), len(entries))
	}
	if err != nil {
		return nil, fmt.Errorf("replica: applying entries %d to %d: %w", entries[0].Index, through.Index, err)
	}
	r.store.Commit(tx.Batch, through)
	r.cfg.Application.Applied()
	r.blobs.Want(tx.kept)
	return results, nil
}

func (l *loop) fetchBlobs(from []int) event {
	start := time.Now()
	boots, err := l.r.network.Throughout(from, func() error { return l.r.blobs.CopyFrom(l.r.ctx, from) })
	if err != nil {
		return l.fetchFailed(err)
	}
	l.r.cfg.Logger.Info("holds every blob that its peers do", "took", time.Since(start).Round(time.Millisecond))
	return func(n *core.Node) { n.BlobsCopied(boots) }
}

func (l *loop) fetchSnapshot(fetch core.SnapshotFetch) event {
	r := l.r
	body, err := r.network.Do(r.ctx, fetch.From, "GET", "snapshot", nil)
	if err != nil {
		return l.fetchFailed(err)
	}
	defer body.Close()
	at, err := r.store.ReceiveSnapshot(body, fetch.Admits)
	if err != nil {
		return l.fetchFailed(err)
	}
	r.cfg.Application.Unload()
	r.store.InstallSnapshot(at)
	r.cfg.Logger.Info("installed a snapshot", "from", fetch.From+1, "index", at.Index)
	if err := r.cfg.Application.Load(r.store.DB()); err != nil {
		return l.stopWith(fmt.Errorf("replica: loading a snapshot: %w", err))
	}
	r.blobs.Rescan()
	deadline := r.cfg.Application.NextDeadline()
	return func(n *core.Node) { n.SnapshotInstalled(at, deadline) }
}

func (l *loop) fetchFailed(err error) event {
	l.r.cfg.Logger.Debug("copying from a peer failed", "error", err)
	return func(n *core.Node) { n.FetchFailed(err) }
}

func (r *Replica) serveSnapshot(w http.ResponseWriter, _ *http.Request) {
	if r.loop.view().Damaged {
		http.Error(w, "this copy is damaged", http.StatusServiceUnavailable)
		return
	}
	r.loop.snapshotsOut.Add(1)
	defer r.loop.snapshotsOut.Add(-1)
	// A snapshot that is cut short lacks its end mark, so the peer refuses it.
	if err := r.store.WriteSnapshot(w); err != nil {
		r.cfg.Logger.Warn("sending a snapshot failed", "error", err)
	}
}
