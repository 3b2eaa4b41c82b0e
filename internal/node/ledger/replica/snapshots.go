package replica

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/snapshot"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	snapshotTopic = "snapshot"
	// streamBuffer is for each end of a snapshot's transfer.
	streamBuffer = 256 << 10
)

// A History is the part of an application's keys that never changes once it is written, and that a
// short head can vouch for. A snapshot holds just the head, so that making one does
// not take longer as the network grows old. A peer is sent only the rest that it lacks.
type History interface {
	// Tables returns the first bytes of the history's keys.
	Tables() []byte
	// Head sums up the history in db.
	Head(db pebble.Reader) ([]byte, error)
	// Resume readies staged, which is empty or as Receive left it, to take what follows
	// the history in db. It returns the place from which that is still to be sent.
	Resume(staged *pebble.DB, db pebble.Reader) (from uint64, err error)
	// Send writes the history from a place up to a head. The one in db may have grown since.
	Send(w *bufio.Writer, db pebble.Reader, from uint64, head []byte) error
	// Receive adds to staged the keys that there were at a head. It reads from a peer that
	// may be lying, and must fail unless they are right. If it fails with ErrCutShort, what
	// it has added is kept for the next attempt.
	Receive(r *bufio.Reader, staged *pebble.DB, head []byte) error
	// Drop deletes from db what Send needs neither for a head, which db has passed, nor for any later one.
	Drop(ctx context.Context, db *pebble.DB, head []byte) error
}

// WriteField and ReadField frame the records of a History. ReadField fails with
// ErrCutShort if the stream does.
var (
	WriteField  = store.WriteField
	ReadField   = store.ReadField
	ErrCutShort = store.ErrCutShort
)

type noHistory struct{}

func (noHistory) Tables() []byte                                          { return nil }
func (noHistory) Head(pebble.Reader) ([]byte, error)                      { return nil, nil }
func (noHistory) Resume(*pebble.DB, pebble.Reader) (uint64, error)        { return 0, nil }
func (noHistory) Send(*bufio.Writer, pebble.Reader, uint64, []byte) error { return nil }
func (noHistory) Receive(*bufio.Reader, *pebble.DB, []byte) error         { return nil }
func (noHistory) Drop(context.Context, *pebble.DB, []byte) error          { return nil }

func shelfConfig(cfg Config, self int, disk *store.Disk) snapshot.Config {
	shelf := snapshot.Config{Disk: disk, Dir: cfg.Dir, Logger: cfg.Logger, Era: Era{ID: cfg.Era, Signers: cfg.Signers}, OtherEras: cfg.OtherEras, Self: self, Key: cfg.Key}
	for _, member := range cfg.Members {
		shelf.Members = append(shelf.Members, member.Identity)
	}
	return shelf
}

func (r *Replica) openShelf(state core.State) {
	cfg := shelfConfig(r.cfg, r.self, r.disk)
	cfg.SyncState, cfg.Dormant = r.store.Sync, r.store.MayGoBack()
	cfg.Tell = func(peer int, data []byte) { r.TellOne(peer, snapshotTopic, data) }
	r.newSnapshot = make(chan struct{}, 1)
	cfg.Kept = func(c snapshot.Claim) {
		r.loop.report(func(n *core.Node) { n.Saved(c.Index, c.Size) })
		sleep.Wake(r.newSnapshot)
	}
	r.shelf = snapshot.Open(cfg, state.Base.Index, state.Applied.Index)
	r.loop.node.Saved(r.shelf.Signed().Index, r.shelf.Signed().Size)
	if r.shelf.HasDraft() && r.shelf.Outvoted() == 0 {
		r.loop.node.DraftLost()
	}
	r.Listen(snapshotTopic, r.shelf.Hear)
	r.network.HandleLatest("GET", "snapshot", r.serveSnapshot)
	r.network.HandleLatest("GET", "rest-of/snapshot", r.serveSnapshot)
}

// save fixes the state at the savepoint that has just been applied. The shelf writes it out later.
func (r *Replica) save(index uint64) {
	if r.astray.Load() || (r.cfg.InEra != nil && !r.cfg.InEra()) {
		return
	}
	cut, err := cutState(r.cfg, r.store)
	if err != nil {
		r.cfg.Logger.Warn("could not begin a snapshot", "index", index, "error", err)
		return
	}
	r.shelf.Save(index, cut)
}

