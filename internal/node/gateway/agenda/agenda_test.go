package agenda

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func (b *Board) note(roll, id uint64, stage api.Stage) {
	b.Note(func() *api.Job {
		return &api.Job{Id: id, Stage: stage, Requested: &api.Requested{Spec: &api.JobSpec{Version: 3, Roll: roll}}}
	})
}

func TestWaitersWakeOnlyForTheirOwnRollsNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(), time.Now()
		empty := b.Await(t.Context(), 1, nil).Digest
		var pages sync.WaitGroup
		for range 500 {
			pages.Go(func() {
				if list := b.Await(t.Context(), 1, empty); len(list.Items) != 1 || time.Since(began) != 2*time.Second {
					t.Errorf("after %v, got %v", time.Since(began), list)
				}
			})
		}
		time.Sleep(time.Second)
		b.note(0, 2, api.Stage_STAGE_VOTING)
		time.Sleep(time.Second)
		b.note(1, 3, api.Stage_STAGE_VOTING)
		pages.Wait()
		b.note(0, 2, api.Stage_STAGE_COMPLETE)
		if b.Await(t.Context(), 9, empty); time.Since(began) != 2*time.Second+Hold || len(b.rolls) != 1 {
			t.Errorf("after %v, %d rolls are kept", time.Since(began), len(b.rolls))
		}
	})
}

func TestEndedPollsAreBoundedAndOpenOnesStay(t *testing.T) {
	b := New()
	b.note(1, 2, api.Stage_STAGE_VOTING)
	for id := range uint64(2 * endedOfARoll) {
		b.note(1, 3+id, api.Stage_STAGE_COMPLETE)
	}
	if items := b.Await(t.Context(), 1, nil).Items; len(items) != endedOfARoll+1 || items[endedOfARoll].Id != 2 {
		t.Errorf("got %v", items)
	}
	for roll := range uint64(2 * endedInAll) {
		b.note(1000+2*roll, 1001+2*roll, api.Stage_STAGE_FAILED)
	}
	if items := b.Await(t.Context(), 1, nil).Items; len(items) != 1 || len(b.rolls) != endedInAll+1 {
		t.Errorf("%d rolls are kept, and the first has %v", len(b.rolls), items)
	}
}

func TestAnElectionsEndedContestsStayWhileOneIsOpen(t *testing.T) {
	const contests, last = 256, 257
	b := New()
	for id := uint64(last); id > 1; id-- {
		b.NoteContest(func() *api.Job {
			return &api.Job{Id: id, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: &api.JobSpec{Version: 3, Roll: 1, ClosesMs: int64(id)}}}
		}, []byte("nonce"))
		if id != last {
			b.note(1, id, api.Stage_STAGE_COMPLETE)
		}
	}
	for roll := range uint64(endedInAll) {
		b.note(1000+2*roll, 1001+2*roll, api.Stage_STAGE_FAILED)
	}
	if items := b.Items(1); len(items) != contests || len(b.ClosedEarly(1)) != contests-1 || b.Closed(2) != (Closed{1, api.Stage_STAGE_COMPLETE}) {
		t.Errorf("%d contests are listed, and the first is %v", len(items), b.Closed(2))
	}
	b.note(1, last, api.Stage_STAGE_DECRYPTING)
	if items := b.Items(1); len(items) != endedOfARoll+1 || len(b.closed) != 0 {
		t.Errorf("after its end, %d are listed and %d kept", len(items), len(b.closed))
	}
}
