package state

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// maxLeafSize is more than any command could log.
	maxLeafSize = 4 * replica.MaxCommandSize
	// historyBatch is how many leaves are stored, or indexed, in one write.
	historyBatch = 256
)

var (
	errHistory   = errors.New("the leaves are not those of the snapshot's log")
	errOvertaken = errors.New("a later snapshot has let this one's history go")
)

// History is a [replica.History]: the Merkle log, and the indexes that follow from its
// leaves alone. Only leaves and their rows travel. The receiver checks their roots and makes the rest again.
type History struct{}

// Tables implements [replica.History]. Each must be written by nothing but appendEvents
// or indexMade, and from nothing but the leaves. A table that is not listed is hashed whole at every savepoint.
func (History) Tables() []byte {
	return []byte{
		merklelog.LeafPrefix, merklelog.HashPrefix,
		byte(byOperator), byte(byRequester), byte(batchLeaves), byte(serialLeaves), byte(freedLeaves), byte(noteLeaves),
		byte(leafRows), byte(turnLeaves), byte(bundleLeaves), byte(standingRolls), byte(rollLeaves), byte(generations),
		byte(carried),
	}
}

// Head implements [replica.History]. It is the log's root, its horizon if it has one, and then its size.
func (History) Head(db pebble.Reader) ([]byte, error) {
	log, err := merklelog.Open(db)
	if err != nil {
		return nil, err
	}
	horizon, err := get(db, horizon.at())
	return appendNumbers(append(log.Head().Root, horizon...), log.Size()), err
}

func horizonOf(head []byte) Horizon { return decodeHorizon(head[tlog.HashSize : len(head)-8]) }

// stagedFrom has, in a staging database, the size of the log that it continues.
var stagedFrom = []byte{0}

// Resume implements [replica.History]. A place is a number of leaves.
func (History) Resume(staged *pebble.DB, db pebble.Reader) (uint64, error) {
	log, err := merklelog.Open(staged)
	if err != nil {
		return 0, err
	}
	if log.Size() > 0 {
		return log.Size(), nil
	}
	own, err := merklelog.Open(db)
	if err != nil {
		return 0, err
	}
	if err := staged.Set(stagedFrom, appendNumbers(nil, own.Size()), pebble.NoSync); err != nil {
		return 0, err
	}
	return merklelog.CopyEdge(staged, db)
}

// Send implements [replica.History]. A leaf that has been dropped goes as an empty field, and then its hash.
func (History) Send(w *bufio.Writer, db pebble.Reader, from uint64, head []byte) error {
	return eachLeaf(db, from, lastNumber(head), func(index uint64, leaf []byte) error {
		if index < horizonOf(head).Leaf && isBundled(leaf) {
			return nil
		}
		if from < index && index > horizonOf(head).Leaf {
			return errOvertaken
		}
		for ; from < index; from++ {
			hash, err := merklelog.LeafHash(db, from)
			if err != nil {
				return err
			}
			if err := errors.Join(replica.WriteField(w, nil), replica.WriteField(w, hash[:])); err != nil {
				return err
			}
		}
		from++
		return sendLeaf(w, db, index, leaf)
	})
}

func sendLeaf(w *bufio.Writer, db pebble.Reader, index uint64, leaf []byte) error {
	if err := replica.WriteField(w, leaf); err != nil || !isBundled(leaf) {
		return err
	}
	rows, err := get(db, leafRows.at(index))
	if rows == nil {
		return cmp.Or(err, errOvertaken)
	}
	return replica.WriteField(w, rows)
}

var bundledField = new(api.Event).ProtoReflect().Descriptor().Fields().ByName("bundled").Number()

// isBundled need not decode a leaf, since such an event has no other field.
func isBundled(leaf []byte) bool {
	field, _, _ := protowire.ConsumeTag(leaf)
	return field == bundledField
}

func eachLeaf(db pebble.Reader, from, to uint64, visit func(index uint64, leaf []byte) error) error {
	leaves := table(merklelog.LeafPrefix)
	return scan(db, leaves.at(from), leaves.at(to), func(key, leaf []byte) error { return visit(lastNumber(key), leaf) })
}