// dropHistory goes by the signed snapshot and not by the state, since a peer needs all the history that this snapshot has.
func (r *Replica) dropHistory() {
	for {
		if err := r.dropBeforeSnapshot(); err != nil && r.ctx.Err() == nil {
			r.cfg.Logger.Warn("could not drop old history", "error", err)
		}
		select {
		case <-r.newSnapshot:
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Replica) dropBeforeSnapshot() error {
	if r.shelf.Signed().Index == 0 {
		return nil
	}
	file, head, err := r.openSnapshot()
	if err != nil {
		return err
	}
	file.Close()
	return r.cfg.History.Drop(r.ctx, r.store.DB(), head)
}

func (r *Replica) openSnapshot() (file *snapshot.File, head []byte, err error) {
	if file, err = r.shelf.OpenKept(); err != nil {
		return nil, nil, err
	}
	if head, err = store.ReadHead(bufio.NewReader(file.Body())); err != nil {
		file.Close()
	}
	return file, head, err
}

func cutState(cfg Config, s *store.Store) (*store.Cut, error) {
	head, err := cfg.History.Head(s.DB())
	if err != nil {
		return nil, err
	}
	return s.Cut(cfg.History.Tables(), head), nil
}

func (r *Replica) serveSnapshot(w http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	from, _ := strconv.ParseUint(query.Get("from"), 10, 64)
	var has snapshot.Part
	has.Size, _ = strconv.ParseUint(query.Get("has"), 10, 64)
	digest, _ := hex.DecodeString(query.Get("of"))
	copy(has.Digest[:], digest)
	r.loop.snapshotsOut.Add(1)
	defer r.loop.snapshotsOut.Add(-1)
	// The peer refuses one that is cut short, and goes to another replica.
	if err := r.sendSnapshot(w, from, has); err != nil {
		r.cfg.Logger.Warn("sending a snapshot failed", "error", err)
	}
}

func (r *Replica) sendSnapshot(w io.Writer, from uint64, has snapshot.Part) error {
	r.shelf.Mend()
	file, head, err := r.openSnapshot()
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewWriterSize(w, streamBuffer)
	if err := file.Send(buffered, has); err != nil {
		return err
	}
	return errors.Join(r.cfg.History.Send(buffered, r.store.DB(), from, head), buffered.Flush())
}

func (l *loop) fetchSnapshot(fetch core.SnapshotFetch) event {
	r := l.r
	file, incoming, err := r.stageSnapshot(fetch)
	if err != nil {
		r.cfg.Logger.Warn("could not take a snapshot from a replica", "replica", fetch.From+1, "error", err)
		return l.fetchFailed(err)
	}
	r.cfg.Application.Unload()
	at := incoming.Progress
	incoming.Install()
	r.shelf.Adopt(file)
	r.cfg.Logger.Info("installed a snapshot", "from", fetch.From+1, "index", at.Index)
	if err := r.cfg.Application.Load(r.store.DB()); err != nil {
		return l.stopWith(fmt.Errorf("replica: loading a snapshot: %w", err))
	}
	r.blobs.Rescan()
	deadline := r.cfg.Application.NextDeadline()
	return func(n *core.Node) { n.SnapshotInstalled(at, deadline) }
}

// stageSnapshot readies a peer's snapshot for installing. If the transfer breaks, all
// that has come is kept. If it takes so long that the peers' logs have moved on, the next
// snapshot needs only the history since. So a replica can return however much there is.
func (r *Replica) stageSnapshot(fetch core.SnapshotFetch) (*snapshot.File, *store.Incoming, error) {
	own, err := r.cfg.History.Head(r.store.DB())
	r.store.Check(err)
	staged, err := r.store.OpenStaging(own)
	if err != nil {
		return nil, nil, err
	}
	file, incoming, err := r.receiveSnapshot(fetch, staged)
	resumable := errors.Is(err, ErrCutShort) && staged.Flush() == nil
	staged.Close()
	if !resumable {
		r.store.DropStaging()
	}
	return file, incoming, err
}

func (r *Replica) receiveSnapshot(fetch core.SnapshotFetch, staged *pebble.DB) (*snapshot.File, *store.Incoming, error) {
	from, err := r.cfg.History.Resume(staged, r.store.DB())
	if err != nil {
		return nil, nil, err
	}
	// Until history comes, a failure says nothing against what is staged.
	body, has, err := r.askForSnapshot(fetch.From, from)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	defer body.Close()
	stream := bufio.NewReaderSize(body, streamBuffer)
	file, err := r.shelf.Receive(stream, fetch.AtLeast, has)
	if errors.Is(err, snapshot.ErrUnproved) && has.Size > 0 && r.shelf.Part().Size == 0 {
		return r.receiveSnapshot(fetch, staged) // what was false may be the part, from another peer
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	incoming, err := r.completeSnapshot(file, stream, staged)
	if errors.Is(err, ErrCutShort) {
		r.shelf.Postpone(file)
	} else if err != nil {
		r.shelf.Reject(file)
	}
	return file, incoming, err
}

// askForSnapshot returns the part that the reply leaves out.
func (r *Replica) askForSnapshot(member int, from uint64) (*peer.Body, snapshot.Part, error) {
	whole := fmt.Sprint("snapshot?from=", from)
	if has := r.shelf.Part(); has.Size > 0 {
		body, err := r.network.Do(r.ctx, member, "GET", fmt.Sprintf("rest-of/%s&has=%d&of=%x", whole, has.Size, has.Digest), nil)
		return body, has, err
	}
	body, err := r.network.Do(r.ctx, member, "GET", whole, nil)
	return body, snapshot.Part{}, err
}

func (r *Replica) completeSnapshot(file *snapshot.File, history *bufio.Reader, staged *pebble.DB) (*store.Incoming, error) {
	state := bufio.NewReaderSize(file.Body(), streamBuffer)
	head, err := store.ReadHead(state)
	if err != nil {
		return nil, err
	}
	if err := r.cfg.History.Receive(history, staged, head); err != nil {
		return nil, err
	}
	return r.store.Prepare(state, r.cfg.History.Tables(), staged)
}
