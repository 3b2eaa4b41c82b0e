package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// It needs a dozen quiet cores, and 30 GB of memory.
func TestARushOnFourCoresLosesNobody(t *testing.T) {
	bugtest.Heavy(t)
	report := filepath.Join(t.TempDir(), "rush-4.json")
	err := command(t.Context(), t, "run", "../../workloads/rush-4.json", "--bin", product(t), "--dir", t.TempDir(), "--report", report)
	if err != nil {
		t.Fatal(err)
	}
}

// This is crush as it was on a host that withheld some of its six cores.
func TestBugACrushOnFourCoresLosesVoters(t *testing.T) {
	bugtest.Heavy(t)
	if bugtest.Open(t, `ballots that were owed a receipt and never acknowledged`) {
		return
	}
	crush, err := os.ReadFile("../../workloads/crush.json")
	if err != nil {
		t.Fatal(err)
	}
	workload := filepath.Join(t.TempDir(), "crush.json")
	if err := os.WriteFile(workload, bytes.Replace(crush, []byte(`"node_cores": 6`), []byte(`"node_cores": 4`), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := command(t.Context(), t, "run", workload, "--bin", product(t), "--dir", t.TempDir(), "--report", workload+".report"); err != nil {
		t.Fatal(err)
	}
}

// It takes three minutes, and four cores. The lab has three of them, and every node shares the last.
func TestBugAnOpeningRushLosesOtherPollsVoters(t *testing.T) {
	bugtest.Heavy(t)
	if bugtest.Open(t, `\d+ voters were lost, of whom \d+ were owed a receipt`) {
		return
	}
	report := filepath.Join(t.TempDir(), "small-opening.json")
	err := command(t.Context(), t, "run", "../../workloads/small-opening.json", "--bin", product(t), "--dir", t.TempDir(), "--report", report)
	// Only a lost voter shows this bug, and not whatever else may fail a run on a crowded machine.
	if ballots := readReport(t, report).Ballots; ballots.LostOwed > 0 || ballots.EarliestLost > 3 {
		t.Errorf("%d voters were lost, of whom %d were owed a receipt, and one began %v s early: %v", ballots.Lost, ballots.LostOwed, ballots.EarliestLost, err)
	}
}

// It needs 32 quiet cores, 100 GB of memory and 40 GB of disk.
func TestThreeThousandPollsAtOneCloseMissTheirDeadline(t *testing.T) {
	bugtest.Heavy(t)
	report := filepath.Join(t.TempDir(), "noon.json")
	if err := command(t.Context(), t, "run", "../../workloads/noon.json", "--bin", product(t), "--dir", t.TempDir(), "--report", report); err != nil {
		t.Fatal(err)
	}
}

// It takes 31 minutes, and five cores.
func TestASlowRestartLosesVotersInTheSoak(t *testing.T) {
	bugtest.Heavy(t)
	report := filepath.Join(t.TempDir(), "soak.json")
	err := command(t.Context(), t, "soak", "--seed", "208368124", "--bin", product(t), "--dir", t.TempDir(), "--report", report)
	if err != nil {
		t.Fatal(err)
	}
}

// Edition 3, with every node on one core. It takes about a minute.
func TestWaitingVotersCrowdOutNoBallots(t *testing.T) {
	bugtest.Heavy(t)
	report := filepath.Join(t.TempDir(), "small-crush.json")
	err := command(t.Context(), t, "run", "../../workloads/small-crush.json", "--bin", product(t), "--dir", t.TempDir(), "--report", report)
	if err != nil {
		t.Fatal(err)
	}
}
