package erawatch

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// longestPause is the most between two questions while there is a reason to ask, and bounds each.
	longestPause = 10 * time.Second
	// askEvery is the time between two when there is none. Replicas that were left out of a loss may go on serving.
	askEvery = 10 * time.Minute
)

// AwaitEnd asks this era's replicas for later records whenever there is a reason to, until the era or ctx ends.
func (e *Era) AwaitEnd(ctx context.Context, ledger *ledgerclient.Client) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := e.During(ctx)
	defer cancel()
	ask := func(replica int) { asking.Go(func() { e.ask(ctx, ledger, replica, longestPause) }) }
	asking.Go(func() {
		heed(ctx, e.watch.unknown, nil, func() {
			for replica := range ledger.Pool.Len() {
				ask(replica)
			}
		})
	})
	// An outage has thousands asking together, so they take one replica at a time.
	routine, turn := time.NewTicker(askEvery), rand.IntN(ledger.Pool.Len())
	defer routine.Stop()
	heed(ctx, e.watch.out, routine.C, func() {
		e.watch.Recall() // a box shares its replica's
		if turn++; !ledger.Pool.Swamped() {
			ask(turn % ledger.Pool.Len())
		}
	})
}

func (e *Era) ask(ctx context.Context, ledger *ledgerclient.Client, replica int, patience time.Duration) {
	ctx, cancel := context.WithTimeout(hedge.Pin(ctx, replica), patience)
	defer cancel()
	response, _ := ledger.GetEras(ctx, new(api.GetErasRequest))
	if fault := e.watch.Take(response.GetRecords()...); fault != nil {
		e.watch.cfg.Log.Debug("a replica gave a false record of an era", "replica", replica+1, "fault", fault)
	}
}

// CatchUp is for a command that does not stay. It asks each era's replicas once, and returns the last era that it hears of.
func (w *Watch) CatchUp(ctx context.Context, options ledgerclient.Options, patience time.Duration) *Era {
	for {
		var asking sync.WaitGroup
		e := w.Present()
		ledger := e.Ledger(options)
		for replica := range ledger.Pool.Len() {
			asking.Go(func() { e.ask(ctx, ledger, replica, patience) })
		}
		asking.Wait()
		if ledger.Close(); !e.Ended() {
			return e
		}
	}
}

// heed calls ask for each reason. Its pause grows while they keep coming, since a liar can give any number.
func heed(ctx context.Context, reasons <-chan struct{}, routine <-chan time.Time, ask func()) {
	for pause := hedge.LeastPause; ; pause = min(2*pause, longestPause) {
		rested := time.Now()
		select {
		case <-reasons:
		case <-routine:
		case <-ctx.Done():
			return
		}
		if time.Since(rested) > longestPause {
			pause = hedge.LeastPause
		}
		ask()
		sleep.For(ctx, pause)
	}
}
