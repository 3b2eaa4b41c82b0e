package verify

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func TestASpillGivesBackWhatWasPutOrNothing(t *testing.T) {
	s := &spill{dir: t.TempDir()}
	one, two, three := [][]byte{{1, 2}, {3, 4}}, [][]byte{{5}, {6}, {7}}, [][]byte{{8}, {9}}
	expect := func(job uint64, want [][]byte) {
		t.Helper()
		if got := s.get(job); !reflect.DeepEqual(got, want) {
			t.Errorf("job %d has %v, and not %v", job, got, want)
		}
	}
	expect(1, nil)
	s.put(1, one)
	s.put(2, two)
	expect(1, one)
	expect(2, two)
	if names, _ := os.ReadDir(s.dir); len(names) > 0 {
		t.Errorf("a crash would leave %v", names)
	}

	s.end = maxSpill - 1
	s.put(3, three)
	expect(1, nil) // it has been written over
	expect(3, three)

	s.keepOnly(func(job uint64) bool { return job == 2 })
	expect(2, two)
	expect(3, nil)
	if s.keepOnly(func(uint64) bool { return false }); s.file != nil {
		t.Error("the file outlasts its last job")
	}

	s.dir = filepath.Join(s.dir, "missing")
	s.put(1, one)
	expect(1, nil)
}

func TestASpillGivesOneMembersVerifierUnlessItsSliceIsDamaged(t *testing.T) {
	s, blank := &spill{dir: t.TempDir()}, new(bfv.ShareVerifier)
	defer s.keepOnly(func(uint64) bool { return false })
	s.put(1, [][]byte{{1, 2}, {3, 4}}, blank, blank)
	s.put(2, [][]byte{{5}, {6}})
	s.file.WriteAt([]byte{9}, 1)
	if got := s.verifier(1, 2); !reflect.DeepEqual(got, blank.WithSlice([]byte{3, 4})) {
		t.Errorf("member 2 has the verifier %v", got)
	}
	if s.verifier(1, 1) != nil || s.verifier(2, 1) != nil || s.verifier(3, 1) != nil {
		t.Error("there is a verifier of a damaged slice, or one that was never put")
	}
}

func TestASpillLeavesANearlyFullDiskAlone(t *testing.T) {
	s := &spill{dir: t.TempDir(), isShort: func() bool { return true }}
	if s.put(1, [][]byte{{1}}); s.file != nil {
		t.Error("it took room that is reserved")
	}
}

// A dealer has a say in the slices of its poll, which take the place of another's once the file is full.
func TestASpillIsNotFooledByBytesThatAreChosenToPassForOthers(t *testing.T) {
	s := &spill{dir: t.TempDir()}
	defer s.keepOnly(func(uint64) bool { return false })
	victim, forged := make([]byte, 8), binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1|1) // the CRC's own polynomial
	if table := crc32.MakeTable(crc32.Castagnoli); crc32.Checksum(victim, table) != crc32.Checksum(forged, table) {
		t.Fatal("the forgery is none")
	}
	s.put(1, [][]byte{victim}, new(bfv.ShareVerifier))
	s.end = maxSpill
	s.put(2, [][]byte{forged})
	if s.get(1) != nil || s.verifier(1, 1) != nil {
		t.Errorf("job 1 is given %v", s.get(1))
	}
}
