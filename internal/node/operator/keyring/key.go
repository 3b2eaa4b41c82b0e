package keyring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// An epoch's file is a row of checksummed slots: a header, one slot for each
// answer, and zeros. The zeros are written ahead of need, so that recording an
// answer allocates nothing and its sync is one block and no journal entry. No
// slot crosses a sector, so a crash cannot tear one.
const (
	slotSize   = 128
	extentSize = 128 * slotSize
	checksumAt = slotSize - crc32.Size
	magic      = "QGEPOCH1"
)

// ErrOtherTotal refuses a second decryption for one job.
var ErrOtherTotal = errors.New("keyring: another total has been answered for this job")

var (
	errDamaged = errors.New("keyring: the epoch's file is damaged")
	errVersion = errors.New("keyring: an epoch's file is of a version that this program does not read")
)

// A Key is one epoch's lattice key.
type Key struct {
	Epoch   uint64
	Secret  *bfv.OperatorSecret
	Digest  bfv.Digest // of the public key
	Created time.Time

	path  string
	syncs durable.Group

	mu       sync.Mutex
	answered map[bfv.Digest]bfv.Digest // job digest to total digest
	next     int64                     // the offset of the first free slot
	size     int64
}

// Answer records for good that this key decrypts total for a job, and fails with
// [ErrOtherTotal] if it has been used for another. Two shares of different
// totals would expose ballots, so no share may leave before Answer returns nil.
func (k *Key) Answer(job, total bfv.Digest) error {
	f, err := os.OpenFile(k.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := k.record(f, job, total); err != nil {
		return err
	}
	// An answer found in the file is synced too: its writer may have died first.
	return k.syncs.Sync(func() error { return durable.SyncData(f) })
}

func (k *Key) record(f *os.File, job, total bfv.Digest) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if earlier, ok := k.answered[job]; ok {
		if earlier != total {
			return ErrOtherTotal
		}
		return nil
	}
	data := seal(job[:], total[:])
	if k.next == k.size {
		data = append(data, make([]byte, extentSize-slotSize)...)
	}
	if _, err := f.WriteAt(data, k.next); err != nil {
		return err
	}
	k.answered[job] = total
	k.size = max(k.size, k.next+int64(len(data)))
	k.next += slotSize
	return nil
}

func (r *Ring) load(epoch uint64) (*Key, error) {
	contents, err := os.ReadFile(r.path(epoch))
	if err != nil {
		return nil, err
	}
	defer clear(contents)
	h, answered, used, err := decode(contents)
	defer clear(h.seed[:])
	if err != nil {
		return nil, err
	}
	if h.network != r.network {
		return nil, fmt.Errorf("%s belongs to network %x: give each network a keys folder of its own", r.path(epoch), h.network)
	}
	secret, err := bfv.NewOperatorSecret(r.profile, r.network, h.seed[:])
	if err != nil {
		return nil, err
	}
	return &Key{
		Epoch: epoch, Secret: secret, Digest: h.digest, Created: time.UnixMilli(h.createdMs),
		path: r.path(epoch), answered: answered, next: int64(used), size: int64(len(contents)),
	}, nil
}

type header struct {
	network   [32]byte
	digest    bfv.Digest
	seed      [bfv.SeedSize]byte
	createdMs int64
}

func (h header) encode() []byte {
	return seal([]byte(magic), h.network[:], h.digest[:], h.seed[:], binary.LittleEndian.AppendUint64(nil, uint64(h.createdMs)))
}

// decode reads a whole file, and returns the offset after its last slot in use.
// A damaged answer might have been for any job, so it condemns the key.
func decode(contents []byte) (h header, answered map[bfv.Digest]bfv.Digest, used int, err error) {
	if ofAnotherVersion(contents) {
		return header{}, nil, 0, errVersion
	}
	if len(contents)%slotSize != 0 || !bytes.HasPrefix(contents, []byte(magic)) || !sound(contents[:slotSize]) {
		return header{}, nil, 0, errDamaged
	}
	fields := contents[len(magic):]
	h = header{[32]byte(fields), bfv.Digest(fields[32:]), [bfv.SeedSize]byte(fields[64:]), int64(binary.LittleEndian.Uint64(fields[96:]))}

	answered, used = make(map[bfv.Digest]bfv.Digest), slotSize
	for offset := slotSize; offset < len(contents); offset += slotSize {
		switch slot := contents[offset : offset+slotSize]; {
		case sound(slot):
			answered[bfv.Digest(slot)] = bfv.Digest(slot[32:])
			used = offset + slotSize
		case [slotSize]byte(slot) != [slotSize]byte{}:
			return header{}, nil, 0, errDamaged
		}
	}
	return h, answered, used, nil
}

// ofAnotherVersion tells a file whose magic ends in another version from one of
// ours that is damaged just there.
func ofAnotherVersion(contents []byte) bool {
	version := len(magic) - 1
	if len(contents) < len(magic) || string(contents[:version]) != magic[:version] || contents[version] == magic[version] {
		return false
	}
	var mended [slotSize]byte
	defer clear(mended[:])
	copy(mended[:], contents)
	mended[version] = magic[version]
	return !sound(mended[:])
}

// seal makes a slot of the fields.
func seal(fields ...[]byte) []byte {
	slot := make([]byte, checksumAt, slotSize)
	rest := slot
	for _, field := range fields {
		rest = rest[copy(rest, field):]
	}
	return binary.LittleEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

func sound(slot []byte) bool {
	return crc32.ChecksumIEEE(slot[:checksumAt]) == binary.LittleEndian.Uint32(slot[checksumAt:])
}
