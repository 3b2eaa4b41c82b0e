package ledgerclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
)

// Ledger time is the offset 0. With k honest answers the estimate comes within a
// one-way delay of it, and with fewer it gets no worse, whatever k-1 liars say.
func TestLiarsCannotMoveTheClock(t *testing.T) {
	const oneWay = 40 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		anyTime := rapid.Map(rapid.Int64Range(-1<<60, 1<<60), func(n int64) time.Duration { return time.Duration(n) })
		delay := rapid.Map(rapid.Int64Range(0, int64(oneWay)), func(n int64) time.Duration { return time.Duration(n) })
		c := &Clock{believes: rapid.IntRange(2, 4).Draw(t, "k")}
		c.offset = anyTime.Draw(t, "own clock")
		before, honest := c.offset, rapid.IntRange(0, 7).Draw(t, "honest")
		var readings []Reading
		for range honest {
			readings = append(readings, Reading{least: -delay.Draw(t, "back"), most: delay.Draw(t, "out")})
		}
		for range rapid.IntRange(0, c.believes-1).Draw(t, "liars") {
			lie := anyTime.Draw(t, "lie")
			readings = append(readings, Reading{least: lie, most: lie + delay.Draw(t, "wait")})
		}
		c.Adjust(readings)
		if miss := c.offset.Abs(); miss > oneWay && (honest >= c.believes || miss > before.Abs()) {
			t.Fatalf("the estimate went from %v to %v", before, c.offset)
		}
	})
}

// A teller gives a status with a clock of its own.
type teller struct {
	apiconnect.UnimplementedLedgerServiceHandler
	ahead     time.Duration
	addresses []string
}

func (r *teller) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	id := network.ID()
	return &api.GetStatusResponse{Network: id[:], Leader: 1, Open: true, TimeMs: time.Now().Add(r.ahead).UnixMilli(), Addresses: r.addresses}, nil
}

func TestTimeTakesKReplicas(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		ahead [3]time.Duration
		want  time.Duration
	}{
		"the first runs ahead":           {[3]time.Duration{90 * day, 0, 0}, 0},
		"the first lags":                 {[3]time.Duration{-day, 0, 0}, 0},
		"this machine lags":              {[3]time.Duration{day, day, day}, day},
		"this machine runs ahead":        {[3]time.Duration{-day, -day, -day}, -day},
		"this machine and one are wrong": {[3]time.Duration{90 * day, day, day}, day},
	} {
		c := clientOf(t, &teller{ahead: test.ahead[0]}, &teller{ahead: test.ahead[1]}, &teller{ahead: test.ahead[2]})
		c.clock.believes = 2
		c.Pool.SetHome(0)
		if _, err := c.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.noteStamp(time.Now().Add(365 * day).UnixMilli())
		if got := time.Until(c.Now()); (got - test.want).Abs() > time.Minute {
			t.Errorf("%s: ledger time is %v ahead, want %v", name, got, test.want)
		}
	}
}

// This machine's clock is a day fast, and so is the replica that it asks first.
func TestTimeIsNotKnownOnOneReplicasWord(t *testing.T) {
	const day = 24 * time.Hour
	c := clientOf(t, &teller{}, &teller{ahead: -day}, &teller{ahead: -day})
	c.followLeader = false // or it would ask the others in the background, and rightly learn the time
	c.clock.believes = 2
	c.Pool.SetHome(0)
	if _, err := c.Status(t.Context()); err != nil || c.KnowsTime() {
		t.Fatalf("the time is known, or: %v", err)
	}
	if err := c.LearnTime(t.Context()); err != nil || (time.Since(c.Now())-day).Abs() > time.Minute {
		t.Errorf("ledger time is %v behind, with error %v", time.Since(c.Now()), err)
	}
}

// An elector has no leader when it is first asked, and one that is cut off never answers.
type elector struct {
	teller
	cutOff bool
	asked  atomic.Bool
}

func (r *elector) GetStatus(ctx context.Context, request *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	if r.cutOff {
		<-ctx.Done()
	}
	status, err := r.teller.GetStatus(ctx, request)
	if !r.asked.Swap(true) {
		status.Leader = 0
	}
	return status, err
}

func TestASurveyThatWaitsForALostLeaderLearnsTheTimeFromTheNext(t *testing.T) {
	c := clientOf(t, &elector{cutOff: true}, new(elector), new(elector))
	c.followLeader, c.clock.believes = true, 2
	if c.survey(); !c.KnowsTime() {
		t.Error("the time is not known")
	}
}
