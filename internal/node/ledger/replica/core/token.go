package core

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// The token. At a handover every replica restarts, so none is open, and one death would keep the rest at their gates.
// But a process that restarts itself can tell its successor that the disk is the one it wrote. That has forgotten
// nothing, so if a peer is silent it makes do with the answers of a majority, itself included. All else is as at any gate.
//
// The token says nothing of other machines. This one may have been paused, and replaced meanwhile by one that made
// promises in its name. So it counts only while nothing shows that there was the time or the occasion:
//
//   - A majority of clocks must each put the last applied entry under tokenLife ago. A paused machine's own may be behind.
//   - No peer may have met another process of this replica, or have served in the era. Whoever let a replacement
//     in includes one of any majority, so only a peer that has restarted since could fail to say so.
//     A peer of version 4.0 never says that it has met another, so it is no part of that majority.

const tokenLife = 10 * time.Second

// processes is what a Node has heard of one peer's.
type processes struct {
	first   uint64
	several bool
}

func (p *processes) note(boot uint64) {
	if p.first == 0 {
		p.first = boot
	}
	p.several = p.several || boot != p.first
}

func tokenEnd(cfg Config, disk State) int64 {
	if !cfg.Token || cfg.Restored || disk.Blank || disk.Condemned || disk.Owed != (Position{}) {
		return 0
	}
	return disk.Applied.Time + int64(tokenLife)
}

func (n *Node) doubtToken(peer *peerpb.Status) {
	if peer.GetMetAnother() || peer.GetServed() {
		n.tokenEnds = 0
	}
}

// tokenSuffices reports whether a majority has answered the poll, with clocks by which the token still counts.
func (n *Node) tokenSuffices() bool {
	timely := 0
	if n.now.Wall.UnixNano() < n.tokenEnds {
		timely++
	}
	for peer := range n.peers {
		r, runs40 := n.clock.readings[peer], n.members[peer].hasty
		if n.gate.answers[peer] != nil && !runs40 && n.now.Mono < r.expires && r.high+int64(n.now.Mono) < n.tokenEnds {
			timely++
		}
	}
	return timely >= n.majority()
}
