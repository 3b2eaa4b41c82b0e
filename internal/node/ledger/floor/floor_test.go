package floor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func headOf(size int64) tlog.Tree {
	return tlog.Tree{N: size, Hash: tlog.RecordHash([]byte{byte(size)})}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tear spoils the slot that the next write would use, as a power cut during it might.
func tear(t *testing.T, f *File) {
	_, err := f.file.WriteAt([]byte("floor v1 99"), int64(f.next*slotSize))
	check(t, err)
}

func TestTheFloorSurvivesRestartsAndTornWrites(t *testing.T) {
	dir := t.TempDir()
	want := tlog.Tree{}
	for writes := range 6 {
		f, got, err := Open(dir)
		if check(t, err); got != want {
			t.Fatalf("the floor is %v, want %v", got, want)
		}
		for range writes % 3 {
			want = headOf(want.N + 1)
			check(t, f.Write(want))
		}
		tear(t, f)
		check(t, f.Close())
	}
}

func TestADamagedFloorIsNotTakenForNone(t *testing.T) {
	dir := t.TempDir()
	if head, err := Read(dir); err != nil || head.N != 0 {
		t.Errorf("with no file: %v, %v", head, err)
	}
	for _, text := range []string{"", encode(headOf(1))[1:], "x" + encode(headOf(1))[1:]} {
		check(t, os.WriteFile(filepath.Join(dir, Name), []byte(text), 0o600))
		if _, _, err := Open(dir); !errors.Is(err, ErrDamaged) {
			t.Errorf("%.20q: got %v", text, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(headOf(5)))
	f.Fuzz(func(t *testing.T, slot string) {
		if head, ok := decode(slot); ok && encode(head) != slot {
			t.Errorf("%q has two encodings", slot)
		}
	})
}
