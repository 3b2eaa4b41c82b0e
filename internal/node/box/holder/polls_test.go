package holder

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/turnstile"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

func TestAPieceWaitsForItsLeaf(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.request(1)
		early := func(o *offer, stage api.Stage) {
			answer := make(chan string)
			go func() { answer <- p.store(o) }()
			time.Sleep(time.Second)
			if p.reach(stage); <-answer != held {
				r.t.Errorf("a piece that came just before the stage %s was refused", stage.Name())
			}
		}
		early(p.dealBy(3), api.Stage_STAGE_KEYGEN)
		early(p.makeKey().sum().shareBy(1), api.Stage_STAGE_DECRYPTING)
	})
}

func TestAPollShowsItsWorkAfterARestartAndIsThenForgotten(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p, key := r.draw(1).makeKey().close(), keyfile.Public(r.members[2].key)
		second, third := p.shareBy(2), p.shareBy(3)
		p.want(held, second)
		p.take(second)
		r.start(r.cfg)
		p.want(held, third)
		job, changed := r.Poll(1)
		if !slices.Equal(turnstile.MembersOf(job.Shares), []int{2}) || !r.IsMember(key) || r.IsMember(keyfile.Public(newKey())) {
			r.t.Fatalf("after a restart the poll has the shares %v, or other members", job.Shares)
		}
		p.take(third, second)
		<-changed
		if job, _ = r.Poll(1); job.Stage != api.Stage_STAGE_PUBLISHING || len(job.Shares) != 2 {
			r.t.Errorf("with a threshold of shares the poll is %v, with %v", job.Stage, job.Shares)
		}

		other, ended := r.draw(2), make(chan *api.Job)
		go func() { ended <- must(r.Await(r.t.Context(), 1, api.Stage_STAGE_COMPLETE)) }()
		synctest.Wait()
		if p.reach(api.Stage_STAGE_COMPLETE); (<-ended).Stage != api.Stage_STAGE_COMPLETE || !r.IsMember(key) {
			r.t.Error("the end was missed, or took a member from another poll")
		}
		other.reach(api.Stage_STAGE_FAILED)
		r.Polls().Poll(job) // as a slow fetch would
		time.Sleep(10 * time.Minute)
		if job, _ = r.Poll(1); job != nil || r.IsMember(key) || r.CachedBytes() > 0 {
			r.t.Errorf("with no open poll it has %v, and %d bytes", job, r.CachedBytes())
		}
	})
}

func TestPollsCostTheReplicasFewCalls(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		plays := []*play{r.draw(1), r.draw(2), r.draw(3), r.draw(4)}
		for _, p := range plays {
			p.makeKey().sum()
		}
		wantCalls := func(want int64, what string) {
			if calls := r.replicas.calls.Swap(0); calls != want {
				r.t.Errorf("%s took %d calls, and not %d", what, calls, want)
			}
		}
		wantCalls(1, "four polls' keys")

		summed := func(p *play, by *play) {
			r.Summed(&api.Summed{Job: p.job.Id, TotalDigest: by.job.Closed.TotalDigest}, by.total.Bytes())
			p.reach(api.Stage_STAGE_DECRYPTING).want(held, p.shareBy(1), p.shareBy(2))
		}
		summed(plays[0], plays[0])
		wantCalls(0, "a total that the box summed")
		summed(plays[1], plays[0])
		wantCalls(1, "a total other than the box's")
		r.replicas.lies.Store(1)
		plays[2].reach(api.Stage_STAGE_DECRYPTING).want(held, plays[2].shareBy(1))
		wantCalls(2, "a total about which one replica lies")
	})
}

func TestKeysAreReadPastALiarAndAKeyThatIsGone(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		r.replicas.lies.Store(1)
		go r.sources.blobs.read(r.t.Context(), [32]byte{})
		p := r.draw(1)
		p.want(held, p.dealBy(1))
	})
}

func TestDealingsFromBeforeTheEditionComeFromTheReplicas(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		before, after := p.dealBy(1), p.dealBy(2)
		p.job.Edition = 0
		r.replicas.put(before.Attachment)
		p.want(held, after)
		p.take(after)
		p.keyed(before, after).close().want(held, p.shareBy(3))
		if reason := r.blobs(1, before.Attachment); reason != api.Reason_REASON_NOT_FOUND {
			r.t.Errorf("a replica that asks for its own blob gets %v", reason)
		}
	})
}

