package state

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A rush is many polls of 6 of 11 that close together, in the latest edition, at the standard profile and in a replica's own store.
type rush struct {
	*script
	b     *testing.B
	polls int
	store *store.Store
	keys  map[string]ed25519.PrivateKey // of the members, by identity
}

const rushGateways, rushMembers = 8, 2000

// BenchmarkAPollsLife gives, for each stage, the µs that a poll takes of the applying thread, and of all threads, and the
// KB that it allocates and stores. Its iterations are the polls: try -benchtime=3000x. A profile has the stages as labels.
func BenchmarkAPollsLife(b *testing.B) {
	r := newRush(b, b.N)
	r.timed("request", 32, r.requests(9))
	r.timed("draw", 32, r.draws())
	r.timed("dealings", 8, r.dealings())
	r.timed("rows", 64, r.each(func(id uint64) *rulespb.Command { return r.bundle(rowOf(id, 0, 0), rowOf(id, 1, 0)) }))
	r.pass(time.UnixMilli(r.record(1).ClosesMs()).Sub(r.now) - 2*time.Minute)
	for range 119 {
		r.pass(time.Second)
		r.accept(r.beats())
	}
	r.now = r.now.Add(time.Second + time.Millisecond)
	r.timed("seal", 1, append([]*rulespb.Command{r.beats()}, make([]*rulespb.Command, r.polls/2000)...))

	value := make([]byte, must(records.ParamsOf(bfv.Standard, 1, r.record(1).Spec())).ShareValueSize())
	r.timed("total", 64, shuffled(r.each(func(id uint64) *rulespb.Command { return r.summed(id, value) })))
	r.timed("shares", 16, shuffled(r.carried(func(id uint64, name []byte) *api.Write {
		return &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: id, Value: value, ProofHash: hashOf(fmt.Sprint(id, name))}}}
	})))
	if last := r.record(uint64(r.polls)); last.Stage != api.Stage_STAGE_COMPLETE {
		b.Fatalf("the last poll is %s", last.Stage.Name())
	}
}

// BenchmarkBundles gives the same for a bundle of 32 rows, each of a poll of its own. Try -benchtime=20000x.
func BenchmarkBundles(b *testing.B) {
	const polls, rows, voters = 256, 32, 1 << 16
	r := newRush(b, polls)
	r.timed("", 32, r.requests(voters))
	r.timed("", 32, r.draws())
	r.timed("", 8, r.dealings())
	r.polls = b.N
	r.timed("bundle", 16, r.each(func(id uint64) *rulespb.Command {
		var some []*api.Row
		for n := id * rows; n < (id+1)*rows; n++ {
			some = append(some, rowOf(1+n%polls, uint32(n/polls*40503%voters), 0)) // an odd step comes to each voter once
		}
		return r.bundle(some...)
	}))
}

// shuffled is for the close, since polls do not end in the order of their numbers.
func shuffled(commands []*rulespb.Command) []*rulespb.Command {
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(commands), reflect.Swapper(commands))
	return commands
}

func gatewayName(number int) string { return "gateway" + "+++++++"[:number] }

func memberName(number int) string { return fmt.Sprint("member", number) }

func newRushScript(b *testing.B) *script {
	return newScript(b, func(g *genesis.Genesis) {
		g.Profile, g.Edition, g.Accounts[0].Balance = "standard", rules.LatestEdition, 1<<50
		for i := range rushGateways {
			g.Gateways = append(g.Gateways, genesis.Gateway{Key: publicOf(gatewayName(i)), URL: fmt.Sprint("https://g", i), Address: fmt.Sprint("g:", i+1)})
		}
		for i := range rushMembers {
			g.Accounts = append(g.Accounts, genesis.Account{Key: publicOf(memberName(i)), Balance: 1000})
		}
	})
}

func newRush(b *testing.B, polls int) *rush {
	r := &rush{script: newRushScript(b), b: b, polls: polls, keys: map[string]ed25519.PrivateKey{}}
	var err error
	if r.store, _, err = store.Open(store.Config{Disk: store.NewDisk(vfs.Default), Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { r.store.Close() })
	r.machine = &machine{State: New(r.genesis, r.checker, func(_ replica.Entry, err error) { b.Error(err) }), store: r.store.DB()}
	must(0, r.machine.Load(r.store.DB()))
	r.add(nil)
	for i := range rushMembers {
		name := memberName(i)
		r.keys[string(publicOf(name))] = keyOf(name)
		r.accept(r.attested(r.register(name), nil, 1, 2, 3))
	}
	return r
}

// each makes a command for each poll, on all processors.
func (r *rush) each(command func(id uint64) *rulespb.Command) []*rulespb.Command {
	all := make([]*rulespb.Command, r.polls)
	var making errgroup.Group
	making.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		making.Go(func() error {
			all[i] = command(uint64(i + 1))
			return nil
		})
	}
	making.Wait()
	return all
}

func (r *rush) requests(voters uint32) []*rulespb.Command {
	return r.each(func(uint64) *rulespb.Command {
		return r.write("alice", r.requestV3(func(spec *api.JobSpec) {
			spec.Committee, spec.Threshold, spec.Fee, spec.Changes, spec.DrawWindowMs = 11, 6, 1000, 0, time.Hour.Milliseconds()
			spec.MaxVoters, spec.MaxWeight, spec.Questions[0].Options = voters, uint64(voters), []string{"a", "b", "c", "d"}
		}))
	})
}

func (r *rush) draws() []*rulespb.Command {
	return r.each(func(id uint64) *rulespb.Command {
		return drawOf(id, r.beacon.Beacon(r.genesis, r.record(id).Requested))
	})
}

