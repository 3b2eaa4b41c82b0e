package question

import (
	"math/bits"
	"slices"
)

// A Rule says which votes are legal, and what each counts for.
type Rule struct {
	Bits int
	// Trits must each come to -1, 0 or 1.
	Trits []Form
	// Counters are those of every question in turn.
	Counters []Form
	// Ranking is the answer to the STV question, if there is one, as a number that [Question.Preferences] reads.
	Ranking Form
}

// Memory is about how many bytes the rule takes.
func (r *Rule) Memory() int {
	const ruleBytes, formBytes, termBytes = 512, 32, 16
	terms := cap(r.Ranking.Terms)
	for _, f := range slices.Concat(r.Trits, r.Counters) {
		terms += cap(f.Terms)
	}
	return ruleBytes + formBytes*(cap(r.Trits)+cap(r.Counters)) + termBytes*terms
}

// A Form is a constant plus multiples of some bits.
type Form struct {
	Constant int64
	Terms    []Term
}

// A Term is a multiple of the bit at an index.
type Term struct {
	Bit   int
	Times int64
}

// Of returns the form's value for a vote.
func (f Form) Of(vote Vote) int64 {
	value := f.Constant
	for _, t := range f.Terms {
		value += t.Times * int64(vote[t.Bit])
	}
	return value
}

// add adds times·g to f.
func (f *Form) add(times int64, g Form) {
	f.Constant += times * g.Constant
	for _, t := range g.Terms {
		f.Terms = append(f.Terms, Term{t.Bit, times * t.Times})
	}
}

// plus returns f + times·g, and leaves f as it was.
func (f Form) plus(times int64, g Form) Form {
	f.Terms = slices.Clip(f.Terms)
	f.add(times, g)
	return f
}

func constant(c int64) Form { return Form{Constant: c} }

// RuleOf writes down the rule of some questions.
func RuleOf(questions []Question) *Rule {
	var b builder
	for _, q := range questions {
		b.add(q, q.Least())
	}
	return &Rule{Bits: len(b.vote), Trits: b.trits, Counters: b.counters, Ranking: b.ranking}
}

// A builder writes a rule and a vote side by side, so that the two cannot
// disagree. The rule does not depend on the answers, and nothing branches on them.
type builder struct {
	vote            Vote
	trits, counters []Form
	ranking         Form
}

// bit adds a bit, which is value in this vote.
func (b *builder) bit(value int64) Form {
	b.vote = append(b.vote, uint64(value))
	return Form{Terms: []Term{{len(b.vote) - 1, 1}}}
}

func (b *builder) requireTrit(f Form) { b.trits = append(b.trits, f) }

func (b *builder) requireBit(f Form) { b.requireTrit(constant(-1).plus(2, f)) }

func (b *builder) requireEqual(f Form, c int64) {
	b.requireTrit(f.plus(1, constant(1-c)))
	b.requireTrit(f.plus(1, constant(-1-c)))
}

func (b *builder) count(f Form) { b.counters = append(b.counters, f) }

// number adds the bits of a value from 0 to most. The top bit's place value is
// whatever brings the largest number up to most, so no bits can say more.
func (b *builder) number(value, most int64) (f Form) {
	if most == 0 {
		return f
	}
	low := bits.Len64(uint64(most)) - 1
	topPlace, top := most+1-(1<<low), 1-less(value, 1<<low)
	rest := value - top*topPlace
	for i := range low {
		f.add(1<<i, b.bit((rest>>i)&1))
	}
	f.add(topPlace, b.bit(top))
	return f
}

func (b *builder) add(q Question, answer Answer) {
	if q.ranksTop() {
		b.addTop(q, answer)
		return
	}
	switch q.Kind {
	case Pick:
		b.addPick(q, answer)
	case Scale:
		for _, value := range answer {
			b.addRating(q, int64(value))
		}
	case Number:
		for _, value := range answer {
			b.addNumber(q, int64(value))
		}
	case Budget:
		b.addBudget(q, answer)
	case Quadratic:
		b.addQuadratic(q, answer)
	case Ranking, Borda:
		b.addRanking(q, answer)
	}
}

func (b *builder) requireBetween(f Form, least, most int) {
	b.requireBetweenIf(constant(1), f, int64(least), int64(most))
}

// requireBetweenIf adds a slack that tops f up to most. Where the bit gate is not set, it has f, which is never negative, be zero.
func (b *builder) requireBetweenIf(gate, f Form, least, most int64) {
	excess := f.plus(-most, gate)
	slack := b.number(-excess.Of(b.vote), most-least)
	b.requireEqual(excess.plus(1, slack), 0)
}