func TestACloseIsPreparedOnlyInEdition5(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		old := r.request(1)
		r.start(r.cfg)
		old.job.Edition = 0
		dealings := []*offer{old.dealBy(1), old.dealBy(2)}
		r.replicas.put(dealings[0].Attachment)
		r.replicas.put(dealings[1].Attachment)
		old.reach(api.Stage_STAGE_KEYGEN).keyed(dealings...)
		time.Sleep(time.Hour - prepareAhead/2)
		if calls := r.replicas.calls.Load(); calls > 0 {
			r.t.Errorf("in edition 4 the box made %d calls", calls)
		}
		r.request(2)
		time.Sleep(2 * prepareEvery)
		r.replicas.blobs.Clear()
		old.close().want(held, old.shareBy(1))
	})
}

func TestPollsThatCloseUnpreparedDoNotAllReadTheirDealingsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, bfv.Standard, 10)
		first := r.draw(1).makeKey()
		var reading atomic.Int64
		var sums sync.WaitGroup
		slow := make(chan struct{})
		r.disk.onRead = func() { reading.Add(1); <-slow }
		for id := uint64(2); id < 100; id++ {
			job := r.draw(id).job
			job.Stage, job.Keyed = api.Stage_STAGE_VOTING, first.job.Keyed
			for _, dealing := range job.Keyed.Dealings {
				r.disk.edit(func() {
					r.disk.kept[nameOf(rowOfDealing(job, dealing))] = r.disk.kept[nameOf(rowOfDealing(first.job, dealing))]
				})
			}
			sums.Go(func() {
				if err := r.verifier.PrepareClose(t.Context(), job); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if mib := int(reading.Load()) * first.crypto.Params().MaxDealingSize() >> 20; mib == 0 || mib > 128 {
			t.Errorf("%d MiB of dealings are being read", mib)
		}
		close(slow)
		sums.Wait()
	})
}

func TestProcessorsGoToBallotsThenSharesByDeadlineThenDealings(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		late, soon, fresh := r.draw(1), r.draw(2, func(requested *api.Requested) { requested.Spec.DecryptWindowMs /= 2 }), r.draw(3)
		for _, p := range []*play{late, soon} {
			p.makeKey().close().want(held, p.shareBy(1))
		}
		// One that gets a processor finds how many were checked before it.
		pool, ctx, first := r.cfg.Processors, r.t.Context(), r.checks()
		free, seen := make(chan struct{}), make(chan [2]int, 3)
		go pool.Do(ctx, sched.Urgent, func() error { <-free; return nil })
		synctest.Wait()
		go fresh.store(fresh.dealBy(1))
		synctest.Wait()
		go late.store(late.shareBy(2))
		synctest.Wait()
		go soon.store(soon.shareBy(2))
		synctest.Wait()
		look := func(place int, class sched.Class, deadlineMs int64) {
			pool.DoBy(context.WithoutCancel(ctx), class, time.UnixMilli(deadlineMs), func() error { seen <- [2]int{place, r.checks() - first}; return nil })
		}
		look(0, sched.Small, 0)
		go look(1, sched.Urgent, soon.job.EndsMs()+1)
		go look(2, sched.Urgent, late.job.EndsMs()+1)
		synctest.Wait()
		close(free)
		for range 3 {
			if got := <-seen; got[0] != got[1] {
				r.t.Errorf("%d proofs were checked where %d should be", got[1], got[0])
			}
		}
	})
}

