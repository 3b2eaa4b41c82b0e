package holder

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checks counts the proofs that have been checked.
func (r *rig) checks() (count int) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.cfg.Metrics.dealings, r.cfg.Metrics.shares)
	for _, family := range must(registry.Gather()) {
		count += int(family.Metric[0].Counter.GetValue())
	}
	return count
}

func TestEveryKindOfPollHasItsWorkChecked(t *testing.T) {
	for name, test := range map[string]struct {
		profile                   bfv.Profile
		edit                      func(*rig, *api.JobSpec)
		lastingDeal, lastingShare bool
	}{
		"version 3": {bfv.Toy, func(*rig, *api.JobSpec) {}, false, false},
		"version 2": {bfv.Toy, func(_ *rig, spec *api.JobSpec) { spec.Version = 0 }, false, false},
		"locked": {bfv.Toy, func(r *rig, spec *api.JobSpec) {
			spec.LockKey = must(bfv.GenerateOperatorSecret(bfv.Toy, r.cfg.Network.ID)).PublicFor(bfv.V3).Bytes()
		}, true, false},
		"wide": {bfv.Standard, func(_ *rig, spec *api.JobSpec) {
			spec.MaxVoters, spec.MaxWeight, spec.Unweighted = 700, 700, true
			spec.Questions = append(spec.Questions, &api.Question{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1})
		}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, test.profile, func(r *rig) {
				p := r.draw(1, func(requested *api.Requested) { test.edit(r, requested.Spec) })
				wantLasting := func(o *offer, want bool) {
					if piece := must(r.Open(r.t.Context(), o.Write)); piece.Named.Lasting != want {
						r.t.Errorf("the piece is %v", piece.Named)
					}
				}
				spoilt := p.deal(3, flipped(p.dealing(3)))
				wantLasting(spoilt, test.lastingDeal)
				p.want("[BadProof]", spoilt)
				p.makeKey().close()
				time.Sleep(2 * time.Second) // for the liar's ration

				share := p.share(3)
				share.Value[0] ^= 1
				p.want("[BadProof]", p.give(3, share, nil))
				first := p.shareBy(1)
				wantLasting(first, test.lastingShare)
				p.want(held, first, p.shareBy(2))
			})
		})
	}
}

func TestAShareRestsOnlyOnTheAnchorThatTheReplicasHave(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1, func(requested *api.Requested) { requested.Spec.Version = 0 }).makeKey()
		anchored := func() (*bfv.ShareProver, []byte) {
			prover, anchor, err := p.crypto.PrepareAnchoredShare(p.key.Digest(), 1, r.members[0].secret, p.slices[0])
			r.replicas.put(anchor)
			return must(prover, err), hashOf(anchor)
		}
		prover, hash := anchored()
		other, otherHash := anchored()
		p.job.Anchors = []*api.Anchor{{Member: 1, Hash: hash}}
		p.close()
		p.want("[Malformed]", p.give(1, must(other.Answer(p.total)), otherHash))
		p.want(held, p.give(1, must(prover.Answer(p.total)), hash), p.shareBy(2))
	})
}

