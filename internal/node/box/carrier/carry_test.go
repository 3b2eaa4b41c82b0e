package carrier

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const keygen, decrypting = api.Stage_STAGE_KEYGEN, api.Stage_STAGE_DECRYPTING

var errDown = api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is down")

func sizes(commands []*api.SubmitWorkRequest) (pieces []int) {
	for _, command := range commands {
		pieces = append(pieces, len(command.Work.Pieces))
	}
	return pieces
}

func TestAPollsLastPieceWaitsOnlyIfAnotherHasJustLeft(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		began := time.Now()
		first := r.send(r.piece(r.lackingOneDealing(), 1, "a"), nil)
		var rest []<-chan error
		for range 300 {
			rest = append(rest, r.send(r.piece(r.lackingOneDealing(), 1, "b"), nil))
		}
		r.wantTaken(first)
		if took := time.Since(began); took != 3*roundTrip {
			t.Errorf("the first took %v", took)
		}
		r.wantTaken(rest...)
		commands, stores := r.sent()
		if got := slices.Sorted(slices.Values(sizes(commands))); !slices.Equal(got, []int{1, 44, 256}) || len(stores[3]) > 0 || time.Since(began) != 3*roundTrip+gather {
			t.Errorf("batches of %v took %v, and a third box had %d", got, time.Since(began), len(stores[3]))
		}
	})
}

func TestOnlyWhatAPollNeedsIsChecked(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		id := r.open(keygen, nil)
		if err := <-r.send(r.piece(id, 1, "false"), nil); api.ReasonOf(err) != api.Reason_REASON_BAD_PROOF {
			t.Errorf("a false piece got %v", err)
		}
		again := r.piece(id, 2, "a")
		needed := []<-chan error{r.send(again, nil), r.send(again, nil), r.send(r.piece(id, 3, "a"), nil), r.send(r.piece(id, 4, "a"), nil)}
		var step api.CarryResponse_Step
		spare := <-r.send(r.piece(id, 5, "a"), func(response *api.CarryResponse) { step = response.Step })
		r.wantTaken(needed...)
		if api.ReasonOf(spare) != api.Reason_REASON_TOO_LATE || step != api.CarryResponse_STEP_SPARE || r.checked() != 1+threshold {
			t.Errorf("after %d checks, the spare heard %v and %v", r.checked(), step, spare)
		}
	})
}

func TestLargePiecesStayWithinEveryBound(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		var storing atomic.Int64
		r.box = func(ctx context.Context, _ uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
			size := int64(0)
			for _, piece := range request.Pieces {
				size += int64(len(piece.Attachment))
			}
			if storing.Add(size) > int64(r.dealings.queue.room) || size > batchBytes {
				t.Errorf("a store has %d bytes, of %d in flight", size, storing.Load())
			}
			defer storing.Add(-size)
			return nil, sleep.For(ctx, 100*time.Millisecond)
		}
		var dealings []<-chan error
		for range 100 {
			dealings = append(dealings, r.send(r.piece(r.open(keygen, nil), 1, strings.Repeat("a", 1<<19)), nil))
		}
		id, began := r.open(decrypting, nil), time.Now()
		r.wantTaken(r.send(r.piece(id, 1, "a"), nil), r.send(r.piece(id, 2, "a"), nil), r.send(r.piece(id, 3, "a"), nil))
		if took := time.Since(began); took > 3*roundTrip+100*time.Millisecond+gather {
			t.Errorf("shares took %v behind the dealings", took)
		}
		r.wantTaken(dealings...)
	})
}

func TestALastingPieceGoesAloneWithItsBytesAndNoPadding(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		plain, locked := r.open(keygen, nil), r.open(keygen, []byte("key"))
		padded := r.piece(locked, 1, "lasts")
		padded.Write.SavedAttachment = make([]byte, 2<<20)
		r.wantTaken(r.send(r.piece(plain, 1, "a"), nil), r.send(r.piece(plain, 2, "a"), nil), r.send(padded, nil), r.send(r.piece(plain, 3, "a"), nil))
		commands, _ := r.sent()
		lasting := slices.DeleteFunc(commands, func(c *api.SubmitWorkRequest) bool { return c.Lasting == nil })
		if len(lasting) != 1 || len(lasting[0].Work.Pieces) != 1 || string(lasting[0].Lasting) != "lasts" {
			t.Errorf("the ledger was sent %v", lasting)
		}
	})
}

