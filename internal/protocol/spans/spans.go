// Package spans measures time around the spans in which something was out. It does no I/O.
package spans

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A Set has spans in order, none of which touch. Its methods never change it.
type Set []*rulespb.Span

// With returns the set that also covers the time from one moment until another.
func (s Set) With(from, until int64) Set {
	if from >= until {
		return s
	}
	first := sort.Search(len(s), func(i int) bool { return s[i].UntilMs >= from })
	end := sort.Search(len(s), func(i int) bool { return s[i].FromMs > until })
	if first < end {
		from, until = min(from, s[first].FromMs), max(until, s[end-1].UntilMs)
	}
	return slices.Concat(s[:first], Set{{FromMs: from, UntilMs: until}}, s[end:])
}

// Union returns the set that covers what either does.
func (s Set) Union(other Set) Set {
	for _, span := range other {
		s = s.With(span.FromMs, span.UntilMs)
	}
	return s
}

// Since returns the spans that end after some time.
func (s Set) Since(ms int64) Set {
	return s[sort.Search(len(s), func(i int) bool { return s[i].UntilMs > ms }):]
}

// AtMost cuts the set down to so many spans, by leaving out the shortest of its older half.
func (s Set) AtMost(count int) Set {
	for len(s) > count {
		shortest := slices.MinFunc(s[:(len(s)+1)/2], func(a, b *rulespb.Span) int { return cmp.Compare(a.UntilMs-a.FromMs, b.UntilMs-b.FromMs) })
		at := slices.Index(s, shortest)
		s = slices.Concat(s[:at], s[at+1:])
	}
	return s
}

// Inside returns how much of the time from one moment until another the set covers.
func (s Set) Inside(from, until int64) (ms int64) {
	for _, span := range s.Since(from) {
		ms += max(0, min(until, span.UntilMs)-max(from, span.FromMs))
	}
	return ms
}

// Outside returns how much of it the set does not cover.
func (s Set) Outside(from, until int64) int64 { return max(0, until-from) - s.Inside(from, until) }

// After returns the first moment by which so much time has passed outside the set.
func (s Set) After(from, ms int64) int64 {
	until := from + ms
	for _, span := range s.Since(from) {
		if max(from, span.FromMs) >= until {
			break
		}
		until += span.UntilMs - max(from, span.FromMs)
	}
	return until
}
