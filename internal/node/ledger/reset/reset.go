// Package reset is how keepers agree to start a stuck network again from one copy of
// the ledger, and learn whether that loses anything. It does no I/O.
//
// Keepers stop their replicas, and each signs a Report of its floor. One who has a sound copy
// makes a Plan, which proves which of those floors lie on it. A replica vouches for the copy if its
// floor is on it, and is not from a backup. Whatever was confirmed has Q signatures, so if half of
// the replicas vouch, one of them signed it. No floor then moves. Each replica checks its own
// report as the plan is applied, and the gate counts those that vouch, so an old report misleads nobody.
//
// Otherwise the plan is a loss. It has the charter of a new era, which Q keepers must sign.
//
// A signed refusal adds no leaf. If the copy lacks the entries that one rests on, the network
// stays down until the refused write has expired, so that it is never made all the same.
package reset

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// A Head is the size and root of a log.
type Head struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
}

// HeadOf converts a tree.
func HeadOf(tree tlog.Tree) Head { return Head{tree.N, tree.Hash} }

// Records are those of some eras. In JSON they are one string.
type Records []*api.LogProof

func (r Records) MarshalText() ([]byte, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(&api.GetErasResponse{Records: r})
	return base64.StdEncoding.AppendEncode(nil, data), err
}

func (r *Records) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	list := new(api.GetErasResponse)
	err = errors.Join(err, wire.Unmarshal(data, list))
	*r = list.Records
	return err
}

// A Report is a stopped replica's word on its floor.
type Report struct {
	Key genesis.Hex `json:"key"`
	// Era is the id of the one that it is in, and Replica its number there, from 1.
	Era     genesis.Hex `json:"era"`
	Replica int         `json:"replica"`
	Floor   Head        `json:"floor"`
	// Refusals covers those that the replica has signed.
	Refusals floor.Refusals `json:"refusals,omitzero"`
	// Restored says that the keys folder is from a backup, so the replica may have signed more.
	Restored bool      `json:"restored"`
	Made     time.Time `json:"made"`
	// Ran is when the floor was last written, if that is known. It can only make a verdict more wary, and no signature covers it.
	Ran       time.Time   `json:"ran,omitzero"`
	Records   Records     `json:"records,omitempty"`
	Signature genesis.Hex `json:"signature,omitempty"`
}

// A Plan proposes to start again from its source's copy.
type Plan struct {
	Source  genesis.Hex     `json:"source"` // its key
	Copy    Head            `json:"copy"`
	Restart replica.Restart `json:"restart"`
	Reports []Report        `json:"reports"`
	// Proofs has, by its size, the consistency proof of each floor that the source says is on the copy.
	Proofs  map[int64]tlog.TreeProof `json:"proofs"`
	Records Records                  `json:"records,omitempty"`
	// CopyRoster is the one that the copy takes for the present, if Records lack its era.
	// The ledger takes a loss only from Q of its keepers, so they must sign too.
	CopyRoster *genesis.Roster `json:"copy_roster,omitempty"`
	// Charter is an api.Charter, if the plan is a loss.
	Charter   []byte      `json:"charter,omitempty"`
	Signature genesis.Hex `json:"signature,omitempty"`
	// Keepers sign the charter afterwards, so Signature does not cover this.
	Keepers []KeeperSignature `json:"keepers,omitempty"`
}

// A KeeperSignature is of a plan's charter.
type KeeperSignature struct {
	Key       genesis.Hex `json:"key"`
	Signature genesis.Hex `json:"signature"`
}

func message(g *genesis.Genesis, kind string, unsigned any) []byte {
	text, _ := json.Marshal(unsigned) // both kinds can be encoded
	return fmt.Appendf(nil, "quorumglass reset %s v2\n%x\n%s", kind, g.ID(), text)
}

func (r Report) message(g *genesis.Genesis) []byte {
	r.Signature, r.Ran = nil, time.Time{}
	return message(g, "report", r)
}

func (p Plan) message(g *genesis.Genesis) []byte {
	p.Signature, p.Keepers, p.Reports = nil, nil, slices.Clone(p.Reports)
	for i := range p.Reports {
		p.Reports[i].Ran = time.Time{}
	}
	return message(g, "plan", p)
}

// Sign signs a report with its replica's key.
func (r *Report) Sign(g *genesis.Genesis, key ed25519.PrivateKey) {
	r.Key = genesis.Hex(key.Public().(ed25519.PublicKey))
	r.Signature = ed25519.Sign(key, r.message(g))
}

// Sign signs a plan with its source's key.
func (p *Plan) Sign(g *genesis.Genesis, key ed25519.PrivateKey) {
	p.Source = genesis.Hex(key.Public().(ed25519.PublicKey))
	p.Signature = ed25519.Sign(key, p.message(g))
}

// signedIn reports whether one of a roster's replicas has signed something.
func signedIn(roster genesis.Roster, key, message, signature []byte) bool {
	return roster.Seat(key) >= 0 && ed25519.Verify(key, message, signature)
}

// ReportOf returns the report of the replica with a key, if it takes part.
func (p Plan) ReportOf(key []byte) (Report, bool) {
	i := slices.IndexFunc(p.Reports, func(r Report) bool { return bytes.Equal(r.Key, key) })
	if i < 0 {
		return Report{}, false
	}
	return p.Reports[i], true
}

// Covers reports whether a floor is proved to be on the copy.
func (p Plan) Covers(floor Head) bool {
	// Package tlog does not return from sizes near the largest integer.
	const maxSize = 1 << 60
	return floor.Size == 0 || (p.Copy.Size < maxSize && tlog.CheckTree(p.Proofs[floor.Size], p.Copy.Size, p.Copy.Root, floor.Size, floor.Root) == nil)
}
