package state

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
)

const (
	// maxLeafSize is more than any command could log.
	maxLeafSize = 4 * replica.MaxCommandSize
	// historyBatch is how many leaves are stored, or indexed, in one write.
	historyBatch = 256
)

var errHistory = errors.New("the leaves are not those of the snapshot's log")

// History is a [replica.History]: the Merkle log, and the indexes that follow from its
// leaves alone. Only leaves travel. The receiver checks their root and makes the rest again.
type History struct{}

// Tables implements [replica.History]. Each must be written by nothing but appendEvents,
// and from nothing but the event. A table that is not listed is hashed whole at every savepoint.
func (History) Tables() []byte {
	return []byte{
		merklelog.LeafPrefix, merklelog.HashPrefix,
		byte(byOperator), byte(byRequester), byte(batchLeaves), byte(serialLeaves), byte(noteLeaves),
	}
}

// Head implements [replica.History]. It is the log's root and then its size.
func (History) Head(db pebble.Reader) ([]byte, error) {
	log, err := merklelog.Open(db)
	if err != nil {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(log.Head().Root, log.Size()), nil
}

// Send implements [replica.History].
func (History) Send(w *bufio.Writer, db pebble.Reader, head []byte) error {
	return eachLeaf(db, 0, lastNumber(head), func(_ uint64, leaf []byte) error { return replica.WriteField(w, leaf) })
}

func eachLeaf(db pebble.Reader, from, to uint64, visit func(index uint64, leaf []byte) error) error {
	leaves := table(merklelog.LeafPrefix)
	return scan(db, leaves.at(from), leaves.at(to), func(key, leaf []byte) error { return visit(lastNumber(key), leaf) })
}

// Receive implements [replica.History]. It decodes no leaf until all are known to be true.
func (h History) Receive(r *bufio.Reader, db *pebble.DB, head []byte) error {
	size, log := lastNumber(head), new(merklelog.Appender)
	for log.Size() < size {
		if err := receiveLeaves(r, db, log, min(size, log.Size()+historyBatch)); err != nil {
			return err
		}
	}
	if !bytes.HasPrefix(head, log.Head().Root) {
		return errHistory
	}
	for from := uint64(0); from < size; from += historyBatch {
		if err := h.reindex(db, from, from+historyBatch); err != nil {
			return err
		}
	}
	return nil
}

func receiveLeaves(r *bufio.Reader, db *pebble.DB, log *merklelog.Appender, until uint64) (err error) {
	batch := db.NewBatch()
	defer batch.Close()
	var leaf []byte
	for log.Size() < until {
		leaf, err = replica.ReadField(r, leaf, maxLeafSize)
		if err := errors.Join(err, log.Append(batch, leaf)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// reindex runs the same code as applying did, and keeps what that writes to the history's tables.
func (h History) reindex(db *pebble.DB, from, to uint64) error {
	w := &writer{tx: &replica.Tx{Batch: db.NewIndexedBatch()}}
	defer w.tx.Close()
	w.fail(eachLeaf(db, from, to, func(index uint64, leaf []byte) error {
		event, err := decode[api.Event](leaf)
		if err == nil {
			w.index(event, index)
		}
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
