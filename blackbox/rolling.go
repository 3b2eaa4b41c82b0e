//go:build linux

package main

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/quorumglass/quorumglass/api"
)

// rollOut follows "One node at a time" in docs/upgrading.md, while the run's faults go on.
// Gateways and replicas are restarted about a close, at the worst time.
func (w *world) rollOut(rng *rand.Rand) {
	for _, n := range slices.Concat(w.gateways, w.operators, w.boxes, w.replicas()) {
		lock := w.locks[n.role]
		if lock == nil {
			lock = new(sync.Mutex)
		} else {
			sleepUntil(w.nextClose(now()+2000) + pick[int64](rng, -2000, -100, 50, 300))
		}
		lock.Lock()
		for n.busy.Swap(true) {
			nap(20)
		}
		s := w.newStrike("the upgrade of "+n.name, now(), nil, 0, rng)
		w.record(func() { w.Rolled, s.From, s.To, s.Landed = now(), now(), now(), true })
		n.kill(syscall.SIGTERM)
		n.upgraded.Store(true)
		if n.start(); ready([]*node{n}, 30_000) != nil {
			w.alarm("P67: %s is not ready 30 s after its upgrade: %s %s", n.name, n.readyz(), n.lastWords())
		}
		n.busy.Store(false)
		lock.Unlock()
	}
	w.awaitEdition("P67", 6)
	w.awaitOperatorsEdition()
}

// awaitOperatorsEdition waits for each one's next heartbeat, before which it can sit on no contest's committee.
func (w *world) awaitOperatorsEdition() {
	until := now() + 30_000
	for _, n := range w.operators {
		var r api.GetOperatorResponse
		for ; r.Operator.GetEdition() < 5; nap(20) {
			if now() > until {
				w.alarm("P67: the ledger does not know that %s is upgraded, 30 s after edition 5 began", n.name)
				return
			}
			w.persist("GetOperator", 3000, &api.GetOperatorRequest{Identity: must(hex.DecodeString(n.key))}, &r)
		}
	}
}

func (w *world) nextClose(after int64) int64 {
	for round := 0; ; round++ {
		if at := w.Began + closeOf(round); at >= after {
			return at
		}
	}
}
