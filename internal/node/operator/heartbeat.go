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
			} else if inspect { // no beat's answer will say that it is leaving, or has left
				sleep.Wake(leaving)
				m.lookSoon()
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

// awaitSecrets returns nil once no file is left that could not be read at the start. It waits for
// nothing else, since to register without them takes a new key, and that a disk which can be written.
func (m *membership) awaitSecrets(ctx context.Context) error {
	for unread := m.keys.Unread(); unread > 0; {
		if err := sleep.For(ctx, minRecheck); err != nil {
			return err
		}
		m.keys.ReadAgain() // mendKeys reports a file that turns out to be foreign
		if left := m.keys.Unread(); left < unread {
			unread = left
			m.log.Info("files of secrets can be read again", "unread", unread)
			m.lookSoon()
			m.seats.secretsChanged()
		}
	}
	return nil
}

func (n *node) mendKeys() {
	paths, err := n.keys.Mend()
	if paths = append(paths, n.keys.TakeRewritten()...); len(paths) > 0 {
		n.log.Warn("secrets went from the keys folder or were damaged, and were written again; see that it still has "+IdentityFile, "files", paths)
	}
	if err != nil {
		n.metrics.failures.WithLabelValues("Keys").Inc()
		n.log.Error("the keys folder has failed", "error", err)
	}
}
