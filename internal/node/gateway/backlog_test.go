package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// After a power cut, 4,300 of the ledger's first 5,565 receipts were for polls with 25 s or more left.
func TestClosingPollsReachAReturningLedgerFirst(t *testing.T) {
	const outage, urgentTakes, far = 2 * time.Second, 400 * time.Millisecond, time.Minute
	for _, test := range []struct {
		name        string
		out, urgent bool
		left, waits time.Duration
	}{
		{"a far batch, with no outage", false, true, far, 0},
		{"a closing batch", true, true, urgentWithin - time.Second, 0},
		{"a far batch, alone", true, false, far, outage},
		{"a far batch, behind a closing one", true, true, far, outage + urgentTakes},
		{"a batch that soon has no time to spare", true, true, relaxedBeyond + time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var b backlog
			if test.urgent {
				// It only becomes urgent while it waits.
				time.AfterFunc(outage+urgentTakes, b.admit(t.Context(), urgentWithin+time.Second))
			}
			b.noteLedger(test.out)
			time.AfterFunc(outage, func() { b.noteLedger(false) })
			began := time.Now()
			b.admit(t.Context(), test.left)()
			if waited := time.Since(began); waited < test.waits || waited > test.waits+reviewEvery {
				t.Errorf("%s waited %v, want %v", test.name, waited, test.waits)
			}
		})
	}
}

func TestNoBatchWaitsForGoodForALedgerThatSeemsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		b.noteLedger(true)
		began := time.Now()
		if b.admit(t.Context(), time.Hour); time.Since(began) != maxDeferral {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}

// Copies once left their standby a second before the close, whether or not the ledger
// was back, and one that got in first cost its whole batch of originals their turn.
func TestACopyDoesNotRaceTheBacklogOfAnOutage(t *testing.T) {
	const closesIn, backWith = 3 * time.Second, lastResort
	for _, test := range []struct {
		name       string
		otherAlive bool
		ownBacklog time.Duration // how long after the ledger's return this gateway's own lasts
		goesWith   time.Duration
	}{
		{"the first gateway is dead", false, 0, lastChance},
		{"it is alive", true, 0, backWith - overdueAfter},
		{"the ledger is slow", true, overdueAfter + standbyStep, backWith - overdueAfter - standbyStep},
		{"it is too slow", true, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &gateway{ledger: new(ledgerclient.Client), standing: make(slots, 1)}
			l := &lane{gateway: g, committee: new(committee), closes: time.Now().Add(closesIn)}
			g.congestion.foresee()
			g.backlog.noteLedger(true)
			answered := g.backlog.admit(t.Context(), closesIn)
			time.AfterFunc(closesIn-backWith, func() {
				g.backlog.noteLedger(true)
				g.backlog.noteLedger(false)
				time.AfterFunc(test.ownBacklog, answered)
			})
			err := l.standBy(t.Context(), test.otherAlive)
			if left := l.remaining(); err != nil || left > test.goesWith || left < test.goesWith-standbyStep {
				t.Errorf("%s: the copy went ahead %v before the close, want %v (%v)", test.name, left, test.goesWith, err)
			}
		})
	}
}

// A gateway that woke from a pause once let copies go before it had found the ledger to be out.
func TestACopyWaitsForWordFromTheLedger(t *testing.T) {
	const outage = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{ledger: new(ledgerclient.Client), standing: make(slots, 1)}
		l := &lane{gateway: g, committee: new(committee), closes: time.Now().Add(time.Hour)}
		noteSeen := func() { g.ledgerSeen.Store(new(time.Now())) }
		noteSeen()
		time.Sleep(2 * time.Second)
		time.AfterFunc(outage, noteSeen)
		began := time.Now()
		err := l.standBy(t.Context(), true)
		if waited := time.Since(began); err != nil || waited < outage || waited > outage+standbyStep {
			t.Errorf("the copy went ahead after %v (%v)", waited, err)
		}
	})
}

// distantLedger takes a second to show a job.
type distantLedger struct{ apiconnect.LedgerServiceClient }

func (distantLedger) GetJob(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
	time.Sleep(time.Second)
	return &api.GetJobResponse{Serials: []byte{1 << 5}}, nil
}

func TestASpoiledBatchGoesAgainAtOnceNearTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{ctx: t.Context(), ledger: &ledgerclient.Client{LedgerServiceClient: distantLedger{}}}
		l := &lane{gateway: g, job: new(api.Job), closes: time.Now().Add(3 * time.Second)}
		began := time.Now()
		l.recordRefusal(t.Context(), &api.Refusal{Reason: api.Reason_REASON_ALREADY_VOTED, Serials: []uint32{3}})
		if time.Since(began) > 0 || !l.decided(3) {
			t.Errorf("after %v, the offender is known: %v", time.Since(began), l.decided(3))
		}
		if time.Sleep(2 * time.Second); !l.decided(5) {
			t.Error("the lane did not learn who else has voted")
		}
	})
}
