package era

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// Open returns a chain that has taken the records with which a genesis was published.
func Open(g *genesis.Genesis) (*Chain, error) {
	chain, err := NewChain(g)
	if err != nil || g.Charter() != nil {
		return chain, err
	}
	for i, data := range g.Eras {
		record := new(api.LogProof)
		if err := wire.Unmarshal(data, record); err != nil {
			return nil, fmt.Errorf("era %d of the genesis file: %w", i+1, err)
		}
		_, _ = chain.Take(record) // whatever rests on one that does not hold fails its own check
	}
	return chain, nil
}

// Published returns the genesis with all the chain's records.
func (c *Chain) Published() *genesis.Genesis {
	published := *c.Present().Network.Origin()
	published.Eras = nil
	for _, record := range c.Records() {
		data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(record) // it was made here
		published.Eras = append(published.Eras, data)
	}
	return &published
}

// LossMs is [Lineage.LossMs] of one of the chain's eras. It needs no record from before that loss.
func (c *Chain) LossMs(latest *Era) int64 {
	for k := c.state.Load(); latest != nil; latest = k.find(latest.Leaf.GetFollows()) {
		if latest.IsLoss() {
			return latest.TimeMs()
		}
	}
	return 0
}
