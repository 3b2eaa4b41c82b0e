package core

import (
	"bytes"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

const (
	maxPendingBytes = 64 << 20
	// maxWindow bounds the ids from a proposer's oldest unfinished proposal to its newest.
	maxWindow = 1 << 20
	// A proposal is sent again after resendAfter, and then ever less often.
	resendAfter = 250 * time.Millisecond
	// expireAfter ends a proposal or read that a live leader never answers, as
	// when messages flow in one direction only.
	expireAfter = 10 * time.Second
)

// A proposal is applied at most once. Each attempt is bound to one term, whose
// leader drops repeats. An attempt in another term is made only when an entry of
// a later term than the last attempt's has been applied: terms never fall along
// the log, so that attempt can then no longer commit.
type proposal struct {
	id        uint64
	command   []byte
	unhurried bool
	made      time.Duration
	term      uint64 // of the last attempt, or zero
	resendAt  time.Duration
	claimed   bool // its entry has been handed out
}

// proposals holds this node's unfinished proposals. Ids count up from one.
type proposals struct {
	finished uint64      // every id up to this one
	window   []*proposal // the ids after that, with nil for those finished
	bytes    int
}

// pending returns nil for an id that is finished, or was never given out.
func (ps *proposals) pending(id uint64) *proposal {
	if id <= ps.finished || id-ps.finished > uint64(len(ps.window)) {
		return nil
	}
	return ps.window[id-ps.finished-1]
}

// claim reports whether an entry is the one that a proposal waits for. A leader
// may put any command under its id, and the proposer must not get that one's result.
func (ps *proposals) claim(id uint64, command []byte) bool {
	p := ps.pending(id)
	if p == nil || p.claimed || !bytes.Equal(p.command, command) {
		return false
	}
	p.claimed = true
	return true
}

func (ps *proposals) remove(id uint64) {
	if ps.pending(id) == nil {
		return
	}
	slot := id - ps.finished - 1
	ps.bytes -= len(ps.window[slot].command) + entryOverhead
	ps.window[slot] = nil
	for len(ps.window) > 0 && ps.window[0] == nil {
		ps.window = ps.window[1:]
		ps.finished++
	}
}

// Propose starts to commit a command. Its id comes back once, either in an
// Apply or, if this node stops waiting for it, in Output.Failed.
func (n *Node) Propose(command []byte) (id uint64, err error) { return n.propose(command, false) }

// ProposeUnhurried is [Node.Propose] for a command that may wait a little for others.
func (n *Node) ProposeUnhurried(command []byte) (id uint64, err error) {
	return n.propose(command, true)
}

func (n *Node) propose(command []byte, unhurried bool) (id uint64, err error) {
	if err := n.unavailable(); err != nil {
		return 0, err
	}
	ps := &n.proposals
	size := len(command) + entryOverhead
	if ps.bytes+size > maxPendingBytes || len(ps.window) >= maxWindow {
		return 0, ErrOverloaded
	}
	p := &proposal{id: ps.finished + uint64(len(ps.window)) + 1, command: command, unhurried: unhurried, made: n.now.Mono}
	ps.window = append(ps.window, p)
	ps.bytes += size
	n.attempt(p)
	return p.id, nil
}

// attempt sends p to the leader, if that is both due and safe.
func (n *Node) attempt(p *proposal) {
	term := n.lastLed
	repeat := p.term == term && n.now.Mono >= p.resendAt
	fresh := p.term < term && (p.term == 0 || p.term < n.applied.Term)
	if n.leader < 0 || (!repeat && !fresh) {
		return
	}
	p.term = term
	p.resendAt = n.now.Mono + resendAfter + (n.now.Mono-p.made)/2
	message := &peerpb.Proposal{Term: term, Boot: n.boot, Id: p.id, Oldest: n.proposals.finished + 1, Command: p.command, Unhurried: p.unhurried}
	if n.leader == n.cfg.Self {
		n.acceptProposal(n.cfg.Self, message)
	} else {
		n.send(n.leader, &peerpb.Control{Kind: &peerpb.Control_Proposal{Proposal: message}})
	}
}

func (n *Node) scanProposals() {
	for _, p := range n.proposals.window {
		if p == nil {
			continue
		}
		if err := n.hopeless(p.made); err != nil {
			n.out.Failed = append(n.out.Failed, Outcome{p.id, err})
			n.proposals.remove(p.id)
		} else {
			n.attempt(p)
		}
	}
}

// hopeless says why to stop waiting for a request made at the given time.
func (n *Node) hopeless(made time.Duration) error {
	if err := n.unavailable(); err != nil {
		return err
	}
	if n.now.Mono-made > expireAfter {
		return ErrNoLeader
	}
	return nil
}
