package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// Witnesses. If every signer of a write comes back on an old disk that nobody has marked, the replicas
// look just as if they had been switched off earlier. Only somebody outside can tell, and the gateways
// do, by showing the last checkpoint that they saw. A checkpoint proves itself, so a witness can keep
// the gate shut, but can never open one that would otherwise stay shut.
//
// They are heeded only while under half of the members are open. Otherwise the ledger has not been out.

const (
	// witnessWait is how long after its start a replica waits for a gateway that is silent.
	witnessWait = 2 * time.Second
	// witnessWaitAfterLoss replaces it while a member counts as blank, so that fewer old disks would do harm.
	witnessWaitAfterLoss = time.Minute
)

// Witnesses is what the network's gateways have shown. The zero value holds nothing up.
type Witnesses struct {
	// Silent counts those that have yet to show a checkpoint, or say that they have none.
	Silent int
	// Leaves is the size of the longest checkpoint of this era.
	Leaves uint64
	// Objection, if set, says why no log that the members may have will do.
	Objection string
}

// A Reach says that any log which reaches an entry has at least so many leaves.
type Reach struct {
	Entry  Position
	Leaves uint64
}

// A rehearsal is what came of applying the whole log, and throwing the outcome away.
type rehearsal struct {
	Reach
	// extends is whether that gave the checkpoint of so many leaves.
	extends bool
}

// SetWitnesses says what the gateways have shown so far.
func (n *Node) SetWitnesses(w Witnesses) {
	changed := w != n.witnesses
	if n.witnesses = w; changed && n.gate != nil && n.gate.stage == secondPoll {
		n.concludePoll()
	}
}

// reach is the most that this replica knows of how many leaves the log has.
func (n *Node) reach() Reach {
	if n.rehearsed.extends {
		return n.rehearsed.Reach
	}
	if n.cfg.SignedThrough == 0 { // a reset has kept the floor's head, and not its entry
		return Reach{}
	}
	return Reach{n.signed(), n.cfg.SignedLeaves}
}

// witnessesAllow reports whether the gate may go on to open with the best log. If not, it has seen to what comes next.
func (n *Node) witnessesAllow() bool {
	g, shown := n.gate, n.witnesses.Leaves
	if n.meetsEveryMajority(n.openAnswers()) {
		return true
	}
	vouches := func(answer *peerpb.Status) bool {
		return answer.GetLeaves() >= shown && !g.target.shortOf(position(answer.GetLeavesBy()))
	}
	switch {
	case n.witnesses.Objection != "":
		n.refuseForWitness(n.witnesses.Objection)
	case n.rehearsed == rehearsal{Reach: Reach{g.target, shown}} && shown > 0:
		n.refuseForWitness(fmt.Sprintf("a gateway has a checkpoint of %d events, which the best log does not lead to", shown))
	case !slices.ContainsFunc(g.answers, vouches):
		// No floor is that long, but the log may have the entries, and only applying them can tell.
		g.wantsRehearsal = true
		n.beginCopying()
	case n.awaitsWitnesses():
		g.waiting = fmt.Sprintf("waiting for %d of the gateways to say how long the log was", n.witnesses.Silent)
	default:
		return true
	}
	return false
}

func (n *Node) refuseForWitness(why string) {
	n.restartGate(why + `, so confirmed entries may be lost; see the runbook on "A gateway has seen more"`)
}

// awaitsWitnesses is false at an era's first opening. No gateway can have a checkpoint of it, or know of its newcomers.
func (n *Node) awaitsWitnesses() bool {
	g, wait := n.gate, witnessWait
	switch served := slices.ContainsFunc(g.answers, (*peerpb.Status).GetServed); {
	case !served && !n.cfg.MayHaveServed:
		return false
	case !served: // its gateways may not be witnesses yet, so the short wait must do
	case len(n.cfg.Barred) > 0 || slices.ContainsFunc(g.answers, (*peerpb.Status).GetBlank) || len(n.blankMembers()) > 0:
		wait = witnessWaitAfterLoss
	}
	return n.witnesses.Silent > 0 && n.awake < wait
}

// rehearse is for a gate that has copied the best log, and has nothing else under way.
func (n *Node) rehearse() {
	n.enter(rehearsing)
	n.gate.waiting = "checking the log against a gateway's checkpoint"
	n.out.Rehearse = &Rehearsal{From: n.applied, Last: n.log.last.Index}
}

// Rehearsed reports whether Output.Rehearse gave a log that extends the longest checkpoint, which then had so many leaves.
func (n *Node) Rehearsed(leaves uint64, extends bool, err error) {
	if err != nil {
		n.restartGate(fmt.Sprintf("%s failed: %v", n.gate.waiting, err))
		return
	}
	n.rehearsed = rehearsal{Reach{n.log.last, leaves}, extends}
	n.startGate()
}
