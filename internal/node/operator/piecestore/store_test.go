package piecestore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

const job = 9

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(t *testing.T, dir string) *Store {
	s := must(Open(dir))
	t.Cleanup(s.Close)
	return s
}

// piece returns the same piece for the same number.
func piece(number int, serials ...uint32) Piece {
	p := Piece{Batch: BatchID{byte(number), byte(number >> 8)}, Serials: serials, Data: make([]byte, 60+number%7)}
	rand.NewChaCha8(p.Batch).Read(p.Data)
	return p
}

func put(t *testing.T, s *Store, pieces ...Piece) {
	t.Helper()
	for _, p := range pieces {
		if err := s.Put(job, p); err != nil {
			t.Error(err)
		}
	}
}

// held returns which of the pieces 0 to count-1 can be read.
func held(t *testing.T, s *Store, count int) (numbers []int) {
	t.Helper()
	for number := range count {
		switch data, err := s.Get(job, piece(number).Batch); {
		case err == nil && bytes.Equal(data, piece(number).Data):
			numbers = append(numbers, number)
		case !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDamaged):
			t.Fatalf("piece %d: got other bytes, or %v", number, err)
		}
	}
	return numbers
}

// threePieces returns the contents of a file, and where each record ends.
func threePieces(t *testing.T) (contents []byte, ends []int) {
	s := open(t, t.TempDir())
	for number := range 3 {
		put(t, s, piece(number))
		ends = append(ends, int(s.Size(job)))
	}
	return must(os.ReadFile(s.path(job))), ends
}

func TestTornTail(t *testing.T) {
	contents, ends := threePieces(t)
	s := open(t, t.TempDir())
	for length := range len(contents) {
		// A crash may leave the file short, or its last blocks unwritten.
		for _, zeros := range []int{0, len(contents) - length} {
			s.Forget(job)
			os.WriteFile(s.path(job), append(contents[:length:length], make([]byte, zeros)...), 0o600)
			whole, _ := slices.BinarySearch(ends, length+1)
			if got := held(t, s, 3); !slices.Equal(got, []int{0, 1, 2}[:whole]) {
				t.Fatalf("cut at %d, with %d zeros: holds %v, want the first %d", length, zeros, got, whole)
			}
			if length%16 == 0 {
				put(t, s, piece(3), piece(2))
				if s.Forget(job); len(held(t, s, 4)) != whole+2 {
					t.Fatalf("cut at %d, with %d zeros: later pieces are lost", length, zeros)
				}
			}
		}
	}
}

func TestDamageCostsOnePiece(t *testing.T) {
	contents, ends := threePieces(t)
	s := open(t, t.TempDir())
	for offset := range contents {
		s.Forget(job)
		damaged := slices.Clone(contents)
		damaged[offset] ^= 0x10
		os.WriteFile(s.path(job), damaged, 0o600)
		hit, _ := slices.BinarySearch(ends, offset+1)
		if got := held(t, s, 3); !slices.Equal(got, slices.Delete([]int{0, 1, 2}, hit, hit+1)) {
			t.Fatalf("a flip at %d, in piece %d, left %v", offset, hit, got)
		}
		if offset%16 == 0 {
			put(t, s, piece(hit))
			if s.Forget(job); len(held(t, s, 3)) != 3 {
				t.Fatalf("a flip at %d was not mended", offset)
			}
		}
	}
}

func TestConcurrentPuts(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	var puts sync.WaitGroup
	for number := range 400 {
		puts.Go(func() { put(t, s, piece(number/2)) })
	}
	puts.Wait()
	if got := held(t, open(t, dir), 200); len(got) != 200 {
		t.Errorf("%d of 200 pieces are on disk", len(got))
	}
	size := s.Size(job)
	if put(t, s, piece(0)); s.Size(job) != size {
		t.Error("a repeated batch took more room")
	}
}

func TestQuota(t *testing.T) {
	s := open(t, t.TempDir())
	for number := range MaxShared {
		put(t, s, piece(number, 5, 6, uint32(100+number)))
	}
	s.Forget(job) // a restart does not renew it
	over, ok := errors.AsType[*QuotaError](s.Put(job, piece(50, 4, 5, 6)))
	if !ok || !slices.Equal(over.Serials, []uint32{5, 6}) {
		t.Fatalf("got %v, want a refusal of serials 5 and 6", over)
	}

	elsewhere := piece(53, 5, 6)
	elsewhere.Gateway = 1
	put(t, s, elsewhere) // one gateway cannot use up another's quota

	accepted := piece(51, 4, 5, 6)
	accepted.Accepted = true
	put(t, s, accepted, piece(0, 5, 6, 100), piece(52, 4, 7))
	for number := range MaxAlone {
		put(t, s, piece(60+number, 5))
	}
	if _, ok := errors.AsType[*QuotaError](s.Put(job, piece(99, 5))); !ok {
		t.Error("a voter can fill the disk with ballots of their own")
	}
}

func TestPruneAndRemove(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, piece(0), piece(1), piece(2), piece(3))
	before := s.Size(job)
	if err := s.Prune(job, func(batch BatchID) bool { return batch[0]%2 == 1 }); err != nil {
		t.Fatal(err)
	}
	if got := held(t, s, 4); !slices.Equal(got, []int{1, 3}) || s.Size(job) > before*6/10 {
		t.Errorf("holds %v in %d of %d bytes", got, s.Size(job), before)
	}
	if err := errors.Join(s.Remove(job), s.Remove(job+1)); err != nil || held(t, s, 4) != nil || len(must(os.ReadDir(s.dir))) != 0 {
		t.Errorf("something is left: %v", err)
	}
}

