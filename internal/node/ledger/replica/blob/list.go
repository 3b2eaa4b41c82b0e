package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
)

// A listed is a blob that a replica holds, with the date of its copy.
type listed struct {
	hash      Hash
	namedByMs int64
}

const listedSize = len(Hash{}) + 8

// listName is that of the request for a list.
const listName = "dated-blobs"

// bareListName is what version 2 has in its place. That list has only hashes.
const bareListName = "blobs"

// askList requests a peer's list, and says how long each of its records is.
func (s *Store) askList(ctx context.Context, member int) (_ *peer.Body, recordSize int, err error) {
	body, err := s.cfg.Network.Do(ctx, member, "GET", listName, nil)
	if !errors.Is(err, peer.ErrNotFound) {
		return body, listedSize, err
	}
	body, err = s.cfg.Network.Do(ctx, member, "GET", bareListName, nil)
	return body, len(Hash{}), err
}

func (blob listed) write(w io.Writer) error {
	_, err := w.Write(binary.BigEndian.AppendUint64(blob.hash[:], uint64(blob.namedByMs)))
	return err
}

// readListed returns io.EOF only between blobs. It takes no date after latest, or a liar could have a blob kept for good.
func readListed(r io.Reader, size int, latest time.Time) (listed, error) {
	var record [listedSize]byte
	_, err := io.ReadFull(r, record[:size])
	blob := listed{Hash(record[:]), int64(binary.BigEndian.Uint64(record[len(Hash{}):]))}
	if size < listedSize || blob.namedByMs < 0 || blob.namedByMs > latest.UnixMilli() {
		blob.namedByMs = undated
	}
	return blob, err
}

// serveList sends every blob that the state keeps or that an entry may yet name. The rest only await the
// next sweep. The asker may have swept those already, and would stay at its gate to copy them back.
func (s *Store) serveList(w http.ResponseWriter, r *http.Request) {
	if err := await(r.Context(), s.files.flush()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	applied := s.cfg.Applied() // first, or an entry could slip in between the two
	keeps, stop := inOrder(s.cfg.Kept())
	defer stop()
	for hash, at := range s.files.all() {
		if !s.files.present(at) || (expired(at.namedByMs, applied) && !keeps(hash)) {
			continue
		}
		if (listed{hash, at.namedByMs}).write(w) != nil {
			return
		}
	}
}

// inOrder returns a test of whether a sorted sequence has a hash, for hashes that come in order too.
func inOrder(sorted iter.Seq[Hash]) (has func(Hash) bool, stop func()) {
	next, stop := iter.Pull(sorted)
	var reached Hash
	more := true
	return func(hash Hash) bool {
		for more && bytes.Compare(reached[:], hash[:]) < 0 {
			reached, more = next()
		}
		return reached == hash
	}, stop
}
