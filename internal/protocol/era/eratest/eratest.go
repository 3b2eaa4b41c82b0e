// Package eratest makes charters and records for networks whose keys come from package checkpointtest.
package eratest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// People are numbered from 0, as the places of [checkpointtest.Enrol] are. There are so many.
const People = 32

func public(key ed25519.PrivateKey) genesis.Hex { return genesis.Hex(key.Public().(ed25519.PublicKey)) }

// Roster seats some people, with a beacon key that follows from a seed.
func Roster(seed byte, signers int, people ...int) genesis.Roster {
	g := &genesis.Genesis{Signers: signers}
	for _, person := range people {
		key, keeper := checkpointtest.ReplicaKey(person), checkpointtest.KeeperKey(person)
		g.Replicas = append(g.Replicas, genesis.Replica{Key: public(key), Keeper: public(keeper), Address: fmt.Sprintf("replica-%d:1", person+1)})
	}
	beacontest.Enrol(g, seed)
	return g.Roster()
}

// Signed returns a charter with the signatures of some people.
func Signed(charter *api.Charter, people ...int) *api.Era {
	var signatures []*api.Era_Signature
	for _, person := range people {
		signatures = append(signatures, era.Sign(charter, checkpointtest.KeeperKey(person)))
	}
	return era.Signed(charter, signatures...)
}

// Checkpoint returns that of a log, signed by all the replicas of g's era.
func Checkpoint(g *genesis.Genesis, log *checkpointtest.Log) string {
	var keys []ed25519.PrivateKey
	for person := range People {
		for _, replica := range g.Replicas {
			if key := checkpointtest.ReplicaKey(person); bytes.Equal(public(key), replica.Key) {
				keys = append(keys, key)
			}
		}
	}
	return checkpointtest.Sign(g, log.Head(), keys...)
}

// Begin appends a signed charter to a log that is in g's era, and returns the new era and its record.
func Begin(g *genesis.Genesis, log *checkpointtest.Log, signed *api.Era) (*genesis.Genesis, *api.LogProof) {
	next, err := g.Under(signed.Charter)
	if err != nil {
		panic(err)
	}
	leaf, follows := proto.CloneOf(signed), g.EraID()
	leaf.Follows = follows[:]
	data, err := proto.Marshal(&api.Event{Kind: &api.Event_Era{Era: leaf}})
	if err != nil {
		panic(err)
	}
	index := uint64(log.Head().N)
	log.Append(data)
	if signed.Charter.Cause == api.Charter_CAUSE_LOSS {
		g = next
	}
	return next, log.Prove(Checkpoint(g, log), index)
}
