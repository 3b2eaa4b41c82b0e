package operator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// beatsPerInspection spaces the probing and rereading of a keys folder that gives no sign of trouble: by default, at a minute.
const beatsPerInspection = 6

// heartbeat keeps the operator in the draw, and does the chores that share its pace.
func (m *membership) heartbeat(ctx context.Context, leaving chan<- struct{}) error {
	select {
	case <-m.joined:
	case <-ctx.Done():
		return ctx.Err()
	}
	var beats sync.WaitGroup
	defer beats.Wait()
	// Of k replicas in turn, one is honest. It must hear in time even so.
	replicas := m.config.Genesis.Attesters()
	interval := time.Duration(m.config.Genesis.AwayAfterMs) * time.Millisecond / time.Duration(max(replicas, 2)+1)
	rota := m.ledger.NewRota(replicas)
	count := rand.IntN(beatsPerInspection)
	for wait := between(0, interval); ctx.Err() == nil; wait, count = interval, count+1 {
		inspect := count%beatsPerInspection == 0
		// No beat waits for the last, or a replica could keep the next from its turn.
		beats.Go(func() {
			if m.fitToBeDrawn(inspect) {
				m.beat(ctx, rota, interval, leaving)
			}
		})
		if inspect || m.unfit.Load() {
			m.mendKeys()
		}
		m.saveHead()
		sleep.For(ctx, wait)
	}
	return ctx.Err()
}

// beat sends one heartbeat, which is given up when it expires.
func (m *membership) beat(ctx context.Context, rota *ledgerclient.Rota, interval time.Duration, leaving chan<- struct{}) {
	atReplica := rota.Next(ctx)
	outcome, err := rota.Beat(atReplica, m.identity, rules.LatestEdition)
	if err != nil && !api.ReasonOf(err).Retryable() {
		m.lookSoon()         // it may have left
		m.ledger.Status(ctx) // or its idea of the time may be wrong
	}
	if outcome.GetLeaving() {
		sleep.Wake(leaving)
	}
	if outcome.GetLatestEdition() > rules.LatestEdition {
		m.behind.Do(func() {
			m.log.Warn("a replica can run a later edition of the rules; upgrade this operator", "edition", outcome.LatestEdition)
		})
	}
	m.followSettings(ctx, outcome.GetSettings(), interval)
	m.followMoves(atReplica, outcome.GetMoves(), interval)
}

// fitToBeDrawn reports whether the keys folder could take another poll's secret.
func (m *membership) fitToBeDrawn(inspect bool) bool {
	look := m.keysFolder.glance
	if inspect {
		look = m.keysFolder.trouble
	}
	err := look()
	switch was := m.unfit.Swap(err != nil); {
	case err != nil && !was:
		m.log.Error("sending no heartbeats, so that this operator is not drawn for new polls", "error", err)
	case err == nil && was:
		m.log.Info("the keys folder can be written again; sending heartbeats")
	}
	return err == nil
}

func (n *node) mendKeys() {
	paths, err := n.keys.Mend()
	if len(paths) > 0 {
		n.log.Warn("secrets went from the keys folder or were damaged, and were written again; see that it still has "+IdentityFile, "files", paths)
	}
	if err != nil {
		n.metrics.failures.WithLabelValues("Keys").Inc()
		n.log.Error("the keys folder has failed", "error", err)
	}
}
