package client_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestDefaultsFollowTheRollAndTheLength(t *testing.T) {
	for _, test := range []struct {
		roll, numbers, minimum uint32
		open, decrypting       time.Duration
	}{
		{5, 6, 3, time.Minute, 10 * time.Minute},
		{2, 3, 3, time.Minute, 10 * time.Minute},
		{7, 8, 4, time.Minute, 10 * time.Minute},
		{18, 20, 9, time.Minute, 10 * time.Minute},
		{201, 222, 11, time.Minute, 10 * time.Minute},
		{61, 68, 10, time.Hour, 30 * time.Minute},
		{1000, 1100, 50, 8 * time.Hour, 4 * time.Hour},
		{50_000, 55_000, 100, 7 * 24 * time.Hour, 12 * time.Hour},
		{1 << 20, 1 << 20, 100, 0, 10 * time.Minute},
	} {
		spec := organising.WithDefaults(new(client.Genesis), &api.JobSpec{RollSize: test.roll, ClosesMs: time.Now().Add(test.open).UnixMilli()})
		if spec.MaxVoters != test.numbers || spec.MinBallots != test.minimum || spec.DecryptWindowMs != test.decrypting.Milliseconds() {
			t.Errorf("%+v: got %v", test, spec)
		}
	}
	spec := organising.WithDefaults(&client.Genesis{Settings: genesis.Settings{MinWindowMs: 120_000}}, &api.JobSpec{MaxVoters: 1000, MinBallots: 1, DecryptWindowMs: 5})
	if spec.MaxVoters != 1000 || spec.MinBallots != 1 || spec.DecryptWindowMs != 5 || spec.KeygenWindowMs != 120_000 {
		t.Errorf("with values given, got %v", spec)
	}
}
