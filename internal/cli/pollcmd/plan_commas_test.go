package pollcmd

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestAnOptionIsNotSplitAtItsThousands(t *testing.T) {
	for list, isSplit := range map[string]bool{
		"[$1,500, $2,750]":              true,
		"[€1,500,€2,750]":               true,
		"[1,500 a year, None]":          true,
		"[€1,50, €2,75]":                true,
		"[1,000,2,000]":                 true,
		`["$1,500", "$2,750"]`:          false,
		"[50,100,200,None]":             false,
		"[1-100,101-200]":               false,
		"[50, 100, 200]":                false,
		"[$50,$100]":                    false,
		"[2026,2027, Never]":            false,
		"\n      - $1,500\n      - 750": false,
	} {
		for _, key := range []string{"options", "labels"} {
			err := new(pollFlags).decode([]byte("questions:\n  - " + key + ": " + list))
			if (err != nil) != isSplit || strings.Contains(fmt.Sprint(err), "split at its comma") != isSplit {
				t.Errorf("%s: %s gives %v", key, list, err)
			}
		}
	}
}

func TestBugCommasBesideACurrencySignAreMisjudged(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for list, isSplit := range map[string]bool{"[1,50 €, 2,75 €]": true, "[$10,20,50]": false, "[$50-100,100-200]": false} {
		if err := new(pollFlags).decode([]byte("questions:\n  - options: " + list)); (err != nil) != isSplit {
			t.Errorf("%s gives %v", list, err)
		}
	}
}
