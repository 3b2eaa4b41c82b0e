// Package handover is the keepers' side of a change of keepers: the plan, the charter that
// they sign, and the calls that have it logged. docs/handover.md tells the whole.
package handover

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Names in the folder that keepers share.
const (
	PlanName    = "plan.json"
	CharterName = "charter.json"
)

// A Paper is a file that keepers pass round: a charter, and the records that lead from the
// genesis to the era before it. A plan is one whose charter lacks the new keys. Neither is secret.
type Paper struct{ *rulespb.Charter }

// NewPaper returns one that nobody has signed.
func NewPaper(charter *api.Charter, records []*api.LogProof) Paper {
	return Paper{&rulespb.Charter{Era: era.Signed(charter), Records: records}}
}

// Parse checks only the form.
func Parse(text []byte) (Paper, error) {
	p := Paper{new(rulespb.Charter)}
	if err := protojson.Unmarshal(text, p.Charter); err != nil {
		return p, err
	}
	if p.GetEra().GetCharter().GetCause() != api.Charter_CAUSE_HANDOVER {
		return p, errors.New("it is not of a handover")
	}
	return p, nil
}

// Read joins the signatures in some copies of one paper.
func Read(paths ...string) (joined Paper, _ error) {
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return joined, err
		}
		switch p, err := Parse(text); {
		case err != nil:
			return joined, fmt.Errorf("%s: %w", path, err)
		case i == 0:
			joined = p
		case !proto.Equal(p.Era.Charter, joined.Era.Charter):
			return joined, fmt.Errorf("%s and %s are different charters", paths[0], path)
		default:
			joined.Era = era.Signed(p.Era.Charter, slices.Concat(joined.Era.Signatures, p.Era.Signatures)...)
		}
	}
	return joined, nil
}

// Write replaces any file that is there.
func (p Paper) Write(path string) error {
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(p.Charter)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

// ID is that of the era which the charter begins.
func (p Paper) ID() [32]byte { return genesis.CharterID(p.Era.Charter) }

// Present returns the network in the era that the paper would end.
func (p Paper) Present(g *genesis.Genesis) (*genesis.Genesis, error) {
	if id := g.ID(); string(p.Era.Charter.Network) != string(id[:]) {
		return nil, errors.New("the handover is for another network than that of the genesis file")
	}
	chain, err := eras.Follow(g, p.Records)
	if err != nil {
		return nil, err
	}
	return chain.Present().Network, nil
}

// A Change is a paper whose charter is whole and sound.
type Change struct {
	Paper
	From, To *genesis.Genesis
}

// Open checks all but the signatures.
func (p Paper) Open(g *genesis.Genesis) (c Change, err error) {
	c.Paper = p
	if c.From, err = p.Present(g); err != nil {
		return c, err
	}
	if c.To, err = g.Under(p.Era.Charter); err != nil {
		return c, err
	}
	// The rules would allow it. But only newcomers copy old ballots, so a roster that shrank would wear their copies away.
	if len(c.To.Replicas) < len(c.From.Replicas) {
		return c, errors.New("each keeper who goes needs a successor")
	}
	_, err = beacon.NewSource(c.To)
	return c, err
}

// Staying returns the seats, from 0, whose replicas are in both eras.
func (c Change) Staying() (seats []int) {
	for seat, replica := range c.To.Replicas {
		if c.From.Roster().Seat(replica.Key) >= 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// BeginsAsFounder reports whether a replica is one of a majority of newcomers. A newcomer counts as a lost
// disk until it has copied the ledger. But no gate opens on a majority of those, so these begin as founders do.
func (c Change) BeginsAsFounder(key ed25519.PublicKey) bool {
	seats := len(c.To.Replicas)
	return c.From.Roster().Seat(key) < 0 && seats-len(c.Staying()) >= genesis.Majority(seats)
}

// Leavers returns the replicas of one era that have no seat in another.
func Leavers(from, to *genesis.Genesis) []genesis.Replica {
	return slices.DeleteFunc(slices.Clone(from.Replicas), func(r genesis.Replica) bool { return to.Roster().Seat(r.Key) >= 0 })
}

// Sign adds the signature of one of the present keepers.
func (c Change) Sign(keeper ed25519.PrivateKey) error {
	if !slices.ContainsFunc(c.From.Replicas, func(r genesis.Replica) bool { return keyfile.Public(keeper).Equal(ed25519.PublicKey(r.Keeper)) }) {
		return errors.New("that is not the key of any of the present keepers")
	}
	c.Era = era.Signed(c.Era.Charter, append(c.Era.Signatures, era.Sign(c.Era.Charter, keeper))...)
	return nil
}
