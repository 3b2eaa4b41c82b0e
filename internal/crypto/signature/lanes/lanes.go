// Package lanes adds up multiples of points of Ed25519's curve, eight at a time, with AVX-512 IFMA.
// It takes a time that depends on its input, and so is only for verifying signatures.
package lanes

import (
	"slices"
	"sync"
)

// A Term is a multiple of a point.
type Term struct {
	Point [32]byte
	// Digits are those of the multiplier in base 16, from the lowest. Each is from -8 to 8.
	Digits [64]int8
}

// A group is eight terms: 0 to 8 times their points, and their digits by place.
type group struct {
	multiples [9]addend
	digits    [len(Term{}.Digits)][width]int8
}

// A bench is room for a sum. The heap puts it, like a group, on whole lines of the cache, which the stack would not.
type bench struct {
	steps
	sum  point
	next addend
}

var (
	groups  = sync.Pool{New: func() any { return new(group) }}
	benches = sync.Pool{New: func() any { return new(bench) }}
)

// SumIsOfSmallOrder reports whether eight times the terms' sum is the neutral point. It also says no if
// any encoding is not the canonical one of a point, or is of one of the two points whose x is zero.
//
// It takes 1.5 KB for each term, and is quickest if those with long multipliers are next to each other.
func SumIsOfSmallOrder(terms []Term) bool {
	b := benches.Get().(*bench)
	defer benches.Put(b)
	var all []*group
	for some := range slices.Chunk(terms, width) {
		all = append(all, groups.Get().(*group))
		if !all[len(all)-1].set(some, b) {
			return false
		}
	}
	b.sum.setNeutral()
	for place := len(Term{}.Digits) - 1; place >= 0; place-- {
		b.sum.double(4, &b.steps)
		for _, g := range all {
			if g.digits[place] != [width]int8{} {
				pick(&b.next, &g.multiples, &g.digits[place])
				b.sum.add(&b.next, &b.steps)
			}
		}
	}
	for _, g := range all {
		groups.Put(g)
	}
	b.sum.addLanes(&b.steps)
	b.sum.double(3, &b.steps)
	return b.sum.isNeutral(0)
}

// set fills any spare lanes with zero times the first point.
func (g *group) set(terms []Term, b *bench) bool {
	var encoded [width][32]byte
	for lane := range width {
		term := Term{Point: terms[0].Point}
		if lane < len(terms) {
			term = terms[lane]
		}
		encoded[lane] = term.Point
		for place, digit := range &term.Digits {
			g.digits[place][lane] = digit
		}
	}
	b.sum.setNeutral()
	g.multiples[0].set(&b.sum)
	if !b.sum.decode(&encoded, &b.steps) {
		return false
	}
	g.multiples[1].set(&b.sum)
	for i := 2; i < len(g.multiples); i++ {
		b.sum.add(&g.multiples[1], &b.steps)
		g.multiples[i].set(&b.sum)
	}
	return true
}
