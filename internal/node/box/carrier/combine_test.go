package carrier

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func result(id uint64, member int) *api.SignedWrite {
	return sign(member, &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: []uint64{1}}}})
}

// shareAll has members 2, 1 and 3 send their shares a gap apart. Whoever is given them all answers after a delay, unless that is negative.
func (r *rig) shareAll(id uint64, gap, delay time.Duration) (combiners []int) {
	var verdicts []<-chan error
	given := make(chan int, threshold)
	for _, member := range []int{2, 1, 3} {
		verdicts = append(verdicts, r.send(r.piece(id, member, "proof"), func(response *api.CarryResponse) {
			if len(response.Shares) != threshold {
				return
			}
			if given <- member; delay >= 0 {
				time.AfterFunc(delay, func() {
					if err := r.Combine(result(id, member)); err != nil {
						r.t.Error(err)
					}
				})
			}
		}))
		if len(verdicts) < threshold {
			time.Sleep(gap)
		}
	}
	r.wantTaken(verdicts...)
	for len(given) > 0 {
		combiners = append(combiners, <-given)
	}
	return combiners
}

func TestTheFirstMembersResultTravelsWithTheLastShareOrJustAfter(t *testing.T) {
	for name, test := range map[string]struct {
		gap, delay time.Duration
		combiner   int
		commands   []int
	}{
		"in time":                      {0, roundTrip / 2, 2, []int{3}},
		"after the shares have left":   {0, 3 * roundTrip / 2, 2, []int{3, 0}},
		"when its share is long taken": {300 * time.Millisecond, roundTrip / 2, 2, []int{1, 1, 1}},
		"but not once it has left":     {2 * time.Second, roundTrip / 2, 0, []int{1, 1, 1}},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			id := r.open(decrypting, nil)
			combiners := r.shareAll(id, test.gap, test.delay)
			time.Sleep(time.Second)
			commands, _ := r.sent()
			job, _ := r.Poll(id)
			if test.combiner == 0 && (len(combiners) > 0 || job.GetStage() != api.Stage_STAGE_PUBLISHING) {
				t.Errorf("%s: members %v were given shares that the carrier no longer had", name, combiners)
			}
			if test.combiner != 0 && (!slices.Equal(combiners, []int{test.combiner}) || job != nil) {
				t.Errorf("%s: members %v combined, and the poll is %v", name, combiners, job.GetStage())
			}
			if !slices.Equal(sizes(commands), test.commands) {
				t.Errorf("%s: the commands had %v pieces", name, sizes(commands))
			}
		})
	}
}

func TestNoShareWaitsForTheResult(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		began := time.Now()
		if r.shareAll(r.open(decrypting, nil), 0, -1); time.Since(began) != 3*roundTrip {
			t.Errorf("the shares took %v", time.Since(began))
		}
	})
}

func TestOnlyTheCombinersSoundResultIsCarriedAndOnce(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		id := r.open(decrypting, nil)
		verdicts := []<-chan error{r.send(r.piece(id, 2, "a"), nil), r.send(r.piece(id, 1, "a"), nil), r.send(r.piece(id, 3, "a"), nil)}
		forged := result(id, 2)
		forged.Signature[0] ^= 1
		for i, test := range []struct {
			write *api.SignedWrite
			want  api.Reason
		}{
			{nil, api.Reason_REASON_MALFORMED}, {forged, api.Reason_REASON_BAD_SIGNATURE}, {r.piece(id, 2, "a").Write, api.Reason_REASON_MALFORMED},
			{result(id, 1), api.Reason_REASON_NOT_FOUND}, {result(id, 2), api.Reason_REASON_UNSPECIFIED}, {result(id, 2), api.Reason_REASON_NOT_FOUND},
		} {
			if err := r.Combine(test.write); api.ReasonOf(err) != test.want {
				t.Errorf("write %d got %v", i, err)
			}
		}
		r.wantTaken(verdicts...)
	})
}

func TestAnObserverHasTheProofsBeforeTheLogAndAfter(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		id, began := r.open(decrypting, nil), time.Now()
		observe := func(first uint32, want ...string) {
			response, err := r.AwaitShares(t.Context(), &api.AwaitSharesRequest{Job: id, First: first})
			if err != nil || len(response.Shares) != threshold || !slices.EqualFunc(response.Proofs, want, func(got []byte, want string) bool { return string(got) == want }) {
				t.Errorf("from %d, the observer got %v, %v", first, response, err)
			}
		}
		early := make(chan time.Duration, 1)
		go func() {
			observe(0, "proof", "proof", "proof")
			early <- time.Since(began)
		}()
		r.shareAll(id, time.Millisecond, 0)
		if took := <-early; took != 2*time.Millisecond {
			t.Errorf("the observer waited %v", took)
		}
		observe(2, "stored 3")
		observe(1 << 31)

		failed := r.open(decrypting, nil)
		time.AfterFunc(time.Second, func() { r.edit(failed, func(job *api.Job) { job.Stage = api.Stage_STAGE_FAILED }) })
		if _, err := r.AwaitShares(t.Context(), &api.AwaitSharesRequest{Job: failed}); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
			t.Errorf("of a poll that failed, the observer got %v", err)
		}
	})
}

func TestWhilePollsAreInLineOneCommandEndsAPoll(t *testing.T) {
	for name, test := range map[string]struct {
		gap, delay time.Duration
		commands   []int
	}{
		"its shares come apart":  {roundTrip, 2 * roundTrip, []int{3}},
		"its combiner is silent": {0, -1, []int{3}},
		"its last share is late": {longestHold * 2 / 3, roundTrip / 2, []int{2, 1}},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			r.inLine.Store(true)
			id, began := r.open(decrypting, nil), time.Now()
			r.shareAll(id, test.gap, test.delay)
			if took := time.Since(began); took > max(longestHold, 2*test.gap)+gatherInLine+4*roundTrip {
				t.Errorf("%s: the shares took %v", name, took)
			}
			synctest.Wait() // the rig applies a command's result after its shares
			commands, _ := r.sent()
			if job, _ := r.Poll(id); !slices.Equal(sizes(commands), test.commands) || (job == nil) != (test.delay >= 0) {
				t.Errorf("%s: the commands had %v pieces, and the poll is %v", name, sizes(commands), job.GetStage())
			}
		})
	}
}

func TestWhilePollsAreInLineASlowLedgerGetsFewerCommands(t *testing.T) {
	const polls, apart = 100, 30 * time.Millisecond
	for slowness, spacing := range map[time.Duration]time.Duration{0: gatherInLine, time.Second: 2 * gatherInLine} {
		withRig(t, func(t *testing.T, r *rig) {
			r.inLine.Store(true)
			r.ledger = func(*api.SubmitWorkRequest, int) ([]api.Reason, error) {
				time.Sleep(slowness)
				return nil, nil
			}
			var closes sync.WaitGroup
			for range polls {
				id := r.open(decrypting, nil)
				closes.Go(func() { r.shareAll(id, 0, 0) })
				time.Sleep(apart)
			}
			closes.Wait()
			if commands, _ := r.sent(); len(commands) > int(polls*apart/spacing)+3 {
				t.Errorf("a ledger that takes %v got %d commands for %d polls", slowness, len(commands), polls)
			}
		})
	}
}
