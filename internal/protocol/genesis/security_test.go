package genesis

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheSecurityPageHasEveryRoster(t *testing.T) {
	page, err := os.ReadFile("../../../SECURITY.md")
	if err != nil {
		t.Fatal(err)
	}
	for n := 1; n <= MaxReplicas; n++ {
		for q := Majority(n); q <= n; q++ {
			k := (&Genesis{Signers: q, Replicas: make([]Replica, n)}).Attesters()
			row := fmt.Sprintf("| %d of %d | %d | %d | %d | %d |", q, n, n-q, 2*q-n, k, q)
			if q == n && k == n {
				row = "| n of n | 0 | n | n | n |"
			}
			if !strings.Contains(string(page), row) {
				t.Errorf("SECURITY.md lacks the row %s", row)
			}
		}
	}
}
