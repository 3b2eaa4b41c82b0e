package genesis

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/signature"
)

// BoxEdition is the first edition of the rules in which keepers' boxes take the ballots.
const BoxEdition = 3

// ServiceEdition is the first edition of the rules in which beats carry evidence of service.
const ServiceEdition = 4

// FifthEdition is that of version 4, in which dealings and shares go to boxes too.
const FifthEdition = 5

// SixthEdition is that of version 4.1. journal/edition-6.md lists what it changes.
const SixthEdition = 6

// ShardCapacity is the ballots a second that one shard has been shown to serve, with a keeper down. Edition 4's rules depend on it.
const ShardCapacity = 5000

// MaxShards keeps the settings within one write.
const MaxShards = 32

// A Shard is one ballot box of each keeper. Shards are numbered from 0, and never
// leave the list, so that a number always names the same keys.
type Shard struct {
	// Boxes are in the order of the replicas. With none, they are inside the replicas, under their keys.
	Boxes []Box `json:"boxes,omitempty"`
	// A Closed shard gets no new poll. Its boxes can be switched off after its last poll's retention.
	Closed bool `json:"closed,omitempty"`
}

// Inner reports whether the shard's boxes are inside the replicas.
func (s Shard) Inner() bool { return len(s.Boxes) == 0 }

// A Box is a ballot box that runs apart from its keeper's replica.
type Box struct {
	Key     Hex    `json:"key"`
	Address string `json:"address"`
	// Signature is the keeper's, of the key and the shard's number.
	Signature Hex `json:"signature"`
}

// NewBox is a keeper's word that a key is that of its box in a shard.
func NewBox(keeper ed25519.PrivateKey, shard int, key ed25519.PublicKey, address string) Box {
	return Box{Key: Hex(key), Address: address, Signature: ed25519.Sign(keeper, boxMessage(shard, key))}
}

// boxMessage cannot name the network, since a genesis may list boxes.
func boxMessage(shard int, key []byte) []byte {
	return fmt.Appendf(nil, "quorumglass/v3/box\n%d\n%x\n", shard, key)
}

// AllShards returns the shards, with the one that there is by default.
func (s Settings) AllShards() []Shard {
	if len(s.Shards) == 0 {
		return []Shard{{}}
	}
	return s.Shards
}

// NeedsBoxEdition reports whether earlier editions lack one of the settings, or need a gateway's address that these lack.
func (s Settings) NeedsBoxEdition() bool {
	return len(s.Shards) > 0 || s.AllowWidePolls || s.DropHistory || slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return g.Address == "" })
}

// BoxKeys returns the key of each keeper's box in a shard.
func (r Roster) BoxKeys(shard Shard) [][]byte {
	keys := make([][]byte, len(r.Replicas))
	for i, replica := range r.Replicas {
		keys[i] = replica.Key
		if !shard.Inner() {
			keys[i] = shard.Boxes[i].Key
		}
	}
	return keys
}

// CheckShards reports the first thing that is wrong with a list of shards.
func (r Roster) CheckShards(shards []Shard) error {
	switch {
	case len(shards) > MaxShards:
		return fmt.Errorf("there are %d shards, and the limit is %d", len(shards), MaxShards)
	case len(shards) > 0 && !slices.ContainsFunc(shards, func(s Shard) bool { return !s.Closed }):
		return errors.New("every shard is closed, so no poll could be requested")
	}
	keys := keySet{}
	for number, shard := range shards {
		if !shard.Inner() && len(shard.Boxes) != len(r.Replicas) {
			return fmt.Errorf("shard %d has %d boxes, and needs one for each of the %d keepers", number, len(shard.Boxes), len(r.Replicas))
		}
		for i, key := range r.BoxKeys(shard) {
			if !keys.add(key) || signature.SmallOrder(key) {
				return fmt.Errorf("box %d of shard %d needs a key of its own", i+1, number)
			}
		}
		for i, box := range shard.Boxes {
			claim := signature.Claim{Key: r.Replicas[i].Keeper, Message: boxMessage(number, box.Key), Signature: box.Signature}
			switch {
			case !isHostPort(box.Address):
				return fmt.Errorf("box %d of shard %d needs an address such as box.example.org:7403", i+1, number)
			case !claim.Holds():
				return fmt.Errorf("keeper %d has not signed the key of its box in shard %d", i+1, number)
			}
		}
	}
	return nil
}

// CheckFollows refuses settings that would take a shard, or a box's key, from those before them.
func (s Settings) CheckFollows(before Settings) error {
	now := s.AllShards()
	for number, shard := range before.AllShards() {
		sameKey := func(a, b Box) bool { return bytes.Equal(a.Key, b.Key) }
		if number >= len(now) || !slices.EqualFunc(shard.Boxes, now[number].Boxes, sameKey) {
			return fmt.Errorf("shard %d must stay in the list with the same keys; it can be closed, and its boxes can move", number)
		}
	}
	return nil
}

// AllowsWide reports whether, under some settings, a poll of version 3 may decrypt more than is safe to decrypt twice.
func (g *Genesis) AllowsWide(settings Settings) bool {
	return settings.AllowWidePolls || 2*g.Signers-len(g.Replicas) > 1
}
