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

// editions checks that each begins once, and only when every node can run it: P40.
func (c *checker) editions() {
	edition := uint32(max(1, c.Edition))
	for _, e := range c.events {
		next := e.GetEdition()
		if next == nil {
			continue
		}
		if edition++; next.Number != edition {
			c.fail("P40: edition %d began after edition %d", next.Number, edition-1)
		}
		crosses := func(p *Poll) bool {
			return len(p.Batches) > 0 && p.Batches[0].TimeMs < next.TimeMs && p.Batches[len(p.Batches)-1].TimeMs > next.TimeMs
		}
		if !slices.ContainsFunc(c.Polls, crosses) {
			c.fail("run: no poll took votes both before and after edition %d began, at %d ms; play more rounds", next.Number, next.TimeMs-c.Began)
		}
		if next.TimeMs+slack < c.LastOldNode {
			c.fail("P40: edition %d began %d ms before the last node of the older build was stopped", next.Number, c.LastOldNode-next.TimeMs)
		}
	}
	if c.LastOldNode != 0 && edition < lastEntered {
		c.fail("P40: the upgraded network's log has no later edition")
	}
}
