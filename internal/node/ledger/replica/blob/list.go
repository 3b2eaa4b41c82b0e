package blob

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"net/http"
	"time"
)

// A listed is a blob that a replica holds, with the date of its copy.
type listed struct {
	hash      Hash
	namedByMs int64
}

const listedSize = len(Hash{}) + 8

// A listForm is a request for a list, and how many bytes each blob has in the answer.
type listForm struct {
	name string
	size int
}

// Replicas of version 2 know only the list with no dates. One that is upgraded late must not keep Q others at their gates.
var datedList, bareList = listForm{"dated-blobs", listedSize}, listForm{"blobs", len(Hash{})}

func (f listForm) write(w io.Writer, blob listed) error {
	_, err := w.Write(binary.BigEndian.AppendUint64(blob.hash[:], uint64(blob.namedByMs))[:f.size])
	return err
}

// read returns io.EOF only between blobs. It takes no date after latest, or a liar could have a blob kept for good.
func (f listForm) read(r io.Reader, latest time.Time) (listed, error) {
	var record [listedSize]byte
	_, err := io.ReadFull(r, record[:f.size])
	blob := listed{Hash(record[:]), int64(binary.BigEndian.Uint64(record[len(Hash{}):]))}
	if blob.namedByMs < 0 || blob.namedByMs > latest.UnixMilli() {
		blob.namedByMs = undated
	}
	return blob, err
}

// serveList sends every blob that the state keeps or that an entry may yet name. The rest only await the
// next sweep. The asker may have swept those already, and would stay at its gate to copy them back.
func (s *Store) serveList(w http.ResponseWriter, r *http.Request, form listForm) {
	if err := await(r.Context(), s.files.flush()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, applied := s.cfg.Times() // first, or an entry could slip in between the two
	keeps, stop := inOrder(s.cfg.Kept())
	defer stop()
	for hash, at := range s.files.all() {
		if !s.files.present(at) || (expired(at.namedByMs, applied) && !keeps(hash)) {
			continue
		}
		if form.write(w, listed{hash, at.namedByMs}) != nil {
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
