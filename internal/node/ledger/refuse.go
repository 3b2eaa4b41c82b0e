package ledger

import (
	"strconv"
	"sync"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

// refusalLogs keeps a replica that sends nothing but faults from filling the log.
type refusalLogs struct{ bySource sync.Map }

// A faultKind is what a replica sent that no honest one would.
type faultKind int

const (
	faultySignatures faultKind = iota
	faultyPart
	faultyAttestation
	faultyWrite
	faultySilence
	faultySpell
	faultyEdition
)

// faultNames label the counts.
var faultNames = [...]string{
	faultySignatures:  "signatures",
	faultyPart:        "beacon part",
	faultyAttestation: "attestation",
	faultyWrite:       "write to attest",
	faultySilence:     "silence",
	faultySpell:       "spell",
	faultyEdition:     "edition",
}

// expectRefusals starts every count at zero, so that an alert sees the first rise.
func (n *node) expectRefusals() {
	for replica := range n.genesis.Replicas {
		for _, what := range faultNames {
			n.metrics.peerRefusals.WithLabelValues(strconv.Itoa(replica+1), what)
		}
	}
}

// refuseFrom counts and logs a replica's fault.
func (n *node) refuseFrom(replica int, kind faultKind, why error) {
	sender, what := strconv.Itoa(replica+1), faultNames[kind]
	n.metrics.peerRefusals.WithLabelValues(sender, what).Inc()
	sometimes, _ := n.refusalLogs.bySource.LoadOrStore(sender+what, &rate.Sometimes{Interval: core.ComplainEvery})
	sometimes.(*rate.Sometimes).Do(func() {
		n.log.Error("refused a replica's "+what, "replica", replica+1, "reason", why)
	})
}

// refusedCommand reports a command that its sender had no right to propose. The
// leader names the sender, so the liar is one of the two.
func (n *node) refusedCommand(entry replica.Entry, refusal error) {
	n.metrics.refusedCommands.Inc()
	if n.commandLogs.Allow() {
		n.log.Error("refused a command that no honest replica sends",
			"index", entry.Index, "sender", entry.Sender+1, "leader", n.replica.Status().Leader+1, "reason", refusal)
	}
}

// newCommandLogs lets every refused command be logged, unless they come in a flood.
func newCommandLogs() *rate.Limiter { return rate.NewLimiter(1, 100) }
