package records

// A contest's size never falls, or the audits of version 4.0 would fault it. They would also take a new field
// of SetElectorate for a forgery. So its nonce, which is signed with it, says how many have not been moved out.

import (
	"bytes"
	"encoding/binary"
)

const leftMark = "leftwith"

// NewNonceOfVotersLeft returns one for the SetElectorate of a contest that has fewer voters left than its size.
func NewNonceOfVotersLeft(voters uint32) Nonce {
	nonce := NewNonce()
	copy(nonce[:], binary.BigEndian.AppendUint32([]byte(leftMark), voters))
	return nonce
}

// VotersLeftIn returns the number in such a nonce, and 0 for any other.
func VotersLeftIn(nonce []byte) uint32 {
	if rest, isMarked := bytes.CutPrefix(nonce, []byte(leftMark)); isMarked && len(nonce) == nonceSize {
		return binary.BigEndian.Uint32(rest)
	}
	return 0
}

// FewestLeft returns the least that a contest can be said to have left. Each link that was ended for it may be that of one who was moved out.
func FewestLeft(size, endedLinks uint32) uint32 {
	return max(size-min(endedLinks, size), 1)
}
