// Package checkpointtest lets a test play a network's replicas, and sign what it likes.
package checkpointtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Enrol gives g some replicas, of which so many must sign, and returns their keys.
// Those are the same in every run.
func Enrol(g *genesis.Genesis, signers, replicas int) (keys []ed25519.PrivateKey) {
	g.Signers, g.Replicas = signers, nil
	for i := range replicas {
		key, keeper := ReplicaKey(i), KeeperKey(i)
		keys = append(keys, key)
		g.Replicas = append(g.Replicas, genesis.Replica{Key: public(key), Keeper: public(keeper), Address: fmt.Sprintf("replica-%d:1", i+1)})
	}
	return keys
}

// ReplicaKey returns the key that [Enrol] gives the replica in a place, from 0.
func ReplicaKey(place int) ed25519.PrivateKey { return keyOf(fmt.Sprint("replica ", place)) }

// KeeperKey returns that of its keeper.
func KeeperKey(place int) ed25519.PrivateKey { return keyOf(fmt.Sprint("keeper ", place)) }

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func public(key ed25519.PrivateKey) genesis.Hex { return genesis.Hex(key.Public().(ed25519.PublicKey)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Sign returns a checkpoint of g's network, signed with each of the replicas' keys given.
func Sign(g *genesis.Genesis, head checkpoint.Head, keys ...ed25519.PrivateKey) string {
	format := must(checkpoint.NewFormat(g.ID(), g.Roster()))
	signed := checkpoint.Checkpoint{Head: head, Signatures: make([][]byte, len(g.Replicas))}
	for _, key := range keys {
		replica, sign, err := format.Signer(key)
		signed.Signatures[must(replica, err)] = sign(head)
	}
	return format.Encode(signed)
}

// DropSigner returns a checkpoint without its last signature.
func DropSigner(signed string) string { return signed[:strings.LastIndex(signed, "— ")] }

// RepeatSigner replaces a checkpoint's last signature with a copy of the one before.
func RepeatSigner(signed string) string {
	short := DropSigner(signed)
	return short + short[len(DropSigner(short)):]
}

// ForgeSigner changes one character of a checkpoint's last signature.
func ForgeSigner(signed string) string {
	forged := []byte(signed)
	at := len(forged) - 20
	if forged[at] == 'A' {
		forged[at] = 'B'
	} else {
		forged[at] = 'A'
	}
	return string(forged)
}

// A Log is a Merkle log in memory. The zero Log is empty.
type Log struct {
	leaves [][]byte
	hashes []tlog.Hash
}

// Append adds leaves.
func (l *Log) Append(leaves ...[]byte) {
	for _, leaf := range leaves {
		l.hashes = append(l.hashes, must(tlog.StoredHashes(int64(len(l.leaves)), leaf, l))...)
		l.leaves = append(l.leaves, leaf)
	}
}

// ReadHashes implements [tlog.HashReader].
func (l *Log) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, l.hashes[index])
	}
	return hashes, nil
}

// Head returns the log's present head.
func (l *Log) Head() checkpoint.Head {
	size := int64(len(l.leaves))
	return checkpoint.Head{N: size, Hash: must(tlog.TreeHash(size, l))}
}

// Prove shows leaves under a checkpoint, which should be of the present head.
func (l *Log) Prove(signed string, indexes ...uint64) *api.LogProof {
	proof := &api.LogProof{Checkpoint: signed}
	for _, index := range indexes {
		path := must(tlog.ProveRecord(int64(len(l.leaves)), int64(index), l))
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: index, Data: l.leaves[index], Path: encode(path)})
	}
	return proof
}

// Since answers GetCheckpoint for an earlier size, under a checkpoint of the present head.
func (l *Log) Since(signed string, size int64) *api.GetCheckpointResponse {
	root, path := must(tlog.TreeHash(size, l)), must(tlog.ProveTree(int64(len(l.leaves)), size, l))
	return &api.GetCheckpointResponse{Checkpoint: signed, SinceRoot: root[:], Consistency: encode(path)}
}

func encode(path []tlog.Hash) (encoded [][]byte) {
	for _, hash := range path {
		encoded = append(encoded, hash[:])
	}
	return encoded
}
