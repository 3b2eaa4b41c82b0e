//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// calm has the history of "-loss -replicas 4 -signers 3 -seed 0 -rounds 1 -load 60 -operators 14 -errands -faults none", and that of an upgrade,
// with "-from OLD_BIN -rounds 3 -load 30" and no loss or errands; and of a club, with "-club -rounds 4 -load 20 -faults none,kill-leader,restart-gateway,none",
// and of a union, with "-union" in its place.
// Save others if History changes.
var calm = []string{"testdata/calm.json.gz", "testdata/upgrade.json.gz", "testdata/club.json.gz", "testdata/union.json.gz"}

// handedOver is of "-replicas 4 -signers 3 -operators 14 -rounds 2 -period 20s -load 40 -meeting -retention 30s -faults retire-leader,retire-follower",
// on a crowded machine.
const handedOver = "testdata/handovers.json.gz"

func TestASlowHandoverIsItsHistorysOnlyViolation(t *testing.T) {
	if found := check(read(handedOver)).violations; len(found) != 1 || !strings.HasPrefix(found[0], "P54: a handover paused") {
		t.Error(found)
	}
}

func TestAnHonestHistoryPasses(t *testing.T) {
	for _, file := range calm {
		for _, violation := range check(read(file)).violations {
			t.Error(file, violation)
		}
	}
}

func TestPlantedLiesAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts no goroutine, and is slow under the race detector")
	}
	for _, file := range append(calm, handedOver) {
		if caught, told := tellLies(file, check(read(file)).violations), len(liesAbout(read(file))); caught != told {
			t.Errorf("%s: caught %d of %d", file, caught, told)
		}
	}
}

func TestOnlyTheVoterReachesInsideTheProduct(t *testing.T) {
	allowed := []string{"internal/net/client", "internal/net/client/organising", "internal/net/client/voting", "internal/crypto/ballot"}
	for _, file := range must(filepath.Glob("*.go")) {
		for _, match := range regexp.MustCompile(`/quorumglass/(internal/[\w/]+)"`).FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
			if file != "voter.go" || !slices.Contains(allowed, match[1]) {
				t.Errorf("%s imports %s", file, match[1])
			}
		}
	}
}
