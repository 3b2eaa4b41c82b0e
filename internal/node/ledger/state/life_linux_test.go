package state

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A rush is many polls of 6 of 10 that close together, in edition 5, at the standard profile and on a real disk.
type rush struct {
	*script
	b     *testing.B
	polls int
	keys  map[string]ed25519.PrivateKey // of the members, by identity
}

// BenchmarkAPollsLife gives, for each stage, the µs that a poll takes of the applying thread, and of all threads.
// Its iterations are the polls: try -benchtime=3000x. A profile has the stages as labels.
func BenchmarkAPollsLife(b *testing.B) {
	r := newRush(b)
	r.timed("request", 32, r.each(func(uint64) *rulespb.Command {
		return r.write("alice", r.requestV3(func(spec *api.JobSpec) {
			spec.Committee, spec.Threshold, spec.Fee, spec.Changes, spec.DrawWindowMs = 10, 6, 1000, 0, time.Hour.Milliseconds()
		}))
	}))
	r.timed("draw", 32, r.each(func(id uint64) *rulespb.Command {
		return drawOf(id, r.beacon.Beacon(r.genesis, r.record(id).Requested))
	}))
	r.timed("dealings", 8, r.carried(func(id uint64, name []byte) *api.Write {
		return &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: id, Hash: hashOf(fmt.Sprint(name, id))}}}
	}))
	r.timed("rows", 64, r.each(func(id uint64) *rulespb.Command { return r.bundle(rowOf(id, 0, 0), rowOf(id, 1, 0)) }))
	r.pass(time.UnixMilli(r.record(1).ClosesMs()).Sub(r.now) - 10*time.Second)
	for range 9 {
		r.pass(time.Second)
		r.accept(r.beat("gateway"))
	}
	r.now = r.now.Add(time.Second + time.Millisecond)
	r.timed("seal", 1, append([]*rulespb.Command{r.beat("gateway")}, make([]*rulespb.Command, r.polls/2000)...))

	value := make([]byte, must(records.ParamsOf(bfv.Standard, 1, r.record(1).Spec())).ShareValueSize())
	r.timed("total", 64, r.each(func(id uint64) *rulespb.Command { return r.summed(id, value) }))
	r.timed("shares", 16, r.carried(func(id uint64, name []byte) *api.Write {
		return &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: id, Value: value, ProofHash: hashOf(fmt.Sprint(id, name))}}}
	}))
	if last := r.record(uint64(r.polls)); last.Stage != api.Stage_STAGE_COMPLETE {
		b.Fatalf("the last poll is %s", last.Stage.Name())
	}
}

func newRush(b *testing.B) *rush {
	r, members := &rush{b: b, polls: b.N, keys: map[string]ed25519.PrivateKey{}}, make([]string, 2000)
	r.script = newScript(b, func(g *genesis.Genesis) {
		g.Profile, g.Edition, g.Accounts[0].Balance = "standard", genesis.FifthEdition, 1<<50
		g.Gateways = []genesis.Gateway{{Key: publicOf("gateway"), URL: "https://g", Address: "g:1"}}
		for i := range members {
			members[i] = fmt.Sprint("member", i)
			r.keys[string(publicOf(members[i]))] = keyOf(members[i])
			g.Accounts = append(g.Accounts, genesis.Account{Key: publicOf(members[i]), Balance: 1000})
		}
	})
	// These are the options of a replica's store that matter here.
	options := &pebble.Options{Logger: quiet{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatColumnarBlocks, CacheSize: 192 << 20, MemTableSize: 32 << 20, LBaseMaxBytes: 512 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	store := must(pebble.Open(b.TempDir(), options))
	b.Cleanup(func() { store.Close() })
	r.machine = &machine{State: New(r.genesis, r.checker, func(_ replica.Entry, err error) { b.Error(err) }), store: store}
	must(0, r.machine.Load(store))
	r.add(nil)
	for _, name := range members {
		r.accept(r.attested(r.register(name), nil, 1, 2, 3))
	}
	return r
}

func (r *rush) each(command func(id uint64) *rulespb.Command) (all []*rulespb.Command) {
	for id := range uint64(r.polls) {
		all = append(all, command(id+1))
	}
	return all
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
			publish := &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: []uint64{0, 0}}}}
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
	runtime.GC()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, all := cpuOf(unix.RUSAGE_THREAD), cpuOf(unix.RUSAGE_SELF)
	pprof.Do(r.b.Context(), pprof.Labels("stage", stage), func(context.Context) {
		for i, entries := range groups {
			if i == 0 {
				r.machine.Foresee(entries)
			}
			if i+1 < len(groups) { // it is logged while this one is applied
				r.machine.Foresee(groups[i+1])
			}
			for _, result := range r.machine.apply(entries...) {
				if result.Err != nil || slices.ContainsFunc(result.Verdicts, func(reason api.Reason) bool { return reason != 0 }) {
					r.b.Fatal(stage, result.Err, result.Verdicts)
				}
			}
		}
	})
	perPoll := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(r.polls) }
	r.b.ReportMetric(perPoll(cpuOf(unix.RUSAGE_THREAD)-own), stage+"-own-µs")
	r.b.ReportMetric(perPoll(cpuOf(unix.RUSAGE_SELF)-all), stage+"-all-µs")
}
