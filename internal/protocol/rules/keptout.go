package rules

// A job counts the rows that its cap has kept out, and its seal warns of them. Before edition 5 that rests on its
// gateways, which forget at a restart. From edition 6 a voter who is then counted, by a lighter pass, is no longer one of them.

import "slices"

// mostKeptOut bounds a job's record. Those beyond it stay in the count.
const mostKeptOut = 256

func (s *State) noteOverWeight(j *openJob, serial uint32) {
	isSixth := j.record.Edition >= SixthEdition
	if s.edition < FifthEdition || j.record.OverWeight >= j.record.Spec().MaxVoters ||
		(isSixth && (slices.Contains(j.record.KeptOut, serial) || j.turns.Has(serial, 0))) { // a later row of the same bundle may have been taken
		return
	}
	record := s.edit(j)
	if record.OverWeight++; isSixth && len(record.KeptOut) < mostKeptOut {
		record.KeptOut = append(record.KeptOut, serial)
	}
}

func (s *State) noteLetIn(j *openJob, serial uint32) {
	if at := slices.Index(j.record.KeptOut, serial); at >= 0 {
		record := s.edit(j)
		record.OverWeight--
		record.KeptOut = slices.Concat(record.KeptOut[:at], record.KeptOut[at+1:])
	}
}
