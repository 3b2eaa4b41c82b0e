package sim

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// The only voter has a receipt long before the close, and the poll's last moment is 60 s after it.
func TestBugALyingGatewayHoldsASealForNobody(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `the seal takes \d`) {
		return
	}
	s := Quiet(1, 2, 3, 10, 1)
	s.Lie, s.Workload.Polls[0].Windows.Decrypt = HoldsForEver, 120
	alone(s)
	if wait := sealWait(Run(s, nil).Polls[0]); wait > 15 {
		t.Errorf("the seal takes %.1f s", wait)
	}
}
