package party

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// gatewayOf returns the key of a party's gateway in some settings, or nil. Version 4.0 left a party's entry
// as it was when its gateway got a new key, so that one is found by the URL which the old key had.
func (n network) gatewayOf(party genesis.Party, s genesis.Settings) genesis.Hex {
	hasKey := func(g genesis.Gateway) bool { return bytes.Equal(g.Key, party.Gateway) }
	if slices.ContainsFunc(s.Gateways, hasKey) {
		return party.Gateway
	}
	for _, e := range n.eras.All() {
		old := slices.IndexFunc(e.Network.Gateways, hasKey)
		for _, g := range s.Gateways {
			isClaimed := slices.ContainsFunc(s.Parties, func(p genesis.Party) bool { return bytes.Equal(p.Gateway, g.Key) })
			if old >= 0 && g.URL == e.Network.Gateways[old].URL && !isClaimed {
				return g.Key
			}
		}
	}
	return nil
}

// writeStrayGateways lists those that a replacement keeps without knowing whose they are.
func (n network) writeStrayGateways(w io.Writer, next genesis.Settings) {
	for _, g := range next.Gateways {
		if !slices.ContainsFunc(next.Parties, func(p genesis.Party) bool { return bytes.Equal(n.gatewayOf(p, next), g.Key) }) {
			fmt.Fprintf(w, "THE GATEWAY %s IS NO PARTY'S, AND STAYS. If it is the leaver's, do not sign: first drop it with \"quorumglass settings propose --drop-gateway\".\n", g.URL)
		}
	}
}
