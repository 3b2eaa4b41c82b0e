package voter

// A silent gateway is either dead or busy, and a voter cannot tell which. If all are busy, and
// every voter goes on to upload to each, that alone keeps them so. So a ballot that is with two
// gateways goes to a third only once that has answered a small request, a knock. A sound one does
// so at once. A busy one takes as long as the first two, which have by then given their answers.

type knock int

const (
	notKnocked knock = iota
	knocking
	knocked
)

// Knocked notes that a knock has ended. If it has failed, an upload will fail as quickly and cost as little.
func (p *Policy) Knocked(gateway int) { p.knocks[gateway] = knocked }

// mayTry reports whether a gateway that has not been tried may be sent the ballot now.
func (p *Policy) mayTry(gateway int) bool { return p.knocks[gateway] == knocked || !p.awaitsTwo() }

// awaitsTwo reports whether the ballot is with two gateways for the first time, of which one is yet to answer.
func (p *Policy) awaitsTwo() bool {
	open, silent := 0, false
	for _, a := range p.attempts {
		if a.open && a.number == 1 {
			open, silent = open+1, silent || !a.placed
		}
	}
	return open >= 2 && silent
}

// knock returns the gateways that only wait for a knock.
func (p *Policy) knock() (gateways []int) {
	for gateway, a := range p.attempts {
		if a.number == 0 && p.knocks[gateway] == notKnocked && !p.mayTry(gateway) {
			p.knocks[gateway], gateways = knocking, append(gateways, gateway)
		}
	}
	return gateways
}
