// Package beacon makes and verifies the public randomness behind a draw.
//
// Either way it is a BLS signature, of which a key has only one for each
// message, so that whoever delivers it has no choice to make. By default the
// ledger signs the request. A genesis may name a drand chain instead; then not
// even the ledger can know a committee in advance.
package beacon

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/sign/bls"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The drand schemes that a genesis may name. Both are unchained, so that a round
// can be verified alone, and both hash to the curve as RFC 9380 says.
const (
	// SchemeQuicknet has its signatures in G1.
	SchemeQuicknet = "bls-unchained-g1-rfc9380"
	// SchemeUnchained has its signatures in G2.
	SchemeUnchained = "pedersen-bls-unchained"
)

const (
	keyLabel     = "quorumglass/v1/beacon-key"
	requestLabel = "quorumglass/v1/beacon\n"
)

var (
	// ErrInvalidSource reports a genesis whose beacon key or drand chain cannot be used.
	ErrInvalidSource = errors.New("beacon: unusable source")
	// ErrBadBeacon reports a beacon other than the one that a request must have.
	ErrBadBeacon = errors.New("beacon: not the request's beacon")
)

// A Key signs the ledger's own beacons. It is safe for concurrent use.
type Key struct {
	private *bls.PrivateKey[bls.KeyG2SigG1]
	public  []byte
}

// NewKey derives a key from a secret seed of at least 32 bytes.
func NewKey(seed []byte) (*Key, error) {
	salt := sha256.Sum256([]byte(keyLabel))
	private, err := bls.KeyGen[bls.KeyG2SigG1](seed, salt[:], nil)
	if err != nil {
		return nil, fmt.Errorf("beacon: cannot derive a key: %w", err)
	}
	public, err := private.PublicKey().MarshalBinary()
	if err != nil {
		return nil, fmt.Errorf("beacon: cannot encode the key: %w", err)
	}
	return &Key{private: private, public: public}, nil
}

// Public returns the key as a genesis names it.
func (k *Key) Public() []byte { return k.public }

// Sign returns the beacon of a request, which must be committed: shown for one
// that is not, it would let the requester choose whether to go ahead.
func (k *Key) Sign(requested *api.Requested) *api.Beacon {
	return &api.Beacon{Signature: bls.Sign(k.private, requestMessage(requested))}
}

func requestMessage(requested *api.Requested) []byte {
	return append([]byte(requestLabel), requested.GetDigest()...)
}

// A Source verifies one network's beacons. It is safe for concurrent use.
type Source struct {
	network records.Network
	drand   *genesis.Drand // nil if the ledger signs
	verify  verifier
}

// NewSource returns the source that a genesis names.
func NewSource(g *genesis.Genesis) (*Source, error) {
	network, err := records.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	s := &Source{network: network, drand: g.Drand}
	if g.Drand == nil {
		s.verify, err = newVerifier[bls.KeyG2SigG1](g.BeaconKey, bls12381.G1SizeCompressed)
	} else {
		s.verify, err = drandVerifier(g.Drand, g.DrawWindowMs)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSource, err)
	}
	return s, nil
}

func drandVerifier(chain *genesis.Drand, drawWindowMs int64) (verifier, error) {
	// A request's round appears up to two periods after it.
	if chain.Period <= 0 || chain.Period > drawWindowMs/3000 {
		return nil, fmt.Errorf("the draw window of %d ms must hold three of drand's periods of %d s", drawWindowMs, chain.Period)
	}
	switch chain.Scheme {
	case SchemeQuicknet:
		return newVerifier[bls.KeyG2SigG1](chain.PublicKey, bls12381.G1SizeCompressed)
	case SchemeUnchained:
		return newVerifier[bls.KeyG1SigG2](chain.PublicKey, bls12381.G2SizeCompressed)
	}
	return nil, fmt.Errorf("drand's scheme is %q, and must be %s or %s", chain.Scheme, SchemeQuicknet, SchemeUnchained)
}

type verifier func(message, signature []byte) bool

// newVerifier insists on the compressed size: the draw hashes a signature's
// bytes, and the library would take other encodings of the same point.
func newVerifier[K bls.KeyGroup](key []byte, signatureSize int) (verifier, error) {
	public := new(bls.PublicKey[K])
	if err := public.UnmarshalBinary(key); err != nil || !public.Validate() {
		return nil, errors.New("the public key is not a BLS12-381 key of that scheme")
	}
	return func(message, signature []byte) bool {
		return len(signature) == signatureSize && bls.Verify(public, message, signature)
	}, nil
}

// Round returns the drand round that a request is drawn with, and when it is
// due: the first at least a full period after the request, so that it was
// unknown then even if ledger time lags a little. Without drand the round is zero.
func (s *Source) Round(requested *api.Requested) (round uint64, due time.Time) {
	if s.drand == nil {
		return 0, time.UnixMilli(requested.GetTimeMs())
	}
	// Round 1 is due at the chain's genesis.
	first, period := s.drand.GenesisTime*1000, s.drand.Period*1000
	wait := max(requested.GetTimeMs()+period-first, 0)
	periods := (wait + period - 1) / period
	return uint64(periods) + 1, time.UnixMilli(first + periods*period)
}

// Verify refuses with [ErrBadBeacon] any beacon but the request's one.
func (s *Source) Verify(requested *api.Requested, beacon *api.Beacon) error {
	round, _ := s.Round(requested)
	if beacon.GetRound() != round {
		return fmt.Errorf("%w: its round is %d, and must be %d", ErrBadBeacon, beacon.GetRound(), round)
	}
	message := requestMessage(requested)
	if s.drand != nil {
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, round))
		message = hash[:]
	}
	if !s.verify(message, beacon.GetSignature()) {
		return fmt.Errorf("%w: its signature does not verify", ErrBadBeacon)
	}
	return nil
}
