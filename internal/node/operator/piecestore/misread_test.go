package piecestore

import (
	"os"
	"slices"
	"testing"
)

// misread has a byte of the job's file read wrongly during some work. The disk has the right one.
func misread(s *Store, offset int, work func()) {
	disk := must(os.OpenFile(s.path(job), os.O_RDWR, 0))
	defer disk.Close()
	truth := make([]byte, 1)
	must(disk.ReadAt(truth, int64(offset)))
	must(disk.WriteAt([]byte{truth[0] ^ 0x10}, int64(offset)))
	work()
	if int64(offset) < must(disk.Stat()).Size() {
		must(disk.WriteAt(truth, int64(offset))) // which does not reach a file that has taken this one's place
	}
}

func TestBugAMisreadDestroysAPiece(t *testing.T) {
	contents, _ := threePieces(t)
	s := open(t, t.TempDir())
	for name, test := range map[string]struct {
		work func()
		want []int
	}{
		"an opening":     {func() { held(t, s, 3) }, []int{0, 1, 2}},
		"a put":          {func() { put(t, s, piece(3)) }, []int{0, 1, 2, 3}},
		"a prune":        {func() { s.Prune(job, func(batch BatchID) bool { return batch[0] != 1 }) }, []int{0, 2}},
		"a prune to one": {func() { s.Prune(job, func(batch BatchID) bool { return batch[0] == 0 }) }, []int{0}},
	} {
		for offset := 0; offset < len(contents); offset += 11 {
			s.Forget(job)
			os.WriteFile(s.path(job), contents, 0o600)
			misread(s, offset, test.work)
			s.Forget(job)
			got := held(t, s, 4)
			if slices.ContainsFunc(test.want, func(number int) bool { return !slices.Contains(got, number) }) {
				t.Errorf("byte %d was misread during %s, which left %v", offset, name, got)
				break
			}
		}
	}
}

func TestADamagedFileIsRemovedAtTheEndOfItsRetention(t *testing.T) {
	s := open(t, t.TempDir())
	os.WriteFile(s.path(job), make([]byte, 500), 0o600)
	if err := s.Remove(job); err != nil || len(must(os.ReadDir(s.dir))) != 0 {
		t.Errorf("something is left: %v", err)
	}
}

// A crash has torn the last record, and its header is misread at the opening, so it is not cut off.
func TestBugATornRecordSwallowsTheNextPiece(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, piece(0))
	torn := must(os.Stat(s.path(job))).Size()
	put(t, s, piece(1))
	s.Forget(job)
	if err := os.Truncate(s.path(job), must(os.Stat(s.path(job))).Size()-1); err != nil {
		t.Fatal(err)
	}
	misread(s, int(torn), func() { put(t, s, piece(2)) })
	s.Forget(job)
	if _, err := s.Get(job, piece(2).Batch); err != nil {
		t.Errorf("the piece that was confirmed gives: %v", err)
	}
}
