package keyring

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	// answerSize is that of a job's digest and its total's.
	answerSize = 2 * len(bfv.Digest{})
	// maxUnflipped bounds the search for a flipped bit, whose time grows with the square of the size.
	maxUnflipped = 32 << 10
)

// load reads a file and decodes it. To call a secret damaged is to give it up for good, so that takes
// the same bytes several times running. Reads that go on differing are the machine's fault, and not the file's.
func load[T any](read func(string) ([]byte, error), path string, decode func([]byte) (*T, error)) (*T, error) {
	var last [sha256.Size]byte
	var secret *T
	var verdict error
	for try, alike := 0, 0; try < maxReads; try++ {
		contents, err := read(path)
		if err != nil && !errors.Is(err, errBadSector) {
			return nil, err
		}
		sum := sha256.Sum256(contents)
		if sum != last {
			secret, verdict = decode(contents)
		}
		clear(contents)
		if try > 0 && sum != last {
			alike = 0
			time.Sleep(rereadPause)
		}
		last, alike = sum, alike+1
		if !errors.Is(verdict, errDamaged) || (alike == readsToCondemn && err == nil) {
			return secret, verdict
		} else if alike == readsToCondemn {
			return nil, err
		}
	}
	return nil, errUnsteady
}

// decodeFile reads the answers that follow a prefix. Answers take the slots in order, so what follows a blank slot
// after the last of them is free room, whatever it holds. Any other slot that cannot be read might have been
// the answer for any job, and so condemns the secret.
func decodeFile(contents []byte, prefixLen int) (*file, error) {
	if prefixLen > len(contents) {
		return nil, errDamaged
	}
	f := &file{answered: make(map[bfv.Digest]entry), next: int64(prefixLen), size: int64(prefixLen)}
	var afterBlank, unreadable bool
	for slot := range slices.Chunk(contents[prefixLen:], slotSize) {
		offset, whole := f.size, len(slot) == slotSize
		f.size += slotSize
		switch {
		case whole && [slotSize]byte(slot) != [slotSize]byte{} && restoreAnswer(slot):
			f.answered[bfv.Digest(slot)] = entry{bfv.Digest(slot[32:]), offset}
			f.next, afterBlank = f.size, false
		case whole && isBlank(slot):
			afterBlank = true
		default:
			unreadable = true
		}
		if unreadable && !afterBlank {
			return nil, errDamaged
		}
	}
	f.prefix = slices.Clone(contents[:prefixLen])
	return f, nil
}

// isBlank allows for damage. An answer begins with two digests, which have so many zeros by a chance of under 2^-300.
func isBlank(slot []byte) bool {
	return bytes.Count(slot[:answerSize], []byte{0}) >= answerSize*3/4
}

// restoreAnswer reports whether a slot is sound, once its padding is cleared and a flipped bit is put back.
func restoreAnswer(slot []byte) bool {
	clear(slot[answerSize:checksumAt])
	return unflip(slot, sound)
}

// unflip reports whether data passes its check, as it is or with one bit put back. Two sound slots
// differ in at least five bits, and two sound openings would be a collision, so the bit is the right one.
func unflip(data []byte, check func([]byte) bool) bool {
	if check(data) {
		return true
	}
	for bit := 0; bit < 8*len(data) && len(data) <= maxUnflipped; bit++ {
		if data[bit/8] ^= 1 << (bit % 8); check(data) {
			return true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// headerFields returns what follows the magic in a file's first slot. The last
// byte of a magic is its version. Every version must seal that slot, since only so is it told from damage.
func headerFields(contents []byte, magic string) ([]byte, error) {
	version := len(magic) - 1
	switch {
	case len(contents) < slotSize || !unflip(contents[:slotSize], sound) || !bytes.HasPrefix(contents, []byte(magic[:version])):
		return nil, errDamaged
	case contents[version] != magic[version]:
		return nil, errVersion
	}
	return contents[len(magic):checksumAt], nil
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
