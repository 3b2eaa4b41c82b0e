package records

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// MaxLifetime is how far ahead a write may expire, and so how long the
	// ledger must remember it in order to apply it only once.
	MaxLifetime = 10 * time.Minute

	// MaxHeartbeatLifetime keeps a replayed heartbeat from holding a dead
	// operator in the draw.
	MaxHeartbeatLifetime = 20 * time.Second

	// MaxSize bounds an encoded write, its attachment aside.
	MaxSize = 64 << 10

	nonceSize = 16
	label     = "quorumglass write v1\n"
)

// SignWrite completes w, of which only the action need be set, and signs it. To
// retry a write, send the same result again: signing again makes another write.
func SignWrite(key ed25519.PrivateKey, network [32]byte, expires time.Time, w *api.Write) (*api.SignedWrite, error) {
	return SignWriteWith(key, network, expires, NewNonce(), w)
}

// A Nonce tells a write from others that ask for the same.
type Nonce [nonceSize]byte

// NewNonce returns a random one.
func NewNonce() (nonce Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// replacingMark begins the nonce of a revocation that replaces. It says what [api.Revoke.Replaces]
// does, in a way that version 2.0 passes over: its audit takes a field that it does not know for a forgery.
const replacingMark = "replaces"

// NewReplacingNonce returns one for a revocation whose voters are to get spare numbers.
func NewReplacingNonce() Nonce {
	nonce := NewNonce()
	copy(nonce[:], replacingMark)
	return nonce
}

// Replaces reports whether a revocation says, in either way, that its voters are to get spare numbers.
func Replaces(w *api.Write) bool {
	return w.GetRevoke().GetReplaces() || bytes.HasPrefix(w.GetNonce(), []byte(replacingMark))
}

// SignWriteWith is [SignWrite] with a nonce of the caller's.
func SignWriteWith(key ed25519.PrivateKey, network [32]byte, expires time.Time, nonce Nonce, w *api.Write) (*api.SignedWrite, error) {
	w.Network = network[:]
	w.ExpiresMs = expires.UnixMilli()
	w.Nonce = nonce[:]
	message, err := encodeWrite([]byte(label), w)
	if err != nil {
		return nil, err
	}
	return &api.SignedWrite{
		Signer:    key.Public().(ed25519.PublicKey),
		Write:     message[len(label):],
		Signature: ed25519.Sign(key, message),
	}, nil
}

func encodeWrite(prefix []byte, w *api.Write) ([]byte, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(prefix, w)
	if err != nil {
		return nil, malformed("cannot encode the write: %v", err)
	}
	return encoded, nil
}

// OpenWrite checks a write's signature, and decodes it. Whether it has expired is
// for the rules to say, since only they know ledger time.
func OpenWrite(signed *api.SignedWrite, network [32]byte) (*api.Write, error) {
	if err := checkEnvelope(signed); err != nil {
		return nil, err
	}
	if !WriteClaim(signed).Holds() {
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the write was not signed by %x", signed.Signer)
	}
	w, err := DecodeWrite(signed, network)
	if err != nil {
		return nil, err
	}
	registrar, err := CountersignatureClaims(signed.Signer, w)
	switch {
	case err != nil:
		return nil, err
	case registrar != nil && !registrar[0].Holds():
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the roll's registrar did not sign this")
	}
	return w, nil
}

// WriteClaim returns a write's signature, ready to be verified.
func WriteClaim(signed *api.SignedWrite) signature.Claim {
	return signature.Claim{Key: signed.GetSigner(), Message: append([]byte(label), signed.GetWrite()...), Signature: signed.GetSignature()}
}

func checkEnvelope(signed *api.SignedWrite) error {
	if size := len(signed.GetWrite()); size > MaxSize {
		return api.Refuse(api.Reason_REASON_TOO_LARGE, "the write has %d bytes; the limit is %d", size, MaxSize)
	}
	if len(signed.GetSigner()) != ed25519.PublicKeySize {
		return malformed("the signer is not an Ed25519 public key")
	}
	return nil
}

// DecodeWrite is [OpenWrite] for a caller who verifies [WriteClaim] itself.
//
// It takes only the one encoding of a write, so that an auditor can make the
// signed bytes again from a leaf, and the leaf need not hold them twice.
func DecodeWrite(signed *api.SignedWrite, network [32]byte) (*api.Write, error) {
	if err := checkEnvelope(signed); err != nil {
		return nil, err
	}
	w := new(api.Write)
	if wire.UnmarshalKnown(signed.Write, w) != nil {
		return nil, malformed("cannot decode the write")
	}
	again, err := encodeWrite(nil, w)
	switch {
	case err != nil || !bytes.Equal(again, signed.Write):
		return nil, malformed("the write is not in its one encoding, or has a field that this ledger does not know and so cannot honour")
	case !bytes.Equal(w.Network, network[:]):
		return nil, api.Refuse(api.Reason_REASON_WRONG_NETWORK, "this is network %x; check your genesis file", network)
	case len(w.Nonce) != nonceSize || w.Action == nil:
		return nil, malformed("a write needs an action and a nonce of %d bytes", nonceSize)
	case slices.ContainsFunc(keysNamed(w), signature.SmallOrder):
		return nil, malformed("the write names a key of small order, for which nobody can sign")
	}
	return w, nil
}

// keysNamed returns the keys that a write gives money or a part to.
func keysNamed(w *api.Write) [][]byte {
	keys := [][]byte{w.GetTransfer().GetTo(), w.GetRequest().GetRegistrar(), w.GetMakeRoll().GetRegistrar()}
	for _, gateway := range w.GetRequest().GetGateways() {
		keys = append(keys, gateway.GetKey())
	}
	return keys
}

// EpochKeyOf returns the key that a write brings, or nil.
func EpochKeyOf(w *api.Write) *api.EpochKey {
	if register := w.GetRegister(); register != nil {
		return register.Key
	}
	return w.GetRotate().GetKey()
}

// AttachmentHash returns the hash by which a write names its attachment. It is nil
// only for a kind of write that takes none.
func AttachmentHash(w *api.Write) []byte {
	var hash []byte
	switch {
	case w.GetDeal() != nil:
		hash = w.GetDeal().Hash
	case w.GetSetAnchor() != nil:
		hash = w.GetSetAnchor().Hash
	case w.GetGiveShare() != nil:
		hash = w.GetGiveShare().ProofHash
	case w.GetUnlock() != nil:
		hash = w.GetUnlock().ReleaseHash
	case EpochKeyOf(w) != nil:
		hash = EpochKeyOf(w).Hash
	case len(w.GetRequest().GetDetailsHash()) > 0:
		hash = w.GetRequest().DetailsHash
	default:
		return nil
	}
	return append([]byte{}, hash...)
}

// ContributionJob returns the job that a dealing, an anchor or a share is for.
func ContributionJob(w *api.Write) (id uint64, ok bool) {
	switch action := w.GetAction().(type) {
	case *api.Write_Deal:
		return action.Deal.GetJob(), true
	case *api.Write_SetAnchor:
		return action.SetAnchor.GetJob(), true
	case *api.Write_GiveShare:
		return action.GiveShare.GetJob(), true
	}
	return 0, false
}

// WriteID names an opened write. It leaves out the signature, so that no second
// valid signature could make a replay look new.
func WriteID(signed *api.SignedWrite) [32]byte {
	h := sha256.New()
	h.Write(signed.GetSigner())
	h.Write(signed.GetWrite())
	return [32]byte(h.Sum(nil))
}
