package genesis

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A Roster is all that a verifier must know about a network's replicas: whose
// signatures count, and how many of them it takes. Every checkpoint names its
// roster: by its hash in era 0, and later by its era.
type Roster struct {
	// Signers is Q, the number of replicas that must sign a checkpoint.
	Signers  int
	Replicas []Replica
	// BeaconKey verifies the beacon.
	BeaconKey Hex
	// Era is the id of the charter that seated it, or nil for the roster of the genesis.
	Era Hex
}

// Roster returns that of g's era.
func (g *Genesis) Roster() Roster {
	roster := Roster{Signers: g.Signers, Replicas: g.Replicas, BeaconKey: g.BeaconKey}
	if g.era != nil {
		roster.Era = g.era.id[:]
	}
	return roster
}

// EraID is [Genesis.EraID] for one who knows the network's id already.
func (r Roster) EraID(network [32]byte) [32]byte {
	if r.Era == nil {
		return network
	}
	return [32]byte(r.Era)
}

// Hash covers Q and every key. It leaves out the addresses, which may change.
func (r Roster) Hash() [32]byte {
	text := fmt.Appendf(nil, "quorumglass roster v2\nsigners %d\nbeacon %x\n", r.Signers, r.BeaconKey)
	for _, replica := range r.Replicas {
		text = fmt.Appendf(text, "replica %x %x %x\n", replica.Key, replica.Keeper, replica.BeaconKey)
	}
	return sha256.Sum256(text)
}

// Seat returns the place, from 0, of the replica that has a key, or -1.
func (r Roster) Seat(key []byte) int {
	return slices.IndexFunc(r.Replicas, func(replica Replica) bool { return bytes.Equal(replica.Key, key) })
}