func TestFailedDiskConfirmsNothing(t *testing.T) {
	for _, device := range []string{"/dev/full", "/dev/null"} { // a write fails; a sync fails
		s := open(t, t.TempDir())
		if _, err := os.Stat(device); err != nil {
			bugtest.Lack(t, device)
		}
		os.Symlink(device, s.path(job))
		for attempt := range 2 {
			if s.Put(job, piece(0)) == nil {
				t.Errorf("attempt %d: a piece written to %s was confirmed", attempt, device)
			}
		}
	}
}

func TestIdleFilesClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		put(t, s, piece(0))
		s.Get(job+1, BatchID{})
		time.Sleep(2 * closeAfter)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.jobs) != 0 {
			t.Errorf("%d jobs are still in memory", len(s.jobs))
		}
	})
}

func FuzzScan(f *testing.F) {
	p := piece(1, 4, 5)
	record := append(headerOf(p).encode(), p.Data...)
	f.Add(slices.Concat(record, []byte(magic), record, record[:50]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var last int64
		end, err := scan(bytes.NewReader(data), int64(len(data)), func(offset int64, h header) {
			if offset < last || !bytes.HasPrefix(data[offset:], h.encode()) {
				t.Fatalf("the record at %d overlaps another, or has a second encoding", offset)
			}
			last = offset + h.size() + int64(h.length)
		})
		if err != nil || end < last || end > int64(len(data)) {
			t.Fatalf("the scan ended at %d of %d: %v", end, len(data), err)
		}
		tail := data[end:]
		if h, ok := decodeHeader(tail); len(tail) > 0 && (!ok || h.size()+int64(h.length) <= int64(len(tail))) {
			t.Fatalf("what follows %d would be cut off, and is no torn record", end)
		}
	})
}

func TestAFileOfALaterVersionIsLeftAlone(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, piece(0))
	later, contents := s.path(job)+"2", []byte("whatever that version keeps")
	if err := os.WriteFile(later, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	s = open(t, s.dir)
	put(t, s, piece(1))
	if !bytes.Equal(must(os.ReadFile(later)), contents) || len(must(s.Jobs())) != 1 {
		t.Error("the file was changed, or taken for this version's")
	}
}

// Two flips once made a header look like a later version's, and the file could never be opened again.
func TestDamageIsNotTakenForALaterVersion(t *testing.T) {
	_, ends := threePieces(t)
	for _, record := range []int{0, ends[1]} {
		contents, _ := threePieces(t)
		contents[record+len(magic)-1] ^= 2
		contents[record+40] ^= 2
		s := open(t, t.TempDir())
		os.WriteFile(s.path(job), contents, 0o600)
		put(t, s, piece(0))
		put(t, s, piece(2))
		if got := held(t, s, 3); len(got) != 3 {
			t.Errorf("with the record at %d damaged, it holds %v", record, got)
		}
	}
}

// A second gateway sends each batch again, which is free and puts its own number in the record.
func TestBugAGatewayCannotTakeOverAnothersQuota(t *testing.T) {
	s, stored := open(t, t.TempDir()), 0
	for round := range 10 {
		for i := range MaxShared + 1 {
			p := piece(100*round+i, 0, 1)
			if s.Put(job, p) != nil {
				continue
			}
			stored++
			p.Gateway = 1
			s.Put(job, p)
		}
		s.Forget(job) // as after 30 s without use, or a restart
	}
	if stored > 2*MaxShared {
		t.Fatalf("a serial shares %d stored batches; two gateways may have %d", stored, 2*MaxShared)
	}
}

func TestNoPieceIsEverReplaced(t *testing.T) {
	s, first, second := open(t, t.TempDir()), piece(0, 1), piece(0, 1)
	second.Data[0]++
	second.Accepted = true
	put(t, s, first, second, piece(1))
	if err := s.Prune(job, func(batch BatchID) bool { return batch == first.Batch }); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(must(s.Get(job, first.Batch)), second.Data) {
		t.Error("the latest piece is not the one that is served")
	}
	if earlier := s.Earlier(job, first.Batch); len(earlier) != 1 || !bytes.Equal(earlier[0], first.Data) {
		t.Error("the first piece is gone")
	}
}

// A piece whose sync failed can still be read from memory, and would pass for one that is kept.
func TestAPieceWhoseSyncFailedIsNotHeld(t *testing.T) {
	s := open(t, t.TempDir())
	put(t, s, piece(0))
	s.jobs[job].file.syncs.Sync(func() error { return errors.New("the disk failed") })
	if s.Put(job, piece(1)) == nil || !slices.Equal(held(t, s, 2), []int{0}) {
		t.Errorf("it was confirmed, or the store holds %v", held(t, s, 2))
	}
}

// The last process may have died between a write and its sync.
func TestPiecesAreSyncedBeforeTheyAreFound(t *testing.T) {
	contents, _ := threePieces(t)
	s := open(t, t.TempDir())
	os.WriteFile(s.path(job), contents, 0o600)
	if len(held(t, s, 3)) != 3 || s.jobs[job].file.synced.Load() != int64(len(contents)) {
		t.Error("pieces were found that a power cut could take")
	}
}
