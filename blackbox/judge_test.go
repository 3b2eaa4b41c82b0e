//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// calm is the history of "-seed 0 -rounds 1 -load 30 -operators 14 -errands -faults none". Save another if History changes.
const calm = "testdata/calm.json.gz"

func TestAnHonestHistoryPasses(t *testing.T) {
	for _, violation := range check(read(calm)).violations {
		t.Error(violation)
	}
}

func TestPlantedLiesAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts no goroutine, and is slow under the race detector")
	}
	caught := tellLies(calm, nil)
	if caught != len(lies) {
		t.Errorf("caught %d of %d", caught, len(lies))
	}
}

func TestOnlyTheVoterReachesInsideTheProduct(t *testing.T) {
	for _, file := range must(filepath.Glob("*.go")) {
		for _, match := range regexp.MustCompile(`/quorumglass/(internal/[\w/]+)"`).FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
			if file != "voter.go" || match[1] != "internal/net/client" {
				t.Errorf("%s imports %s", file, match[1])
			}
		}
	}
}
