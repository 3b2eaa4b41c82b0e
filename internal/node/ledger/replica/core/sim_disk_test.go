package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// An image is all that a disk holds. Copies may share entries, which are never
// changed in place.
type image struct {
	State
	entries  []*raftpb.Entry // after Base
	digest   uint64          // the application's state: a hash of all it applied
	head     cosign.Head     // of its log of commands
	snapshot savedState      // the last that was signed
	blobs    uint64          // a bit for each blob held
	damaged  bool            // in a place that only copying reads
}

// A savedState is the application's at a savepoint.
type savedState struct {
	Progress
	digest uint64
	head   cosign.Head
}

func (im *image) write(w Write) {
	if w.Vote != nil {
		im.Vote, im.Blank, im.Owed = *w.Vote, false, Position{}
	}
	if len(w.Entries) > 0 {
		first := w.Entries[0].GetIndex()
		if first <= im.Applied.Index || first > im.Last.Index+1 {
			violated("a write at %d, with %d applied and the log ending at %d", first, im.Applied.Index, im.Last.Index)
		}
		im.entries = slices.Concat(im.entries[:first-im.Base.Index-1], w.Entries)
		im.Last = positionOf(w.Entries[len(w.Entries)-1])
	}
	if w.Base != nil {
		if w.Base.Index > im.Applied.Index {
			violated("compaction to %d, with only %d applied", w.Base.Index, im.Applied.Index)
		}
		im.entries, im.Base = im.entries[w.Base.Index-im.Base.Index:], *w.Base
	}
}

// A disk has one write-ahead log, as the real store does: a crash keeps what
// was synced and some prefix of the rest.
type disk struct {
	image
	versions []image // the last synced one, and each since
	synced   int     // how many versions have been dropped from the front
}

func (d *disk) restore(im image) { d.image, d.versions = im, []image{im} }

// change returns the version to pass to sync.
func (d *disk) change(edit func(*image)) int {
	edit(&d.image)
	d.versions = append(d.versions, d.image)
	return d.synced + len(d.versions) - 1
}

func (d *disk) sync(version int) {
	if version > d.synced {
		d.versions, d.synced = d.versions[version-d.synced:], version
	}
}

func (d *disk) changeAndSync(edit func(*image)) { d.sync(d.change(edit)) }

// Entries reads the synced version, which is all that a LogReader promises.
func (d *disk) Entries(lo, hi, maxBytes uint64) []*raftpb.Entry {
	im := d.versions[0]
	entries := im.entries[lo-im.Base.Index-1 : hi-im.Base.Index-1]
	return slices.Clone(firstBytes(entries, maxBytes))
}

func (d *disk) Offer(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if d.damaged {
		return nil, errFetch
	}
	return d.Entries(lo, hi, maxBytes), nil
}