func (b *builder) addRating(q Question, value int64) {
	var total Form
	for step := range q.Steps() {
		bit := b.bit(equal(value, int64(q.Min+step)))
		b.count(bit)
		total.add(1, bit)
	}
	if q.Optional {
		b.requireBit(total)
	} else {
		b.requireEqual(total, 1)
	}
}

func (b *builder) addNumber(q Question, value int64) {
	least, answered := int64(q.Min), constant(1)
	if q.Optional {
		answered = b.bit(1 - equal(value, NoAnswer))
	}
	excess := b.number(answered.Of(b.vote)*(value-least), int64(q.Max-q.Min))
	if q.Optional {
		for _, t := range excess.Terms {
			b.requireBit(answered.plus(-1, t.alone()))
		}
	}
	b.count(excess.plus(least, answered))
	if q.Variance {
		b.count(b.square(excess).plus(2*least, excess).plus(least*least, answered))
	}
	if q.Optional {
		b.count(answered)
	}
}

// alone returns the term's bit without its multiple.
func (t Term) alone() Form { return Form{Terms: []Term{{t.Bit, 1}}} }

// square adds a bit for the product of each two of a number's bits. x + y - 2p is a bit only if p = x·y.
func (b *builder) square(number Form) (f Form) {
	for i, x := range number.Terms {
		f.add(x.Times*x.Times, x.alone())
		for _, y := range number.Terms[:i] {
			product := b.bit(int64(b.vote[x.Bit] & b.vote[y.Bit]))
			b.requireBit(x.alone().plus(1, y.alone()).plus(-2, product))
			f.add(2*x.Times*y.Times, product)
		}
	}
	return f
}

func (b *builder) addBudget(q Question, answer Answer) {
	var spent Form
	for _, value := range answer {
		points := b.number(int64(value), int64(q.Max))
		b.count(points)
		spent.add(1, points)
	}
	b.requireBetween(spent, q.Min, q.Max)
}

// addQuadratic counts each option's votes plus the most that it can be given, so that no counter falls below zero.
func (b *builder) addQuadratic(q Question, answer Answer) {
	var spent Form
	most := int64(q.MostVotes())
	for _, value := range answer {
		var total, raised Form
		for votes := -most; votes <= most; votes++ {
			bit := b.bit(equal(int64(value), votes))
			total.add(1, bit)
			raised.add(votes+most, bit)
			spent.add(votes*votes, bit)
		}
		b.requireEqual(total, 1)
		b.count(raised)
	}
	b.requireBetween(spent, 0, q.Max)
}

func (b *builder) addRanking(q Question, places Answer) {
	place := func(option int) int64 {
		p := int64(places[option])
		return p + equal(p, NoAnswer)*int64(q.Options+2)
	}
	beats := make([][]Form, q.Options)
	for x := range beats {
		beats[x] = make([]Form, q.Options)
		for y := range beats {
			switch {
			case x < y || (x > y && q.Ties):
				beats[x][y] = b.bit(less(place(x), place(y)))
				if q.Kind == Ranking {
					b.count(beats[x][y])
				}
			case x > y:
				beats[x][y] = constant(1).plus(-1, beats[y][x])
			}
		}
	}
	if q.Ties {
		b.requireWeakOrder(beats)
	} else {
		b.requireNoCycle(beats)
	}
	if q.Kind == Borda {
		for _, row := range beats {
			var beaten Form
			for _, f := range row {
				beaten.add(1, f)
			}
			b.count(beaten)
		}
	}
}

// detour is 2 if x beats y, y beats z and yet x does not beat z. It is -1 if x beats z and neither of the others holds.
func detour(beats [][]Form, x, y, z int) Form {
	return beats[x][y].plus(1, beats[y][z]).plus(-1, beats[x][z])
}

// requireNoCycle forbids cycles of three. Where one of every two options wins, any longer cycle holds one of three.
func (b *builder) requireNoCycle(beats [][]Form) {
	for x := range beats {
		for y := x + 1; y < len(beats); y++ {
			for z := y + 1; z < len(beats); z++ {
				b.requireBit(detour(beats, x, y, z))
			}
		}
	}
}

// requireWeakOrder has no two options beat each other; and if x beats z, any y is beaten by x or beats z.
func (b *builder) requireWeakOrder(beats [][]Form) {
	for x := range beats {
		for y := x + 1; y < len(beats); y++ {
			b.requireTrit(beats[x][y].plus(1, beats[y][x]))
		}
	}
	for x := range beats {
		for y := range beats {
			for z := range beats {
				if x != y && y != z && x != z {
					b.requireTrit(detour(beats, x, y, z).plus(1, constant(-1)))
				}
			}
		}
	}
}
