package holder

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// BenchmarkPoll is what each step of a poll with 6 of 10 members costs one box, but for its disk and its sockets.
func BenchmarkPoll(b *testing.B) {
	r, ctx := newRig(b, bfv.Standard, 10), b.Context()
	p := r.draw(1, func(requested *api.Requested) { requested.Spec.KeygenWindowMs = 600_000 })
	step := func(name string, before, timed func(*Holder)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				h := New(ctx, r.cfg)
				h.Polls().Poll(p.job)
				before(h)
				b.StartTimer()
				timed(h)
			}
		})
	}
	store := func(offers []*offer) func(*Holder) {
		return func(h *Holder) {
			if response := must(h.StoreWork(ctx, &api.StoreWorkRequest{Shard: ownShard, Pieces: offers})); response.Word == nil {
				b.Fatal(response.Verdicts)
			}
		}
	}
	var dealings, shares []*offer
	for member := range 6 {
		dealings = append(dealings, p.dealBy(member+1))
	}
	readKeys := func(h *Holder) { must(h.verifier.MemberKeys(ctx, p.job)) }
	step("dealings", readKeys, store(dealings))

	p.want(held, dealings...)
	p.take(dealings...)
	p.keyed(dealings...)
	step("slices", readKeys, func(h *Holder) {
		for member := range uint32(10) {
			must(h.readSlices(ctx, &api.GetSlicesRequest{Job: 1, Members: []uint32{member + 1}, Dealt: true}))
		}
	})
	prepare := func(h *Holder) { must(0, h.verifier.PrepareClose(ctx, p.job)) }
	step("preparing", readKeys, prepare)

	p.close()
	for member := range 6 {
		shares = append(shares, p.shareBy(member+1))
	}
	step("shares", func(h *Holder) {
		prepare(h)
		h.Summed(&api.Summed{Job: 1, TotalDigest: p.job.Closed.TotalDigest}, p.total.Bytes())
	}, store(shares))
}
