package replica

import (
	"context"
	"fmt"
	"slices"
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
	if application, ok := l.r.cfg.Application.(Foreseer); ok {
		application.Foresee(commandsIn(writes))
	}
	l.r.store.Write(writes)
	if l.r.cfg.Voted != nil && slices.ContainsFunc(writes, func(w core.Write) bool { return w.Vote != nil }) {
		l.r.cfg.Voted()
	}
	return func(n *core.Node) { n.Written(len(writes)) }
}

func commandsIn(writes []core.Write) (entries []Entry) {
	for _, w := range writes {
		for _, e := range w.Entries {
			if command := core.CommandOf(e.Data); len(command) > 0 {
				entries = append(entries, Entry{Index: e.GetIndex(), Command: command})
			}
		}
	}
	return entries
}

func (l *loop) apply(applies []core.Apply) event {
	var entries []Entry
	var proposals []uint64
	var results []any
	for i, a := range applies {
		for _, e := range a.Entries {
			entries = append(entries, entryOf(e))
			proposals = append(proposals, e.Proposal)
		}
		if !a.Savepoint && i < len(applies)-1 {
			continue
		}
		some, err := l.r.execute(entries, a.Through)
		if err != nil {
			return l.stopWith(err)
		}
		entries, results = nil, append(results, some...)
		if a.Savepoint {
			l.r.save(a.Through.Index)
		}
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
	batch, end := r.store.Begin()
	defer end()
	tx := &Tx{Batch: batch}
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

func (l *loop) fetchBlobs(ctx context.Context, from []int) event {
	start := time.Now()
	boots, err := l.r.network.Throughout(from, func() error { return l.r.blobs.CopyFrom(ctx, from) })
	if err != nil {
		return l.fetchFailed(err)
	}
	if !l.loggedBlobs.Swap(true) {
		l.r.cfg.Logger.Info("holds every blob that its peers do", "took", time.Since(start).Round(time.Millisecond))
	}
	return func(n *core.Node) { n.BlobsCopied(boots) }
}

func (l *loop) fetchFailed(err error) event {
	l.r.cfg.Logger.Debug("copying from a peer failed", "error", err)
	return func(n *core.Node) { n.FetchFailed(err) }
}

func entryOf(e core.Entry) Entry {
	return Entry{Index: e.Index, Time: e.Time, Outage: e.Outage, Command: e.Command, Sender: e.Sender}
}
