package reset

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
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
	n.keys = checkpointtest.Enrol(n.Genesis, signers, replicas)
	roster := eratest.Roster(1, signers, []int{0, 1, 2, 3, 4, 5, 6}[:replicas]...)
	n.Replicas, n.BeaconKey = roster.Replicas, roster.BeaconKey
	return n
}

// plan has the first replica offer a copy, with a proof for every floor, right or wrong. One that ends in ? is restored.
func (n network) plan(copy history, floors ...history) Plan {
	p, id := Plan{Copy: copy.head(), Proofs: map[int64]tlog.TreeProof{}}, n.ID()
	for i, floor := range floors {
		leaves, restored := strings.CutSuffix(string(floor), "?")
		report := Report{Era: id[:], Replica: i + 1, Floor: history(leaves).head(), Restored: restored}
		report.Sign(n.Genesis, n.keys[i])
		p.Reports = append(p.Reports, report)
		p.Proofs[report.Floor.Size], _ = tlog.ProveTree(int64(len(copy)), report.Floor.Size, copy.hashes())
	}
	p.Sign(n.Genesis, n.keys[0])
	return p
}

func (n network) withCharter(p Plan, of history) Plan {
	p.Charter, _ = proto.Marshal(n.Loss(1000, n.Roster(), n.Settings, uint64(len(of)), of.head().Root))
	p.Sign(n.Genesis, n.keys[0])
	return p
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		signers, replicas int
		floors            []history
		want              string
	}{
		{1, 1, []history{"abcd"}, "on [1] off [] liars 0 loss false"},
		{1, 1, []history{"abcde"}, "on [] off [1] liars -1 loss true"},
		{2, 3, []history{"abc", "abcd", "a"}, "on [1 2 3] off [] liars 1 loss false"},
		{2, 3, []history{"abc", "abcde", "a"}, "on [1 3] off [2] liars 0 loss false"},
		{2, 3, []history{"abc", "abcde"}, "on [1] off [2] liars -1 loss true"},
		{2, 3, []history{"abc?", "abc", "abc"}, "on [2 3] off [] liars 0 loss true"},
		{3, 4, []history{"abc", "abc", "a?"}, "on [1 2] off [] liars 0 loss false"},
		{3, 4, []history{"abc", "a?", "a?"}, "on [1] off [] liars -1 loss true"},
		// A liar that claims more forces no loss, and one that claims less hides none.
		{3, 4, []history{"abc", "abc", "abc", "abcdefg"}, "on [1 2 3] off [4] liars 1 loss false"},
		{3, 4, []history{"abc", "abcde", "abcde", "a"}, "on [1 4] off [2 3] liars 0 loss true"},
		{5, 7, []history{"abc", "abc", "abcde", "abcde", "abcde", "a", "a"}, "on [1 2 6 7] off [3 4 5] liars 1 loss true"},
		{4, 5, []history{"abc", "abc", "abx", "abxy"}, "on [1 2] off [3 4] liars 0 loss true"},
		{5, 7, []history{"abc", "ab", "abcd", "ax", "abc", "a"}, "on [1 2 3 5 6] off [4] liars 2 loss false"},
	} {
		n := newNetwork(test.signers, test.replicas)
		p := n.plan("abcd", test.floors...)
		v, err := p.Judge(n.Genesis)
		if v.Loss != "" {
			if err == nil {
				t.Errorf("%v: a loss passes with no charter", test.floors)
			}
			v, err = n.withCharter(p, "abcd").Judge(n.Genesis)
		}
		if got := fmt.Sprintf("on %v off %v liars %d loss %t", v.On, v.Off, v.Liars, v.Loss != ""); err != nil || got != test.want {
			t.Errorf("%v: got %q (%v), want %q", test.floors, got, err, test.want)
		}
	}
}

func TestAReportFromBeforeAnotherReplicaLeftTheCopyDoesNotVouch(t *testing.T) {
	n, noon := newNetwork(2, 3), time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for made, want := range map[time.Time]string{noon.Add(-time.Second): "on [1] early [2] loss true", noon.Add(time.Second): "on [1 2] early [] loss false"} {
		p := n.plan("abcd", "abcd", "abc", "abcde")
		p.Reports[1].Made, p.Reports[2].Ran = made, noon
		p.Reports[2].Made = noon
		for i := range p.Reports {
			p.Reports[i].Sign(n.Genesis, n.keys[i])
		}
		v, err := p.Weigh(n.Genesis)
		if got := fmt.Sprintf("on %v early %v loss %t", v.On, v.Early, v.Loss != ""); err != nil || got != want {
			t.Errorf("got %q (%v), want %q", got, err, want)
		}
	}
}

func TestTheSourceCannotSpeakForOthers(t *testing.T) {
	n := newNetwork(2, 3)
	for name, alter := range map[string]func(*Plan){
		"a floor lowered":        func(p *Plan) { p.Reports[1].Floor = history("a").head() },
		"a floor given twice":    func(p *Plan) { p.Reports[1] = p.Reports[0] },
		"too few floors":         func(p *Plan) { p.Reports = p.Reports[:1] },
		"no such replica":        func(p *Plan) { p.Reports[1].Sign(n.Genesis, checkpointtest.ReplicaKey(9)) },
		"another copy's charter": func(p *Plan) { *p = n.withCharter(*p, "abc") },
		"a false record":         func(p *Plan) { p.Records = Records{{Checkpoint: "so I say"}} },
	} {
		p := n.plan("abcd", "abc", "abcde", "ab")
		alter(&p)
		p.Sign(n.Genesis, n.keys[0])
		if v, err := p.Judge(n.Genesis); err == nil {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func FuzzPlan(f *testing.F) {
	n := newNetwork(2, 3)
	text, _ := json.Marshal(n.withCharter(n.plan("abcd", "abc", "ab"), "abcd"))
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
		if waits := (Plan{Restart: replica.Restart{LastTerm: 5, LastIndex: 100}, Reports: test.reports}).Waits(Verdict{Present: g, Next: g}); len(waits) > 0 {
			got = waits[0].Sub(made)
		}
		if got != test.want {
			t.Errorf("%s: it waits %v, want %v", name, got, test.want)
		}
	}
}
