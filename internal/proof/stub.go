package proof

import "errors"

// Profile selects the size of proofs.
type Profile uint8

// The profiles.
const (
	Standard Profile = 1 + iota
	Toy
)

var errUnbuilt = errors.New("proof: the engine has not landed yet")

// A Commitment is the part of a proof that needs no statement.
type Commitment struct{}

// Commit copies the witness and commits to it.
func Commit(profile Profile, witness []int8) (*Commitment, error) { return nil, errUnbuilt }

// Prove finishes the proof and wipes the commitment.
func (c *Commitment) Prove(statement Statement) ([]byte, error) { return nil, errUnbuilt }

// Discard wipes a commitment that will not be used.
func (c *Commitment) Discard() {}

// Verify checks a proof.
func Verify(profile Profile, statement Statement, proof []byte) error { return errUnbuilt }

// MaxSize bounds the length of a proof.
func MaxSize(profile Profile, witnessLen int) int { return 0 }
