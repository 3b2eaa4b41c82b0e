package genesis

import (
	"bytes"
	"fmt"
	"math"
	"testing"
)

func example() *Genesis {
	key := func(b byte) Hex { return bytes.Repeat([]byte{b}, 32) }
	g := New("example", "standard")
	g.DrawWindowMs = 30_000 // a default may change
	g.LogKey, g.BeaconKey = "example+00000000+AAAA", key(9)
	g.Replicas = []Replica{{key(1), "a:1"}, {key(2), "b:1"}, {key(3), "c:1"}}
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
	const want = "a0e48d9bc59eabecfe98b218a11027adc2fd1b7d699d647d4354b428e7b20784"
	if got := fmt.Sprintf("%x", g.ID()); got != want {
		t.Errorf("got %s, want %s", got, want)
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
