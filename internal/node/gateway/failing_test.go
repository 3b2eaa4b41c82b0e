package gateway_test

import (
	"slices"
	"syscall"
	"testing"
)

// The voter leaves with the ballot in line at one gateway, which then dies. The result must own up.
func TestBugAResultDoesNotSayThatAGatewayDiedWithItsLine(t *testing.T) {
	for name, returns := range map[string]bool{"it stays down": false, "it is restarted at once": true} {
		t.Run(name, func(t *testing.T) {
			f := open(t, briefly)
			for serial := range uint32(2) {
				_, err := f.cast(1, f.ballot(10+serial, 0))
				f.must(err)
			}
			signalAll(f.network.Operators, syscall.SIGSTOP)
			f.queue(t.Context(), 0, f.ballot(0, 1))
			f.network.Gateways[0].Kill()
			signalAll(f.network.Operators, syscall.SIGCONT)
			if returns {
				f.must(f.network.Gateways[0].Start())
			}
			signs := f.audited(2, 0).ShutOut
			if !signs.Possible() || !slices.Equal(slices.Concat(signs.Lapsed, signs.Restarted), f.network.GatewayURLs()[:1]) {
				t.Errorf("a voter in line was lost, and the signs are %+v", signs)
			}
		})
	}
}
