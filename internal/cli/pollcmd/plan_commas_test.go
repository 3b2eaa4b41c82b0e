package pollcmd

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnOptionIsNotSplitAtItsThousands(t *testing.T) {
	for list, isSplit := range map[string]bool{
		"[$1,500, $2,750]":              true,
		"[€1,500,€2,750]":               true,
		"[1,500 a year, None]":          true,
		"[€1,50, €2,75]":                true,
		"[1,000,2,000]":                 true,
		`["$1,500", "$2,750"]`:          false,
		"[1,50 €, 2,75 €]":              true,
		"[$10,20,50]":                   true,
		"[$50-100,100-200]":             true,
		"[50,100,200,None]":             true,
		"[1-100,101-200]":               true,
		"[1,500, 2,750]":                true,
		"[2026,2027, Never]":            true,
		"[1,500,2,750]":                 true,
		"[750,1,250]":                   true,
		"[5,500,12,250,20,750]":         true,
		"[10,20,50]":                    false,
		"[1,500]":                       true,
		"[5,250,500]":                   true,
		"[100, 200, 500]":               false,
		"[1000,2000,5000]":              false,
		"[100,200,500]":                 true,
		"[500,200,100]":                 true,
		"[50,20,10]":                    false,
		"[2027,12,2026]":                true,
		"[1,50,2,75]":                   true,
		"[9,90,19,95]":                  true,
		"[-2,-1,0,1,2]":                 false,
		"[50,100,200]":                  true,
		"[50, 100, 200]":                false,
		"[$50,$100]":                    false,
		"\n      - $1,500\n      - 750": false,
	} {
		for _, key := range []string{"options", "labels"} {
			err := decodeInto(new(pollFlags), []byte("questions:\n  - "+key+": "+list))
			if (err != nil) != isSplit || strings.Contains(fmt.Sprint(err), "split at its comma") != isSplit {
				t.Errorf("%s: %s gives %v", key, list, err)
			}
		}
	}
}

func TestANumberInBracesIsNotSplitAtItsThousands(t *testing.T) {
	for _, option := range []string{"{text: Pay $1,500}", "{text: Roof, cost: 1,500}"} {
		if err := decodeInto(new(pollFlags), []byte("questions:\n  - options: ["+option+"]")); !strings.Contains(fmt.Sprint(err), "split at its comma") {
			t.Errorf("%s gives %v", option, err)
		}
	}
}
