package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	// The import makes a change to web/built run this test again.
	_ "github.com/quorumglass/quorumglass/web"
)

func TestBuiltFilesAreThoseOfTheSources(t *testing.T) {
	files, err := bundle("..")
	if err != nil {
		t.Fatal(err)
	}
	entries, err := os.ReadDir("../built")
	if err != nil || len(entries) != len(files) {
		t.Errorf("web/built has %d files, and should have %d: %v", len(entries), len(files), err)
	}
	for name, want := range files {
		got, _ := os.ReadFile(filepath.Join("../built", name))
		if !bytes.Equal(got, want) {
			t.Errorf(`web/built/%s is out of date; run "go generate ./web"`, name)
		}
	}
}