// Receive implements [replica.History]. It indexes no leaf until all are known to be true.
func (h History) Receive(r *bufio.Reader, staged *pebble.DB, head []byte) error {
	log, err := merklelog.Open(staged)
	if err != nil {
		return err
	}
	size := lastNumber(head)
	for log.Size() < size {
		if err := receiveLeaves(r, staged, log, min(size, log.Size()+historyBatch)); err != nil {
			return err
		}
	}
	if !bytes.HasPrefix(head, log.Head().Root) {
		return errHistory
	}

	first, _, err := getNumber(staged, stagedFrom)
	if err == nil {
		err = checkGaps(staged, first, size, horizonOf(head))
	}
	for from := first; err == nil && from < size; from += historyBatch {
		err = h.reindex(staged, from, from+historyBatch)
	}
	return err
}

// checkGaps fails unless all that is missing between two places is bundles below a horizon.
func checkGaps(db pebble.Reader, from, to uint64, below Horizon) error {
	err := eachLeaf(db, from, to, func(index uint64, leaf []byte) error {
		gap := index - from
		if from = index + 1; gap == 0 {
			return nil
		}
		if event, _ := decode[api.Event](leaf); index > below.Leaf || gap > event.GetBundlesBefore() {
			return errHistory
		}
		return nil
	})
	if err == nil && from < to {
		return errHistory
	}
	return err
}

// receiveLeaves stores those that it has read, even if it cannot read them all.
func receiveLeaves(r *bufio.Reader, db *pebble.DB, log *merklelog.Appender, until uint64) (err error) {
	batch := db.NewBatch()
	defer batch.Close()
	var leaf []byte
	for err == nil && log.Size() < until {
		leaf, err = replica.ReadField(r, leaf, maxLeafSize)
		if err == nil && len(leaf) == 0 {
			err = receiveHash(r, batch, log)
			continue
		}
		if err == nil && isBundled(leaf) {
			err = receiveRows(r, batch, log.Size(), leaf)
		}
		if err == nil {
			err = log.Append(batch, leaf)
		}
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

func receiveHash(r *bufio.Reader, batch *pebble.Batch, log *merklelog.Appender) error {
	hash, err := replica.ReadField(r, nil, tlog.HashSize)
	if err != nil || len(hash) != tlog.HashSize {
		return cmp.Or(err, errHistory)
	}
	return log.AppendHash(batch, tlog.Hash(hash))
}

// receiveRows stores the rows that follow a leaf, if they have its root.
func receiveRows(r *bufio.Reader, batch *pebble.Batch, index uint64, leaf []byte) error {
	data, err := replica.ReadField(r, nil, intake.MaxRows*intake.RowSize)
	if err != nil {
		return err
	}
	event := new(api.Event)
	rows, err := intake.DecodeRows(data)
	if err != nil || wire.Unmarshal(leaf, event) != nil {
		return errHistory
	}
	if _, err := intake.TreeOf(event.GetBundled(), rows); err != nil {
		return errHistory
	}
	return batch.Set(leafRows.at(index), data, nil)
}

// reindex runs the same code as applying did, and keeps what that writes to the history's tables.
func (h History) reindex(db *pebble.DB, from, to uint64) error {
	w := &writer{tx: &replica.Tx{Batch: db.NewIndexedBatch()}}
	defer w.tx.Close()
	w.fail(eachLeaf(db, from, to, func(index uint64, leaf []byte) error {
		event, err := decode[api.Event](leaf)
		if err != nil {
			return err
		}
		if w.index(event, index); event.GetBundled() == nil {
			return nil
		}
		rows, err := rowsAt(db, index)
		w.indexRows(index, rows)
		return err
	}))

	kept, tables := db.NewBatch(), h.Tables()
	defer kept.Close()
	for written := w.tx.Reader(); w.err == nil; {
		_, key, value, more, err := written.Next()
		if !more {
			return errors.Join(err, kept.Commit(pebble.NoSync))
		}
		if slices.Contains(tables, key[0]) {
			w.fail(kept.Set(key, value, nil))
		}
	}
	return w.err
}
