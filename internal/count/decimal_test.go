package count

import "testing"

func FuzzDecimals(f *testing.F) {
	f.Add("0.7516", uint8(4))
	f.Add("100", uint8(0))
	f.Add("18446744073709551615.5", uint8(0))
	f.Fuzz(func(t *testing.T, text string, places uint8) {
		d := Decimals(places % 7)
		units, _, err := d.Parse(text)
		if again, exact, _ := d.Parse(Format(units, d)); err == nil && (again != units || !exact) {
			t.Errorf("%q is %d units, which are written as %s", text, units, Format(units, d))
		}
	})
}
