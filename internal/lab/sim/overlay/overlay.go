// Package overlay lets a test build with some lines of source changed, and leave the files as they are.
package overlay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An Edit replaces some text that a file has just once.
type Edit struct{ File, Old, New string }

// Flag returns the flag with which the go command makes some edits. It fails the test if one no longer fits.
func Flag(t *testing.T, edits ...Edit) string {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for i, edit := range edits {
		file, err := filepath.Abs(edit.File)
		check(err)
		source, err := os.ReadFile(cmp.Or(replace[file], file))
		check(err)
		if strings.Count(string(source), edit.Old) != 1 {
			t.Fatalf("%s should have %q once", edit.File, edit.Old)
		}
		replace[file] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		check(os.WriteFile(replace[file], []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	path := filepath.Join(dir, "overlay.json")
	check(os.WriteFile(path, list, 0o600))
	return "-overlay=" + path
}
