// Package eras keeps, in a replica's keys folder, which era the replica is in. It signs in no other.
//
// A replica enters an era by taking its record, or, at a loss, when its keeper applies the charter,
// which is then pending until it has a record. Either moves the floor, and nothing else does.
// The new floor is staged under the era's name first, so a crash leaves both as they were, or neither.
package eras

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// Names in the keys folder. Neither file is secret, or there in era 0.
const (
	// RecordsName holds an answer to GetEras.
	RecordsName = "eras.json"
	// CharterName holds the command of the last loss that the keeper applied.
	CharterName = "charter.json"
)

// A Book is what one replica knows of the eras. Its own era never changes: after
// [Book.Enter] or [Book.Adopt], open it again. It is safe for concurrent use.
type Book struct {
	keysDir string
	own     *genesis.Genesis
	filed   []*api.LogProof
	charter *rulespb.Charter // that of the own era, if it was pending at Open

	taking sync.Mutex
	chain  atomic.Pointer[era.Chain] // replaced only once the next is on the disk
}

// Open reads a keys folder, which the caller must have locked.
func Open(g *genesis.Genesis, keysDir string) (*Book, error) {
	b, applied := &Book{keysDir: keysDir}, new(rulespb.Charter)
	chain, err := Known(g, keysDir)
	if err := errors.Join(err, b.read(CharterName, applied)); err != nil {
		return nil, err
	}
	published, err := era.Open(g.Origin())
	if err != nil {
		return nil, err
	}
	b.own, b.filed = chain.Present().Network, published.Records()
	if charter := applied.GetEra().GetCharter(); charter.GetTimeMs() > chain.Present().TimeMs() {
		_, _ = chain.Take(applied.Records...) // without one that matters, the signatures do not count
		b.own, err = g.Under(charter)
		if err := errors.Join(err, era.CheckSigned(applied.Era, chain.Present().Network.Roster())); err != nil {
			return nil, b.damaged(CharterName, err)
		}
		b.charter = applied
	}
	b.chain.Store(chain)
	return b, floor.TakeStaged(keysDir, b.own.EraID())
}

// Known returns the chain of the records in a keys folder, whose replica may be running.
func Known(g *genesis.Genesis, keysDir string) (*era.Chain, error) {
	b, stored := &Book{keysDir: keysDir}, new(api.GetErasResponse)
	if err := b.read(RecordsName, stored); err != nil {
		return nil, err
	}
	chain, err := Follow(g, stored.Records)
	if err != nil {
		return nil, b.damaged(RecordsName, err)
	}
	return chain, nil
}

// Follow returns the chain of a follower that has taken some records since the genesis. All must hold.
func Follow(g *genesis.Genesis, records []*api.LogProof) (*era.Chain, error) {
	chain, err := era.NewChain(g.Origin())
	if err != nil {
		return nil, err
	}
	_, err = chain.Take(records...)
	return chain, err
}

// Own returns the network in the replica's era.
func (b *Book) Own() *genesis.Genesis { return b.own }

// Pending returns the command that begins the replica's era, or nil once that has its record.
func (b *Book) Pending() *rulespb.Charter {
	if b.charter == nil || b.chain.Load().Present().ID == b.own.EraID() {
		return nil
	}
	return b.charter
}

// Records returns all that are known, for followers.
func (b *Book) Records() []*api.LogProof { return b.chain.Load().Records() }

// LossMs returns the time of the last loss that has a record, or zero.
func (b *Book) LossMs() int64 {
	chain := b.chain.Load()
	return chain.LossMs(chain.Present())
}

// Filed returns the records of the genesis file. They may be later than those of a keys folder that was restored.
func (b *Book) Filed() []*api.LogProof { return b.filed }

// With returns the chain of the book's records and then some others, of which it passes over any that do not hold.
func (b *Book) With(records ...*api.LogProof) (*era.Chain, error) {
	chain, err := Follow(b.own, b.Records())
	if err == nil {
		_, _ = chain.Take(records...)
	}
	return chain, err
}

// Others returns the known eras but the replica's own.
func (b *Book) Others() (networks []*genesis.Genesis) {
	for _, known := range b.chain.Load().All() {
		if known.TimeMs() != b.own.Charter().GetTimeMs() {
			networks = append(networks, known.Network)
		}
	}
	return networks
}

// HandedOver returns the era before the replica's own, or nil unless that ended in a handover.
func (b *Book) HandedOver() *genesis.Genesis {
	chain := b.chain.Load()
	if lineage, _ := chain.Lineage(chain.Present()); len(lineage) > 1 && b.own.Charter().GetCause() == api.Charter_CAUSE_HANDOVER {
		return lineage[1].Network
	}
	return nil
}

// A Passage leads to a later era than a replica's own.
type Passage struct {
	To *era.Era
	// LossMs is the time of the last loss in that era's log, or zero. If a record is missing, it is the latest that it could be.
	LossMs int64
	// Entry is that of its charter in the replicated log, if the replica knows. No record says.
	Entry uint64
	// Key is that of the replica which takes it, which says when it first had a seat.
	Key []byte

	chain *era.Chain
}