func (r *rush) dealings() []*rulespb.Command {
	return r.carried(func(id uint64, name []byte) *api.Write {
		return &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: id, Hash: hashOf(fmt.Sprint(name, id))}}}
	})
}

// beats has one of each gateway.
func (r *rush) beats() *rulespb.Command {
	all := new(rulespb.Beats)
	for i := range rushGateways {
		all.Beats = append(all.Beats, r.beat(gatewayName(i)).GetBeats().Beats...)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Beats{Beats: all}}
}

func (r *rush) summed(id uint64, c0 []byte) *rulespb.Command {
	data := make([]byte, bfv.Standard.KeySize()) // a small total is about as long
	total := &rulespb.Total{Total: data, Summed: &api.Summed{Job: id, TotalDigest: hashOf("d"), TotalHash: hashOf(string(data)), TotalC0: c0, TotalC1Digest: hashOf("c")}}
	for keeper := uint32(1); keeper <= 4; keeper++ {
		signature := ed25519.Sign(keyOf(boxName(0, keeper)), r.scope().Summed(r.record(id), total.Summed))
		total.Signatures = append(total.Signatures, &api.BoxSignature{Keeper: keeper, Signature: signature})
	}
	return &rulespb.Command{Kind: &rulespb.Command_Total{Total: total}}
}

func (r *rush) signed(member []byte, w *api.Write) *api.SignedWrite {
	return must(records.SignWrite(r.keys[string(member)], r.machine.network, r.now.Add(10*time.Second), w))
}

// carried returns the commands that bring six members' work for every poll, four polls to each. Shares bring their result.
func (r *rush) carried(write func(id uint64, member []byte) *api.Write) (commands []*rulespb.Command) {
	work := new(api.Work)
	for id := uint64(1); id <= uint64(r.polls); id++ {
		job := r.record(id)
		for _, member := range job.Drawn.Committee[:6] {
			w := &rulespb.Write{Write: write(id, member.Operator)}
			w.Signed = r.signed(member.Operator, w.Write)
			if w.Id = new(records.WriteID(w.Signed))[:]; w.Write.GetDeal() != nil {
				w.KeyPart, w.SlicesHash = make([]byte, bfv.Standard.KeySize()), hashOf("slices")
			}
			work.Pieces = append(work.Pieces, r.piece(w, job))
		}
		if job.Closed != nil {
			publish := &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: make([]uint64, 4)}}}
			work.Publishes = append(work.Publishes, r.signed(job.Drawn.Committee[0].Operator, publish))
		}
		if id%4 == 0 || id == uint64(r.polls) {
			commands, work = append(commands, r.worded(work)), new(api.Work)
		}
	}
	return commands
}

func cpuOf(who int) time.Duration {
	var usage unix.Rusage
	unix.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// timed applies so many commands at a time, with a tick after them, as a leader adds.
func (r *rush) timed(stage string, group int, commands []*rulespb.Command) {
	var groups [][]replica.Entry
	for some := range slices.Chunk(commands, group) {
		var entries []replica.Entry
		for _, command := range append(slices.Clip(some), nil) {
			r.entries = append(r.entries, replica.Entry{})
			entries = append(entries, replica.Entry{Index: uint64(len(r.entries)), Time: r.now, Command: must(authority.Encode(command))})
		}
		groups = append(groups, entries)
	}
	r.measure(stage, groups)
}

// measure reports nothing of a stage with no name. It flushes the database, so that each stage pays for its own writes.
func (r *rush) measure(stage string, groups [][]replica.Entry) {
	db := r.store.DB()
	must(0, db.Flush())
	runtime.GC()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	own, all, stored := cpuOf(unix.RUSAGE_THREAD), cpuOf(unix.RUSAGE_SELF), db.Metrics().WAL.BytesWritten
	pprof.Do(r.b.Context(), pprof.Labels("stage", stage), func(context.Context) {
		r.play(groups)
		must(0, db.Flush())
	})
	own, all, stored = cpuOf(unix.RUSAGE_THREAD)-own, cpuOf(unix.RUSAGE_SELF)-all, db.Metrics().WAL.BytesWritten-stored
	runtime.ReadMemStats(&after)
	for unit, total := range map[string]uint64{
		"own-µs": uint64(own.Microseconds()), "all-µs": uint64(all.Microseconds()), "written-KB": stored / 1000,
		"allocs": after.Mallocs - before.Mallocs, "allocated-KB": (after.TotalAlloc - before.TotalAlloc) / 1000,
	} {
		if stage != "" {
			r.b.ReportMetric(float64(total)/float64(r.polls), stage+"-"+unit)
		}
	}
}

// play logs each group while the one before it is applied, as a replica does.
func (r *rush) play(groups [][]replica.Entry) {
	logged := make(chan []replica.Entry)
	go func() {
		defer close(logged)
		for _, entries := range groups {
			var write core.Write
			for _, entry := range entries {
				write.Entries = append(write.Entries, &raftpb.Entry{Index: &entry.Index, Data: entry.Command})
			}
			r.machine.Foresee(entries)
			r.store.Write([]core.Write{write})
			logged <- entries
		}
	}()
	for entries := range logged {
		batch, end := r.store.Begin()
		answers := must(r.machine.Apply(&replica.Tx{Batch: batch}, entries))
		r.store.Commit(batch, core.Progress{})
		end()
		r.machine.Applied()
		for _, answer := range answers {
			if result := answer.(rules.Result); result.Err != nil || slices.ContainsFunc(result.Verdicts, func(reason api.Reason) bool { return reason != 0 }) {
				r.b.Error(result.Err, result.Verdicts)
			}
		}
	}
}
