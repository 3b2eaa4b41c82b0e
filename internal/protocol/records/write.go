package records

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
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

// Sign completes w, of which only the action need be set, and signs it. To
// retry a write, send the same result again: signing again makes another write.
func SignWrite(key ed25519.PrivateKey, network [32]byte, expires time.Time, w *api.Write) (*api.SignedWrite, error) {
	w.Network = network[:]
	w.ExpiresMs = expires.UnixMilli()
	w.Nonce = make([]byte, nonceSize)
	rand.Read(w.Nonce)
	message, err := proto.MarshalOptions{}.MarshalAppend([]byte(label), w)
	if err != nil {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "cannot encode the write: %v", err)
	}
	return &api.SignedWrite{
		Signer:    key.Public().(ed25519.PublicKey),
		Write:     message[len(label):],
		Signature: ed25519.Sign(key, message),
	}, nil
}

// Open checks a write's signature and network. Whether it has expired is for
// the rules to say, since only they know ledger time.
func OpenWrite(signed *api.SignedWrite, network [32]byte) (*api.Write, error) {
	if size := len(signed.GetWrite()); size > MaxSize {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "the write has %d bytes; the limit is %d", size, MaxSize)
	}
	if len(signed.GetSigner()) != ed25519.PublicKeySize {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the signer is not an Ed25519 public key")
	}
	if !ed25519.Verify(signed.Signer, append([]byte(label), signed.Write...), signed.Signature) {
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "the write was not signed by %x", signed.Signer)
	}
	w := new(api.Write)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(signed.Write, w); err != nil {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "cannot decode the write: %v", err)
	}
	if whole := new(api.Write); proto.Unmarshal(signed.Write, whole) != nil || !proto.Equal(whole, w) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the write has a field that this ledger does not know, and so cannot honour")
	}
	if !bytes.Equal(w.Network, network[:]) {
		return nil, api.Refuse(api.Reason_REASON_WRONG_NETWORK, "this is network %x; check your genesis file", network)
	}
	if len(w.Nonce) != nonceSize || w.Action == nil {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a write needs an action and a nonce of %d bytes", nonceSize)
	}
	return w, nil
}

// ID names an opened write. It leaves out the signature, so that no second
// valid signature could make a replay look new.
func WriteID(signed *api.SignedWrite) [32]byte {
	h := sha256.New()
	h.Write(signed.GetSigner())
	h.Write(signed.GetWrite())
	return [32]byte(h.Sum(nil))
}
