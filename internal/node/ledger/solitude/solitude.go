// Package solitude lets a network's only replica tell that it may be cut off. It does no I/O and reads no clock.
//
// One with peers would lose its leader. One with none always has a leader, and would take the silence
// for the death of every gateway and member. So it summons a caller, and if none comes, logs that.
package solitude

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// TickEvery is how often [Watch.Tick] is due.
const TickEvery = 100 * time.Millisecond

// patience is the silence before a summons, and again before the command. Both end before a gateway's run does.
const patience = time.Second

// A Watch times the silence of everybody. Its zero value is ready.
type Watch struct{ since, summoned, ticked time.Time }

// Tick is told whether a call is to be expected, and whether one has come since the last tick. On a
// summons the replica ends its watches, whose readers come straight back if they can. It proposes any command.
func (w *Watch) Tick(now time.Time, expected, called bool) (summon bool, command *rulespb.Command) {
	stoodStill := now.Sub(w.ticked).Abs() >= patience
	if w.ticked = now; called || !expected || stoodStill {
		w.since = now
	}
	if summon = now.Sub(w.since) >= patience && now.Sub(w.summoned).Abs() >= patience; summon {
		w.summoned = now
	}
	if now.Sub(w.since) >= 2*patience {
		command = &rulespb.Command{Kind: &rulespb.Command_Unheard{Unheard: &rulespb.Unheard{SinceMs: w.since.UnixMilli()}}}
	}
	return summon, command
}
