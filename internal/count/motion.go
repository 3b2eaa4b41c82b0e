package count

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A Share is a fraction above 0 and up to 1. The zero Share is a half.
type Share struct{ part, whole uint32 }

// NewShare returns part/whole.
func NewShare(part, whole uint32) (Share, error) {
	if part == 0 || part > whole {
		return Share{}, fmt.Errorf("a share must be above 0 and at most 1, and %d/%d is not", part, whole)
	}
	return Share{part, whole}, nil
}

var (
	fraction   = regexp.MustCompile(`^(\d{1,9}) ?/ ?(\d{1,9})$`)
	percentage = regexp.MustCompile(`^(\d{1,3})(?:\.(\d{1,6}))? ?%$`)
)

// ParseShare reads the likes of 2/3, 75% and 66.7%, exactly.
func ParseShare(text string) (Share, error) {
	number := func(digits string) uint32 {
		n, _ := strconv.ParseUint(digits, 10, 32) // there are at most nine
		return uint32(n)
	}
	if m := fraction.FindStringSubmatch(text); m != nil {
		return NewShare(number(m[1]), number(m[2]))
	}
	if m := percentage.FindStringSubmatch(text); m != nil {
		return NewShare(number(m[1]+m[2]), number("100"+strings.Repeat("0", len(m[2]))))
	}
	return Share{}, fmt.Errorf("%q is not a share such as 2/3 or 75%%", text)
}

// Fraction returns the share as it was given, not reduced.
func (s Share) Fraction() (part, whole uint32) {
	if s == (Share{}) {
		return 1, 2
	}
	return s.part, s.whole
}

// Of returns the least whole weight that is at least this share of a weight. It makes a number of a quorum.
func (s Share) Of(weight uint64) uint64 {
	part, whole := s.Fraction()
	return divideUp(product(weight, uint64(part)), integer(uint64(whole))).Uint64()
}

// A Motion is the weight of each answer to one.
type Motion struct {
	For, Against, Abstain uint64
	// Base, if set, is the weight that the majority is of. If the answers weigh more, their weight takes its place.
	Base uint64
}

// Carried says whether the motion has its quorum, and at least the majority's share of the votes for and
// against. A majority of a half must be exceeded, so that a level vote fails. Abstentions count only for the quorum.
// With a base, all of it that is not for the motion is against.
func (m Motion) Carried(majority Share, quorum uint64) bool {
	cast := sum(integer(m.For), integer(m.Against))
	if m.For == 0 || sum(cast, integer(m.Abstain)).Cmp(integer(quorum)) < 0 {
		return false
	}
	if m.Base > 0 {
		m.Against = max(m.Base-min(m.Base, m.For), m.Against+m.Abstain)
	}
	part, whole := majority.Fraction()
	if part == whole-part {
		return m.For > m.Against
	}
	return product(m.For, uint64(whole-part)).Cmp(product(m.Against, uint64(part))) >= 0
}

// Margin returns the least weight of further votes that would turn the outcome. There may be none.
func (m Motion) Margin(majority Share, quorum uint64) (weight uint64, ok bool) {
	was := m.Carried(majority, quorum)
	turns := func(more uint64) bool {
		if was {
			return !Motion{m.For, m.Against + more, m.Abstain, m.Base}.Carried(majority, quorum)
		}
		return Motion{m.For + more, m.Against, m.Abstain, m.Base}.Carried(majority, quorum)
	}
	var harmless uint64
	for step := uint64(1) << 62; step > 0; step /= 2 {
		if !turns(harmless + step) {
			harmless += step
		}
	}
	return harmless + 1, harmless < MaxTotal
}
