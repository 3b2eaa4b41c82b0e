package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// If slow syncs were never booked as an outage, they would use up a short window, and live members would be blamed.
func TestSlowDisksHaveNoLiveMemberNamed(t *testing.T) {
	for _, window := range []float64{12, 20, 60} {
		for _, disk := range []time.Duration{2 * time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint(window, " s, syncs of up to ", disk), func(t *testing.T) {
				t.Parallel()
				ends := map[string]int{}
				for seed := range uint64(10) {
					s := Quiet(seed, 2, 3, 10, 12)
					s.Disk = disk
					s.Workload.Polls[0].Closes = workload.Range{40, 40}
					s.Workload.Polls[0].Windows = workload.Windows{KeyGen: window, Decrypt: window}
					polls := Run(s, nil).Polls
					if len(polls) == 0 || polls[0].Record == nil { // on such disks its request may be refused
						continue
					}
					if ends[fmt.Sprint(polls[0].Record.Failure)]++; len(polls[0].Record.Absent) > 0 {
						t.Errorf("seed %d: it names %d members", seed, len(polls[0].Record.Absent))
					}
				}
				if t.Log("the failures are", ends); len(ends) == 0 {
					t.Error("no run had a poll")
				}
			})
		}
	}
}
