// Package witnesses is a replica's side of the WitnessService. It keeps, in memory, the last checkpoint
// that each of the network's gateways has shown, for the recovery gate to hold the best log to.
//
// Once the replica is open, a checkpoint stops nothing here, since whoever held a stray one could then stop
// the network. One that the log does not extend is kept as evidence, for the keeper.
package witnesses

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Names in the keys folder. Neither file is secret.
const (
	// ConflictName holds the first checkpoint that was shown to an open replica, and that its log does not extend.
	ConflictName = "conflicting-checkpoint"
	// servedName holds the name of the last era in which the replica has served.
	servedName = "served"
)

// hold is how long an open replica keeps a caller, who thus learns of its death at once.
const hold = time.Second

// Config describes one replica's [Panel].
type Config struct {
	Eras    *eras.Book
	KeysDir string
	State   *state.State
	// Waived has the gate pay the gateways no heed.
	Waived bool
	// Open reports whether the replica is through its gate.
	Open func() bool
	// CatchUp returns nil once it has applied all that was committed before the call.
	CatchUp func(context.Context) error
	Log     *slog.Logger
}

// A Panel is [replica.Witnesses]. It is safe for concurrent use.
type Panel struct {
	cfg Config
	own *genesis.Genesis
	// era is the id of that, which takes a pass over all of the genesis to work out.
	era    [32]byte
	format *checkpoint.Format
	// summary is made from listed and shown, so that the consensus goroutine takes no lock.
	summary atomic.Pointer[summary]
	// unsaved is set if a conflicting checkpoint could only be logged.
	unsaved atomic.Bool

	mu     sync.Mutex
	listed []genesis.Gateway
	shown  map[string]showing // by key
	// proved is the latest list that a gateway has proved to be later than the disk's, or nil. The gate awaits those instead.
	proved *listing
}

// A listing is the gateways of some settings.
type listing struct {
	eraMs    int64
	number   uint64
	gateways []genesis.Gateway
}

func (l listing) follows(other listing) bool {
	return cmp.Or(cmp.Compare(l.eraMs, other.eraMs), cmp.Compare(l.number, other.number)) > 0
}

// A showing is what one gateway last showed.
type showing struct {
	text string
	// head is zero unless that is a checkpoint of this era.
	head      tlog.Tree
	objection string
}

type summary struct {
	replica.Shown
	longest tlog.Tree
}

// New returns a panel that awaits some gateway until [Panel.List] has said which there are. A lone replica would not wait even for that.
func New(cfg Config) (*Panel, error) {
	own := cfg.Eras.Own()
	format, err := checkpoint.NewFormat(own.ID(), own.Roster())
	p := &Panel{cfg: cfg, own: own, era: own.EraID(), format: format, shown: map[string]showing{}}
	p.summary.Store(&summary{Shown: replica.Shown{Silent: 1}})
	return p, err
}

// List says which gateways are the network's, by the replica's own state.
func (p *Panel) List(gateways []genesis.Gateway) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listed = gateways
	p.summarize()
}

func (p *Panel) summarize() {
	var s summary
	awaited := p.listed
	if p.proved != nil {
		awaited = p.proved.gateways
	}
	for _, gateway := range awaited {
		if _, heard := p.shown[string(gateway.Key)]; !heard {
			s.Silent++
		}
	}
	for _, shown := range p.shown {
		if s.Objection = max(s.Objection, shown.objection); shown.head.N > s.longest.N {
			s.longest, s.Leaves = shown.head, uint64(shown.head.N)
		}
	}
	p.summary.Store(&s)
}

// Shown implements [replica.Witnesses].
func (p *Panel) Shown() replica.Shown {
	if p.cfg.Waived {
		return replica.Shown{}
	}
	return p.summary.Load().Shown
}

// Understudy implements [replica.Witnesses].
func (p *Panel) Understudy() (replica.Application, error) {
	checker, err := authority.New(p.own)
	return state.New(p.own, checker, func(replica.Entry, error) {}), err
}

// Extends implements [replica.Witnesses].
func (p *Panel) Extends(db pebble.Reader) (leaves uint64, extends bool, err error) {
	longest := p.summary.Load().longest
	extends, err = merklelog.Begins(db, longest)
	return uint64(longest.N), extends, err
}

var errUnlisted = api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only the network's own gateways are witnesses")

// Hear answers a caller, who has proved its key.
func (p *Panel) Hear(ctx context.Context, caller ed25519.PublicKey, request *api.ShowCheckpointRequest) (*api.ShowCheckpointResponse, error) {
	open := p.cfg.Open()
	p.mu.Lock()
	shown, heard := p.shown[string(caller)]
	listed := lists(p.listed, caller)
	p.mu.Unlock()
	var later *listing
	if !open && !heard {
		later = p.listedSince(caller, request)
	}
	if !listed && (open || (!heard && later == nil)) {
		return nil, errUnlisted
	}
	if shown.text != request.Checkpoint {
		shown = p.read(request)
	}
	p.mu.Lock()
	p.shown[string(caller)] = shown
	if later != nil && (p.proved == nil || later.follows(*p.proved)) {
		p.proved = later
	}
	p.summarize()
	p.mu.Unlock()
	if !open {
		return new(api.ShowCheckpointResponse), nil
	}
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	if p.lacks(ctx, shown.head) {
		p.keepConflict(shown)
	} else {
		sleep.For(ctx, hold)
	}
	return &api.ShowCheckpointResponse{Open: true}, nil
}