func objectTo(request *api.StoreWorkRequest, attachment string, reason api.Reason) *api.StoreWorkResponse {
	at := slices.IndexFunc(request.Pieces, func(p *api.StoreWorkRequest_Piece) bool { return bytes.Equal(p.Attachment, []byte(attachment)) })
	if at < 0 {
		return nil
	}
	verdicts := make([]api.Reason, len(request.Pieces))
	verdicts[at] = reason
	return &api.StoreWorkResponse{Verdicts: verdicts}
}

func TestABoxThatFailsOrLiesIsPassedOver(t *testing.T) {
	type response = api.StoreWorkResponse
	now := func() *api.WorkWord { return &api.WorkWord{TimeMs: time.Now().UnixMilli()} }
	for name, answer := range map[string]func(context.Context, *api.StoreWorkRequest) (*response, error){
		"dead": func(context.Context, *api.StoreWorkRequest) (*response, error) { return nil, errDown },
		"hung": func(ctx context.Context, _ *api.StoreWorkRequest) (*response, error) {
			return nil, sleep.For(ctx, time.Hour)
		},
		"slow": func(ctx context.Context, _ *api.StoreWorkRequest) (*response, error) {
			return nil, sleep.For(ctx, 500*time.Millisecond)
		},
		"empty": func(context.Context, *api.StoreWorkRequest) (*response, error) { return new(response), nil },
		"false verdict": func(_ context.Context, request *api.StoreWorkRequest) (*response, error) {
			return objectTo(request, "a", api.Reason_REASON_BAD_PROOF), nil
		},
		"another's word": func(_ context.Context, request *api.StoreWorkRequest) (*response, error) {
			return signedBy(3, request, now()), nil
		},
		"word for nothing": func(context.Context, *api.StoreWorkRequest) (*response, error) {
			return signedBy(2, new(api.StoreWorkRequest), now()), nil
		},
		"word about to lapse": func(_ context.Context, request *api.StoreWorkRequest) (*response, error) {
			return signedBy(2, request, &api.WorkWord{TimeMs: time.Now().Add(-9900 * time.Millisecond).UnixMilli()}), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				r.box = func(ctx context.Context, keeper uint32, request *api.StoreWorkRequest) (*response, error) {
					if keeper == 2 {
						return answer(ctx, request)
					}
					return nil, nil
				}
				for _, most := range []time.Duration{sharePatience + 4*roundTrip + lookAgain, 4 * roundTrip} {
					id, began := r.open(decrypting, nil), time.Now()
					r.wantTaken(r.send(r.piece(id, 1, "a"), nil), r.send(r.piece(id, 2, "a"), nil), r.send(r.piece(id, 3, "a"), nil))
					if took := time.Since(began); took > most+gather {
						t.Errorf("it took %v, and not %v", took, most)
					}
				}
			})
		})
	}
}

func TestBoxesThatAreAllBusyAreSentOneCopyMoreAndNoOthersPolls(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.box = func(ctx context.Context, _ uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
			return nil, sleep.For(ctx, min(time.Duration(len(request.Pieces)), 1)*7*time.Second)
		}
		var verdicts []<-chan error
		pollFor := func(box int) uint64 {
			for {
				if id := r.open(decrypting, nil); boxclient.Carriers(id, 3)[0] == box {
					return id
				}
			}
		}
		for range slowPieces {
			verdicts = append(verdicts, r.send(r.piece(pollFor(0), 1, "a"), nil))
			time.Sleep(2 * gather)
		}
		time.Sleep(slowAfter)
		verdicts = append(verdicts, r.send(r.piece(pollFor(1), 1, "a"), nil), r.send(r.piece(pollFor(0), 1, "a"), nil))
		time.Sleep(5 * time.Second)
		if _, stores := r.sent(); len(stores[2]) != slowPieces+1 || len(stores[3]) != 1 || r.checked() != slowPieces+1 {
			t.Errorf("it checked %d pieces, and sent the other boxes %d and %d stores", r.checked(), len(stores[2]), len(stores[3]))
		}
		if waiting := r.waiting.Load(); waiting != int64(len(verdicts)) {
			t.Errorf("only %d pieces make the box behind, so the others' members could be blamed", waiting)
		}
		r.wantTaken(verdicts...)
	})
}

