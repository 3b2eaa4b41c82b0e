package piecestore

import (
	"os"
	"testing"
)

func TestAFileThatLosesBytesIsNoticedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(*Store)
		lost int
	}{
		"left alone": {func(*Store) {}, 0},
		"pruned":     {func(s *Store) { s.Prune(job, func(batch BatchID) bool { return batch == piece(0).Batch }) }, 0},
		"dropped":    {func(s *Store) { s.Remove(job) }, 0},
		"deleted":    {func(s *Store) { os.RemoveAll(s.dir) }, 1},
		"cut":        {func(s *Store) { os.Truncate(s.path(job), s.Size(job)-1) }, 1},
		"deleted, and grown again": {func(s *Store) {
			os.Remove(s.path(job))
			for number := range 5 {
				put(t, s, piece(2+number))
			}
		}, 1},
		"pruned, and deleted": {func(s *Store) {
			s.Prune(job, func(batch BatchID) bool { return batch == piece(0).Batch })
			os.Remove(s.path(job))
		}, 1},
	} {
		s := open(t, t.TempDir())
		put(t, s, piece(0))
		put(t, s, piece(1))
		c.do(s)
		if first, second := s.Lost(), s.Lost(); len(first) != c.lost || len(second) > 0 {
			t.Errorf("%s: %v are lost, and then %v", name, first, second)
		}
	}
}
