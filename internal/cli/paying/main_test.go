package paying

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }
