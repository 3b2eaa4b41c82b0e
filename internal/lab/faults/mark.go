package faults

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
)

const (
	// worthMarking is the size from which a file is marked, and not copied.
	worthMarking = 256 << 10
	// markedEnd is how much of a file a mark remembers.
	markedEnd = 4 << 10
)

// A mark is how far a file that only grows had got. With a second name for the file, that
// is as good as a copy, and takes no time. Copying seven busy replicas takes many seconds.
type mark struct {
	size int64
	end  []byte // shows whether the file was written over after all
}

// onlyGrows holds for the files of a replica's database and for its blobs, by their names in the data folder.
func onlyGrows(name string) bool {
	return strings.HasPrefix(name, "db/") || strings.HasPrefix(name, "blobs/")
}

// markFile gives a file a second name, which keeps it if the node deletes it.
func markFile(from, to string, size int64) (*mark, error) {
	os.Remove(to) // if it stays, the next step fails
	if err := os.Link(from, to); err != nil {
		return nil, err
	}
	end, err := bytesBefore(to, size)
	return &mark{size, end}, err
}

// rewind makes a marked file what it was. If it has another name, another snapshot may need the rest, so it is copied.
func (m *mark) rewind(path string) error {
	end, err := bytesBefore(path, m.size)
	if err != nil || !bytes.Equal(end, m.end) {
		return fmt.Errorf("%s has been written over since the snapshot, which takes it only to grow (%v)", path, err)
	}
	info, err := os.Stat(path)
	if err != nil || info.Size() == m.size {
		return err
	}
	if info.Sys().(*syscall.Stat_t).Nlink == 1 {
		return os.Truncate(path, m.size)
	}
	return copyFile(path, path, m.size)
}

func bytesBefore(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	end := make([]byte, markedEnd)
	_, err = file.ReadAt(end, offset-markedEnd)
	return end, err
}
