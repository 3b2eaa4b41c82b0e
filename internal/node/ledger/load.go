package ledger

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/load"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A message on this topic is a rulespb.Spell with its sender's attestation.
const spellTopic = "swamped"

func (n *node) hearSpell(from int, data []byte) {
	const mostBytes = 256
	spell := new(rulespb.Spell)
	if len(data) > mostBytes || wire.UnmarshalKnown(data, spell) != nil {
		return
	}
	if int(spell.Attestation.GetReplica()) != from+1 || !n.checker.Holds(n.checker.SpellStatement(spell), spell.Attestation) {
		n.refuseFrom(from, faultySpell, errNotItsSignature)
		return
	}
	n.spells.Put(from, spell)
}

func (n *node) probeIfSwamped(ctx context.Context) {
	every(ctx, load.SpellEvery, func() {
		if n.load.Swamped() {
			n.witness.Probe(ctx, n.replica.Now, n.probe)
		}
	})
}

// probe waits for all that a member's share waits for, but for its own proof: a turn at the
// door, a processor, and a quorum.
func (n *node) probe(ctx context.Context) {
	var door sync.WaitGroup
	for _, rank := range []uint64{0, n.limits.order.Last()} { // as a dealing, and as the last poll's share
		door.Go(func() { n.limits.workers.AwaitTurn(ctx, limit.Key(nil), rank) })
	}
	door.Wait()
	n.pool.Do(ctx, sched.Urgent, func() error { return nil })
	for n.barrier(ctx) != nil && ctx.Err() == nil {
		sleep.For(ctx, touchInterval)
	}
}

func (n *node) reportSpells(ctx context.Context) {
	every(ctx, load.SpellEvery, func() {
		now := n.replica.Now()
		spell := n.witness.Spell(now, n.load.Swamped(), n.busyJobs())
		if spell != nil && n.whyNotServing() == nil {
			n.tellSpell(spell)
		}
		attested := n.spells.Longest(n.genesis.Attesters(), now)
		if attested != nil && n.leads() {
			ctx, cancel := context.WithTimeout(ctx, load.SpellEvery)
			defer cancel()
			n.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: &rulespb.Swamped{Spells: attested}}}) // or at the next turn
		}
	})
}

func (n *node) tellSpell(spell *rulespb.Spell) {
	spell.Attestation = n.attest(n.checker.SpellStatement(spell))
	status := n.replica.Status()
	n.spells.Put(status.Self, spell)
	if status.Leader >= 0 && status.Leader != status.Self {
		data, _ := proto.Marshal(spell) // it has no text that could be invalid
		n.replica.TellOne(status.Leader, spellTopic, data)
	}
}

// crowd counts those who wait for a processor, and those who would if they took this
// replica's slowness for death. They must hear that it is swamped before they all probe and leave it.
func (n *node) crowd() int {
	return n.limits.queue.Crowd() + n.intake.Waiting() + n.state.Hub().Watchers()
}
