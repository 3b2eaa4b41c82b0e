package pollcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

// One option with a min of 0 is how plan.checkChoice says to ask for approval. All three voters withhold it.
func TestOrganiserReportNamesAnOptionThatNobodyPicked(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("poll create --title Chair --option Ada --min 0 --voters 3 --closes " + clitest.Closes)
	text, _ := os.ReadFile(filepath.Join(s.Dir, "poll-1-credentials.csv"))
	for _, row := range strings.Fields(string(text))[1:] {
		s.Run("vote " + row + " none")
	}
	if report := s.Run("results 1 --wait --html"); !strings.Contains(report, "<dd>Ada: 0 votes</dd>") {
		t.Errorf("the report's headline answer is not Ada with no votes, and the figures are:\n%.90s", s.Run("results 1"))
	}
}
