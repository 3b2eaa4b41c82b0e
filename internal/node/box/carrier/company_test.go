package carrier

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func (r *rig) lackingOneDealing() uint64 {
	id := r.open(keygen, nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jobs[id].Dealings = []*api.Dealing{{Member: committee - 1}, {Member: committee}}
	return id
}

func (r *rig) drawnAgo(age time.Duration) uint64 {
	id := r.open(keygen, nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jobs[id].Drawn.TimeMs = time.Now().Add(-age).UnixMilli()
	return id
}

func TestAPollsDealingsLeaveTogetherWithItsLast(t *testing.T) {
	for check, apart := range map[time.Duration]time.Duration{0: 40 * time.Millisecond, 10 * time.Millisecond: 100 * time.Millisecond} {
		withRig(t, func(t *testing.T, r *rig) {
			r.checkTakes = check
			began, id := time.Now(), r.drawnAgo(time.Second)
			var verdicts []<-chan error
			for member := 1; member <= threshold; member++ {
				time.Sleep(apart)
				verdicts = append(verdicts, r.send(r.piece(id, member, "a"), nil))
			}
			r.wantTaken(verdicts...)
			if commands, _ := r.sent(); !slices.Equal(sizes(commands), []int{threshold}) || time.Since(began) != threshold*apart+check+3*roundTrip {
				t.Errorf("batches of %v took %v", sizes(commands), time.Since(began))
			}
			if len(r.company.members) != 0 {
				t.Errorf("the box still counts %v", r.company.members)
			}
		})
	}
}

func TestADealingWaitsForTheLastOnlyAsLongAsItHasTaken(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ age, check, rest time.Duration }{
		{0, 0, shortestRest},
		{170 * ms, 30 * ms, 200 * ms},
		{time.Minute, 30 * ms, longestRest},
		{time.Minute, 5 * ms, 200 * ms},
		{time.Minute, 0, idleRest},
	} {
		withRig(t, func(t *testing.T, r *rig) {
			began := time.Now()
			r.checkTakes = test.check
			if r.wantTaken(r.send(r.piece(r.drawnAgo(test.age), 1, "a"), nil)); time.Since(began) != test.check+test.rest+3*roundTrip {
				t.Errorf("%v after the draw, with a check of %v, it took %v", test.age, test.check, time.Since(began))
			}
		})
	}
}
