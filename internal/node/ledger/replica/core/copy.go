package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// The gate's copying of a log, a snapshot and blobs, which is done with raft stopped.

const (
	chunkRetry    = 400 * time.Millisecond
	answerTimeout = 3 * time.Second
	// Each chunk takes a round trip and a sync. One of Config.MessageBytes at a time would be slower than a rush
	// fills the log, so they widen while they come within quickChunk. The widest still fits a frame.
	maxChunkWidth = 7
	quickChunk    = 500 * time.Millisecond
)

// beginCopying fetches the blobs beside the log, since neither needs the other.
func (n *Node) beginCopying() {
	n.callOffSurplusCopy()
	if !n.gate.hasBlobs {
		n.copyBlobs(n.gate.answers)
	}
	n.copyFrom(n.log.last.Index)
}

func (n *Node) copyFrom(index uint64) {
	n.enter(copyingLog)
	n.gate.copyAfter, n.gate.copiedAt = index, n.now.Mono
	n.gate.waiting = fmt.Sprintf("copying the log from replica %d", n.gate.source+1)
	n.copyLog()
}

func (n *Node) copyLog() {
	g := n.gate
	switch {
	case len(n.writes) > 0: // one chunk at a time
		g.since = n.now.Mono
	case !n.log.last.Behind(g.target):
		n.enter(awaitingBlobs)
		n.awaitBlobs()
	case n.now.Mono-g.since > answerTimeout && !n.answerIsOnItsWay(g.source, g.since):
		n.startGate()
	case n.now.Mono >= g.retryAt:
		// The source sends a whole chunk for each request, so the pause doubles.
		g.retryAt = n.now.Mono + max(chunkRetry, n.now.Mono-g.since)
		request := &peerpb.LogRequest{Id: g.request, After: g.copyAfter, Width: g.width}
		n.send(g.source, &peerpb.Control{Kind: &peerpb.Control_LogRequest{LogRequest: request}})
	}
}

// Arriving reports that more of a peer's long message has come in. If that may be the chunk that
// the gate is waiting for, to ask again would only put another copy ahead of the next one.
func (n *Node) Arriving(peer int) {
	if g := n.gate; g != nil && g.stage == copyingLog && peer == g.source {
		g.since, g.retryAt, n.heardAt[peer] = n.now.Mono, n.now.Mono+answerTimeout/2, n.now.Mono
	}
}

// copyBlobs restores this replica's share of every blob's majority, from the
// processes that gave these answers. Without it, one lost disk after another
// would wear the copies away. It does nothing while a copy is under way.
func (n *Node) copyBlobs(answers []*peerpb.Status) {
	if n.blobsFor != nil {
		return
	}
	g := n.gate
	g.listers, g.witnesses = answers, nil
	for peer := range n.peers {
		if answers[peer] != nil {
			g.witnesses = append(g.witnesses, peer)
		}
	}
	if g.hasBlobs = len(g.witnesses) == 0; !g.hasBlobs {
		n.blobsFor, n.out.BlobsFrom = g, slices.Clone(g.witnesses)
	}
}

// callOffSurplusCopy is for a gate that does without some answers. A copy that began before the
// poll's end may be waiting for a peer that never answered. Those that did are enough.
func (n *Node) callOffSurplusCopy() {
	absent := func(peer int) bool { return n.gate.answers[peer] == nil }
	if n.blobsFor != nil && slices.ContainsFunc(n.blobsFor.witnesses, absent) {
		n.blobsFor, n.out.CallOffBlobs = new(gate), true // whatever is reported is now nobody's
	}
}

// waitsInVain reports whether the gate is copying from a peer that has fallen silent,
// though enough others are open to let this replica in without it.
func (n *Node) waitsInVain() bool {
	g := n.gate
	if g.stage != copyingLog && g.stage != awaitingBlobs {
		return false
	}
	silent := func(peer int) bool { return n.now.Mono-n.heardAt[peer] > loyalty }
	forLog := n.log.last.Behind(g.target) && silent(g.source)
	forBlobs := n.blobsFor != nil && slices.ContainsFunc(n.blobsFor.witnesses, silent)
	return (forLog || forBlobs) && n.meetsEveryMajority(len(slices.DeleteFunc(n.answering(), silent)))
}

