package lab

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestARollIsChargedExactlyItsPrice(t *testing.T) {
	settings := genesis.Settings{DrawCharge: 7, WriteCharge: 1}
	for name, c := range map[string]struct {
		charge *api.Charge
		sound  bool
	}{
		"its price":       {&api.Charge{Amount: 7}, true},
		"nothing":         {nil, false},
		"too little":      {&api.Charge{Amount: 6}, false},
		"too much":        {&api.Charge{Amount: 8}, false},
		"a keeper's part": {&api.Charge{Amount: 7, EachKeeper: 1}, false},
	} {
		event := &api.Event{Kind: &api.Event_RollMade{RollMade: new(api.RollMade)}, Charge: c.charge}
		if err := checkCharge(event, settings); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
	if checkCharge(&api.Event{Kind: &api.Event_Sealed{Sealed: new(api.Sealed)}, Charge: &api.Charge{Amount: 7}}, settings) == nil {
		t.Error("a seal was charged for")
	}
}
