//go:build linux

package main

import (
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

type settings struct {
	Capacity    int64
	WriteCharge uint64 `json:"write_charge"`
	Gateways    []struct{ Key string }
}

func settingsOf(a *api.Amendment) (s settings) {
	must(0, json.Unmarshal([]byte(a.Settings), &s))
	return s
}

// settings checks that changes are made in order, that each keeper was told the truth, and that a poll has the gateways of its time: P25 and P40.
func (c *checker) settings() {
	var number uint64
	var inForce settings
	made := map[int64]int{}
	for i, e := range c.events {
		if a := e.GetAmended(); a != nil {
			if number++; a.Number != number {
				c.fail("P25: change %d of the settings has the number %d", number, a.Number)
			}
			inForce = settingsOf(a)
			made[inForce.Capacity]++
			c.tally["changes of the settings"]++
		}
		isSame := func(g *api.Gateway, listed struct{ Key string }) bool { return hex.EncodeToString(g.Key) == listed.Key }
		if r := e.GetRequested(); r != nil && number > 0 && !slices.EqualFunc(r.Gateways, inForce.Gateways, isSame) {
			c.fail("P40: job %d, at leaf %d, has other gateways than settings %d", e.Job, i, number)
		}
	}
	for rivals := range slices.Chunk(c.Proposals, 2) {
		times := 0
		for _, p := range rivals {
			times += made[p.Capacity]
			if (p.Exit == 0) != (made[p.Capacity] == 1) || p.Exit == notKnownYet {
				c.fail("P25: a change of the settings was made %d times, and its command exited with %d, under %s: %.300s", made[p.Capacity], p.Exit, c.context(p.At), p.Says)
			}
		}
		if times != 1 {
			c.fail("P25: of two proposals with one number, %d were made, under %s", times, c.context(rivals[0].At))
		}
	}
}