// Records returns all that are known, with those that lead to the later era.
func (p *Passage) Records() []*api.LogProof { return p.chain.Records() }

// Take learns from anybody's records, and passes over those that do not hold. If they lead beyond the
// replica's era it keeps none of them, since the replica must stop first, and returns the way there.
func (b *Book) Take(records ...*api.LogProof) (*Passage, error) { return b.TakeAfter(nil, records) }

// TakeAfter is [Book.Take] for a newcomer, whose keeper has agreed to a charter that follows some
// records. Those come first, or the keepers of an era before them could lead it astray.
func (b *Book) TakeAfter(agreed, records []*api.LogProof) (*Passage, error) {
	b.taking.Lock()
	defer b.taking.Unlock()
	chain, err := b.With(slices.Concat(agreed, records)...)
	if err != nil {
		return nil, err
	}
	if present := chain.Present(); present.TimeMs() > b.own.Charter().GetTimeMs() {
		passage := &Passage{To: present, LossMs: present.TimeMs(), chain: chain}
		if lineage, err := chain.Lineage(present); err == nil {
			passage.LossMs = lineage.LossMs()
		}
		return passage, nil
	}
	if len(chain.Records()) == len(b.Records()) {
		return nil, nil
	}
	if err := b.write(RecordsName, &api.GetErasResponse{Records: chain.Records()}); err != nil {
		return nil, err
	}
	b.chain.Store(chain)
	return nil, nil
}

// Keeps reports whether all that the replica has signed for still stands beyond a passage.
func (b *Book) Keeps(p *Passage) bool {
	ownMs := b.own.Charter().GetTimeMs()
	if b.Pending() != nil {
		return p.LossMs == ownMs
	}
	satBefore := func(e *era.Era) bool { return e.TimeMs() < p.LossMs && e.Network.Roster().Seat(p.Key) >= 0 }
	return p.LossMs <= ownMs || (p.Key != nil && !p.To.IsLoss() && !slices.ContainsFunc(p.chain.All(), satBefore))
}

// Enter takes a stopped replica through a passage. Its floor rises to the head that proved the era, and falls only at a loss.
// It may be further on already, if it was brought from the old machine to an offline copy of the folder.
func (b *Book) Enter(p *Passage) error {
	prover, err := p.chain.Of(p.To.Record.Checkpoint)
	if err != nil {
		return err
	}
	proved, err := prover.Format.Open(p.To.Record.Checkpoint)
	if err != nil {
		return err
	}
	next, err := floor.ReadAll(b.keysDir)
	if !b.Keeps(p) {
		err = nil
		if next.Head.N > proved.Head.N { // nothing says whether it was signed before the loss or since
			err = restored.Folders{Keys: b.keysDir}.Mark()
		}
		next = floor.Contents{}
	}
	if err != nil {
		return err
	}
	if next.Head.N <= proved.Head.N {
		next.Head, next.Entry = proved.Head, cmp.Or(p.Entry, next.Entry)
	}
	return b.move(p.To.ID, next, RecordsName, &api.GetErasResponse{Records: p.chain.Records()})
}

// CheckLoss reports why the replica may not adopt a charter, if it may not.
func (b *Book) CheckLoss(command *rulespb.Charter) error {
	chain, err := b.With(command.Records...)
	if err != nil {
		return err
	}
	if command.Era.GetCharter().GetTimeMs() <= max(b.own.Charter().GetTimeMs(), chain.Present().TimeMs()) {
		return errors.New("the replica is in a later era than this charter's; make a new plan")
	}
	return era.CheckSigned(command.Era, chain.Present().Network.Roster())
}

// Adopt puts a stopped replica in the era of a loss that has passed [Book.CheckLoss], with a new floor.
func (b *Book) Adopt(command *rulespb.Charter, next floor.Contents) error {
	return b.move(genesis.CharterID(command.Era.Charter), next, CharterName, command)
}

func (b *Book) move(to [32]byte, next floor.Contents, name string, content proto.Message) error {
	if err := floor.Stage(b.keysDir, to, next); err != nil {
		return err
	}
	if err := b.write(name, content); err != nil {
		return err
	}
	if err := floor.TakeStaged(b.keysDir, to); err != nil {
		return err
	}
	return restored.NoteFloor(b.keysDir)
}

func (b *Book) write(name string, content proto.Message) error {
	text, err := protojson.Marshal(content)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(b.keysDir, name), append(text, '\n'), 0o600)
}

// read leaves content empty if there is no such file.
func (b *Book) read(name string, content proto.Message) error {
	text, err := os.ReadFile(filepath.Join(b.keysDir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := protojson.Unmarshal(text, content); err != nil {
		return b.damaged(name, err)
	}
	return nil
}

func (b *Book) damaged(name string, err error) error {
	return fmt.Errorf("%s is damaged; copy it from another replica: %w", filepath.Join(b.keysDir, name), err)
}

// Name is how keepers read and type an era's id.
func Name(id [32]byte) string { return hex.EncodeToString(id[:8]) }
