package rollchange

import "cmp"

// A store's history has only the changes that it made itself. So it tells who the members were at a revision only if it has
// every change from there to the ledger's latest. That the lists match now shows nothing: a member may have left and come back.

// A Span is the revisions between which a history has every change.
type Span struct{ From, To uint64 }

// HistorySpan returns a standing roll's.
func (s *State) HistorySpan() Span {
	if s.Standing.HistoryFrom == nil {
		return Span{s.Ledger.Revision, s.Ledger.Revision}
	}
	return Span{*s.Standing.HistoryFrom, *cmp.Or(s.Standing.HistoryTo, &s.Ledger.Revision)}
}

// SetHistorySpan replaces it.
func (s *State) SetHistorySpan(span Span) {
	s.Standing.HistoryFrom, s.Standing.HistoryTo = &span.From, &span.To
}

// KnowsMembersAt reports whether the history reaches back to a revision.
func (s *State) KnowsMembersAt(revision uint64) bool {
	span := s.HistorySpan()
	return revision >= s.Ledger.Revision || (revision >= span.From && span.To >= s.Ledger.Revision)
}

// NoteFallingBehind comes before the store hears of later revisions, if its members are those of the last that it knows.
func (s *State) NoteFallingBehind() {
	span := s.HistorySpan()
	if span.To < s.Ledger.Revision {
		span.From = s.Ledger.Revision
	}
	if last := s.Standing.BeforeGap; last != nil && last.To+1 >= span.From { // it had missed only one, so no revision lies between
		span.From = min(span.From, last.From)
	}
	s.Standing.BeforeGap = &Span{span.From, s.Ledger.Revision}
}

// RemembersMembersAt also holds for a revision from before the changes that the store missed. The history has what its members were until it caught up.
func (s *State) RemembersMembersAt(revision uint64) bool {
	before := s.Standing.BeforeGap
	return s.KnowsMembersAt(revision) || (before != nil && before.From <= revision && revision <= before.To)
}

// NoteInHistory says that it now has the change which follows a revision.
func (s *State) NoteInHistory(follows uint64) {
	span := Span{follows, follows + 1}
	if s.Standing.HistoryFrom != nil {
		span = span.Joined(s.HistorySpan())
	}
	s.SetHistorySpan(span)
}

// Joined returns both as one, or the later if there is a gap between them.
func (a Span) Joined(b Span) Span {
	switch {
	case a.To < b.From:
		return b
	case b.To < a.From:
		return a
	}
	return Span{min(a.From, b.From), max(a.To, b.To)}
}
