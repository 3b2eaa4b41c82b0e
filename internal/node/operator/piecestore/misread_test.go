package piecestore

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
)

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
	contents := fileOf(pieces, 11_000)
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

func TestABadSectorCostsAPollsWholeFile(t *testing.T) {
	const pieces, sector = 6, 4096
	contents := fileOf(pieces, 11_000)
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

func TestABadSectorHidesASoundPieceAfterIt(t *testing.T) {
	const pieces, sector = 20, 4096
	contents := fileOf(pieces, 1500)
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
