//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// With a short retention, the log and the rows are read before they may go, and are asked for again throughout. check_retention.go judges that.

// dropsWithin is how long after a retention's end history may still be there. No document gives a figure; this one is generous.
const dropsWithin = 150_000

func (w *world) followLog() {
	for ; !w.calm.Load(); nap(1000) {
		w.readLog()
	}
	w.readLog()
}

// readInTime reads and audits a poll as soon as it has ended.
func (w *world) readInTime(p *Poll) {
	if w.Retention == 0 || p.ID == 0 {
		return
	}
	for hasEnded := false; !hasEnded && now() < p.Close+p.DecWin+25_000; nap(100) {
		w.record(func() { hasEnded = p.Job.GetFinal() != nil })
	}
	w.readRows(p)
	nap(2000 + p.ID%5*500) // so as not to crowd the polls that closed with it
	w.report(p)
}

// recall asks any node for any old receipt, and for its poll's rows.
func (w *world) recall() {
	for ; !w.over.Load(); nap(150) {
		var voters []*keptBallot
		if w.record(func() { voters = slices.Collect(maps.Values(w.voters)) }); len(voters) > 0 {
			anyOf(w.servers()...).recallFor(anyOf(voters...).cast, 0)
		}
	}
}

func (n *node) noteRecall(job int64, method, reason string, isSame bool) {
	r := Recall{job, now(), method, n.name, cmp.Or(reason, "ok"), isSame}
	n.record(func() { n.Recalls = append(n.Recalls, r) })
}

// recallFor takes silence for an answer only once its patience, if it has any, has run out.
func (n *node) recallFor(c Cast, patience int64) {
	ask := func(method string, request, response proto.Message, isSame func() bool) {
		reason := call(n, method, 500, request, response)
		for until := now() + patience; passing(reason) && now() < until; nap(100) {
			reason = call(n, method, 5000, request, response)
		}
		if !passing(reason) || patience > 0 {
			n.noteRecall(c.Job, method, reason, isSame())
		}
	}
	var r api.GetReceiptResponse
	ask("GetReceipt", &api.GetReceiptRequest{Job: uint64(c.Job), Serial: uint32(c.Serial), Turn: uint32(c.Turn)}, &r, func() bool {
		leaves := r.Receipt.GetProof().GetLeaves()
		return len(leaves) > 0 && leafHash(leaves[0].Data) == c.Leaf
	})

	var rows []*api.RowProof
	p := n.poll(uint64(c.Job))
	if n.record(func() { rows = p.Rows }); len(rows) == 0 {
		return
	}
	var list api.ListRowsResponse
	ask("ListRows", &api.ListRowsRequest{Job: uint64(c.Job)}, &list, func() bool {
		if list.Next != 0 {
			rows = rows[:min(len(rows), len(list.Rows))]
		}
		return slices.EqualFunc(rows, list.Rows, func(a, b *api.RowProof) bool { return proto.Equal(a, b) })
	})
}

// outliveRetention waits until every replica has dropped bundles. Then a minority lose their disks, with their boxes', and all is read again.
func (w *world) outliveRetention(polls []*Poll) {
	sleepUntil(w.Calm + w.Retention)
	for _, n := range w.replicas() {
		for len(n.remains().Leaves) == len(w.Log) && now() < w.Calm+w.Retention+dropsWithin {
			nap(1000)
		}
	}
	lost := w.replicas()[:(len(w.replicas())-1)/2]
	for number := range *shards {
		lost = append(lost, w.shard(number)[0])
	}
	w.wipeAll(lost)()
	w.readFinals(polls, "after history was dropped")
	w.awaitLevel("after history was dropped")
	each(polls, 4, w.report)
	for _, n := range w.servers() {
		w.Remains = append(w.Remains, n.remains())
	}
	each(slices.Collect(maps.Values(w.voters)), 16, func(v *keptBallot) {
		each(w.servers(), 16, func(n *node) { n.recallFor(v.cast, 15_000) }) // the faults are over, so each must answer
		again := v.cast.again()
		again.tickets = v.cast.tickets
		v.booth.send(again, v.ballot, "client", 0)
	})
}

// remains asks a node for all the leaves that have been read so far.
func (n *node) remains() Remains {
	leaves := map[int]string{}
	for from, until := 0, now()+30_000; from < len(n.Log) && now() < until; {
		var r api.GetLeavesResponse
		if call(n, "GetLeaves", 5000, &api.GetLeavesRequest{From: uint64(from), Limit: 1000}, &r) != "" {
			nap(100)
		}
		for _, leaf := range r.Proof.GetLeaves() {
			if from = int(leaf.Index) + 1; from <= len(n.Log) {
				leaves[from-1] = shortHash(leaf.Data)
			}
		}
	}
	return Remains{n.name, now(), len(n.Log), leaves}
}

func shortHash(leaf []byte) string { return fmt.Sprintf("%.8s", leafHash(leaf)) }
