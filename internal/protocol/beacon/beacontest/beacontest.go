// Package beacontest lets a test hold every share of a network's beacon key.
package beacontest

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Shares has one share for each replica.
type Shares []*beacon.Share

// Enrol gives g, which must have its replicas and signers, a beacon key that
// follows from seed.
func Enrol(g *genesis.Genesis, seed byte) (shares Shares) {
	f := beacon.NewPolynomial(bytes.Repeat([]byte{seed}, 32), g.Attesters())
	g.BeaconKey = f.Commit()[0]
	for i := range g.Replicas {
		share, err := beacon.ParseShare(f.Value(i))
		if err != nil {
			panic(err)
		}
		shares, g.Replicas[i].BeaconKey = append(shares, share), share.Public()
	}
	return shares
}

// Parts returns every replica's part of a request's beacon.
func (shares Shares) Parts(requested *api.Requested) (parts [][]byte) {
	for _, share := range shares {
		parts = append(parts, share.Part(requested))
	}
	return parts
}

// Beacon returns a request's beacon in the network that Enrol was given.
func (shares Shares) Beacon(g *genesis.Genesis, requested *api.Requested) *api.Beacon {
	source, err := beacon.NewSource(g)
	if err != nil {
		panic(err)
	}
	combined, _ := source.Combine(requested, shares.Parts(requested))
	return combined
}
