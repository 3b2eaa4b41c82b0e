package keyring

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
)

// blockSize is the most that one bad sector keeps from being read.
const blockSize = 4 << 10

// errBadSector comes with contents, of which some could not be read. The next read may give them.
var errBadSector = errors.New("the disk gives a read error, which may pass")

// readFile gives a bad sector as damage, so that it costs no more than other damage there would, and with [errBadSector].
func readFile(path string) ([]byte, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return nil, err
	}
	return readNoting(in, info.Size())
}

// readNoting is [readBlocks], but tells of a bad block.
func readNoting(in io.ReaderAt, size int64) ([]byte, error) {
	noting := &notingReader{ReaderAt: in}
	contents, err := readBlocks(noting, size)
	if err == nil && noting.failed {
		err = errBadSector
	}
	return contents, err
}

type notingReader struct {
	io.ReaderAt
	failed bool
}

func (r *notingReader) ReadAt(p []byte, offset int64) (int, error) {
	read, err := r.ReaderAt.ReadAt(p, offset)
	r.failed = r.failed || err != nil
	return read, err
}

// readBlocks fills a bad block with ones. Zeros would pass for free room, and an answer might be forgotten.
func readBlocks(in io.ReaderAt, size int64) ([]byte, error) {
	contents := make([]byte, size)
	for at := int64(0); at < size; at += blockSize {
		block := contents[at:min(at+blockSize, size)]
		if _, err := in.ReadAt(block, at); errors.Is(err, syscall.EIO) {
			copy(block, bytes.Repeat([]byte{0xff}, len(block)))
		} else if err != nil {
			clear(contents)
			return nil, err
		}
	}
	return contents, nil
}

type blockFile interface {
	io.ReaderAt
	io.WriterAt
}

// replaceBadBlocks writes whole those blocks of some contents that cannot be read, which may lengthen the file.
// To write part of one, the kernel would have to read it. The secret comes last, as in [file.rewrite].
func replaceBadBlocks(f blockFile, contents []byte) error {
	block := make([]byte, blockSize)
	defer clear(block)
	for number, want := range slices.Backward(slices.Collect(slices.Chunk(contents, blockSize))) {
		at := int64(number) * blockSize
		if _, err := f.ReadAt(block, at); errors.Is(err, syscall.EIO) {
			clear(block[copy(block, want):])
			if _, err := f.WriteAt(block, at); err != nil {
				return err
			}
		}
	}
	return nil
}
