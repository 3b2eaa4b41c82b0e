package cli

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestAnErrorRepeatsNoSecret(t *testing.T) {
	for prefix, secret := range map[string]string{"qg3": strings.Repeat("aB-_9", 33), "QUORUMGLASS-SECRET-KEY-1-": strings.Repeat("a1", 32)} {
		_, err := command.ParsePoll(prefix + secret)
		if said := command.Judge(err).Error; strings.Contains(said, secret[:8]) || !strings.Contains(said, prefix) {
			t.Error(said)
		}
	}
}
