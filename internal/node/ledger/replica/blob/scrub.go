package blob

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
)

// scrubPage is how much of the index a scrub takes at a time. An iterator that was
// kept open for the whole of one would keep the database from freeing anything.
const scrubPage = 256

// Scrub reads every blob once, and has those that are bad fetched again. It calls pace with the
// size of each read. It begins anywhere, or a replica that often restarts would never read the last.
func (s *Store) Scrub(ctx context.Context, pace func(bytes int)) {
	var first Hash
	rand.Read(first[:])
	s.scrubRange(ctx, indexKey(first), indexEnd, pace)
	s.scrubRange(ctx, indexStart, indexKey(first), pace)
}

func (s *Store) scrubRange(ctx context.Context, from, to []byte, pace func(bytes int)) {
	for ctx.Err() == nil {
		var page []appended
		for hash, at := range s.files.between(from, to) {
			page = append(page, appended{hash: hash, at: at})
			if len(page) == scrubPage {
				break
			}
		}
		for _, blob := range page {
			pace(int(span(blob.at.size)))
			s.scrubOne(blob.hash, blob.at)
		}
		if len(page) < scrubPage {
			return
		}
		from = append(indexKey(page[scrubPage-1].hash), 0)
	}
}

func (s *Store) scrubOne(hash Hash, at location) {
	data, err := s.readLocal(hash)
	if err == nil && sha256.Sum256(data) != hash {
		s.cfg.Logger.Error("a blob does not have its hash", "hash", hexOf(hash))
		current, _ := s.files.lookUp(hash)
		at.namedByMs = current.namedByMs
		s.files.forget(hash, at)
		s.Want([]Hash{hash})
	}
}
