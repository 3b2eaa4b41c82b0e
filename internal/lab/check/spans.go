package check

import (
	"cmp"
	"math"
	"slices"
)

var forever = math.Inf(1)

// Span is the time from From up to To.
type Span struct{ From, To float64 }

func (s Span) length() float64 { return max(0, s.To-s.From) }

// spans is a set of moments: ordered spans that do not touch.
type spans []Span

// atLeast returns the moments that lie in n or more of the sets.
func atLeast(n int, sets ...spans) spans {
	type edge struct {
		at   float64
		step int
	}
	var edges []edge
	for _, set := range sets {
		for _, span := range set {
			if span.From < span.To {
				edges = append(edges, edge{span.From, 1}, edge{span.To, -1})
			}
		}
	}
	// Beginnings come first, so that spans that touch are joined.
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), b.step-a.step) })
	var result spans
	var depth int
	var from float64
	for _, e := range edges {
		depth += e.step
		if e.step > 0 && depth == n {
			from = e.at
		} else if e.step < 0 && depth == n-1 && from < e.at {
			result = append(result, Span{from, e.at})
		}
	}
	return result
}

func union(sets ...spans) spans { return atLeast(1, sets...) }

func intersection(sets ...spans) spans { return atLeast(len(sets), sets...) }

func (s spans) complement() spans {
	var result spans
	from := -forever
	for _, span := range s {
		result = append(result, Span{from, span.From})
		from = span.To
	}
	return union(append(result, Span{from, forever}))
}

// within returns how many seconds of the window are in the set.
func (s spans) within(window Span) (seconds float64) {
	for _, span := range s {
		seconds += Span{max(span.From, window.From), min(span.To, window.To)}.length()
	}
	return seconds
}

// covers reports whether all of the window is in the set.
func (s spans) covers(window Span) bool {
	return slices.ContainsFunc(s, func(span Span) bool { return span.From <= window.From && window.To <= span.To })
}

func (s spans) contains(t float64) bool {
	return slices.ContainsFunc(s, func(span Span) bool { return span.From <= t && t < span.To })
}

// delayed returns the set with each span beginning so much later.
func (s spans) delayed(seconds float64) spans {
	var result spans
	for _, span := range s {
		result = append(result, Span{span.From + seconds, span.To})
	}
	return union(result)
}

// next returns the set's first moment from t on.
func (s spans) next(t float64) float64 {
	for _, span := range s {
		if t < span.To {
			return max(span.From, t)
		}
	}
	return forever
}

// touches reports whether any of the window is in the set.
func (s spans) touches(window Span) bool {
	next := s.next(window.From)
	return next < forever && next <= window.To
}

// firstStretch returns the end of the first unbroken stretch of the given
// length that the set has from t on.
func (s spans) firstStretch(t, length float64) float64 {
	for _, span := range s {
		if end := max(span.From, t) + length; end <= span.To {
			return end
		}
	}
	return forever
}

// after returns the time at which the set has held so many seconds since t.
func (s spans) after(t, seconds float64) float64 {
	for _, span := range s {
		part := Span{max(span.From, t), span.To}
		if part.length() >= seconds {
			return part.From + seconds
		}
		if part.From < part.To {
			seconds -= part.length()
		}
	}
	return forever
}
