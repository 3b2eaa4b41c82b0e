package main

import (
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// The ledger is paused while the voters come, so that some of their tabs sleep.
func TestVotersWithDevices(t *testing.T) {
	t.Parallel()
	bin, data, report := product(t), t.TempDir(), filepath.Join(t.TempDir(), "devices.json")
	if err := command(t.Context(), t, "run", "testdata/devices.json", "--bin", bin, "--dir", data, "--report", report); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(beside(report, ".history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	slept := 0
	for _, cast := range h.Casts {
		if cast.Began == 0 || cast.Sent <= cast.Began {
			t.Errorf("a voter began at %v s, and sent at %v s", cast.Began, cast.Sent)
		}
		if cast.Woke > cast.Slept && cast.Receipt != "" {
			slept++
		}
	}
	if r := readReport(t, report); slept == 0 || r.Ballots.Acknowledged != 60 || r.Crowd.Receipts != 30 || r.Crowd.Kept <= 0 || r.Work.Ballots <= 0 {
		t.Errorf("%d slept and were counted; the report has %+v, %+v and %+v", slept, r.Ballots, r.Crowd, r.Work)
	}
}
