package bfv

import (
	"sync"
	"sync/atomic"
)

// networkPolys are a network's own, so that one lattice reduction cannot serve
// against every network. Each is drawn on first use.
type networkPolys struct {
	profile Profile
	network [32]byte
	// g carries the operator keys, and h1…h4 version 2's anchors.
	g func() publicPoly
	h func() *[4]publicPoly

	mu sync.Mutex
	// lines holds version 3's h's, by the line of a slice that they multiply r in.
	// The cap on K bounds them, at 2.3 MB.
	lines map[string][]publicPoly
}

// ofLine returns the first count of a line's polynomials.
func (n *networkPolys) ofLine(line string, count int) []publicPoly {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := len(n.lines[line]); i < count; i++ {
		seed := chainOf(V3.label("polynomial-h"), n.network[:], []byte(line))
		seed.AbsorbUint(uint64(i))
		n.lines[line] = append(n.lines[line], drawPublicPoly(n.profile, seed))
	}
	return n.lines[line][:count:count]
}

// latestPolys spares each job a copy: a process seldom meets a second network.
var latestPolys atomic.Pointer[networkPolys]

func polysOf(profile Profile, network [32]byte) *networkPolys {
	if polys := latestPolys.Load(); polys != nil && polys.profile == profile && polys.network == network {
		return polys
	}
	polys := &networkPolys{profile: profile, network: network, lines: map[string][]publicPoly{}}
	polys.g = sync.OnceValue(func() publicPoly { return drawPublicPoly(profile, chainOf(labelG, network[:])) })
	polys.h = sync.OnceValue(func() *[4]publicPoly {
		var h [4]publicPoly
		for i := range h {
			seed := chainOf(labelH, network[:])
			seed.AbsorbUint(uint64(i + 1))
			h[i] = drawPublicPoly(profile, seed)
		}
		return &h
	})
	latestPolys.Store(polys)
	return polys
}
