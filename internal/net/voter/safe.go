package voter

// Holds notes that the "in line" which a gateway has just said is backed by its own hold: it
// had the ballot before the close, and its word came while the poll could not have been sealed.
func (p *Policy) Holds(gateway int) { p.attempts[gateway].holds = true }

// Safe reports whether the voter may be told that the ballot is in line. Two gateways then have
// it, and each keeps the poll open for it, so the failure of one loses nothing even if the voter
// has left. A poll with one gateway has only that one's word to offer.
func (p *Policy) Safe() bool {
	holders := 0
	for _, a := range p.attempts {
		if a.inLine && a.holds {
			holders++
		}
	}
	return holders >= min(2, len(p.attempts))
}
