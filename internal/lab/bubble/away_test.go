package bubble_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

func TestLeadersThatRestartKeepNoDeadOperatorInTheDraw(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3}, func(t *testing.T, n *bubble.Network) {
		status := func() *api.GetStatusResponse {
			status, err := n.Ledger.Status(n.Context())
			if err != nil {
				t.Fatal(err)
			}
			return status
		}
		n.Operators[0].Kill()
		died := time.Now()
		for _, after := range []time.Duration{25 * time.Second, 35 * time.Second} {
			time.Sleep(time.Until(died.Add(after)))
			leader := n.Replicas[status().Leader-1]
			leader.Stop()
			leader.Start()
			leader.AwaitReady()
		}
		time.Sleep(time.Until(died.Add(55 * time.Second)))
		if got := status(); got.OperatorsAway != 1 {
			t.Errorf("one operator has been dead for 55 s, and the status is %v", got)
		}
	})
}
