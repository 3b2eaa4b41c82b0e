package nodecmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAPartyKeepsItsGatewayThroughAChangeOfKey(t *testing.T) {
	at := func(key byte, url string) genesis.Gateway { return genesis.Gateway{Key: genesis.Hex{key}, URL: url} }
	before := []genesis.Gateway{at(1, "a"), at(2, "b")}
	for name, test := range map[string]struct {
		after []genesis.Gateway
		want  [2]byte
	}{
		"both, at their URLs": {[]genesis.Gateway{at(4, "b"), at(3, "a")}, [2]byte{3, 4}},
		"one, at a new URL":   {[]genesis.Gateway{at(2, "b"), at(3, "c")}, [2]byte{3, 2}},
		"both, at new URLs":   {[]genesis.Gateway{at(3, "c"), at(4, "d")}, [2]byte{1, 2}},
		"one that only moves": {[]genesis.Gateway{at(1, "c"), at(2, "b"), at(3, "a")}, [2]byte{1, 2}},
	} {
		s := genesis.Settings{Gateways: test.after, Parties: []genesis.Party{{Gateway: before[0].Key}, {Gateway: before[1].Key}}}
		followGateways(&s, before)
		if got := [2]byte{s.Parties[0].Gateway[0], s.Parties[1].Gateway[0]}; got != test.want {
			t.Errorf("%s: the parties have the gateways %v, want %v", name, got, test.want)
		}
	}
}
