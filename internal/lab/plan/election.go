package plan

import "slices"

// A Seat is a contest's part of the election's roll: so many voter numbers, from the First on.
type Seat struct {
	First, Size int
	// Place is the contest's in the ballot. Constituency is -1 in a contest for all.
	Place, Constituency int
	// firsts has the first number of each constituency.
	firsts []int
}

// seatContests shares the roll out among the constituencies, in proportion to their voters.
func (p *Plan) seatContests() {
	if p.Workload.Election == nil {
		return
	}
	var contests []*Poll
	var voters, before int
	for _, poll := range p.Polls {
		if poll.Group.Contest != "" {
			contests = append(contests, poll)
		}
		if poll.Group.IsByConstituency() {
			voters += poll.Serials()
		}
	}
	members := max(p.Workload.Election.Members, voters)
	for _, poll := range contests {
		members = max(members, poll.Serials())
	}
	var firsts []int
	for place, poll := range contests {
		poll.Seat = &Seat{Size: members, Place: place, Constituency: -1}
		if poll.Group.IsByConstituency() {
			first := before * members / voters
			before += poll.Serials()
			poll.Seat.First, poll.Seat.Size, poll.Seat.Constituency = first, before*members/voters-first, len(firsts)
			firsts = append(firsts, first)
		}
	}
	for _, poll := range contests {
		poll.Seat.firsts = firsts
	}
	p.Contests, p.Members, p.Constituencies = contests, members, len(firsts)
}

// Room is how many may vote in a poll.
func (p *Poll) Room() int {
	if p.Seat != nil {
		return p.Seat.Size
	}
	return p.Serials()
}

// NumberOf is the voter number in a serial's pass. A contest's serials are spread evenly over its seat.
func (p *Poll) NumberOf(serial int) int {
	if p.Seat == nil {
		return serial
	}
	return p.Seat.First + serial*p.Seat.Size/p.Serials()
}

// SerialOf undoes [Poll.NumberOf]. For a number that no serial has, it gives one below zero, which the checker takes for a stranger.
func (p *Poll) SerialOf(number int) int {
	if p.Seat == nil {
		return number
	}
	serial := ((number-p.Seat.First)*p.Serials() + p.Seat.Size - 1) / p.Seat.Size
	if serial < 0 || serial >= p.Serials() || p.NumberOf(serial) != number {
		return -1 - number
	}
	return serial
}

// CellOf is the cell in a serial's pass.
func (p *Poll) CellOf(serial int) int {
	if p.Seat == nil {
		return p.GroupOf(serial)
	}
	after, _ := slices.BinarySearch(p.Seat.firsts, p.NumberOf(serial)+1)
	return max(after-1, 0)
}

// Outsider returns the number and the cell of a member of the next constituency, unless all may vote.
func (p *Poll) Outsider() (number, cell int, ok bool) {
	if p.Seat == nil || p.Seat.Constituency < 0 {
		return 0, 0, false
	}
	cell = (p.Seat.Constituency + 1) % len(p.Seat.firsts)
	return p.Seat.firsts[cell], cell, true
}
