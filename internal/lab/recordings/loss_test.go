package recordings_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// The network is upgraded and runs on, and then all that is left is a data folder of the old version.
func TestALossFromACopyFromBeforeTheUpgrade(t *testing.T) {
	for _, name := range recordings.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recording := recordings.Unpack(t, name)
			config := recording.Config()
			config.Stopped = true
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				startLedger := func() {
					for _, replica := range n.Replicas {
						replica.Start()
						defer replica.AwaitReady()
					}
				}
				old := n.CopyLedger()
				startLedger()
				if verdict := n.ResetTo(old); verdict.Loss == "" {
					t.Fatal("the upgrade's own entry was lost, and the plan is no loss")
				}
				time.Sleep(24 * time.Hour) // by which every deadline is due
				startLedger()
				for _, replica := range n.Replicas {
					for _, p := range recording.Polls {
						checkFailedByReset(t, n, replica.Index, p)
					}
				}
			})
		})
	}
}

func checkFailedByReset(t *testing.T, n *bubble.Network, replica int, p *recordings.Poll) {
	var response *api.GetJobResponse
	n.Await(func(ctx context.Context) (err error) {
		response, err = n.Ledger.GetJob(hedge.Pin(ctx, replica), &api.GetJobRequest{Id: p.ID})
		return err
	})
	failure := response.Job.GetFinal().GetFailure()
	if wasOpen := !stageOf(p).Final(); wasOpen != (failure == api.Failure_FAILURE_LEDGER_RESET) {
		t.Errorf("%s was %s, and at replica %d is %s, with %v", p.Name, p.Stage, replica+1, response.Job.Stage, failure)
	}
}
