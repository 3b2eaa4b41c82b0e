package news

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A rig feeds a signed log, whose first leaves came before the feed began.
type rig struct {
	*Feed
	t       *testing.T
	log     checkpointtest.Log
	sign    func() string
	network *evidence.Network
	cutOff  atomic.Bool
}

const firstLeaf = 10

func run(t *testing.T, budget int, test func(*rig)) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 1, 1)
	r := &rig{network: must(evidence.NewNetwork(g))}
	r.Feed = New(budget, func() bool { return !r.cutOff.Load() })
	r.sign = func() string { return checkpointtest.Sign(g, r.log.Head(), keys...) }
	r.log.Append(make([][]byte, firstLeaf)...)
	r.Begin(firstLeaf)
	synctest.Test(t, func(t *testing.T) {
		r.t = t
		test(r)
	})
}

func sealed(job uint64) *api.Event {
	return &api.Event{Job: job, Kind: &api.Event_Sealed{Sealed: new(api.Sealed)}}
}

func closed(job uint64) *api.Event {
	return &api.Event{Job: job, Kind: &api.Event_Closed{Closed: &api.Closed{TotalC0: make([]byte, 1000)}}}
}

func note(job uint64) *api.Event {
	return &api.Event{Job: job, Kind: &api.Event_LeftInLine{LeftInLine: new(api.LeftInLine)}}
}

func revoked(job uint64) *api.Event {
	return &api.Event{Job: job, Kind: &api.Event_Revoked{Revoked: new(api.Revoked)}}
}

func (r *rig) add(events ...*api.Event) {
	var indexes []uint64
	for _, event := range events {
		indexes = append(indexes, uint64(r.log.Head().N))
		r.log.Append(must(proto.Marshal(event)))
	}
	r.Read(must(r.network.Run(&api.FollowLogResponse{Proof: r.log.Prove(r.sign(), indexes...)})))
	synctest.Wait()
}

// proved returns the indexes of the leaves.
func (r *rig) proved(news *api.LogNews) (indexes []uint64) {
	for _, proof := range news.Proofs {
		for _, event := range must(r.network.Events(proof)) {
			indexes = append(indexes, event.Index)
		}
	}
	return indexes
}

// watch returns what reads all the responses that are ready, and says whether any leaves were passed over.
func (r *rig) watch(from uint64, ids ...uint64) (read func() (indexes []uint64, gap bool)) {
	responses := make(chan *api.LogNews)
	go r.Watch(r.t.Context(), ids, from, time.Hour, func(news *api.LogNews) error {
		select {
		case responses <- news:
		case <-r.t.Context().Done():
		}
		return nil
	})
	synctest.Wait()
	return func() (indexes []uint64, gap bool) {
		for synctest.Wait(); ; synctest.Wait() {
			select {
			case news := <-responses:
				indexes, gap, from = append(indexes, r.proved(news)...), gap || (from > 0 && news.From > from), news.Next
			default:
				return indexes, gap
			}
		}
	}
}

func TestAWatchGetsItsJobsNewsFromWhereItWas(t *testing.T) {
	run(t, Budget, func(r *rig) {
		all, second := r.watch(0), r.watch(0, 2)
		r.add(sealed(1), revoked(2), sealed(2))
		r.add(note(2), closed(1))
		resumed, fresh, early, misled := r.watch(12, 1), r.watch(0), r.watch(3, 2), r.watch(1<<60)
		r.add(closed(2))
		for name, c := range map[string]struct {
			read func() ([]uint64, bool)
			want []uint64
			gap  bool
		}{
			"all": {all, []uint64{10, 12, 13, 14, 15}, false}, "one job": {second, []uint64{12, 13, 15}, false},
			"resumed": {resumed, []uint64{14}, false}, "fresh": {fresh, []uint64{15}, false},
			"from before the start": {early, []uint64{12, 13, 15}, true}, "from beyond the end": {misled, []uint64{15}, false},
		} {
			if got, gap := c.read(); !slices.Equal(got, c.want) || gap != c.gap {
				r.t.Errorf("%s: leaves %v, with a gap: %v", name, got, gap)
			}
		}
	})
}