func (n *Node) awaitBlobs() {
	g := n.gate
	if !g.hasBlobs {
		n.copyBlobs(g.answers)
		g.waiting = fmt.Sprintf("copying blobs from replicas %v", fromOne(g.witnesses))
	}
	switch {
	case !g.hasBlobs:
	case g.wantsRehearsal:
		n.rehearse()
	default:
		n.spendVote()
	}
}

// BlobsCopied reports that Output.BlobsFrom was carried out, and for each of
// those peers the one process that answered throughout. It must be the one that
// was polled: a successor may have listed an empty disk.
func (n *Node) BlobsCopied(boots map[int]uint64) {
	g := n.blobsFor
	n.blobsFor = nil
	replaced := func(peer int) bool { return boots[peer] != g.listers[peer].GetBoot() }
	switch {
	case g != n.gate: // that attempt has been given up
	case slices.ContainsFunc(g.witnesses, replaced):
		n.startGate()
	default:
		g.hasBlobs = true
		n.tickGate()
	}
}

func (n *Node) sendLogChunk(to int, request *peerpb.LogRequest) {
	if n.gate != nil && n.gate.stage == fetchingSnapshot {
		return // the log on the disk is being replaced
	}
	l := n.log
	after := min(max(request.GetAfter(), l.base.Index), l.last.Index)
	width := min(max(request.GetWidth(), 1), maxChunkWidth)
	previous, entries, err := l.offer(after, n.applied.Index, uint64(width)*n.cfg.MessageBytes)
	// A frame's memory has room for no more entries than a message of the shortest.
	entries = entries[:min(uint64(len(entries)), max(1, n.cfg.MessageBytes/EntrySize(nil)))]
	chunk := &peerpb.LogChunk{Id: request.GetId(), Committed: n.handed.Index}
	if err == nil { // or else it shows no log at all, and the asker goes to another
		chunk.Last, chunk.Previous, chunk.Compacted = l.last.wire(), previous.wire(), after == l.base.Index
	}
	for _, e := range entries {
		chunk.Entries = append(chunk.Entries, &peerpb.Entry{Term: e.GetTerm(), Data: e.Data})
	}
	n.send(to, &peerpb.Control{Kind: &peerpb.Control_LogChunk{LogChunk: chunk}})
}

func (n *Node) receiveLogChunk(from int, chunk *peerpb.LogChunk) {
	g := n.gate
	if g == nil || g.stage != copyingLog || chunk.GetId() != g.request || from != g.source {
		return
	}
	previous, entries := position(chunk.GetPrevious()), chunk.GetEntries()
	short := position(chunk.GetLast()).Behind(g.target)
	if short && previous != n.log.last {
		// A log that falls short of the target may add to this one, but replace only what
		// it knows to be committed. It is of use when the best log is damaged near its start.
		known := chunk.GetCommitted() - min(chunk.GetCommitted(), previous.Index)
		entries = entries[:min(uint64(len(entries)), known)]
	}
	if n.cfg.PredatesLoss && !short && previous.Index <= n.applied.Index && previous != n.applied.Position {
		n.out.Rebuild = true
		n.restartGate("giving up a database from before the reset")
		return
	}
	needsSnapshot := chunk.GetCompacted() && previous.Index > n.log.last.Index
	if previous.Index < n.applied.Index || (short && len(entries) == 0 && !needsSnapshot) {
		n.passOver("no replica gives the rest of the best log")
		return
	}
	held, err := n.log.contains(previous)
	switch {
	case err != nil:
		n.fail(err)
	case held:
		g.width = nextWidth(g.width, n.now.Mono-g.copiedAt)
		n.merge(previous, entries)
	case previous.Index == n.applied.Index:
		n.restartGate(fmt.Sprintf("replica %d contradicts entry %d, which was applied here", g.source+1, previous.Index))
	case chunk.GetCompacted():
		n.needSnapshot(previous.Index)
	default:
		// The logs part somewhere after the last entry known to be committed.
		n.copyFrom(n.applied.Index)
	}
}

// nextWidth narrows the chunks again on a slow link, where all else from the source waits behind them.
func nextWidth(width uint32, took time.Duration) uint32 {
	if took > quickChunk {
		return width / 2
	}
	return min(2*max(width, 1), maxChunkWidth)
}

