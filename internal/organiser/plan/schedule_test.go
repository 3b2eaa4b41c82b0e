package plan

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestAFastClockKeepsNoChairFromClosing(t *testing.T) {
	p, spec := Poll{Closes: "1h", Schedule: Schedule{EarliestClose: "0s"}}, new(api.JobSpec)
	ledger := time.Now()
	if err := p.setTimes(spec, ledger.Add(4*time.Minute)); err != nil || spec.EarliestCloseMs > ledger.UnixMilli() {
		t.Errorf("it may close from %v: %v", time.UnixMilli(spec.EarliestCloseMs), err)
	}
}
