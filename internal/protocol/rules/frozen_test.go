package rules_test

// Old entries replay by the rules of their edition, so those must never change. testdata/edition6.zst has the
// entries of every test whose world ended in edition 6, and a digest of what came of each when it was recorded.
//
// Until that edition is released, record it again with: go test ./internal/protocol/rules -record
// After that, a failure here means that the change needs a new edition.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const frozenPath = "testdata/edition6.zst"

var isRecording = flag.Bool("record", false, "write "+frozenPath+" from the tests that are run")

// A frozenHistory has a digest for each entry, and then one of the stored state.
type frozenHistory struct {
	Test    string
	Genesis []byte
	Entries []frozenEntry
	Digests []string
}

type frozenEntry struct {
	Revision         uint64
	Time             time.Time
	Outage           time.Duration
	Command, LogRoot []byte
}

func TestEdition6IsAsItWasRecorded(t *testing.T) {
	if *isRecording {
		return
	}
	t.Parallel()
	var histories []frozenHistory
	packed, err := os.ReadFile(frozenPath)
	if err != nil {
		t.Fatal(err)
	}
	plain, err := zstd.DecodeTo(nil, packed)
	if err := cmp.Or(err, gob.NewDecoder(bytes.NewReader(plain)).Decode(&histories)); err != nil || len(histories) == 0 {
		t.Fatalf("%s has %d histories: %v", frozenPath, len(histories), err)
	}
	for _, h := range histories {
		for i, digest := range h.replay(t) {
			if digest != h.Digests[i] {
				t.Errorf("the history of %s parts from its recording at step %d of %d", h.Test, i+1, len(h.Digests))
				break
			}
		}
	}
}

func (h frozenHistory) replay(t failer) (digests []string) {
	g, d := new(genesis.Genesis), newDisk(t)
	if err := json.Unmarshal(h.Genesis, g); err != nil {
		t.Fatalf("%v", err)
	}
	note := func(parts ...any) { digests = append(digests, string(hashOf(parts...)[:4])) }
	state := d.restore(g)
	for _, e := range h.Entries {
		entry := rules.Entry{Revision: e.Revision, Time: e.Time, Outage: e.Outage, LogRoot: e.LogRoot}
		if e.Command != nil {
			entry.Command = unmarshal(string(e.Command), new(rulespb.Command))
		}
		entry.Former, entry.Paid = d.operator(rules.FormerOf(entry.Command)), d.payment(rules.PaymentOf(entry.Command))
		result := d.index(state.Apply(entry))
		d.store(state.TakeChanges())
		var leaves []string
		for _, event := range result.Events {
			leaves = append(leaves, marshal(event))
		}
		note(int32(api.ReasonOf(result.Err)), marshal(result.Outcome), fmt.Sprintf("%d", result.Verdicts), leaves)
	}
	stored := sha256.New()
	for _, at := range slices.SortedFunc(maps.Keys(d.rows), func(a, b row) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.key, b.key)) }) {
		fmt.Fprintf(stored, "%q %q\n", at, d.rows[at])
	}
	note(stored.Sum(nil))
	return digests
}

var recorded struct {
	sync.Mutex
	histories []frozenHistory
}

// recordOnceDone keeps a world's history for TestMain, if that is to record.
func (w *world) recordOnceDone() {
	t, isPlain := w.t.(*testing.T)
	if !*isRecording || !isPlain {
		return
	}
	h := frozenHistory{Test: t.Name()}
	h.Genesis, _ = json.Marshal(w.genesis)
	t.Cleanup(func() {
		if w.state.Stats().Edition != rules.SixthEdition {
			return
		}
		for _, step := range w.applied {
			e := frozenEntry{Revision: step.entry.Revision, Time: step.entry.Time.UTC(), Outage: step.entry.Outage, LogRoot: step.entry.LogRoot}
			if step.entry.Command != nil {
				e.Command = []byte(marshal(step.entry.Command))
			}
			h.Entries = append(h.Entries, e)
		}
		h.Digests = h.replay(t)
		recorded.Lock()
		defer recorded.Unlock()
		recorded.histories = append(recorded.histories, h)
	})
}

func TestMain(m *testing.M) {
	if m.Run() != 0 || !*isRecording {
		return
	}
	slices.SortStableFunc(recorded.histories, func(a, b frozenHistory) int { return cmp.Compare(a.Test, b.Test) })
	var plain bytes.Buffer
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err := cmp.Or(err, gob.NewEncoder(&plain).Encode(recorded.histories)); err != nil {
		log.Fatal(err)
	}
	if err := os.WriteFile(frozenPath, packer.EncodeAll(plain.Bytes(), nil), 0o644); err != nil {
		log.Fatal(err)
	}
}