func TestASlowLaneStillCarriesThePollsOfADeadBox(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const dead = 1
		r.box = func(ctx context.Context, keeper uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
			if keeper == dead+1 {
				return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it is dead")
			}
			return nil, sleep.For(ctx, min(time.Duration(len(request.Pieces)), 1)*7*time.Second)
		}
		r.cfg.Health.Suspect(dead)
		pollFor := func(boxes ...int) uint64 {
			for {
				if id := r.open(decrypting, nil); slices.Equal(boxclient.Carriers(id, 3)[:len(boxes)], boxes) {
					return id
				}
			}
		}
		var verdicts []<-chan error
		for range slowPieces {
			verdicts = append(verdicts, r.send(r.piece(pollFor(0), 1, "a"), nil))
		}
		time.Sleep(2 * slowAfter)
		verdicts = append(verdicts, r.send(r.piece(pollFor(dead, 0), 1, "a"), nil), r.send(r.piece(pollFor(dead, 2), 1, "a"), nil))
		time.Sleep(gather)
		if r.checked() != slowPieces+1 {
			t.Errorf("it checked %d pieces, of which %d were its own", r.checked(), slowPieces)
		}
		r.wantTaken(verdicts...)
	})
}

func TestPiecesThatTheLedgerRefusesMakeNoLaneSlow(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.ledger = func(request *api.SubmitWorkRequest, _ int) ([]api.Reason, error) {
			return slices.Repeat([]api.Reason{api.Reason_REASON_MALFORMED}, len(request.Work.Pieces)), nil
		}
		var verdicts []<-chan error
		for range slowPieces {
			verdicts = append(verdicts, r.send(r.piece(r.open(keygen, nil), 1, "a"), nil))
		}
		time.Sleep(slowAfter + slowAfter/2)
		for range 3 { // two of which prefer other boxes
			verdicts = append(verdicts, r.send(r.piece(r.open(keygen, nil), 1, "a"), nil))
		}
		time.Sleep(gather)
		if r.checked() != len(verdicts) {
			t.Errorf("it checked %d pieces of %d", r.checked(), len(verdicts))
		}
		for _, verdict := range verdicts {
			<-verdict
		}
	})
}

func TestWorkIsNotSentAgainWhileTheLogHasYetToReachIt(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.logTrails.Store(true)
		r.ledger = func(_ *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
			if try == 0 {
				return make([]api.Reason, 1), nil // and it is never logged
			}
			return nil, nil
		}
		verdict := r.send(r.piece(r.open(decrypting, nil), 1, "a"), nil)
		time.Sleep(4 * intake.WorkLag)
		if commands, _ := r.sent(); len(commands) != 1 {
			t.Errorf("a ledger that is only late was sent %d commands", len(commands))
		}
		r.logTrails.Store(false)
		r.wantTaken(verdict)
	})
}

func TestACarrierWhoseDiskHangsStillCarries(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.keep = func(ctx context.Context) error { return sleep.For(ctx, time.Hour) }
		r.wantTaken(r.send(r.piece(r.open(decrypting, nil), 1, "a"), nil))
		if commands, _ := r.sent(); len(commands) != 1 || commands[0].Work.Words[0].Keeper != 2 {
			t.Errorf("the ledger was sent %v", commands)
		}
	})
}

func TestAPieceThatBoxesRefuseHoldsUpNoOtherAndIsNotRefused(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		began := time.Now()
		r.box = func(_ context.Context, keeper uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
			switch {
			case keeper == 3:
				return nil, errDown
			case time.Since(began) < 10*time.Second:
				return objectTo(request, "disliked", api.Reason_REASON_BAD_PROOF), nil
			}
			return nil, nil
		}
		var last api.CarryResponse_Step
		var lastSign time.Duration
		id := r.open(keygen, nil)
		first := r.send(r.piece(id, 1, "a"), nil)
		disliked := r.send(r.piece(id, 2, "disliked"), func(response *api.CarryResponse) {
			if response.Step != api.CarryResponse_STEP_TAKEN {
				last, lastSign = response.Step, time.Since(began)
			}
		})
		if r.wantTaken(first, r.send(r.piece(id, 3, "a"), nil)); time.Since(began) > 5*roundTrip+gather {
			t.Errorf("the others took %v", time.Since(began))
		}
		if r.wantTaken(disliked); last != api.CarryResponse_STEP_UNSPECIFIED || lastSign > 5*roundTrip {
			t.Errorf("its member was told %v after %v", last, lastSign)
		}
	})
}

func TestWordsAreRenewedWithoutTheBytesUnlessABoxHasLostThem(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		began := time.Now()
		r.ledger = func(*api.SubmitWorkRequest, int) ([]api.Reason, error) {
			if time.Since(began) < 25*time.Second {
				return nil, errDown
			}
			return nil, nil
		}
		var wiped atomic.Bool
		r.box = func(_ context.Context, _ uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
			if time.Since(began) > 12*time.Second && !wiped.Swap(true) {
				return objectTo(request, "", api.Reason_REASON_NOT_FOUND), nil
			}
			return nil, nil
		}
		r.wantTaken(r.send(r.piece(r.open(keygen, nil), 1, "a"), nil))
		_, stores := r.sent()
		if whole := slices.DeleteFunc(stores[2], func(s *api.StoreWorkRequest) bool { return s.Pieces[0].Attachment == nil }); len(whole) != 2 || r.checked() != 1 {
			t.Errorf("the bytes were sent %d times, and checked here %d", len(whole), r.checked())
		}
	})
}

