package genesis

import (
	"crypto/sha256"
	"fmt"
)

// A Roster is all that a verifier must know about a network's replicas: whose
// signatures count, and how many of them it takes. Every checkpoint names its
// roster's hash, so that a later edition of the rules can change the replicas.
type Roster struct {
	// Signers is Q, the number of replicas that must sign a checkpoint.
	Signers  int
	Replicas []Replica
	// BeaconKey verifies the beacon.
	BeaconKey Hex
}

// Roster returns the roster with which the network began.
func (g *Genesis) Roster() Roster {
	return Roster{Signers: g.Signers, Replicas: g.Replicas, BeaconKey: g.BeaconKey}
}

// Hash covers Q and every key. It leaves out the addresses, which may change.
func (r Roster) Hash() [32]byte {
	text := fmt.Appendf(nil, "quorumglass roster v2\nsigners %d\nbeacon %x\n", r.Signers, r.BeaconKey)
	for _, replica := range r.Replicas {
		text = fmt.Appendf(text, "replica %x %x %x\n", replica.Key, replica.Keeper, replica.BeaconKey)
	}
	return sha256.Sum256(text)
}
