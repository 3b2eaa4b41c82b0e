package edition

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestWhenAReplicaSigns(t *testing.T) {
	const never = 2 * Patience
	for name, test := range map[string]struct {
		upgraded, barred int
		others           Others
		want             time.Duration
	}{
		"one of five":               {upgraded: 1, want: never},
		"Q of five":                 {upgraded: 3, want: Patience},
		"all":                       {upgraded: 5},
		"all but one, barred":       {upgraded: 4, barred: 1},
		"all, and every other node": {upgraded: 5, others: Others{Stake: 10, AbleStake: 10}},
		"all but a gateway":         {upgraded: 5, others: Others{GatewaysBehind: 1}, want: Patience},
		"half the stake":            {upgraded: 5, others: Others{Stake: 10, AbleStake: 5}, want: Patience},
		"under half the stake":      {upgraded: 5, others: Others{Stake: 10, AbleStake: 4}, want: never},
		"too few, the rest too":     {upgraded: 2, barred: 3, want: never},
	} {
		r, began := New(5, 3), time.Unix(1000, 0)
		var waited time.Duration
		for ; waited < never; waited += TellEvery {
			for replica := range test.upgraded {
				r.Hear(began.Add(waited), replica, 2, nil)
			}
			if r.MaySign(began.Add(waited), 2, func(replica int) bool { return replica >= 5-test.barred }, test.others) {
				break
			}
		}
		if waited != test.want {
			t.Errorf("%s: signed after %v, want %v", name, waited, test.want)
		}
	}
}

func TestEditionThreeWaitsOnlyForQReplicas(t *testing.T) {
	r, now := New(5, 3), time.Unix(1000, 0)
	for replica, want := range []bool{false, false, true} {
		r.Hear(now, replica, 3, nil)
		if r.MaySign(now, 3, func(int) bool { return false }, Others{GatewaysBehind: 2, Stake: 10}) != want {
			t.Errorf("with %d replicas upgraded, signing should be %v", replica+1, want)
		}
	}
}

func TestOnlyFreshSignaturesOfOneEditionCount(t *testing.T) {
	r, now, signed := New(3, 2), time.Unix(1000, 0), new(rulespb.Attestation)
	r.Hear(now, 0, 2, signed)
	r.Hear(now, 1, 3, signed)
	r.Hear(now, 2, 2, nil)
	if r.Command(now, 2) != nil {
		t.Error("one signature began an edition")
	}
	r.Hear(now, 2, 2, signed)
	if r.Command(now, 2) == nil || r.Command(now.Add(reportLife), 2) != nil {
		t.Error("two signatures should do, until they are old")
	}
}