func TestOneReplicasVerdictSettlesNothing(t *testing.T) {
	for _, lie := range []api.Reason{api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_TOO_LATE} {
		withRig(t, func(t *testing.T, r *rig) {
			r.ledger = func(_ *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
				if try == 0 {
					return []api.Reason{lie}, nil
				}
				return nil, nil
			}
			id := r.open(keygen, nil)
			r.wantTaken(r.send(r.piece(id, 1, "a"), nil))
			if job, _ := r.Poll(id); len(job.Dealings) != 1 {
				t.Errorf("told %v, the carrier left the poll without the piece", lie)
			}
		})
	}
	withRig(t, func(t *testing.T, r *rig) {
		r.ledger = func(*api.SubmitWorkRequest, int) ([]api.Reason, error) {
			return []api.Reason{api.Reason_REASON_EXPIRED}, nil
		}
		if err := <-r.send(r.piece(r.open(keygen, nil), 1, "a"), nil); api.ReasonOf(err) != api.Reason_REASON_EXPIRED {
			t.Errorf("two replicas' verdict came back as %v", err)
		}
	})
}

func TestAPieceThatSpoilsItsCommandIsLeftAloneAndGivenUp(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		id := r.open(keygen, nil)
		spoiler := r.piece(id, 2, "a")
		r.ledger = func(request *api.SubmitWorkRequest, _ int) ([]api.Reason, error) {
			if slices.ContainsFunc(request.Work.Pieces, func(p *api.Work_Piece) bool { return bytes.Equal(p.Write.Write, spoiler.Write.Write) }) {
				return nil, api.Refuse(api.Reason_REASON_MALFORMED, "it cannot be read")
			}
			return nil, nil
		}
		first, spoilt := r.send(r.piece(id, 1, "a"), nil), r.send(spoiler, nil)
		r.wantTaken(first, r.send(r.piece(id, 3, "a"), nil))
		if err := <-spoilt; !errors.Is(err, errGaveUp) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestAnEmptyCallLooksForBoxesThatAreNotBehind(t *testing.T) {
	for name, test := range map[string]struct {
		behind, dead uint32
		want         uint32
	}{"none": {want: 2}, "one behind": {behind: 2, want: 3}, "and one dead": {behind: 2, dead: 3, want: 2}} {
		withRig(t, func(t *testing.T, r *rig) {
			r.box = func(_ context.Context, keeper uint32, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
				if keeper == test.dead {
					return nil, errDown
				}
				return signedBy(keeper, request, &api.WorkWord{TimeMs: time.Now().UnixMilli(), Behind: keeper == test.behind}), nil
			}
			r.wantTaken(r.send(new(api.CarryRequest), nil))
			if commands, _ := r.sent(); len(commands) != 1 || len(commands[0].Work.Pieces) != 0 || commands[0].Work.Words[1].Keeper != test.want {
				t.Errorf("%s: the ledger was sent %v", name, commands)
			}
		})
	}
}

// A member hangs up once a replica shows it its piece in the log, and the box may read that later.
func TestNoSpareIsCheckedForAPieceWhoseMemberHasHungUp(t *testing.T) {
	for name, lost := range map[string]bool{"the piece is logged": false, "the piece is lost": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				call, hangUp := context.WithCancel(t.Context())
				r.ledger = func(*api.SubmitWorkRequest, int) ([]api.Reason, error) {
					first := call.Err() == nil
					if hangUp(); first && lost {
						return nil, errDown
					}
					return nil, nil
				}
				id, began := r.lackingOneDealing(), time.Now()
				go r.Carry(call, r.piece(id, 1, "a"), &Progress{})
				time.Sleep(time.Millisecond)
				spare := <-r.send(r.piece(id, 2, "a"), nil)
				if lost && (spare != nil || time.Since(began) > time.Second) {
					t.Errorf("after %v the spare heard %v", time.Since(began), spare)
				}
				if !lost && (api.ReasonOf(spare) != api.Reason_REASON_TOO_LATE || r.checked() != 1) {
					t.Errorf("after %d checks the spare heard %v", r.checked(), spare)
				}
			})
		})
	}
}
