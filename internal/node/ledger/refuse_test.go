package ledger

import "testing"

// An alert on a counter's increase misses the first event unless it has seen a zero.
func TestEveryKindOfFaultIsCountedFromZero(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	eventually(t, "it is ready", func() bool { return c.metric(0, "ready") == 1 })
	served := map[string]bool{}
	for _, family := range must(c.replicas[0].metrics.Gather()) {
		if family.GetName() == metricPrefix+"replica_faults_total" {
			for _, m := range family.Metric {
				served[m.Label[0].GetValue()] = true
			}
		}
	}
	for _, kind := range []string{"signatures", "beacon part", "attestation", "write to attest", "silence", "spell", "edition"} {
		if !served[kind] {
			t.Errorf("%q has no count", kind)
		}
	}
}
