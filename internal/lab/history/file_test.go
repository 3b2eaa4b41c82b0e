package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

var start = time.Unix(1_800_000_000, 0)

func part(t *testing.T, name string, start time.Time, finish bool) string {
	t.Helper()
	w, err := workload.Load("../../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	nodes := []Node{{Name: "operator-1", Kind: Operator, Host: "east"}, {Name: "operator-2", Kind: Operator, Host: "west"}, {Name: "operator-3", Kind: Operator, Host: "east"}}
	var text bytes.Buffer
	log := NewLog(&text, Run{Part: name, Start: start, Workload: w, Nodes: nodes})
	log.Add(Event{Cast: &Cast{Receipt: name}})
	if finish {
		log.Finish()
	}
	if err := log.Flush(); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestMergesPartsAndOutsideFaults(t *testing.T) {
	outside := fmt.Sprintf(`{"fault": {"do": "cut", "hosts": ["east"], "from": %d.5, "to": 9}}`, start.Unix()+3)
	h, err := Read(strings.NewReader(outside + part(t, "whole", start, true) + part(t, "killed", start, false) + `{"cast": {"po`))
	if err != nil {
		t.Fatal(err)
	}
	if len(h.Casts) != 2 || !slices.Equal(h.Unfinished, []string{"killed"}) {
		t.Errorf("got %d casts, and %q unfinished", len(h.Casts), h.Unfinished)
	}
	if f := h.Faults[0]; f.From != 3.5 || *f.To != 9 || !slices.Equal(f.Nodes, []string{"operator-1", "operator-3"}) {
		t.Errorf("the fault strikes %v from %v to %v", f.Nodes, f.From, *f.To)
	}
}

func TestACompressedHistoryCanBeCopiedAsItGrows(t *testing.T) {
	var file bytes.Buffer
	path := filepath.Join(t.TempDir(), "part.jsonl.zst")
	packed := Packed(&file, path)
	fmt.Fprint(packed, part(t, "a", start, false))
	flushed := file.Len()
	fmt.Fprintln(packed, `{"end": {"part": "a"}}`)
	for size, unfinished := range map[int]int{flushed: 1, flushed + 2: 1, flushed + 15: 1, file.Len(): 0} {
		if err := os.WriteFile(path, file.Bytes()[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		if h, err := Load(path); err != nil || len(h.Casts) != 1 || len(h.Unfinished) != unfinished {
			t.Errorf("%d bytes of %d give %+v, %v", size, file.Len(), h, err)
		}
	}
}

func TestRefusesWhatIsNotOneRun(t *testing.T) {
	whole := part(t, "a", start, true)
	for want, text := range map[string]string{
		"another run":   whole + part(t, "b", start.Add(time.Second), true),
		"no run line":   `{"fault": {"do": "kill", "from": 1}}`,
		"unknown field": whole + `{"fault": {"do": "kill", "node": "operator-1"}}`,
		"has no nodes":  whole + `{"fault": {"do": "kill", "hosts": ["north"]}}`,
		"not a node":    whole + `{"fault": {"do": "kill", "nodes": ["operator-4"]}}`,
		"none of":       whole + `{"fault": {"do": "flood"}}`,
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAFinishedPartDoesNotHideAnEarlierOneOfItsName(t *testing.T) {
	h, err := Read(strings.NewReader(part(t, "east", start, false) + part(t, "east", start, true)))
	if err != nil || !slices.Equal(h.Unfinished, []string{"east"}) {
		t.Errorf("got %v, and %q unfinished", err, h.Unfinished)
	}
}
