package lanes

// The formulas are those of RFC 8032, sections 5.1.3 and 5.1.4. They hold for all points of the curve, with no special case.

// A point has one of the curve's in each lane: (x/z, y/z), with t = x·y/z.
type point struct{ x, y, z, t element }

// An addend is a point that is ready to be added: y + x, y - x, 2z and 2d·t.
type addend struct{ plus, minus, z2, t2d element }

func (p *point) setNeutral() { p.x, p.y, p.z, p.t = *zero, *one, *one, *zero }

// decode reports whether each encoding is the canonical one of a point, whose x is not zero.
func (p *point) decode(encoded *[width][32]byte, s *steps) bool {
	for lane := range width {
		y := numberOf(&encoded[lane])
		if p.y.set(lane, y); p.y.reduced(lane) != y {
			return false
		}
	}
	// x² = u/v, for u = y² - 1 and v = d·y² + 1. If it has a root, that is u·(u·v)^((p-5)/8), or that times the root of -1.
	var u, v, unused, excess, lack, turned, negative element
	multiply(&v, &p.y, &p.y)
	addAndSubtract(&unused, &u, &v, one)
	multiply(&v, &v, curveD)
	addAndSubtract(&v, &unused, &v, one)
	multiply(&p.x, &u, &v)
	raise(&p.x, &s.a, &s.b)
	multiply(&p.x, &p.x, &u)

	multiply(&excess, &p.x, &p.x)
	multiply(&excess, &excess, &v)
	addAndSubtract(&lack, &excess, &excess, &u)
	multiply(&turned, &p.x, rootOfMinus1)
	for lane := range width {
		switch (number{}) {
		case excess.reduced(lane): // v·x² = u
		case lack.reduced(lane): // v·x² = -u
			p.x.take(lane, &turned)
		default:
			return false
		}
	}
	negate(&negative, &p.x)
	for lane := range width {
		if x := p.x.reduced(lane); x == (number{}) {
			return false
		} else if x[0]&1 != uint64(encoded[lane][31]>>7) {
			p.x.take(lane, &negative)
		}
	}
	p.z = *one
	multiply(&p.t, &p.x, &p.y)
	return true
}

func (a *addend) set(p *point) {
	addAndSubtract(&a.plus, &a.minus, &p.y, &p.x)
	addAndSubtract(&a.z2, &a.t2d, &p.z, &p.z)
	multiply(&a.t2d, &p.t, twiceD)
}

// steps is room for the values on the way to a sum, which would otherwise be cleared each time.
type steps struct{ a, b, c, d, e, f, g, h element }

func (p *point) add(q *addend, s *steps) {
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	multiply(&s.c, &p.t, &q.t2d)
	multiply(&s.d, &p.z, &q.z2)
	multiply(&s.a, &s.a, &q.minus)
	multiply(&s.b, &s.b, &q.plus)
	addAndSubtract(&s.g, &s.f, &s.d, &s.c)
	addAndSubtract(&s.h, &s.e, &s.b, &s.a)
	p.finish(s)
	multiply(&p.t, &s.e, &s.h)
}

// double does it so many times. Only the last needs t.
func (p *point) double(times int, s *steps) {
	for range times {
		addAndSubtract(&s.e, &s.d, &p.x, &p.y)
		multiply(&s.a, &p.x, &p.x)
		multiply(&s.b, &p.y, &p.y)
		multiply(&s.c, &p.z, &p.z)
		multiply(&s.e, &s.e, &s.e)
		addAndSubtract(&s.h, &s.g, &s.a, &s.b)
		addAndSubtract(&s.c, &s.d, &s.c, &s.c)
		addAndSubtract(&s.d, &s.e, &s.h, &s.e)
		addAndSubtract(&s.f, &s.d, &s.c, &s.g)
		p.finish(s)
	}
	multiply(&p.t, &s.e, &s.h)
}

func (p *point) finish(s *steps) {
	multiply(&p.x, &s.e, &s.f)
	multiply(&p.y, &s.g, &s.h)
	multiply(&p.z, &s.f, &s.g)
}

// addLanes leaves the sum of all the lanes in each.
func (p *point) addLanes(s *steps) {
	var other addend
	for apart := 1; apart < width; apart *= 2 {
		other.set(p)
		for _, e := range []*element{&other.plus, &other.minus, &other.z2, &other.t2d} {
			for i, limbs := range e {
				for lane := range width {
					e[i][lane] = limbs[lane^apart]
				}
			}
		}
		p.add(&other, s)
	}
}

func (p *point) isNeutral(lane int) bool {
	z := p.z.reduced(lane)
	return p.x.reduced(lane) == number{} && p.y.reduced(lane) == z && z != number{}
}
