package restored

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
)

func TestAMarkOnKeysWithNoFloorCanBeWithdrawn(t *testing.T) {
	f := Folders{Keys: t.TempDir(), Data: t.TempDir()}
	err := errors.Join(os.WriteFile(string(f.data()), nil, 0o600), f.data().note("born elsewhere\n"), f.Check())
	if err != nil || !f.OnlyCopied() {
		t.Fatalf("the copy is not marked as one: %v", err)
	}
	if err := errors.Join(os.Remove(filepath.Join(f.Keys, MarkName)), f.Check()); err != nil || f.Marked() {
		t.Fatalf("the mark is back: %v", err)
	}
	f.Keys = t.TempDir()
	if err := f.Check(); err != nil || !f.Marked() {
		t.Fatalf("another offline copy is not marked: %v", err)
	}
}

func TestAnOpeningExcusesOnlyTheFilesThatWentThroughIt(t *testing.T) {
	replace := func(path string) error {
		return errors.Join(os.WriteFile(path+".new", []byte(textOf(path)), 0o600), os.Chtimes(path+".new", time.Time{}, time.Now().Add(time.Hour)), os.Rename(path+".new", path))
	}
	for name, since := range map[string]func(Folders) error{
		"the keeper's mark":  Folders.Mark,
		"other keys":         Folders.markCopied,
		"other data":         func(f Folders) error { return replace(string(f.data())) },
		"a backup over data": func(f Folders) error { return os.Chtimes(string(f.data()), time.Time{}, copiedDate) },
	} {
		f := Folders{Keys: t.TempDir(), Data: t.TempDir()}
		err := errors.Join(os.WriteFile(string(f.data()), nil, 0o600), f.data().note("born elsewhere\n"), f.Check())
		if err != nil || !f.Forgetful() {
			t.Fatalf("a copy is believed: %v", err)
		}
		if err := errors.Join(f.NoteOpening(), f.Check()); err != nil || f.Forgetful() || !f.Marked() {
			t.Fatalf("a copy that has opened must be believed, and keep its mark: %v", err)
		}
		time.Sleep(20 * time.Millisecond) // files that are made in one tick of the kernel's clock have one birth
		if err := errors.Join(since(f), f.Check()); err != nil || !f.Forgetful() {
			t.Errorf("it is still believed after %s: %v", name, err)
		}
	}
}

func TestAReadErrorHidesNoCopy(t *testing.T) {
	for name, failing := range map[string]func(Folders) string{
		"the floor":       func(f Folders) string { return string(f.keys()) },
		"the data":        func(f Folders) string { return string(f.data()) },
		"the keys' note":  func(f Folders) string { return f.keys().notePath() },
		"the data's note": func(f Folders) string { return f.data().notePath() },
	} {
		f := Folders{Keys: t.TempDir(), Data: t.TempDir()}
		var signed floor.Contents
		signed.Head.N = 1
		path := failing(f)
		err := errors.Join(floor.Replace(f.Keys, signed), os.WriteFile(string(f.data()), nil, 0o600),
			f.keys().note("born elsewhere\n"), f.data().note("born elsewhere\n"),
			os.Remove(path), os.Symlink(path, path)) // not even root can read a link to itself
		if err != nil {
			t.Fatal(err)
		}
		if f.Check() == nil {
			t.Errorf("the copy may start if %s cannot be read", name)
		}
	}
}

func TestAReadErrorMakesNoOriginalACopy(t *testing.T) {
	f := Folders{Keys: t.TempDir(), Data: t.TempDir()}
	var signed floor.Contents
	signed.Head.N = 1
	err := errors.Join(floor.Replace(f.Keys, signed), os.WriteFile(string(f.data()), nil, 0o600), f.Note())
	for _, failing := range [][]tracer{{f.keys()}, {f.data()}, {f.keys(), f.data()}} {
		for _, folder := range failing {
			err = errors.Join(err, os.Rename(folder.notePath(), folder.beside("aside")), os.Symlink(folder.notePath(), folder.notePath()))
		}
		if f.Check() == nil {
			t.Errorf("it may start without the notes of %v, and would then adopt a copy", failing)
		}
		for _, folder := range failing {
			_, replaced := os.Readlink(folder.notePath())
			err = errors.Join(err, replaced, os.Rename(folder.beside("aside"), folder.notePath()))
		}
		if err := errors.Join(err, f.Check()); err != nil || f.Marked() || f.HasCopiedKeys() {
			t.Fatalf("after the error in %v has passed, marked: %t, %v", failing, f.Marked(), err)
		}
	}
}
