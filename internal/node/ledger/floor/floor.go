// Package floor keeps the last head that a replica has signed, in its keys folder.
// That folder outlives the data folder, so a replica that loses its data still
// signs nothing that contradicts its earlier word.
//
// The file is written a hundred times a second, so it is written in place. It has
// two slots of one disk block each, used in turn: a write that is torn by a power
// cut spoils only a head that was not yet signed. Each slot is a line of text:
//
//	floor v1 <size> <root in base64> <CRC-32 of all that, in hex>
package floor

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// Name is the file's name in the keys folder.
const Name = "floor"

const slotSize = 4096

// ErrDamaged means that neither slot can be read. A replica never leaves its floor
// by itself, so that is for its keeper to decide.
var ErrDamaged = errors.New("the floor is damaged")

// A File is an open floor. It is for one goroutine at a time.
type File struct {
	file *os.File
	next int // the slot that does not hold the floor
}

// Read returns the floor in a keys folder, or the zero Tree if it has none.
func Read(keysDir string) (tlog.Tree, error) {
	head, _, err := read(filepath.Join(keysDir, Name))
	if errors.Is(err, fs.ErrNotExist) {
		return tlog.Tree{}, nil
	}
	return head, err
}

// Open is Read for the replica itself. It creates the file if there is none.
func Open(keysDir string) (*File, tlog.Tree, error) {
	path := filepath.Join(keysDir, Name)
	head, slot, err := read(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.CreateFile(path, []byte(encode(head)+encode(head)), 0o600)
	}
	if err != nil {
		return nil, tlog.Tree{}, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, tlog.Tree{}, err
	}
	// The last process may have died between writing this head and syncing it.
	if err := durable.SyncData(file); err != nil {
		return nil, tlog.Tree{}, errors.Join(err, file.Close())
	}
	return &File{file: file, next: 1 - slot}, head, nil
}

// Write returns once head is durable. After an error the process must stop.
func (f *File) Write(head tlog.Tree) error {
	if _, err := f.file.WriteAt([]byte(encode(head)), int64(f.next*slotSize)); err != nil {
		return err
	}
	f.next = 1 - f.next
	return durable.SyncData(f.file)
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// read returns the larger of the heads that can be read, and its slot.
func read(path string) (head tlog.Tree, slot int, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return tlog.Tree{}, 0, err
	}
	slot = -1
	for i := range min(2, len(data)/slotSize) {
		found, ok := decode(string(data[i*slotSize:][:slotSize]))
		if ok && (slot < 0 || found.N > head.N) {
			head, slot = found, i
		}
	}
	if slot < 0 {
		return tlog.Tree{}, 0, fmt.Errorf("%w: to go on as a restored replica, delete %s and the data folder", ErrDamaged, path)
	}
	return head, slot, nil
}

func encode(head tlog.Tree) string {
	line := fmt.Sprintf("floor v1 %d %s", head.N, head.Hash)
	line = fmt.Sprintf("%s %08x", line, crc32.ChecksumIEEE([]byte(line)))
	return line + strings.Repeat(" ", slotSize-len(line)-1) + "\n"
}

func decode(slot string) (head tlog.Tree, ok bool) {
	var root string
	if _, err := fmt.Sscanf(slot, "floor v1 %d %s", &head.N, &root); err != nil {
		return tlog.Tree{}, false
	}
	head.Hash, _ = tlog.ParseHash(root)
	return head, encode(head) == slot
}
