package client

import (
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Forecast has the groups that would get no result of their own if some Percent of the voters took part.
type Forecast = organising.Forecast

// Withheld predicts that for 100, 50, 25 and 10 percent, before anything is paid. The first is exact. It asks no gateway,
// and returns nil for a poll with no groups. Later breakdowns lose more, so try the one that matters most first.
func (n *Network) Withheld(poll Poll) ([]Forecast, error) {
	spec := poll.spec(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err := n.check(poll, spec); err != nil {
		return nil, err
	}
	spec = organising.WithDefaults(n.organiser.Trusted(), spec)
	cells := map[uint32]uint32{}
	for _, voter := range poll.Voters {
		cell, _ := voter.cell(spec)
		cells[cell]++
	}
	return organising.ForecastWithheld(spec, cells)
}