// passOver goes on with another source, or gives this attempt up if none is left.
// Any will do: a snapshot holds only what is committed, and copying ends only at the target.
func (n *Node) passOver(why string) {
	g := n.gate
	g.passed = append(g.passed, g.source)
	for peer := range n.peers {
		if slices.Contains(g.passed, peer) || n.now.Mono-n.heardAt[peer] > loyalty {
			continue
		}
		g.source = peer
		if g.lagging {
			n.needSnapshot(g.snapshotAt)
		} else {
			n.copyFrom(n.log.last.Index)
		}
		return
	}
	if g.lagging {
		n.spendVote()
	} else {
		n.restartGate(why)
	}
}

// merge writes the entries that follow previous, from the first that the log
// lacks. It thus truncates only at a real conflict.
func (n *Node) merge(previous Position, entries []*peerpb.Entry) {
	var fresh []*raftpb.Entry
	index := previous.Index
	for _, e := range entries {
		index++
		if fresh == nil {
			held, err := n.log.contains(Position{e.GetTerm(), index})
			if err != nil {
				n.fail(err)
				return
			}
			if held {
				continue
			}
		}
		fresh = append(fresh, &raftpb.Entry{Term: new(e.GetTerm()), Index: new(index), Data: e.GetData()})
	}
	if fresh != nil {
		n.write(Write{Entries: fresh})
	}
	n.copyFrom(index)
}

// catchUp stops raft on a follower that the leader's log no longer reaches, so
// that snapshots are installed in one way only: with nothing else going on.
func (n *Node) catchUp(leader int, index uint64) {
	n.raft, n.leading, n.leader = nil, nil, -1
	n.gate = &gate{lagging: true, source: leader}
	// The snapshot may or may not hold what is pending.
	n.scanProposals()
	n.expireReads()
	n.needSnapshot(index)
}

// needSnapshot is called when the log lacks the committed entry at index. By
// log matching it then lacks every later one too, so nothing in it that a
// snapshot from there on does not cover can ever commit.
func (n *Node) needSnapshot(index uint64) {
	n.enter(needingSnapshot)
	n.gate.snapshotAt = index
	n.gate.waiting = fmt.Sprintf("copying a snapshot from replica %d", n.gate.source+1)
	n.tickGate()
}

// SnapshotInstalled reports that Output.Snapshot was carried out, and gives the
// application's next deadline.
func (n *Node) SnapshotInstalled(at Progress, deadline time.Time) {
	n.log = newLog(n.cfg, State{Base: at.Position, Last: at.Position, Applied: at})
	n.handed, n.applied, n.deadline = at, at, deadline
	if n.gate.lagging {
		n.spendVote()
	} else {
		n.copyFrom(at.Index)
	}
}

// FetchFailed reports that Output.Snapshot left the disk as it was, or that
// Output.BlobsFrom was not completed.
func (n *Node) FetchFailed(err error) {
	asker := n.blobsFor
	n.blobsFor = nil
	switch {
	case asker == nil:
		n.passOver(fmt.Sprintf("%s failed: %v", n.gate.waiting, err))
	case asker == n.gate:
		if failed, ok := errors.AsType[*BlobsError](err); ok {
			n.tryWithout(failed.Member)
		}
		n.restartGate(fmt.Sprintf("copying blobs failed: %v", err))
	}
}

// A BlobsError says whose blobs could not be copied.
type BlobsError struct {
	Member int
	Err    error
}

func (e *BlobsError) Error() string { return fmt.Sprintf("replica %d: %v", e.Member+1, e.Err) }
func (e *BlobsError) Unwrap() error { return e.Err }

// unlisted has the peers that answered a poll and then did not give their blobs. The gate would wait
// for those for ever. So for a while it ignores their answers, which is as safe as if those were lost.
type unlisted struct {
	peers [MaxMembers]bool
	until time.Duration
}

// tryWithout does nothing unless enough others are open to let this replica in by a marker.
// It goes by their pongs, since a list can fail before any answer to the poll has come.
func (n *Node) tryWithout(peer int) {
	others := slices.DeleteFunc(n.answering(), func(other int) bool { return other == peer })
	if len(others) < n.majority() {
		return
	}
	// Those others may include one that failed earlier, so it is heard again.
	for _, witness := range n.gate.witnesses {
		n.unlisted.peers[witness] = witness == peer
	}
	n.unlisted.until = n.now.Mono + answerTimeout
}

func (n *Node) ignores(peer int) bool { return n.unlisted.peers[peer] && n.now.Mono < n.unlisted.until }
