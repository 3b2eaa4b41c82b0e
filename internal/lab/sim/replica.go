package sim

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/beats"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/solitude"
	"github.com/quorumglass/quorumglass/internal/node/ledger/totals"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// An image is what a replica's data folder holds. Its log is never compacted.
type image struct {
	core.State
	log     []*raftpb.Entry
	applied []core.Entry
}

// A disk is a replica's. The floor is in its keys folder, which loses nothing.
type disk struct {
	image
	synced image
	floor  cosign.Head
	// floorEntry was committed when the floor was written, and so was an entry of floorTerm.
	floorEntry, floorTerm uint64
}

func (d *disk) restore(im image) {
	im.log, im.applied = slices.Clip(im.log), slices.Clip(im.applied)
	d.image, d.synced = im, im
}

func (d *disk) write(w core.Write) {
	if w.Vote != nil {
		d.Vote, d.Blank = *w.Vote, false
	}
	if len(w.Entries) == 0 {
		return
	}
	if keep := int(w.Entries[0].GetIndex() - 1); keep < len(d.log) {
		d.log = slices.Clip(d.log[:keep]) // older images share the rest
	}
	d.log = append(d.log, w.Entries...)
	last := d.log[len(d.log)-1]
	d.Last = core.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

func (d *disk) Entries(lo, hi, _ uint64) []*raftpb.Entry {
	return slices.Clone(d.synced.log[lo-1 : hi-1])
}

func (d *disk) Offer(lo, hi, most uint64) ([]*raftpb.Entry, error) {
	return d.Entries(lo, hi, most), nil
}

// A replica is one process of package ledger. This file follows package replica's loop.
type replica struct {
	*process
	node   *core.Node
	status core.Status
	// offset is how far ledger time is ahead of the true time, as it reckons.
	offset time.Duration
	alarm  alarm
	ledger *ledger
	// shut is, for the judge, when it was at the gate.
	shut check.Span

	writes            []core.Write
	applies           []core.Apply
	writing, applying bool
	callOffBlobs      func()
	proposals         map[uint64]func(rules.Result)
	reads             map[uint64]func(error)

	cosigner *cosign.Cosigner
	heldMark *cosign.Head
	cosigned uint64
	provers  []func() (waiting bool)
	// hurried sends on the calls that a seal or a deadline may be waiting for.
	hurried []func()
	fitness
	drawer
	// floorSyncs and blobWrites have a number for each that is under way, oldest first.
	floorSyncs, blobWrites []uint64
	chores                 uint64

	beats    beats.Waiting
	solitude solitude.Watch
	totals   totals.Signatures
	backlog  backlog.Gauge
	streams  []*stream
	tails    []*tail
}

func bootReplica(p *process) {
	w := p.w
	r := &replica{process: p, ledger: newLedger(w), proposals: map[uint64]func(rules.Result){}, reads: map[uint64]func(error){}}
	if w.replicas[p.index] != nil {
		w.restarted = append(w.restarted, r)
	}
	w.replicas[p.index], r.shut = r, check.Span{From: w.seconds()}
	for _, entry := range p.disk.applied {
		r.ledger.apply(entry)
	}
	const plenty = 1 << 20
	r.node = core.New(core.Config{
		Self: p.index, Members: len(w.replicas), Signers: w.genesis.Signers,
		Disk: p.disk, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		LogBytes: 64 * plenty, CacheBytes: plenty, MessageBytes: plenty, SignedThrough: p.disk.floorEntry, SignedTerm: p.disk.floorTerm,
	}, p.disk.State, r.ledger.rules.NextDeadline(), r.instant())
	r.status.Leader = -1
	r.alarm = alarm{in: p, ring: func() { r.step(nil) }}
	r.backlog.Open = r.ledger.rules.OpenJobs
	r.startCosigning()
	r.startDrawing()
	r.startTicking()
	r.step(nil)
	r.keepInTouch()
	if w.Workload.Network.Shards == 0 {
		bootBox(p)
	}
	for _, peer := range w.replicas {
		if peer != nil && peer != r && !peer.dead {
			r.greet(peer)
			peer.greet(r)
		}
	}
}

// greet opens a stream to a peer.
func (r *replica) greet(peer *replica) {
	r.send(peer.process, func() {
		peer.send(r.process, func() {
			r.step(func() { r.node.Connected(peer.index, peer.node.Boot()) })
			r.mourn(peer.process, func() { r.step(func() { r.node.Disconnected(peer.index) }) })
		})
	})
}

func (r *replica) instant() core.Instant {
	return core.Instant{Mono: r.w.now - r.started, Wall: r.w.time().Add(r.skew)}
}

func (r *replica) now() time.Time { return r.w.time().Add(r.offset) }
func (r *replica) open() bool     { return r.status.Waiting == "" }
func (r *replica) serving() bool  { return r.fit() && r.status.Leader >= 0 }
func (r *replica) leads() bool    { return r.open() && r.status.Leader == r.index }

// tell sends a peer something that a cut loses.
func (r *replica) tell(to int, do func(peer *replica)) {
	w := r.w
	if peer := w.replicas[to]; peer != nil && !peer.dead && !apart(r.machine, peer.machine) {
		w.agenda.add(w.arrival(r.machine, peer.machine), peer.process, func() { do(peer) })
	}
}

func (r *replica) tellAll(do func(peer *replica)) {
	for to := range r.w.replicas {
		if to != r.index {
			r.tell(to, do)
		}
	}
}

func (r *replica) step(event func()) {
	r.node.Advance(r.instant())
	r.node.SyncingFloor(oldest(r.floorSyncs))
	r.node.WritingBlobs(oldest(r.blobWrites))
	r.node.SetAstray(r.astray())
	if event != nil {
		event()
	}
	out := r.node.Output()
	if out.Fatal != nil || out.Snapshot != nil || out.Rebuild {
		r.w.stop("%s cannot go on: %+v", r.name, out)
	}
	r.publish()
	for _, m := range out.Messages {
		r.tell(m.To, func(peer *replica) { peer.step(func() { peer.node.Receive(m) }) })
	}
	r.write(out.Writes)
	r.apply(out.Applies)
	if out.CallOffBlobs && r.callOffBlobs != nil {
		r.after(0, r.callOffBlobs)
	}
	if out.BlobsFrom != nil {
		r.copyBlobs(out.BlobsFrom)
	}
	r.alarm.set(r.node.Sleep())
	for _, failed := range out.Failed {
		finish(r.proposals, failed.ID, rules.Result{Err: unavailable(failed.Err)})
	}
	for _, read := range out.Reads {
		finish(r.reads, read.ID, unavailable(read.Err))
	}
}

func oldest(chores []uint64) uint64 {
	if len(chores) == 0 {
		return 0
	}
	return chores[0]
}

// chore notes some work on a disk in a list, until the function that it returns is called.
func (r *replica) chore(list *[]uint64, then func()) func() {
	r.chores++
	number := r.chores
	*list = append(*list, number)
	return func() {
		*list = slices.DeleteFunc(*list, func(other uint64) bool { return other == number })
		then()
	}
}

func finish[T any](waiting map[uint64]func(T), id uint64, answer T) {
	if done := waiting[id]; done != nil {
		delete(waiting, id)
		done(answer)
	}
}

var errUnavailable error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica has no quorum")

func unavailable(err error) error {
	if err != nil {
		return errUnavailable
	}
	return nil
}

func (r *replica) publish() {
	led, wasOpen := r.leads(), r.open()
	r.status, r.offset = r.node.Status(), r.node.Time().Sub(r.w.time())
	if r.status.Outpaced {
		for _, sendOn := range r.hurried {
			sendOn()
		}
		if r.hurried = nil; r.status.Strict {
			r.endStreams() // as WatchJobs does
		}
	}
	if !wasOpen {
		r.noteShut()
	}
	if r.open() && !wasOpen {
		r.tracef("is through the gate")
	}
	if r.leads() && !led {
		r.tracef("leads in term %d", r.status.Term)
	}
}

func (r *replica) write(writes []core.Write) {
	r.writes = append(r.writes, writes...)
	if r.writing || len(r.writes) == 0 {
		return
	}
	writes, r.writes, r.writing = r.writes, nil, true
	for _, w := range writes {
		r.disk.write(w)
	}
	written := r.disk.image
	r.sync(func() {
		r.disk.synced, r.writing = written, false
		r.step(func() { r.node.Written(len(writes)) })
	})
}

func (r *replica) apply(applies []core.Apply) {
	r.applies = append(r.applies, applies...)
	if r.applying || len(r.applies) == 0 {
		return
	}
	applies, r.applies, r.applying = r.applies, nil, true
	r.compute(costToApply, r.applier.pass(r.process, func() {
		var then []func()
		for _, a := range applies {
			for _, entry := range a.Entries {
				result, head := r.ledger.apply(entry), r.ledger.head()
				if len(entry.Command) == 0 {
					then = append(then, func() { r.mark(head) })
				} else {
					then = append(then, func() { finish(r.proposals, entry.Proposal, result) })
				}
			}
			r.disk.applied, r.disk.Applied = append(r.disk.applied, a.Entries...), a.Through
		}
		r.applying = false
		r.step(func() { r.node.Applied(len(applies), r.ledger.rules.NextDeadline()) })
		for _, do := range then {
			do()
		}
		r.notify()
	}))
}

// copyBlobs only asks each peer for its list, since there are no blobs here.
func (r *replica) copyBlobs(from []int) {
	const patience = 3 * time.Second
	boots, over := map[int]uint64{}, false
	end := func(err error) {
		switch {
		case over:
		case err != nil:
			over = true
			r.step(func() { r.node.FetchFailed(err) })
		case len(boots) == len(from):
			over = true
			r.step(func() { r.node.BlobsCopied(boots) })
		}
	}
	r.callOffBlobs = func() { end(errBroken) }
	r.after(0, func() { end(nil) })
	r.after(patience, func() {
		if silent := slices.IndexFunc(from, func(peer int) bool { _, ok := boots[peer]; return !ok }); silent >= 0 {
			end(&core.BlobsError{Member: from[silent], Err: errBroken})
		}
	})
	for _, peer := range from {
		list := func(reply func(uint64, error)) { r.w.replicas[peer].listBlobs(reply) }
		call(r.process, r.w.machines[peer], list, func(boot uint64, err error) {
			boots[peer] = boot
			if err != nil {
				err = &core.BlobsError{Member: peer, Err: err}
			}
			end(err)
		})
	}
}

// listBlobs waits for the writes of blobs that have hung.
func (r *replica) listBlobs(reply func(boot uint64, err error)) {
	list := func() { reply(r.node.Boot(), nil) }
	if len(r.blobWrites) > 0 {
		list = r.data.pass(r.process, list)
	}
	list()
}

// propose commits a command, once the replica is fit to.
func (r *replica) propose(command *rulespb.Command, done func(rules.Result)) {
	if r.fit() {
		r.order(command, done)
		return
	}
	r.barrier(func(err error) {
		if err != nil {
			done(rules.Result{Err: err})
			return
		}
		r.order(command, done)
	})
}

func (r *replica) order(command *rulespb.Command, done func(rules.Result)) {
	r.step(func() {
		id, err := r.node.Propose(r.w.commands.encode(command))
		if err != nil {
			r.after(0, func() { done(rules.Result{Err: errUnavailable}) })
			return
		}
		r.proposals[id] = done
	})
}

// read succeeds once the replica has applied all that was committed before the call.
func (r *replica) read(done func(error)) {
	r.step(func() {
		id, err := r.node.Read()
		if err != nil {
			r.after(0, func() { done(errUnavailable) })
			return
		}
		r.reads[id] = done
	})
}