func lists(gateways []genesis.Gateway, key []byte) bool {
	return slices.ContainsFunc(gateways, func(g genesis.Gateway) bool { return bytes.Equal(g.Key, key) })
}

// listedSince returns nil unless a request proves settings that list its caller, and are later than any on this disk.
func (p *Panel) listedSince(caller []byte, request *api.ShowCheckpointRequest) *listing {
	founded := *p.own.Origin()
	founded.Eras = nil
	network, err := evidence.NewNetwork(&founded)
	if err != nil {
		return nil
	}
	_, _ = network.Eras().Take(slices.Concat(p.cfg.Eras.Records(), request.Eras)...) // any that is false is passed over
	settings, err := network.Settings(request.Settings)
	if err != nil { // it may be from before the last charter, which has settings of its own
		settings, err = network.Settings(nil)
	}
	applied := p.cfg.State.Summary()
	proved := listing{network.Era().TimeMs(), settings.Number, settings.Gateways}
	if err != nil || !proved.follows(listing{eraMs: applied.Era.TimeMs, number: applied.Settings}) || !lists(proved.gateways, caller) {
		return nil
	}
	return &proved
}

// read takes a checkpoint that is false, or of an earlier era, for none.
func (p *Panel) read(request *api.ShowCheckpointRequest) showing {
	shown := showing{text: request.Checkpoint}
	if opened, err := p.format.Open(shown.text); err == nil {
		if shown.head = opened.Head; p.contradicts(shown.head) {
			shown.objection = fmt.Sprintf("a gateway has a checkpoint of %d events, which are not those of this log", shown.head.N)
		}
		return shown
	}
	chain, err := p.cfg.Eras.With(request.Eras...)
	if err != nil {
		return shown
	}
	if its, err := chain.Of(shown.text); err == nil && its.TimeMs() > p.own.Charter().GetTimeMs() {
		if _, err := its.Format.Open(shown.text); err == nil {
			shown.objection = fmt.Sprintf("a gateway has a checkpoint of era %s, which is later than this replica's", eras.Name(its.ID))
		}
	}
	return shown
}

// contradicts reports whether the replica has applied as many leaves as a head has, and other ones.
// A database from before a loss does not count, since the gate gives that up.
func (p *Panel) contradicts(head tlog.Tree) bool {
	applied := p.cfg.State.Summary()
	if applied.Era.ID != p.era || applied.Head.GetSize() < uint64(head.N) {
		return false
	}
	begins, err := p.cfg.State.Begins(head)
	return err == nil && !begins
}

// lacks reports whether an open replica is sure that its log does not extend a head, and is not merely behind.
func (p *Panel) lacks(ctx context.Context, head tlog.Tree) bool {
	isShort := func() bool { return p.cfg.State.Summary().Head.GetSize() < uint64(head.N) }
	return (isShort() && p.cfg.CatchUp(ctx) == nil && isShort()) || p.contradicts(head)
}

func (p *Panel) keepConflict(shown showing) {
	if p.HasConflict() {
		return
	}
	path := filepath.Join(p.cfg.KeysDir, ConflictName)
	p.cfg.Log.Error(`a gateway has a checkpoint that this log does not extend, so confirmed writes are missing; see the runbook on "A gateway has seen more"`,
		"events", shown.head.N, "file", path)
	if err := durable.CreateFile(path, []byte(shown.text), 0o600); err != nil && !errors.Is(err, os.ErrExist) {
		p.unsaved.Store(true)
		p.cfg.Log.Error("cannot save that checkpoint", "error", err, "checkpoint", shown.text)
	}
}

// HasConflict reports whether a conflicting checkpoint has been shown, and its keeper has yet to take it away.
func (p *Panel) HasConflict() bool { return KeepsConflict(p.cfg.KeysDir) || p.unsaved.Load() }

// LacksReset reports whether there is such a checkpoint, and no reset with loss has followed it.
func (p *Panel) LacksReset() bool {
	if !p.HasConflict() {
		return false
	}
	text, _ := os.ReadFile(filepath.Join(p.cfg.KeysDir, ConflictName)) // one that cannot be read is of no era
	chain, err := p.cfg.Eras.With()
	if err != nil {
		return true
	}
	its, err := chain.Of(string(text))
	return err != nil || its.TimeMs() >= p.cfg.Eras.LossMs()
}

// KeepsConflict reports whether a keys folder has such a checkpoint. Its floor may then be old, however it looks.
func KeepsConflict(keysDir string) bool { return has(keysDir, ConflictName) }

func has(keysDir, name string) bool {
	_, err := os.Stat(filepath.Join(keysDir, name))
	return err == nil
}

// HasServed reports whether [Panel.NoteServing] has been called in this era, by any process.
func (p *Panel) HasServed() bool {
	text, _ := os.ReadFile(filepath.Join(p.cfg.KeysDir, servedName)) // without it the others' word will do
	return string(text) == eras.Name(p.era)
}

// HasEverServed is [Panel.HasServed] for any era. It is false for a folder that only version 3.1 has run.
func (p *Panel) HasEverServed() bool { return has(p.cfg.KeysDir, servedName) }

// NoteServing has later starts in this era wait for the gateways.
func (p *Panel) NoteServing() error {
	if p.HasServed() {
		return nil
	}
	return durable.WriteFile(filepath.Join(p.cfg.KeysDir, servedName), []byte(eras.Name(p.era)), 0o600)
}
