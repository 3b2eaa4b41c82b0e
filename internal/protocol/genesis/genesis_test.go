package genesis

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"
)

func example() *Genesis {
	key := func(b byte) Hex { return bytes.Repeat([]byte{b}, 32) }
	g := New("example", "standard")
	g.DrawWindowMs = 30_000 // a default may change
	g.Edition = 0           // as in a genesis of version 2.0
	g.BeaconKey = key(9)
	g.Replicas = []Replica{
		{Key: key(1), Keeper: key(11), BeaconKey: key(21), Address: "a:1"},
		{Key: key(2), Keeper: key(12), BeaconKey: key(22), Address: "b:1"},
		{Key: key(3), Keeper: key(13), BeaconKey: key(23), Address: "c:1"},
	}
	g.Signers = 2
	g.Gateways = []Gateway{{key(6), "https://g", "g:1"}}
	g.Accounts = []Account{{key(4), 10}, {key(5), 20}}
	return g
}

// A change to the encoding would change the id of every existing network.
func TestIDIsPinned(t *testing.T) {
	g, err := Parse(bytes.ReplaceAll(example().Marshal(), []byte("\n"), []byte("\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	const want = "fa07d08137ac743965c7a1e61935d710bc5e56c05172a239a0cdda9c5a1c5997"
	if got := fmt.Sprintf("%x", g.ID()); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestABriefCopyHasTheSameID(t *testing.T) {
	whole := example()
	whole.Name = `<Ünion> & "Co"`
	brief, err := Parse(whole.Brief())
	if err != nil {
		t.Fatal(err)
	}
	if id := sha256.Sum256(whole.Brief()); id != whole.ID() || id != brief.ID() || brief.HasAccounts() || !whole.HasAccounts() {
		t.Errorf("%s has the id %x, and the whole file %x", whole.Brief(), brief.ID(), whole.ID())
	}
	if text := string(brief.Brief()); !strings.HasPrefix(text, `{"accounts_hash":"`) || !strings.Contains(text, `"<Ünion> & \"Co\""`) {
		t.Errorf("%s is not in the canonical form", text)
	}
	if _, err := Parse(bytes.Replace(whole.Marshal(), []byte(`"balance": 10`), []byte(`"balance": 11`), 1)); err == nil {
		t.Error("a balance was changed under the same hash")
	}
}

func TestRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Genesis){
		"newer version":    func(g *Genesis) { g.Version++ },
		"unknown profile":  func(g *Genesis) { g.Profile = "fast" },
		"no replicas":      func(g *Genesis) { g.Replicas = nil },
		"a minority signs": func(g *Genesis) { g.Signers = 1 },
		"too many signers": func(g *Genesis) { g.Signers = 4 },
		"script for a URL": func(g *Genesis) { g.Gateways[0].URL = "javascript:alert(1)" },
		"no member port":   func(g *Genesis) { g.Gateways[0].Address = "g" },
		"repeated replica": func(g *Genesis) { g.Replicas[1].Key = g.Replicas[0].Key },
		"one keeper twice": func(g *Genesis) { g.Replicas[1].Keeper = g.Replicas[0].Keeper },
		"anybody's key":    func(g *Genesis) { g.Replicas[1].Key = append(Hex{1}, make(Hex, 31)...) },
		"a keeper of zero": func(g *Genesis) { g.Replicas[1].Keeper = make(Hex, 32) },
		"a huge number":    func(g *Genesis) { g.MinStake = 1 << 53 },
		"a line separator": func(g *Genesis) { g.Name = "a\u2028b" },
		"repeated account": func(g *Genesis) { g.Accounts[1].Key = g.Accounts[0].Key },
		"overflowing sum":  func(g *Genesis) { g.Accounts[1].Balance = math.MaxInt64 },
	} {
		g := example()
		spoil(g)
		if _, err := Parse(g.Marshal()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if g, err := Parse(data); err == nil {
			if again, err := Parse(g.Marshal()); err != nil || again.ID() != g.ID() {
				t.Errorf("the id does not survive being written out: %v", err)
			}
		}
	})
}

func FuzzParseSettings(f *testing.F) {
	f.Add(Recommended().Text())
	f.Add(`{"min_stake":1,"gateways":[{"key":"00"}],"later":true}`)
	f.Fuzz(func(t *testing.T, text string) {
		s, err := ParseSettings(text)
		if err != nil {
			return
		}
		if again, err := ParseSettings(s.Text()); err != nil || again.Text() != s.Text() {
			t.Errorf("%s does not survive being written: %v", s.Text(), err)
		}
	})
}
