package reset

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A history is a log whose leaves are its letters.
type history string

func (h history) hashes() tlog.HashReader {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for i := range len(h) {
		more, _ := tlog.StoredHashes(int64(i), []byte{h[i]}, reader)
		stored = append(stored, more...)
	}
	return reader
}

func (h history) head() Head {
	root, _ := tlog.TreeHash(int64(len(h)), h.hashes())
	return Head{int64(len(h)), root}
}

type network struct {
	*genesis.Genesis
	keys []ed25519.PrivateKey
}

func newNetwork(signers, replicas int) network {
	n := network{Genesis: genesis.New("test", "toy")}
	n.Signers = signers
	for range replicas {
		public, key, _ := ed25519.GenerateKey(nil)
		n.Replicas, n.keys = append(n.Replicas, genesis.Replica{Key: genesis.Hex(public)}), append(n.keys, key)
	}
	return n
}

// plan has the first replica offer a copy, with a proof for every floor, right or wrong.
func (n network) plan(copy history, floors ...history) Plan {
	p := Plan{Source: 1, Copy: copy.head(), Proofs: map[int]tlog.TreeProof{}}
	for i, floor := range floors {
		report := Report{Replica: i + 1, Floor: floor.head()}
		report.Sign(n.Genesis, n.keys[i])
		p.Reports = append(p.Reports, report)
		p.Proofs[i+1], _ = tlog.ProveTree(int64(len(copy)), int64(len(floor)), copy.hashes())
	}
	p.Sign(n.Genesis, n.keys[0])
	return p
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		signers, replicas int
		floors            []history
		want              string
	}{
		{1, 1, []history{"abcd"}, "on [1] off [] liars 0 kept 4"},
		{1, 1, []history{"abcde"}, "on [] off [1] liars -1 kept 0"},
		{2, 3, []history{"abc", "abcd", "a"}, "on [1 2 3] off [] liars 1 kept 4"},
		{2, 3, []history{"abc", "abcde", "a"}, "on [1 3] off [2] liars 0 kept 3"},
		{2, 3, []history{"abc", "abcde"}, "on [1] off [2] liars -1 kept 3"},
		{4, 5, []history{"abc", "abc", "abx", "abxy"}, "on [1 2] off [3 4] liars 0 kept 3"},
		{5, 7, []history{"abc", "ab", "abcd", "ax", "abc", "a"}, "on [1 2 3 5 6] off [4] liars 2 kept 4"},
	} {
		n := newNetwork(test.signers, test.replicas)
		v, err := n.plan("abcd", test.floors...).Judge(n.Genesis)
		if got := fmt.Sprintf("on %v off %v liars %d kept %d", v.On, v.Off, v.Liars, v.Kept.Size); err != nil || got != test.want {
			t.Errorf("%v: got %q (%v), want %q", test.floors, got, err, test.want)
		}
	}
}

func TestTheSourceCannotSpeakForOthers(t *testing.T) {
	n := newNetwork(2, 3)
	for name, alter := range map[string]func(*Plan){
		"a floor lowered":     func(p *Plan) { p.Reports[1].Floor = history("a").head() },
		"a floor given twice": func(p *Plan) { p.Reports[1] = p.Reports[0] },
		"too few floors":      func(p *Plan) { p.Reports = p.Reports[:1] },
		"no such replica":     func(p *Plan) { p.Reports[1].Replica = 4 },
		"another's plan":      func(p *Plan) { p.Source = 2 },
	} {
		p := n.plan("abcd", "abc", "abcde")
		alter(&p)
		p.Sign(n.Genesis, n.keys[0])
		if v, err := p.Judge(n.Genesis); err == nil {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestAFloorThatMayBeOutOfDateIsRefused(t *testing.T) {
	n, now := newNetwork(2, 3), time.Now().UTC()
	for name, c := range map[string]struct {
		amend   func(witness *Report, other Report)
		refused bool
	}{
		"used before, whatever the clocks say": {func(r *Report, other Report) { r.Used = []genesis.Hex{other.Signature} }, true},
		"older than a start":                   {func(r *Report, _ Report) { r.Started = now.Add(time.Second) }, true},
		"older by days":                        {func(r *Report, _ Report) { r.Made = now.Add(48 * time.Hour) }, true},
		"newer than every start":               {func(r *Report, _ Report) { r.Started = now.Add(-time.Second) }, false},
		"a start by a clock that was wrong":    {func(r *Report, _ Report) { r.Started = now.Add(time.Hour) }, false},
	} {
		p := n.plan("abcd", "abc", "abc")
		p.Reports[0].Made, p.Reports[1].Made = now.Add(time.Minute), now
		p.Reports[1].Sign(n.Genesis, n.keys[1])
		c.amend(&p.Reports[0], p.Reports[1])
		p.Reports[0].Sign(n.Genesis, n.keys[0])
		p.Sign(n.Genesis, n.keys[0])
		if _, err := p.Judge(n.Genesis); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzPlan(f *testing.F) {
	n := newNetwork(2, 3)
	text, _ := json.Marshal(n.plan("abcd", "abc", "ab"))
	f.Add(text)
	f.Fuzz(func(_ *testing.T, text []byte) {
		var p Plan
		if json.Unmarshal(text, &p) == nil {
			p.Sign(n.Genesis, n.keys[0])
			p.Judge(n.Genesis)
		}
	})
}

func TestAPlanWaitsForRefusalsThatItsCopyMayLack(t *testing.T) {
	made := time.UnixMilli(1_000_000).UTC()
	g := &genesis.Genesis{Signers: 2, Replicas: make([]genesis.Replica, 3)}
	refused := func(term, entry uint64) Report {
		return Report{Made: made, Refusals: floor.Refusals{Term: term, Entry: entry, UntilMs: made.UnixMilli() + 1}}
	}
	restored := Report{Made: made, Restored: true}
	for name, test := range map[string]struct {
		reports []Report
		want    time.Duration
	}{
		"all on the copy":                {[]Report{refused(5, 100), refused(4, 90)}, 0},
		"beyond its end":                 {[]Report{refused(5, 100), refused(5, 101)}, time.Millisecond},
		"of a later term":                {[]Report{refused(5, 100), refused(6, 90)}, time.Millisecond},
		"one restored":                   {[]Report{refused(5, 100), refused(5, 100), restored}, 0},
		"one restored, and one not here": {[]Report{refused(5, 100), restored}, LongestRefusal},
	} {
		var got time.Duration
		if waits := (Plan{Restart: replica.Restart{LastTerm: 5, LastIndex: 100}, Reports: test.reports}).Waits(g); len(waits) > 0 {
			got = waits[0].Until.Sub(made)
		}
		if got != test.want {
			t.Errorf("%s: it waits %v, want %v", name, got, test.want)
		}
	}
}
