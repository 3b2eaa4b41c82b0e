package question

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// A Category limits a voter's picks among some options.
type Category struct {
	Options []int // in rising order
	Min     int
	// Max and MaxCost are 0 for no limit.
	Max     int
	MaxCost int64
}

func (q Question) limitsPicks() bool {
	return len(q.Costs) > 0 || q.MaxCost != 0 || len(q.Categories) > 0
}

// HasLargeCosts reports whether a limit on cost, or a cost beside one, is above [MaxValue]. Version 3.0 knows no such question.
func (q Question) HasLargeCosts() bool {
	return slices.ContainsFunc(q.Costs, func(cost int64) bool { return cost > MaxValue }) ||
		slices.ContainsFunc(q.limits(), func(l limit) bool { return l.onCost && l.most > MaxValue })
}

// A limit keeps the number of picks among some options, or their cost, within a range.
type limit struct {
	category    int // from 1, or 0 for all the options
	onCost      bool
	least, most int64
}

// limits lists all that a Pick asks of a voter who does not abstain, in the order of its forms.
func (q Question) limits() []limit {
	limits := []limit{{least: int64(q.Min), most: int64(q.Max)}}
	if q.MaxCost != 0 {
		limits = append(limits, limit{onCost: true, most: q.MaxCost})
	}
	for i, c := range q.Categories {
		if c.Min != 0 || c.Max != 0 {
			limits = append(limits, limit{category: i + 1, least: int64(c.Min), most: int64(c.mostPicks())})
		}
		if c.MaxCost != 0 {
			limits = append(limits, limit{category: i + 1, onCost: true, most: c.MaxCost})
		}
	}
	return limits
}

func (c Category) mostPicks() int { return cmp.Or(c.Max, len(c.Options)) }

// limited returns the sum that a limit is on, if the options' bits begin at first.
func (q Question) limited(l limit, first int) (f Form) {
	var options []int
	if l.category == 0 {
		options = q.allOptions()
	} else {
		options = q.Categories[l.category-1].Options
	}
	for _, option := range options {
		term := Term{first + option, 1}
		if l.onCost {
			term.Times = q.cost(option)
		}
		f.Terms = append(f.Terms, term)
	}
	return f
}

func (q Question) allOptions() []int {
	options := make([]int, q.Options)
	for i := range options {
		options[i] = i
	}
	return options
}

func (q Question) cost(option int) int64 {
	if len(q.Costs) == 0 {
		return 0
	}
	return q.Costs[option]
}

func (q Question) checkLimits() error {
	if err := q.checkCategories(); err != nil {
		return err
	}
	if err := q.checkCosts(); err != nil {
		return err
	}
	// These picks are no secret. To check them as a voter's, in constant time, would cost replicas milliseconds.
	least := max(q.Min, 1)
	picks, picked := q.cheapest(least), make(Vote, q.Options)
	for _, option := range picks {
		picked[option] = 1
	}
	if len(picks) < least || len(picks) > q.Max || q.checkPicked(picked, 1) != nil {
		return errors.New("has limits that no choice of its options meets")
	}
	return nil
}

func (q Question) checkCategories() error {
	taken := make([]bool, q.Options)
	for i, c := range q.Categories {
		if len(c.Options) == 0 || !slices.IsSorted(c.Options) || !allWithin(c.Options, 0, q.Options-1, false) {
			return fmt.Errorf("must list some of its options, in order, for category %d", i+1)
		}
		if c.Min < 0 || c.Min > c.mostPicks() || c.Max > len(c.Options) {
			return fmt.Errorf("cannot take %d to %d picks of the %d options in category %d", c.Min, c.mostPicks(), len(c.Options), i+1)
		}
		for _, option := range c.Options {
			if taken[option] {
				return fmt.Errorf("lists option %d twice among its categories", option+1)
			}
			taken[option] = true
		}
	}
	return nil
}

func (q Question) checkCosts() error {
	const mostCost int64 = maxReach - 1
	outOfReach := func(cost int64) bool { return cost < 0 || cost > mostCost }
	caps := slices.DeleteFunc(q.limits(), func(l limit) bool { return !l.onCost })
	switch {
	case len(caps) == 0 && len(q.Costs) > 0:
		return errors.New("has costs, and no limit on them")
	case len(caps) > 0 && (len(q.Costs) != q.Options || slices.ContainsFunc(q.Costs, outOfReach)):
		return fmt.Errorf("limits the cost, and so needs a cost from 0 to %d for each option", mostCost)
	}
	for _, l := range caps {
		if l.most < 1 || l.most > mostCost/2 {
			return fmt.Errorf("limits the cost to %d; a limit is 1 to %d, so give large amounts in a larger unit", l.most, mostCost/2)
		}
		var total int64
		for _, t := range q.limited(l, 0).Terms {
			total += t.Times
		}
		if reach(total, 0, l.most) >= maxReach {
			return fmt.Errorf("has costs that add up to %d, which is too much beside a limit of %d; give them all in a larger unit", total, l.most)
		}
	}
	return nil
}