func TestWhatIsRefused(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p, elsewhere := r.draw(1), r.draw(2, func(requested *api.Requested) { requested.Shard++ })
		good := p.dealBy(1)
		unsigned, swapped := proto.CloneOf(good), &offer{Write: good.Write, Attachment: p.dealing(1)}
		unsigned.Write.Signature[0]++
		signed := func(key []byte, expires time.Time, job uint64) *offer {
			deal := &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: job, Hash: hashOf(good.Attachment)}}}
			return &offer{Write: must(records.SignWrite(key, r.cfg.Network.ID, expires, deal)), Attachment: good.Attachment}
		}
		later := time.Now().Add(time.Minute)
		for _, test := range []struct {
			want  string
			offer *offer
		}{
			{"BadSignature", unsigned},
			{"Malformed", swapped},
			{"Malformed", new(offer)},
			{"Malformed", p.sign(1, &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: 1}}}, nil)},
			{"Malformed", p.sign(1, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: 1}}}, nil)},
			{"NotAllowed", signed(newKey(), later, 1)},
			{"NotAllowed", elsewhere.dealBy(1)},
			{"NotFound", signed(r.members[0].key, later, 3)},
			{"NotFound", bare(good)},
			{"Expired", signed(r.members[0].key, time.Now(), 1)},
		} {
			p.want("["+test.want+"]", test.offer)
		}
		if _, err := r.Open(r.t.Context(), unsigned.Write); api.ReasonOf(err) != api.Reason_REASON_BAD_SIGNATURE {
			r.t.Errorf("an unsigned write is opened with %v", err)
		}
		if _, err := r.StoreWork(r.t.Context(), new(api.StoreWorkRequest)); api.ReasonOf(err) != api.Reason_REASON_NOT_ALLOWED {
			r.t.Errorf("another shard's store gets %v", err)
		}
		p.want("Malformed", slices.Repeat([]*offer{good}, intake.MaxPieces+1)...)
		p.want("Malformed", good, p.give(2, bfv.Share{}, nil))
		if r.checks() != 0 || !r.Trusts(good.Write.Signer) {
			r.t.Error("what anybody could have sent cost a check, or the signer's name")
		}

		p.want("[Unspecified BadProof]", good, p.deal(2, good.Attachment))
		if p.want(held, bare(good)); len(r.disk.kept) != 1 {
			r.t.Error("a refused piece is on the disk")
		}
		p.take(good)
		p.want(held, good)
		p.want("[Duplicate]", p.dealBy(1))
		third := p.dealBy(3)
		p.want(held, third)
		p.keyed(good, third).want("[TooLate]", p.dealBy(2))
		p.reach(api.Stage_STAGE_FAILED).want("[TooLate]", good)
	})
}

func TestAWordIsRenewedWithNoBytesAndNoCheck(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		first := p.dealBy(1)
		p.want(held, first)
		for range 3 {
			time.Sleep(intake.HeldLife - time.Second)
			p.want(held, bare(first))
		}
		signedAgain := p.deal(1, first.Attachment)
		p.want("[NotFound]", bare(signedAgain))
		if p.want(held, signedAgain); r.checks() != 1 {
			r.t.Errorf("one dealing was checked %d times", r.checks())
		}
		r.disk.edit(func() { clear(r.disk.kept) })
		p.want("[NotFound]", bare(signedAgain))
		p.want(held, signedAgain)
		time.Sleep(intake.HeldLife)
		p.want("[NotFound]", bare(signedAgain))
	})
}

func TestAProofThatHeldDoesNotCoverAnotherValue(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1).makeKey().close()
		share := p.share(1)
		honest := p.give(1, share, nil)
		p.want(held, honest)
		share.Value = slices.Clone(share.Value)
		share.Value[0] ^= 1
		p.want("[NotFound]", bare(p.give(1, share, nil)))
		p.want("[BadProof]", p.give(1, share, nil))
		p.want(held, bare(honest))
	})
}

func TestAShareThatComesTooLateIsCheckedAndSpoilsNoBatch(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1).makeKey().close()
		first, second, late, lie := p.shareBy(1), p.shareBy(2), p.shareBy(3), p.share(3)
		p.want(held, first, second)
		p.take(first, second)
		if _, err := r.Open(r.t.Context(), late.Write); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
			r.t.Errorf("a carrier is told %v", err)
		}
		p.reach(api.Stage_STAGE_COMPLETE).want(held, late, p.shareBy(1))
		lie.Value[0] ^= 1
		p.want("[BadProof]", p.give(3, lie, nil))
		time.Sleep(linger + 2*trimEvery)
		p.want("[TooLate]", p.shareBy(2))
	})
}

func TestASeatHasTwoLivePiecesAndNoCarrierKeepsAThirdOut(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		first, second, third := p.dealBy(1), p.dealBy(1), p.dealBy(1)
		p.want(held, first)
		p.want(held, second)
		p.want("[Overloaded]", third)
		p.want(held, p.dealBy(2))
		time.Sleep(intake.HeldLife / 2)
		p.want("[Overloaded Unspecified]", bare(first), bare(second))
		p.want(held, bare(second))
		time.Sleep(intake.HeldLife / 2)
		p.want(held, third)
		time.Sleep(intake.HeldLife + trimEvery)
		synctest.Wait()
		r.seats.mu.Lock()
		defer r.seats.mu.Unlock()
		if len(r.seats.taken) > 0 {
			r.t.Errorf("%d seats outlive their words", len(r.seats.taken))
		}
	})
}

