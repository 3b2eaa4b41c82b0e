package organising

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// Every link once named the first gateway, and so that one's death shut everybody out.
func TestLinksNameEveryGatewayAndHaveASecond(t *testing.T) {
	var pass client.Pass
	pairs := map[[2]string]bool{}
	for pass.Serial = 0; pass.Serial < 12; pass.Serial++ {
		link, second := Links([]string{"a", "b", "c", "d"}, pass)
		if pairs[[2]string{link[:1], second[:1]}] || link[:1] == second[:1] || !strings.HasSuffix(second, pass.Text()) {
			t.Errorf("voter %d has gateways %.1s and %.1s", pass.Serial, link, second)
		}
		pairs[[2]string{link[:1], second[:1]}] = true
	}
	if _, second := Links([]string{"a"}, pass); second != "" {
		t.Errorf("with one gateway, the second link is %q", second)
	}
}