func TestReadWork(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		want := func(what string, got, want api.Reason) {
			if got != want {
				r.t.Errorf("%s: %v, and not %v", what, got, want)
			}
		}
		total := func(id uint64) ([]byte, api.Reason) {
			response, err := r.ReadWork(r.t.Context(), &api.ReadWorkRequest{What: &api.ReadWorkRequest_TotalOf{TotalOf: id}})
			return response.GetTotal(), api.ReasonOf(err)
		}
		p, keys := r.request(1), [][]byte{r.members[2].public.Bytes(), r.members[0].public.Bytes()}
		time.AfterFunc(time.Second, func() { p.reach(api.Stage_STAGE_KEYGEN) })
		want("keys, just before the draw", r.blobs(1, keys...), 0)
		first, second := p.dealBy(1), p.dealBy(3)
		p.want(held, first, second)
		want("a dealing that is not taken", r.blobs(1, first.Attachment), api.Reason_REASON_NOT_FOUND)
		p.take(first, second)
		want("a dealing and a key", r.blobs(1, second.Attachment, keys[0]), 0)
		want("too many", r.blobs(1, slices.Repeat(keys, 17)...), api.Reason_REASON_TOO_LARGE)
		want("no poll's", r.blobs(9, keys...), api.Reason_REASON_NOT_FOUND)

		p.keyed(first, second)
		dealt := must(r.readSlices(&api.GetSlicesRequest{Job: 1, Members: []uint32{2}, Dealt: true})).Dealt
		if !bytes.Equal(must(records.ProvedSlice(p.crypto.Params(), p.job.Keyed, 2, dealt)), p.slices[1]) {
			r.t.Error("the dealt slices prove another")
		}
		_, err := r.readSlices(&api.GetSlicesRequest{Job: 1, Members: []uint32{4}})
		want("no member's slice", api.ReasonOf(err), api.Reason_REASON_MALFORMED)
		_, reason := total(1)
		want("the total, before the close", reason, api.Reason_REASON_UNAVAILABLE)
		p.close()
		if got, reason := total(1); !bytes.Equal(got, p.total.Bytes()) {
			r.t.Errorf("it gives another total: %v", reason)
		}

		share := p.shareBy(1)
		p.want(held, share)
		time.AfterFunc(time.Second, func() { p.take(share); p.reach(api.Stage_STAGE_COMPLETE) })
		want("a proof, just before its leaf", r.blobs(1, share.Attachment), 0)
		synctest.Wait()
		r.start(r.cfg)
		want("an ended poll's work", r.blobs(1, share.Attachment, first.Attachment), 0)
		want("its keys", r.blobs(1, keys...), api.Reason_REASON_NOT_FOUND)
		summed := &api.GetSlicesRequest{Job: 1, Members: []uint32{3, 1}}
		if got := must(r.readSlices(summed)).Slices; !slices.EqualFunc(got, [][]byte{p.slices[2], p.slices[0]}, bytes.Equal) {
			r.t.Error("it gives other sums")
		}
		r.disk.edit(func() { r.disk.taken = nil })
		_, err = r.readSlices(summed)
		want("slices of dealings that only other boxes owe", api.ReasonOf(err), 0)
		time.Sleep(retention + time.Second)
		_, err = r.readSlices(summed)
		want("slices after the retention", api.ReasonOf(err), api.Reason_REASON_GONE)
		_, err = r.ReadWork(r.t.Context(), new(api.ReadWorkRequest))
		want("nothing", api.ReasonOf(err), api.Reason_REASON_MALFORMED)
	})
}

// A reader asks for all of a result's proofs at once, and no box that is left may have signed for them all.
func TestABoxThatOwesSomeOfAnEndedPollsPiecesGivesTheRestWithThem(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		first, second := p.dealBy(1), p.dealBy(3)
		p.want(held, first, second)
		p.take(first)
		p.keyed(first, second).close()
		own, others, unused := p.shareBy(1), p.shareBy(2), p.shareBy(3)
		p.want(held, own, others, unused) // this disk stands for the other boxes' too
		p.take(own)
		p.job.Shares = []*api.Share{{Member: 1, ProofHash: hashOf(own.Attachment)}, {Member: 2, ProofHash: hashOf(others.Attachment)}}
		p.reach(api.Stage_STAGE_COMPLETE)
		synctest.Wait()
		got := []api.Reason{
			r.blobs(1, others.Attachment, own.Attachment), r.blobs(1, first.Attachment, second.Attachment),
			r.blobs(1, others.Attachment), r.blobs(1, own.Attachment, unused.Attachment),
		}
		if want := []api.Reason{0, 0, api.Reason_REASON_NOT_FOUND, api.Reason_REASON_NOT_FOUND}; !slices.Equal(got, want) {
			r.t.Errorf("it answers %v, and not %v", got, want)
		}
	})
}
