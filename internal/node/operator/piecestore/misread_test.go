package piecestore

import (
	"bytes"
	"os"
	"slices"
	"syscall"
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

// A badDisk cannot read the bytes from one offset to another.
type badDisk struct {
	contents []byte
	from, to int64
}

func (d badDisk) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < d.to && offset+int64(len(buffer)) > d.from {
		return copy(buffer, d.contents[offset:max(offset, d.from)]), syscall.EIO
	}
	return bytes.NewReader(d.contents).ReadAt(buffer, offset)
}

// fileOf returns a file of so many pieces of one size.
func fileOf(t *testing.T, pieces, size int) []byte {
	s := open(t, t.TempDir())
	for number := range pieces {
		put(t, s, Piece{Batch: piece(number).Batch, Data: make([]byte, size)})
	}
	return must(os.ReadFile(s.path(job)))
}

// A fitfulDisk fails its reads from one number to another.
type fitfulDisk struct {
	contents        []byte
	reads, from, to int
}

func (d *fitfulDisk) ReadAt(buffer []byte, offset int64) (int, error) {
	d.reads++
	if d.from <= d.reads && d.reads < d.to {
		return 0, syscall.EIO
	}
	return bytes.NewReader(d.contents).ReadAt(buffer, offset)
}

// The file would stay open, and deny pieces that it has, for as long as it is in use.
func TestReadsThatFailForAMomentHideNoPiece(t *testing.T) {
	const pieces, reads = 3, 80
	contents := fileOf(t, pieces, 11_000)
	for from := range reads {
		for to := from; to < reads; to++ {
			found := 0
			_, err := scanPastBadSectors(&fitfulDisk{contents, 0, from, to}, int64(len(contents)), func(int64, header) { found++ })
			if err == nil && found != pieces {
				t.Fatalf("reads %d to %d failed, and %d pieces were found", from, to-1, found)
			}
		}
	}
}

func TestBugABadSectorCostsAPollsWholeFile(t *testing.T) {
	const pieces, sector = 6, 4096
	contents := fileOf(t, pieces, 11_000)
	size := int64(len(contents))
	for from := int64(0); from < size; from += sector {
		found := 0
		end, err := scanPastBadSectors(badDisk{contents, from, from + sector}, size, func(int64, header) { found++ })
		if err != nil || end != size || found < pieces-1 {
			t.Errorf("with a bad sector at %d: found %d pieces, kept %d of %d bytes, and got %v", from, found, end, size, err)
		}
	}
	for _, size := range []int64{100, size} {
		if _, err := scanPastBadSectors(badDisk{contents, 0, size}, size, func(int64, header) {}); err == nil {
			t.Errorf("a file of %d bytes, of which none can be read, was taken to have no pieces", size)
		}
	}
}

// A spoiltStart cannot be written at its first byte. To write part of a sector, the kernel must read the rest.
type spoiltStart struct{ *os.File }

func (d spoiltStart) WriteAt(data []byte, offset int64) (int, error) {
	if offset == 0 {
		return 0, syscall.EIO
	}
	return d.File.WriteAt(data, offset)
}

func TestAPieceThatCannotBeMendedInPlaceIsAppended(t *testing.T) {
	s, p := open(t, t.TempDir()), piece(0)
	put(t, s, p)
	misread(s, int(s.Size(job))-1, func() {
		err := s.use(job, 0, func(j *jobFile) error { return j.file.write(spoiltStart{j.file.File}, headerOf(p), p.Data) })
		s.Forget(job)
		if err != nil || len(held(t, s, 1)) != 1 {
			t.Errorf("the piece is still damaged: %v", err)
		}
	})
}

func TestBugABadSectorHidesASoundPieceAfterIt(t *testing.T) {
	const pieces, sector = 20, 4096
	contents := fileOf(t, pieces, 1500)
	size := int64(len(contents))
	for from := int64(0); from < size; from += sector {
		var want, found []int64
		scan(bytes.NewReader(contents), size, func(offset int64, h header) {
			if offset+h.size() <= from || offset >= from+sector {
				want = append(want, offset)
			}
		})
		_, err := scanPastBadSectors(badDisk{contents, from, from + sector}, size, func(offset int64, _ header) { found = append(found, offset) })
		if err != nil || !slices.Equal(found, want) {
			t.Errorf("with a bad sector at %d: found %d of the %d pieces that begin elsewhere, and got %v", from, len(found), len(want), err)
		}
	}
}

// A shortDisk has room for only so many bytes of a file.
type shortDisk struct {
	*os.File
	room int64
}

func (d shortDisk) WriteAt(data []byte, offset int64) (int, error) {
	fits := min(int64(len(data)), max(0, d.room-offset))
	n, err := d.File.WriteAt(data[:fits], offset)
	if err == nil && n < len(data) {
		err = syscall.ENOSPC
	}
	return n, err
}

func TestAnAppendThatFailsIsTakenBack(t *testing.T) {
	s, p := open(t, t.TempDir()), piece(1)
	put(t, s, piece(0))
	size := s.Size(job)
	for _, room := range []int64{1, headerOf(p).size(), headerOf(p).size() + 1} {
		err := s.use(job, 0, func(j *jobFile) error {
			return j.file.write(shortDisk{j.file.File, size + room}, headerOf(p), p.Data)
		})
		if err == nil || s.Size(job) != size {
			t.Errorf("with room for %d bytes, %d were left in the file: %v", room, s.Size(job)-size, err)
		}
	}
	put(t, s, p)
	s.Forget(job)
	if got := held(t, s, 2); len(got) != 2 {
		t.Errorf("it holds the pieces %v", got)
	}
}
