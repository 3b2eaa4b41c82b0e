package resultview

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

// Each line is as long as that of three candidates in an election with paper.
func TestBugACertificateOfTenContestsHasNoTotals(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	const verdict, totals = "Elected: Ada Lovelace", "Ada Lovelace: 5, Bram Stoker: 0, Chen Wu: 0"
	c := Certificate{Title: "Elections", Network: new(organiser.Network)}
	for poll := range uint64(10) {
		c.Contests = append(c.Contests, Certified{
			Poll: poll + 1, Title: fmt.Sprint("Office ", poll+1), Voters: 12, Ballots: 5, Split: "3 online, 2 on paper", Brief: []string{verdict},
			Outcome: []string{verdict + " (" + totals + "). Online (Ada Lovelace: 3, Bram Stoker: 0, Chen Wu: 0). Paper (Ada Lovelace: 2, Bram Stoker: 0, Chen Wu: 0)"},
		})
	}
	var page strings.Builder
	c.WriteText(&page)
	if winners, figures := strings.Count(page.String(), verdict), strings.Count(page.String(), totals); figures < len(c.Contests) {
		t.Errorf("it names %d winners, and has the totals of %d contests", winners, figures)
	}
}
