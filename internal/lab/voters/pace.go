package voters

const (
	// horizon is how many seconds ahead a pace looks.
	horizon = 120
	// margin allows for the processors' being busier later than they are now.
	margin = 1.5
)

// A pace works out how many voters' ballots must be in the making at once for none to be late.
type pace struct {
	// waiting counts the voters whose ballots are yet to be made, by the second in which they are due.
	waiting map[int]int
	// cost is the seconds that making one voter's has lately taken.
	cost float64
}

func (p *pace) add(due float64) { p.waiting[int(due)]++ }

func (p *pace) remove(due float64) {
	if p.waiting[int(due)]--; p.waiting[int(due)] == 0 {
		delete(p.waiting, int(due))
	}
}

func (p *pace) took(seconds float64) { p.cost += (seconds - p.cost) / 64 }

// makers rounds down, since ballots that need less than a processor can be made as they fall due.
func (p *pace) makers(now float64) (most int) {
	voters := 0
	for ahead := range horizon {
		voters += p.waiting[int(now)+ahead]
		most = max(most, int(margin*p.cost*float64(voters)/float64(ahead+1)))
	}
	return most
}
