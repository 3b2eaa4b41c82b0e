package keyring

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// keeping returns a ring whose only secret is an opening of some size.
func keeping(t *testing.T, size int) (*Ring, Seat, []byte) {
	ring, opening := open(t.TempDir()), slices.Concat(openingSeed, bytes.Repeat([]byte{7}, size))
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 9)
	check(t, errors.Join(ring.Keep(seat, must(bfv.ParseOpening(opening))), ring.Erase(1)))
	return ring, seat, opening
}

func edit(t *testing.T, path string, change func([]byte)) {
	contents := must(os.ReadFile(path))
	change(contents)
	check(t, os.WriteFile(path, contents, 0o600))
}

func wantOpening(t *testing.T, dir string, seat Seat, want []byte) {
	t.Helper()
	if got, err := open(dir).Opening(seat); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("an opening of %d bytes is lost or changed: %v", len(want), err)
	}
}

func TestAnOpeningOfAnySizeOutlastsAFlippedBit(t *testing.T) {
	for _, size := range []int{30_000, 1 << 20} {
		for _, at := range []int{0, 1001, size - 1} {
			ring, seat, opening := keeping(t, size)
			edit(t, ring.path(pollFormat, seat.Job), func(b []byte) { b[slotSize+at] ^= 1 << (at % 8) })
			wantOpening(t, ring.dir, seat, opening)
		}
	}
}

func TestAnOpeningWithNoLocatorIsSearchedAndGetsOne(t *testing.T) {
	const locatorAt = len(pollMagic) + 3*32 + 4
	ring, seat, opening := keeping(t, 30_000)
	path := ring.path(pollFormat, seat.Job)
	want := must(os.ReadFile(path))
	for _, flip := range []byte{0, 4} {
		edit(t, path, func(b []byte) { copy(b, seal(b[:locatorAt])); b[slotSize+100] ^= flip })
		wantOpening(t, ring.dir, seat, opening)
		if damaged := must(open(ring.dir).Mend()); (flip == 0 && len(damaged) > 0) || !bytes.Equal(must(os.ReadFile(path)), want) {
			t.Errorf("the file has no locator, or is called damaged: %v", damaged)
		}
	}
}

func TestDamageIsNotTakenForALaterVersion(t *testing.T) {
	ring, seat := answeredRing(t)
	edit(t, ring.path(pollFormat, seat.Job), func(b []byte) { b[len(pollMagic)-1] ^= 4; b[50] ^= 4 })
	if ring = open(ring.dir); ring.Pinned(seat) == nil || ring.Keeps(seat) || !errors.Is(ring.Trouble(), errDamaged) {
		t.Errorf("it is not just that file that is damaged: %v", ring.Trouble())
	}
}

func TestAFileThatCannotBeOpenedCostsOnlyItsSecretAndOnlyMeanwhile(t *testing.T) {
	ring, seat, _ := keeping(t, 300)
	other := seatOf(must(ring.Generate(bfv.V3, 2, time.Now())), 10)
	path := ring.path(pollFormat, seat.Job)
	check(t, errors.Join(os.Rename(path, path+".aside"), os.Symlink(path, path)))
	ring = open(ring.dir)
	if check(t, ring.Answer(other, digestOf(1))); ring.Keeps(seat) || !ring.MayReturn(seat) || ring.MayReturn(other) {
		t.Fatalf("it is wrong about what it has: %v", ring.Trouble())
	}
	check(t, os.Rename(path+".aside", path))
	if must(ring.Mend()); !ring.Keeps(seat) || ring.Trouble() != nil {
		t.Errorf("the secret has not come back: %v", ring.Trouble())
	}
}

// A badSector is a file with one block that cannot be read, or partly written, until it is written whole.
type badSector struct {
	data []byte
	at   int64
}

func (b *badSector) meets(p []byte, offset int64) bool {
	return b.at >= 0 && offset < b.at+blockSize && offset+int64(len(p)) > b.at
}

func (b *badSector) ReadAt(p []byte, offset int64) (int, error) {
	if b.meets(p, offset) {
		return 0, syscall.EIO
	}
	return bytes.NewReader(b.data).ReadAt(p, offset)
}

func (b *badSector) WriteAt(p []byte, offset int64) (int, error) {
	if b.meets(p, offset) {
		if offset > b.at || offset+int64(len(p)) < b.at+blockSize {
			return 0, syscall.EIO
		}
		b.at = -1
	}
	copy(b.data[offset:], p)
	return len(p), nil
}

func TestABadSectorCostsAKeyOnlyWhereAnAnswerMayBe(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	const answers = blockSize / slotSize // so that the last is alone in the second block
	for job := range answers {
		check(t, ring.Answer(seatOf(key, job), digestOf(1)))
	}
	for at := int64(0); at < key.size; at += blockSize {
		disk := &badSector{key.contents(), at}
		switch got, err := ring.decodeKey(must(readBlocks(disk, key.size))); {
		case at < key.next && !errors.Is(err, errDamaged):
			t.Errorf("the answers at %d are forgotten: %v", at, err)
		case at >= key.next && (err != nil || len(got.answered) != answers):
			t.Errorf("free room at %d costs the key: %v", at, err)
		}
		if check(t, replaceBadBlocks(disk, key.contents())); !bytes.Equal(must(readBlocks(disk, key.size)), key.contents()) {
			t.Errorf("the block at %d is not mended", at)
		}
	}
}

func TestNoOpenPollsAnswerNeedsMoreOfTheDisk(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	const polls = extentSize/slotSize + 2
	for job := range polls {
		check(t, ring.Keep(seatOf(key, job), testOpening()))
	}
	if damaged := must(ring.Mend()); len(damaged) > 0 {
		t.Errorf("%v are called damaged", damaged)
	}
	before := must(os.Stat(key.path)).Size()
	for job := range polls {
		check(t, ring.Answer(seatOf(key, job), digestOf(1)))
	}
	if after := must(os.Stat(key.path)).Size(); after != before || len(open(ring.dir).Key(1).answered) != polls {
		t.Errorf("answers are lost, or the file grew from %d to %d bytes", before, after)
	}
}

func TestAReadErrorCondemnsNoKey(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V3, 1, time.Now()))
	disk := &badSector{key.contents(), 0}
	read := func(string) ([]byte, error) { return readNoting(disk, key.size) }
	if got, err := load(read, key.path, ring.decodeKey); got != nil || !isPassing(err) {
		t.Errorf("a secret that cannot be read would not be read again: %v", err)
	}
	disk.at = blockSize
	if _, err := load(read, key.path, ring.decodeKey); err != nil {
		t.Errorf("a bad sector in free room costs the key: %v", err)
	}
}
