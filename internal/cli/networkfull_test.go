package cli

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

func TestALackOfOperatorsIsNotBlamedOnTheClosingTime(t *testing.T) {
	err := api.Refuse(api.Reason_REASON_NETWORK_FULL, "only 10 operators can be drawn, for a committee of 11")
	for _, said := range []string{command.Judge(err).Error + command.Judge(err).Hint, organiser.Explain(err)} {
		if !strings.Contains(said, "10 operators") || strings.Contains(said, "closing time") {
			t.Errorf("the organiser is told %q", said)
		}
	}
}
