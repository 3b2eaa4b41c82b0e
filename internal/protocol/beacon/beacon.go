// Package beacon makes and verifies the public randomness behind a draw.
//
// A request's beacon is a BLS signature on its digest. A key has only one
// signature for each message, so whoever delivers it has no choice to make. No
// replica holds the key: each has a share, with which it makes a part, and any k
// parts give the signature. So fewer than k replicas cannot try out requests in
// private to find a committee that they like.
//
// Keys are in G2 of BLS12-381 and signatures in G1, under the basic scheme of
// draft-irtf-cfrg-bls-signature.
package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/sign/bls"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Size is that of a beacon, and of a part of one.
const Size = bls12381.G1SizeCompressed

const (
	requestLabel = "quorumglass/v2/beacon\n"
	// maxRemembered is as many jobs as can await their draws at once.
	maxRemembered = 10_000
)

var (
	// ErrInvalidSource reports a genesis whose beacon keys cannot be used.
	ErrInvalidSource = errors.New("beacon: unusable key")
	// ErrBadBeacon reports a beacon other than the one that a request must have.
	ErrBadBeacon = errors.New("beacon: not the request's beacon")
)

type publicKey = bls.PublicKey[bls.KeyG2SigG1]

func parsePublic(data []byte) (*publicKey, error) {
	key := new(publicKey)
	if len(data) != bls12381.G2SizeCompressed || key.UnmarshalBinary(data) != nil || !key.Validate() {
		return nil, ErrInvalidSource
	}
	return key, nil
}

func requestMessage(requested *api.Requested) []byte {
	return append([]byte(requestLabel), requested.GetDigest()...)
}

// verify insists on the compressed size: the draw hashes a signature's bytes, and
// the library would take other encodings of the same point.
func verify(key *publicKey, requested *api.Requested, signature []byte) bool {
	return len(signature) == Size && bls.Verify(key, requestMessage(requested), signature)
}

// A Source verifies one network's beacons. It is safe for concurrent use.
type Source struct {
	network   records.Network
	threshold int
	key       *publicKey
	shareKeys []*publicKey

	// verified has the latest beacons, by their requests' digests. A replica meets
	// each twice, and the second time every entry behind it is waiting.
	mu       sync.Mutex
	verified map[string][]byte
}

// NewSource returns the source that a genesis names.
func NewSource(g *genesis.Genesis) (*Source, error) {
	network, err := records.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	roster := g.Roster()
	s := &Source{network: network, threshold: g.Attesters(), verified: map[string][]byte{}}
	s.key, err = parsePublic(roster.BeaconKey)
	if err != nil {
		return nil, err
	}
	for i, replica := range roster.Replicas {
		key, err := parsePublic(replica.BeaconKey)
		if err != nil {
			return nil, fmt.Errorf("%w, for replica %d", err, i+1)
		}
		s.shareKeys = append(s.shareKeys, key)
	}
	return s, nil
}

// Verify refuses with [ErrBadBeacon] any beacon but the request's one. It takes
// about 2 ms, unless this Source has lately verified or combined the same.
func (s *Source) Verify(requested *api.Requested, beacon *api.Beacon) error {
	digest, signature := string(requested.GetDigest()), beacon.GetSignature()
	if known := s.recall(digest); known != nil && bytes.Equal(known, signature) {
		return nil
	}
	if !verify(s.key, requested, signature) {
		return ErrBadBeacon
	}
	s.remember(digest, signature)
	return nil
}

func (s *Source) recall(digest string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.verified[digest]
}

func (s *Source) remember(digest string, signature []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.verified) == maxRemembered {
		clear(s.verified)
	}
	s.verified[digest] = bytes.Clone(signature)
}