// cheapest returns legal picks that number at least n, if any do. However many a category
// gives, its cheapest are the best to take. So it takes what each category needs, and then
// the cheapest that their categories still have room for.
func (q Question) cheapest(n int) Answer {
	type basket struct {
		Category
		picks int
		cost  int64
	}
	baskets := slices.Repeat([]*basket{{Category: Category{Max: q.Options}}}, q.Options)
	for _, c := range q.Categories {
		b := &basket{Category: c}
		for _, option := range c.Options {
			baskets[option] = b
		}
	}
	picks, picked, byCost := Answer{}, make([]bool, q.Options), q.allOptions()
	slices.SortStableFunc(byCost, func(a, b int) int { return cmp.Compare(q.cost(a), q.cost(b)) })
	takeWhile := func(wanted func(*basket) bool) {
		for _, option := range byCost {
			b := baskets[option]
			fits := b.picks < b.mostPicks() && (b.MaxCost == 0 || b.cost+q.cost(option) <= b.MaxCost)
			if !picked[option] && fits && wanted(b) {
				picks, picked[option] = append(picks, option), true
				b.picks, b.cost = b.picks+1, b.cost+q.cost(option)
			}
		}
	}
	takeWhile(func(b *basket) bool { return b.picks < b.Min })
	takeWhile(func(*basket) bool { return len(picks) < n })
	slices.Sort(picks)
	return picks
}

func (q Question) leastPicks() Answer {
	if q.Optional {
		return Answer{}
	}
	return q.cheapest(q.Min)
}

func (q Question) checkPicks(picks Answer) error {
	answered, padded := less(0, int64(len(picks)))|int64(one(!q.Optional)), q.padded(picks)
	defer clear(padded)
	switch {
	case len(picks) < q.Min*int(answered) || len(picks) > q.Max:
		return fmt.Errorf("takes %d to %d picks, not %d", q.Min, q.Max, len(picks))
	case !allWithin(picks, 0, q.Options-1, false):
		return fmt.Errorf("has only %d options", q.Options)
	case repeats(padded):
		return fmt.Errorf("takes each of its %d options at most once", q.Options)
	}
	picked := q.appendPicked(make(Vote, 0, q.Options), picks)
	defer clear(picked)
	return q.checkPicked(picked, answered)
}

// checkPicked takes a bit for each option, and checks every limit but that on their number. answered is 0 for an abstention.
func (q Question) checkPicked(picked Vote, answered int64) error {
	for _, l := range q.limits()[1:] {
		if got := q.limited(l, 0).Of(picked); got < answered*l.least || got > l.most {
			return l.broken(got)
		}
	}
	return nil
}

func (l limit) broken(got int64) error {
	where := "in all"
	if l.category > 0 {
		where = fmt.Sprintf("in category %d", l.category)
	}
	if l.onCost {
		return fmt.Errorf("takes picks that cost at most %d %s, not %d", l.most, where, got)
	}
	return fmt.Errorf("takes %d to %d picks %s, not %d", l.least, l.most, where, got)
}

// padded fills picks up to Max with different numbers that are no options, so that no loop's time shows how many there are.
func (q Question) padded(picks Answer) Answer {
	padded := make(Answer, q.Max)
	for i := range padded {
		padded[i] = q.Options + i
	}
	copy(padded, picks)
	return padded
}

// appendPicked appends a bit for each option, and indexes by no pick.
func (q Question) appendPicked(vote Vote, picks Answer) Vote {
	picks = q.padded(picks)
	defer clear(picks)
	for option := range q.Options {
		var picked int64
		for _, pick := range picks {
			picked |= equal(int64(pick), int64(option))
		}
		vote = append(vote, uint64(picked))
	}
	return vote
}

// provedLimits are the limits as the rule has them: whoever may abstain, and does not, picks something.
func (q Question) provedLimits() []limit {
	limits := q.limits()
	limits[0].least = int64(max(q.Min, one(q.Optional)))
	return limits
}

func (q Question) pickSize() Size {
	s := Size{Bits: q.Options + one(q.Optional), Counters: q.Options + one(q.Optional)}
	for _, l := range q.provedLimits() {
		s.Bits, s.Trits = s.Bits+bits.Len64(uint64(l.most-l.least)), s.Trits+2
	}
	return s
}

func (b *builder) addPick(q Question, picks Answer) {
	first, answered := len(b.vote), constant(1)
	b.vote = q.appendPicked(b.vote, picks)
	for option := range q.Options {
		b.count(Term{Bit: first + option}.alone())
	}
	if q.Optional {
		answered = b.bit(less(0, int64(len(picks))))
		b.count(answered)
	}
	for _, l := range q.provedLimits() {
		b.requireBetweenIf(answered, q.limited(l, first), l.least, l.most)
	}
}
