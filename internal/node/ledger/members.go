package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// locate puts the keeper's addresses in place of the roster's. A list that a change
// of era has outdated must not keep the replica down, and the charter's are new anyway.
func (n *node) locate(addresses []string, members []replica.Member) error {
	if len(addresses) != 0 && len(addresses) != len(members) {
		err := fmt.Errorf("%d addresses are given for %d replicas", len(addresses), len(members))
		if n.genesis.Charter() == nil {
			return err
		}
		n.log.Warn("going by the charter's addresses", "why", err)
		return nil
	}
	for i, address := range addresses {
		members[i].Address = cmp.Or(address, members[i].Address)
	}
	return nil
}

// bar marks the members that cfg bars. A number means a key, that of its seat in the era
// that is named. So a bar outlasts a change of era, and never passes to the seat's next holder.
func (n *node) bar(cfg Config, members []replica.Member) error {
	keys, err := cfg.barredKeys(append([]*genesis.Genesis{n.genesis}, n.eras.Others()...))
	if err != nil {
		return err
	}
	for i, number := range cfg.Barred {
		seat := n.genesis.Roster().Seat(keys[i])
		if seat >= 0 {
			members[seat].Barred = true
		}
		if seat != number-1 {
			n.log.Warn("a barred replica no longer has that number; to bar by the present numbers, name this era", "replica", number, "era", eras.Name(n.scope.Era))
		}
	}
	return nil
}

// barredKeys is given the eras that the replica knows, with its own first.
func (cfg Config) barredKeys(known []*genesis.Genesis) (keys [][]byte, err error) {
	numbered := cfg.Genesis
	if cfg.BarredIn != "" {
		at := slices.IndexFunc(known, func(g *genesis.Genesis) bool { return eras.Name(g.EraID()) == cfg.BarredIn })
		if at < 0 {
			return nil, fmt.Errorf("the bars are of era %q, which this replica does not know; it is in era %s", cfg.BarredIn, eras.Name(known[0].EraID()))
		}
		numbered = known[at]
	}
	for _, number := range cfg.Barred {
		if number < 1 || number > len(numbered.Replicas) {
			return nil, fmt.Errorf("there is no replica %d to bar", number)
		}
		keys = append(keys, numbered.Replicas[number-1].Key)
	}
	return keys, nil
}
