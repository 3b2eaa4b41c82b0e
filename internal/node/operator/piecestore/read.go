package piecestore

import (
	"errors"
	"hash/crc32"
	"os"
)

// A Reader is one job's file, open and indexed.
type Reader struct {
	file    *os.File
	records map[BatchID][]place
}

// A place is where a piece lies in its file.
type place struct {
	offset           int64
	length, checksum uint32
}

// Reader opens a job's file, and changes nothing in it.
func (s *Store) Reader(job uint64) (*Reader, error) {
	file, err := os.Open(s.path(job))
	if err != nil {
		return nil, err
	}
	r := &Reader{file: file, records: map[BatchID][]place{}}
	info, err := file.Stat()
	if err == nil {
		_, err = scanPastBadSectors(file, info.Size(), func(offset int64, h header) {
			r.records[h.batch] = append(r.records[h.batch], place{offset + h.size(), h.length, h.checksum})
		})
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// Pieces returns a batch's pieces that are whole. There are several if the operator has held several seats.
// It leaves out those that fail their checksums. With an error, others could not be read.
func (r *Reader) Pieces(batch BatchID) (pieces [][]byte, err error) {
	for _, p := range r.records[batch] {
		piece := make([]byte, p.length)
		for range readTries {
			if _, readErr := r.file.ReadAt(piece, p.offset); readErr != nil {
				err = readErr
				break
			}
			if crc32.ChecksumIEEE(piece) == p.checksum {
				pieces = append(pieces, piece)
				break
			}
		}
	}
	return pieces, err
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
