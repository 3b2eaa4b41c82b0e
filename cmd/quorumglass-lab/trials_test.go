package main

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// trialsAtOnce share even two cores well: a trial mostly waits for its close.
const trialsAtOnce = 4

func TestTrials(t *testing.T) {
	bin := product(t)
	try := func(name string, want error, args ...string) {
		t.Run(name, func(t *testing.T) {
			if err := command(t.Context(), t, append(args, "--bin", bin, "--dir", t.TempDir())...); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
	var group errgroup.Group
	group.SetLimit(trialsAtOnce)
	start := func(name string, want error, args ...string) {
		group.Go(func() error { try(name, want, args...); return nil })
	}
	start("threshold, crowded", nil, "threshold", "--profile", "toy", "--window", "6s")
	for _, s := range staged {
		if s.name != "flood" {
			start(s.name, nil, s.name, "--profile", "toy")
		}
	}
	start("dishonest-replica", nil, "dishonest-replica", "--profile", "toy", "--members", "5", "--quick", "--casts", "1 of 3 following,2 of 5 leading")
	start("a fork", nil, "dishonest-replica", "--profile", "toy", "--members", "3", "--casts", "1 of 3 leading", "--acts", "split")
	start("junk", nil, "siege", "--parts", "junk")
	start("whale", nil, "whale", "testdata/whale.json", "--committees", "3")
	start("rush", nil, "rush", "testdata/rush.json")
	start("no whale", errDoesNotCount, "whale", "testdata/rush.json")
	group.Wait()
	// These go alone. The flood and the siege take all the cores that there are. The soak's many
	// timed faults and the upgrade's ballots would come late while other networks were starting.
	try("upgrade", nil, "upgrade", "--profile", "toy", "--spare", "45s")
	try("flood", nil, "flood", "--profile", "toy")
	try("siege", nil, "siege", "--profile", "toy", "--length", "20s", "--addresses", "32", "--idle", "2", "--compare=false", "--parts", "polls,wordless")
	try("soak", nil, "soak", "--length", "15s", "--polls", "12", "--operators", "20", "--seed", "1")
}

// TestTrials has no check of time, and leaves out the attacks that take minutes. These have them all, and need ten quiet cores.
func TestWholeTrials(t *testing.T) {
	bugtest.Heavy(t)
	for _, line := range []string{"threshold", "threshold --profile toy", "upgrade", "upgrade --profile toy", "siege", "dishonest-replica"} {
		t.Run(line, func(t *testing.T) {
			if err := command(t.Context(), t, append(strings.Fields(line), "--bin", product(t), "--dir", t.TempDir())...); err != nil {
				t.Error(err)
			}
		})
	}
}