func TestFalseProofsAreRationedBySigner(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		lie := p.deal(1, flipped(p.dealing(1)))
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			if got := p.store(lie); got != "[BadProof]" && got != "[Overloaded]" {
				r.t.Fatalf("a false dealing gets %s", got)
			}
		}
		if checks := r.checks(); checks < 5 || checks > 11 || r.Trusts(lie.Write.Signer) {
			r.t.Errorf("five seconds of lies cost %d checks", checks)
		}
		p.want(held, p.dealBy(2))
		time.Sleep(2 * time.Second)
		p.want(held, p.dealBy(1))
	})
}

func TestAWordHoldsOnlyInItsEra(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p, before := r.draw(1), r.cfg.Scope
		dealing := p.dealBy(1)
		p.want(held, dealing)
		cfg := r.cfg
		cfg.Scope.Era[0]++
		r.start(cfg)
		p.want("[NotFound]", bare(dealing))
		word := must(r.StoreWork(r.t.Context(), &api.StoreWorkRequest{Shard: ownShard, Pieces: []*offer{dealing}})).Word
		if p.covers(word, before, dealing) || !p.covers(word, cfg.Scope, dealing) {
			r.t.Error("the word is not of the new era alone")
		}
	})
}

func TestACarriersOwnPiecesAreCheckedOnce(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p, ctx := r.draw(1), r.t.Context()
		dealing := p.dealBy(1)
		piece := must(r.Open(ctx, dealing.Write))
		if word, err := r.Keep(ctx, []*Piece{piece}); err == nil {
			r.t.Errorf("an unchecked piece has the word %v", word)
		}
		for range 2 {
			if err := r.Check(ctx, piece, dealing.Attachment); err != nil || !p.covers(must(r.Keep(ctx, []*Piece{piece})), r.cfg.Scope, dealing) {
				r.t.Fatalf("the carrier has no word: %v", err)
			}
			time.Sleep(2 * intake.HeldLife)
		}
		if taken, err := r.Judge(piece); taken || err != nil || r.checks() != 1 {
			r.t.Errorf("after %d checks it is judged %v, %v", r.checks(), taken, err)
		}
		p.take(dealing)
		p.reach(api.Stage_STAGE_FAILED)
		if taken, err := r.Judge(piece); !taken || err != nil {
			r.t.Errorf("once it is taken it is judged %v, %v", taken, err)
		}
	})
}

func TestBehind(t *testing.T) {
	run(t, bfv.Toy, func(r *rig) {
		p := r.draw(1)
		p.want(held)

		r.disk.edit(func() { r.disk.unfit = api.Refuse(api.Reason_REASON_UNAVAILABLE, "full") })
		p.want("Unavailable", p.dealBy(1))
		p.want(heldBehind)
		r.disk.edit(func() { r.disk.unfit = nil })

		r.disk.hangUp = make(chan struct{})
		go p.store(p.dealBy(1))
		time.Sleep(intake.WorkLag - 100*time.Millisecond)
		p.want(held)
		time.Sleep(200 * time.Millisecond)
		p.want(heldBehind)
		close(r.disk.hangUp)
		synctest.Wait()
		p.want(held)

		// No member can bring it about by being early.
		p.makeKey().sum().want("[Unavailable]", p.shareBy(1))
		p.want(held)
		r.log.lags.Store(true)
		time.Sleep(intake.WorkLag + time.Second)
		p.want(heldBehind)
		r.log.lags.Store(false)
		time.Sleep(time.Second)
		p.want(held)

		r.disk.edit(func() { clear(r.disk.kept) })
		p.reach(api.Stage_STAGE_DECRYPTING).want("[Unavailable]", p.shareBy(1))
		p.want(heldBehind)
		time.Sleep(intake.WorkLag)
		if p.want(held); !r.Trusts(p.shareBy(1).Write.Signer) {
			r.t.Error("a member was blamed for the box's lack")
		}
	})
}
