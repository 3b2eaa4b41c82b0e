// Package checkpoint writes and checks the statement on which every proof rests:
// that Q of a network's replicas have each computed a log of this size and root.
//
// A checkpoint is a signed note as in c2sp.org/tlog-checkpoint, with one line
// more that names the roster, and signatures as in c2sp.org/tlog-cosignature:
//
//	quorumglass/<network id, in hex>
//	<size>
//	<root, in base64>
//	roster <roster hash, in hex>
//
//	— replica-1 <key id, time and signature, in base64>
//	— replica-3 <the same>
//
// After era 0 the fourth line is "era <era id, in hex>".
// The times are each signer's own clock, and mean nothing here.
package checkpoint

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

const (
	// SignatureSize is that of one replica's time and signature.
	SignatureSize = timeSize + ed25519.SignatureSize
	// maxLength leaves room for the signatures of outside witnesses, which are ignored.
	maxLength = 8 << 10

	eraPrefix = "era "

	keyIDSize = 4
	timeSize  = 8
	// cosignatureV1 is the byte by which a signed note's keys name that algorithm.
	cosignatureV1 = 4
)

// The ways in which a checkpoint is refused.
var (
	ErrMalformed   = errors.New("the checkpoint is malformed")
	ErrForeign     = errors.New("the checkpoint is of another network or roster")
	ErrForged      = errors.New("the checkpoint has a forged signature")
	ErrUnderSigned = errors.New("too few replicas have signed the checkpoint")
)

// A Head is the size and root hash of a log.
type Head = tlog.Tree

// A Checkpoint is a head and the signatures on it.
type Checkpoint struct {
	Head Head
	// Signatures has a place for each replica, which is nil if it has not signed.
	Signatures [][]byte
}

// Signers returns the numbers, from 1, of the replicas whose signatures c has.
func (c Checkpoint) Signers() (numbers []int) {
	for i, signature := range c.Signatures {
		if signature != nil {
			numbers = append(numbers, i+1)
		}
	}
	return numbers
}

// A Format reads and writes one network's checkpoints under one roster. It names
// replicas by their place in the roster, from 0. It is safe for concurrent use.
type Format struct {
	origin, rosterLine string
	roster             genesis.Roster
	verifiers          []note.Verifier
	known              note.Verifiers
}

// NewFormat returns the format of the network with this id.
func NewFormat(network [32]byte, roster genesis.Roster) (*Format, error) {
	f := &Format{
		origin:     fmt.Sprintf("quorumglass/%x", network),
		rosterLine: fmt.Sprintf("roster %x", roster.Hash()),
		roster:     roster,
	}
	if roster.Era != nil {
		f.rosterLine = fmt.Sprintf("%s%x", eraPrefix, roster.Era)
	}
	var known []note.Verifier
	for i, replica := range roster.Replicas {
		verifier, err := newVerifier(signerName(i), ed25519.PublicKey(replica.Key))
		if err != nil {
			return nil, fmt.Errorf("replica %d's key: %w", i+1, err)
		}
		f.verifiers, known = append(f.verifiers, verifier), append(known, cofactored{verifier, replica.Key})
	}
	f.known = note.VerifierList(known...)
	return f, nil
}

func signerName(replica int) string { return "replica-" + strconv.Itoa(replica+1) }

// text is what each replica signs.
func (f *Format) text(head Head) string {
	return fmt.Sprintf("%s\n%d\n%s\n%s\n", f.origin, head.N, head.Hash, f.rosterLine)
}

// Verify reports whether a replica has signed a head. It is for signatures that will
// be passed on, and so takes only those that hold without the cofactor too.
func (f *Format) Verify(replica int, head Head, signature []byte) bool {
	return f.verifiers[replica].Verify([]byte(f.text(head)), signature)
}

// Encode returns a checkpoint as it is given to clients.
func (f *Format) Encode(c Checkpoint) string {
	encoded := []byte(f.text(c.Head) + "\n")
	for i, signature := range c.Signatures {
		if signature == nil {
			continue
		}
		keyed := append(binary.BigEndian.AppendUint32(nil, f.verifiers[i].KeyHash()), signature...)
		encoded = fmt.Appendf(encoded, "— %s %s\n", signerName(i), base64.StdEncoding.EncodeToString(keyed))
	}
	return string(encoded)
}

// Open decodes a checkpoint, if Q different replicas have signed it.
func (f *Format) Open(encoded string) (Checkpoint, error) {
	head, err := f.parseHead(encoded)
	if err != nil {
		return Checkpoint{}, err
	}
	opened, err := note.Open([]byte(encoded), f.known)
	if forged, ok := errors.AsType[*note.InvalidSignatureError](err); ok {
		return Checkpoint{}, fmt.Errorf("%w, in the name of %s", ErrForged, forged.Name)
	}
	if unsigned, ok := errors.AsType[*note.UnverifiedNoteError](err); ok {
		opened, err = unsigned.Note, nil
	}
	if err != nil || opened.Text != f.text(head) {
		return Checkpoint{}, ErrMalformed
	}

	c := Checkpoint{Head: head, Signatures: make([][]byte, len(f.verifiers))}
	for _, signature := range opened.Sigs {
		// Package note has decoded and verified each, under one of our verifiers.
		replica := slices.IndexFunc(f.verifiers, func(v note.Verifier) bool { return v.Name() == signature.Name })
		keyed, _ := base64.StdEncoding.DecodeString(signature.Base64)
		c.Signatures[replica] = keyed[keyIDSize:]
	}
	if have, need := len(c.Signers()), max(f.roster.Signers, 1); have < need {
		return Checkpoint{}, fmt.Errorf("%w: %d, and it takes %d", ErrUnderSigned, have, need)
	}
	return c, nil
}

func (f *Format) parseHead(encoded string) (Head, error) {
	lines := strings.SplitN(encoded, "\n", 5)
	if len(encoded) > maxLength || len(lines) < 5 {
		return Head{}, ErrMalformed
	}
	if lines[0] != f.origin || lines[3] != f.rosterLine {
		return Head{}, ErrForeign
	}
	size, sizeErr := strconv.ParseUint(lines[1], 10, 62) // package tlog needs two bits to spare
	root, rootErr := tlog.ParseHash(lines[2])
	if sizeErr != nil || rootErr != nil {
		return Head{}, ErrMalformed
	}
	return Head{N: int64(size), Hash: root}, nil
}

// EraOf returns the id of the era that a checkpoint claims, unless that is era 0 or it is malformed. It checks nothing.
func EraOf(encoded string) (id [32]byte, later bool) {
	lines := strings.SplitN(encoded, "\n", 5)
	if len(encoded) > maxLength || len(lines) < 5 {
		return id, false
	}
	digits, named := strings.CutPrefix(lines[3], eraPrefix)
	decoded, err := hex.DecodeString(digits)
	if !named || err != nil || len(decoded) != len(id) {
		return id, false
	}
	return [32]byte(decoded), true
}
