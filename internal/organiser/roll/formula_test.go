package roll

import "testing"

func TestNoPartOfACellIsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "Ann;=1+1;": "Ann;'=1+1;", " @SUM(1)": "' @SUM(1)", "Ann-Marie; Bo": "Ann-Marie; Bo", "ann@example.org": "ann@example.org",
	} {
		if got := EscapeFormula(text); got != want {
			t.Errorf("%q gives %q, not %q", text, got, want)
		}
	}
}
