package records

// A file that says what has been paid for can be lost, or put back as it was before. So from edition 6 the ledger
// remembers a payment for good, if its nonce names it. It is the nonce, and no new field, since version 4.0 passes over that.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

const (
	onceMark = "once"
	// nameEnd is where the name ends in such a nonce. The rest is a note, which the ledger does not read.
	nameEnd = 12
)

// NamingNonce returns one under which its signer can pay only once. It takes the first 8 bytes of the name, and the first 4 of the note.
func NamingNonce(name, note []byte) Nonce {
	return Nonce(slices.Concat([]byte(onceMark), name[:nameEnd-len(onceMark)], note[:nonceSize-nameEnd]))
}

// NoteIn returns the note of a [NamingNonce], and nil for any other.
func NoteIn(nonce []byte) []byte {
	if len(nonce) != nonceSize || !bytes.HasPrefix(nonce, []byte(onceMark)) {
		return nil
	}
	return nonce[nameEnd:]
}

// PaymentName is the same for all the writes of which only the first is made. It is nil for a write that has no name.
// Any nonce names a roll, since consoles have always derived that from its draft.
func PaymentName(signer []byte, w *api.Write) []byte {
	nonce := w.GetNonce()
	isPayment := w.GetTransfer() != nil || w.GetRequest() != nil || w.GetMakeRoll() != nil || w.GetMove() != nil
	switch {
	case isPayment && NoteIn(nonce) != nil:
		nonce = nonce[:nameEnd]
	case w.GetMakeRoll() == nil:
		return nil
	}
	name := sha256.Sum256(slices.Concat([]byte("quorumglass/v4/payment\n"), signer, nonce))
	return name[:]
}
