package keyring

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// A poll's prefix is one slot (the magic, the network, the job digest, and the
// opening's SHA-256, length and locator), and then the opening, padded to whole slots.
// Before version 3.1 the locator was zero.
const (
	pollFormat = "poll-%d.key"
	pollMagic  = "QGOPEN_1"
)

// A kept is the file of one poll's opening.
type kept struct {
	digest bfv.Digest // of the job
	length int

	*file
}

// Polls lists the jobs that have an opening's file, sound or damaged, oldest first.
func (r *Ring) Polls() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.openings))
}

// Keep syncs a job's opening to disk, unless it is there. The seat's epoch key
// must still be held, since the opening inherits what that has answered.
func (r *Ring) Keep(seat Seat, opening *bfv.Opening) error {
	// An answer takes this lock too. So each is either there to be copied, or will find the opening.
	defer r.jobs.lock(seat.Job)()
	key := r.Pinned(seat)
	if key == nil {
		return ErrNoSecret
	} else if r.Keeps(seat) {
		return nil
	}
	total, answered, err := key.answerOf(seat.Digest)
	if err != nil {
		return err
	}
	if err := r.forget(seat.Job); err != nil { // a crash may have left half a file
		return err
	}
	k := r.newKept(seat, opening)
	if answered {
		k.answered[seat.Digest] = entry{total: total}
	}
	err = k.create()
	if err != nil {
		// A disk that failed the writing may have failed the shredding too, so this counts as a damaged file.
		clear(k.prefix)
		k = nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.openings[seat.Job] = k
	return err
}

func (r *Ring) newKept(seat Seat, opening *bfv.Opening) *kept {
	data := opening.Bytes()
	defer clear(data)
	prefix := make([]byte, pollPrefixLen(len(data)))
	copy(prefix, r.pollHeader(seat.Digest, data))
	copy(prefix[slotSize:], data)
	f := &file{path: r.path(pollFormat, seat.Job), prefix: prefix, answered: make(map[bfv.Digest]entry)}
	return &kept{digest: seat.Digest, length: len(data), file: f}
}

func (r *Ring) pollHeader(job bfv.Digest, opening []byte) []byte {
	hash, order := sha256.Sum256(opening), binary.LittleEndian
	return seal([]byte(pollMagic), r.network[:], job[:], hash[:], order.AppendUint32(nil, uint32(len(opening))), order.AppendUint64(nil, locator(opening)))
}

func pollPrefixLen(opening int) int { return (opening + 2*slotSize - 1) / slotSize * slotSize }

func (r *Ring) kept(seat Seat) *kept {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.openings[seat.Job]; k != nil && k.digest == seat.Digest {
		return k
	}
	return nil
}

// Keeps reports whether the folder has a seat's opening.
func (r *Ring) Keeps(seat Seat) bool { return r.kept(seat) != nil }

// Opening returns a copy of a seat's opening, which the caller must erase.
func (r *Ring) Opening(seat Seat) (*bfv.Opening, error) { return r.kept(seat).opening() }

// ReadBack is like Opening, but reads the disk: it returns what a restart would find.
// It syncs the file too, since an epoch key is about to be erased on the strength of it.
func (r *Ring) ReadBack(seat Seat) (*bfv.Opening, error) {
	defer r.jobs.lock(seat.Job)()
	held := r.kept(seat)
	if held == nil {
		return nil, ErrNoSecret
	}
	k, err := r.loadKept(seat.Job)
	if err != nil {
		return nil, err
	}
	defer clear(k.prefix)
	held.mu.Lock()
	held.found = true
	held.mu.Unlock()
	if _, err := held.secure(); err != nil {
		return nil, err
	}
	if err := held.inherit(r.Pinned(seat)); err != nil {
		return nil, err
	}
	return k.opening()
}

// inherit records the epoch key's answer, if the opening has none. A power cut can
// leave that so, if it comes between the writing of the file and its first sync.
func (k *kept) inherit(key *Key) error {
	if _, has, err := k.answerOf(k.digest); err != nil || has || key == nil {
		return err
	}
	if total, answered, _ := key.answerOf(k.digest); answered {
		return k.answer(k.digest, total)
	}
	return nil
}

func (k *kept) opening() (*bfv.Opening, error) {
	if k == nil {
		return nil, ErrNoSecret
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.prefix == nil {
		return nil, ErrNoSecret
	}
	return bfv.ParseOpening(k.prefix[slotSize : slotSize+k.length])
}

// Forget destroys a job's opening, if there is one. Only the log can show when that is safe.
func (r *Ring) Forget(job uint64) error {
	defer r.jobs.lock(job)()
	return r.forget(job)
}

func (r *Ring) forget(job uint64) error {
	r.giveUp(r.path(pollFormat, job))
	r.mu.Lock()
	k := r.openings[job]
	r.mu.Unlock()
	f := &file{path: r.path(pollFormat, job)}
	if k != nil {
		f = k.file
	}
	if err := f.erase(); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.openings, job)
	return nil
}

// loadKept only reads, since a start must not wait for a sync for each open poll.
func (r *Ring) loadKept(job uint64) (*kept, error) {
	path := r.path(pollFormat, job)
	k, err := load(readFile, path, r.decodeKept)
	if err != nil {
		return nil, err
	}
	k.path, k.found = path, true
	return k, nil
}

func (r *Ring) decodeKept(contents []byte) (*kept, error) {
	fields, err := r.ownFields(contents, pollMagic)
	if err != nil {
		return nil, err
	}
	k := &kept{digest: bfv.Digest(fields), length: int(binary.LittleEndian.Uint32(fields[64:]))}
	located := binary.LittleEndian.Uint64(fields[68:])
	if k.length > len(contents)-slotSize || !restoreOpening(contents[slotSize:slotSize+k.length], [sha256.Size]byte(fields[32:]), located) {
		return nil, errDamaged
	}
	if k.file, err = decodeFile(contents, pollPrefixLen(k.length)); err != nil {
		return nil, err
	}
	if k.outdated = located == 0; k.outdated {
		copy(k.prefix, r.pollHeader(k.digest, contents[slotSize:slotSize+k.length]))
	}
	return k, nil
}

// locator is the exclusive or of the numbers of all bits that are set, so a flipped bit changes it by its own number. It is never zero.
func locator(data []byte) uint64 {
	// A bit's number is that of its byte, and then three bits for its place there. An even number of either cancels.
	sum, places := uint64(1<<63), byte(0)
	for i, b := range data {
		sum ^= uint64(8*i) * uint64(bits.OnesCount8(b)&1)
		places ^= b
	}
	for place := range uint64(8) {
		sum ^= place * uint64(places>>place&1)
	}
	return sum
}

// restoreOpening reports whether an opening has its hash, once a flipped bit is put back.
func restoreOpening(opening []byte, hash [sha256.Size]byte, located uint64) bool {
	hasItsHash := func(data []byte) bool { return sha256.Sum256(data) == hash }
	if located == 0 {
		return unflip(opening, hasItsHash)
	}
	if hasItsHash(opening) {
		return true
	}
	if bit := located ^ locator(opening); bit/8 < uint64(len(opening)) {
		opening[bit/8] ^= 1 << (bit % 8)
	}
	return hasItsHash(opening)
}
