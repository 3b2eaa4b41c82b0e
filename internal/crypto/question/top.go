package question

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Preferences are the options that one voter ranked, from the best down.
type Preferences []int

// ranksTop reports whether the voter fills the first few places, with one option each.
func (q Question) ranksTop() bool { return q.Kind == STV || len(q.Points) > 0 }

// Places is the most options that a voter may rank in an STV, or in a Borda with Points.
func (q Question) Places() int {
	if q.Kind == STV {
		return q.Max
	}
	return len(q.Points)
}

// MostPlaces is the largest Max that an STV of so many options may have: a
// ranking has a digit for each place, and must be one element of the field.
func MostPlaces(options int) (places int) {
	base := uint64(options) + 1
	for span := uint64(1); places < options && span <= (field.Q-1)/base; span *= base {
		places++
	}
	return places
}

func (q Question) checkPlaces() error {
	falling := func(a, b int) int { return b - a }
	switch {
	case q.Options < 2:
		return errors.New("is a ranking, which takes at least 2 options")
	case q.Ties:
		return errors.New("allows ties, which points and transferable votes cannot count")
	case q.Kind == STV && (q.Max < 1 || q.Max > MostPlaces(q.Options)):
		return fmt.Errorf("lets voters rank %d of %d options, and a ballot holds 1 to %d", q.Max, q.Options, MostPlaces(q.Options))
	case q.Kind == Borda && (q.Max != 0 || len(q.Points) > q.Options):
		return fmt.Errorf("has points, and so takes no maximum, and points for at most %d places", q.Options)
	case q.Kind == Borda && (!allWithin(q.Points, 0, MaxValue, false) || q.Points[0] == 0 || !slices.IsSortedFunc(q.Points, falling)):
		return fmt.Errorf("must give the first place 1 to %d points, and no place more than the one before, or less than 0", MaxValue)
	case q.Min < 0 || q.Min > q.Places():
		return fmt.Errorf("cannot have voters rank at least %d options in %d places", q.Min, q.Places())
	}
	return nil
}

func (q Question) checkTop(places Answer) error {
	if !allWithin(places, 1, q.Places(), true) {
		return fmt.Errorf("takes places from 1 to %d", q.Places())
	}
	var ranked, disordered int64
	previous := int64(1)
	for place := range q.Places() {
		var filled int64
		for _, given := range places {
			filled += equal(int64(given), int64(place+1))
		}
		disordered |= less(previous, filled)
		ranked, previous = ranked+filled, filled
	}
	switch {
	case disordered == 1:
		return errors.New("takes each place once, from 1 and with none left out")
	case ranked < int64(q.Min):
		return fmt.Errorf("takes places for at least %d options, not %d", q.Min, ranked)
	}
	return nil
}

func (q Question) topSize() Size {
	return Size{q.Places() * q.Options, q.Options + q.Places() + 2*one(q.Min > 0), q.Options * one(q.Kind == Borda)}
}

// addTop adds a bit for each place and option.
func (b *builder) addTop(q Question, places Answer) {
	ofPlace, ofOption := make([]Form, q.Places()), make([]Form, q.Options)
	for place := range ofPlace {
		for option, given := range places {
			bit := b.bit(equal(int64(given), int64(place+1)))
			ofPlace[place].add(1, bit)
			ofOption[option].add(1, bit)
		}
	}
	for _, f := range ofOption {
		b.requireBit(f)
	}
	previous := constant(1)
	for _, f := range ofPlace {
		b.requireBit(previous.plus(-1, f))
		previous = f
	}
	if q.Min > 0 {
		b.requireEqual(ofPlace[q.Min-1], 1)
	}

	if q.Kind == STV {
		b.ranking = rankingOf(ofPlace)
		return
	}
	for _, f := range ofOption {
		var points Form
		for place, t := range f.Terms {
			points.add(int64(q.Points[place]), t.alone())
		}
		b.count(points)
	}
}

// rankingOf has a digit for each place, the first lowest: its option counted from 1, or 0 if it is empty.
func rankingOf(ofPlace []Form) (v Form) {
	placeValue := int64(1)
	for _, f := range ofPlace {
		for option, t := range f.Terms {
			v.add(placeValue*int64(option+1), t.alone())
		}
		placeValue *= int64(len(f.Terms) + 1)
	}
	return v
}

// Preferences reads a value of [Rule.Ranking]. It reports false if no legal answer to this STV has that value.
func (q Question) Preferences(value uint64) (Preferences, bool) {
	ranked := Preferences{}
	for base := uint64(q.Options + 1); value > 0; value /= base {
		option := int(value%base) - 1
		if option < 0 || slices.Contains(ranked, option) {
			return nil, false
		}
		ranked = append(ranked, option)
	}
	return ranked, q.Min <= len(ranked) && len(ranked) <= q.Max
}

// IndexSTV returns the index of the first STV among the questions, or -1.
func IndexSTV(questions []Question) int {
	return slices.IndexFunc(questions, func(q Question) bool { return q.Kind == STV })
}