func TestAFeedForgetsAndTellsOnlyThoseWhoMissedSomething(t *testing.T) {
	const budget, jobs = 200 << 10, 400
	run(t, budget, func(r *rig) {
		slow, idle, prompt, had := r.watch(0), r.watch(0, jobs), r.watch(0), 0
		for job := range uint64(jobs) {
			r.add(closed(job + 1))
			got, gap := prompt()
			if had += len(got); gap || r.size > budget {
				r.t.Fatalf("it keeps %d bytes, and a prompt reader has a gap: %v", r.size, gap)
			}
		}
		got, gap := slow()
		if last := uint64(firstLeaf + jobs - 1); had != jobs || !gap || len(got) < 100 || got[0] != last+1-uint64(len(got)) {
			r.t.Errorf("a prompt reader had %d leaves, and a slow one %v, with a gap: %v", had, got, gap)
		}
		if got, gap := idle(); len(got) != 1 || gap {
			r.t.Errorf("the last job's reader had %v, with a gap: %v", got, gap)
		}
		time.Sleep(keptFor + time.Second)
		if r.add(revoked(1)); r.size != 0 || len(r.byJob) != 0 {
			r.t.Errorf("after a minute it keeps %d bytes of %d jobs", r.size, len(r.byJob))
		}
	})
}

func TestAFeedThatHasLostTheLogDoesNotSayThatThereIsNoNews(t *testing.T) {
	run(t, Budget, func(r *rig) {
		var sent atomic.Int32
		r.cutOff.Store(true)
		go r.Watch(r.t.Context(), nil, 0, time.Second, func(*api.LogNews) error {
			sent.Add(1)
			return nil
		})
		time.Sleep(10500 * time.Millisecond)
		if news := r.LookUp(r.t.Context(), 1, 2, func(uint64) *api.Job { return &api.Job{Leaves: []uint64{2}} }); news != nil || sent.Load() != 0 {
			r.t.Errorf("it sent %d responses, and answered %v", sent.Load(), news)
		}
		r.cutOff.Store(false)
		if time.Sleep(3 * time.Second); sent.Load() != 3 {
			r.t.Errorf("it then sent %d keepalives in 3 s", sent.Load())
		}
	})
}

func TestALookUpIsAnsweredOnlyIfNothingIsLeftOut(t *testing.T) {
	run(t, Budget, func(r *rig) {
		r.add(sealed(1), note(1), closed(1), closed(2))
		seal := new(api.Sealed)
		for name, c := range map[string]struct {
			id, known uint64
			record    *api.Job
			want      []uint64
			answered  bool
		}{
			"all since its key":         {1, 2, &api.Job{Leaves: []uint64{0, 1, 2, 10, 12}, Sealed: seal}, []uint64{10, 11, 12}, true},
			"only its note":             {1, 12, nil, []uint64{11}, true},
			"nothing new":               {3, 5, &api.Job{Leaves: []uint64{3, 4, 5}}, nil, true},
			"a key from before":         {3, 4, &api.Job{Leaves: []uint64{3, 4, 5}}, nil, false},
			"notes may be from before":  {2, 9, &api.Job{Leaves: []uint64{6, 7, 8, 9, 13}, Sealed: seal}, nil, false},
			"an unknown job":            {4, 5, nil, nil, false},
			"a leaf of another log":     {1, 3, &api.Job{Leaves: []uint64{0, 1, 2, 10, 12}, Sealed: seal}, nil, false},
			"a leaf that is never read": {1, 99, nil, nil, false},
		} {
			ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
			defer cancel()
			news := r.LookUp(ctx, c.id, c.known, func(uint64) *api.Job { return c.record })
			if (news != nil) != c.answered || (c.answered && !slices.Equal(r.proved(news), c.want)) {
				r.t.Errorf("%s: %v", name, news)
			}
		}

		var news *api.LogNews
		go func() { news = r.LookUp(r.t.Context(), 5, 14, func(uint64) *api.Job { return nil }) }()
		synctest.Wait()
		if r.add(sealed(5), closed(5)); news == nil || !slices.Equal(r.proved(news), []uint64{15}) || len(r.readers) != 0 {
			r.t.Errorf("a caller who was ahead got %v, and %d jobs have readers", news, len(r.readers))
		}
	})
}
