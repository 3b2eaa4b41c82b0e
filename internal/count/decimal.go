package count

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// Decimals is how many a poll's weights have. They, and all weighted counts, are whole numbers of 10 to the minus this.
type Decimals uint32

// One is a weight of 1, in units.
func (d Decimals) One() uint64 {
	one := uint64(1)
	for range d {
		one *= 10
	}
	return one
}

// Format writes so many units exactly, with no zeros at the end of the decimals.
func Format[N int64 | uint64](units N, d Decimals) string {
	text := fmt.Sprint(units)
	if d == 0 {
		return text
	}
	exact, _ := new(big.Rat).SetString(fmt.Sprint(text, "/", d.One()))
	return withoutZeros(exact.FloatString(int(d)))
}

func withoutZeros(decimal string) string {
	return strings.TrimSuffix(strings.TrimRight(decimal, "0"), ".")
}

var decimal = regexp.MustCompile(`^\d{1,30}(\.\d{1,30})?$`)

// Parse reads the likes of 12 or 0.75 as units, rounding a half up. exact says that it did not have to round.
func (d Decimals) Parse(text string) (units uint64, exact bool, err error) {
	if !decimal.MatchString(text) {
		return 0, false, fmt.Errorf("%q is not a number such as 12 or 0.75", text)
	}
	value, _ := new(big.Rat).SetString(text)
	value.Mul(value, new(big.Rat).SetUint64(d.One()))
	rounded, _ := new(big.Int).SetString(value.FloatString(0), 10)
	if !rounded.IsUint64() {
		return 0, false, fmt.Errorf("%s is too large", text)
	}
	return rounded.Uint64(), value.IsInt(), nil
}
