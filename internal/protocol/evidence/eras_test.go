package evidence

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
)

func TestPastKeepersCannotPassOffAReceiptAsThePresentOnes(t *testing.T) {
	l := newLedger()
	g, log := l.genesis, new(checkpointtest.Log)
	_, handedOver := eratest.Begin(g, new(checkpointtest.Log), eratest.Signed(g.Handover(10, eratest.Roster(1, 4, 5, 1, 2, 3, 4), g.Settings, 0), 0, 1, 2, 3))
	must(l.Eras().Take(handedOver))

	invented, record := eratest.Begin(g, log, eratest.Signed(g.Loss(20, eratest.Roster(2, 1, 9), g.Settings, 0, [32]byte{}), 0, 1, 2, 3))
	receipt := soleReceipt(l)
	if !must(l.KeptReceipt(receipt)).PastEra {
		t.Error("a receipt that retired keys signed is not said to rest on them")
	}
	log.Append(receipt.Proof.Leaves[0].Data)
	receipt.Proof, receipt.Eras = log.Prove(eratest.Checkpoint(invented, log), 1), []*api.LogProof{record}
	if _, err := l.KeptReceipt(receipt); err == nil {
		t.Errorf("in the era of %d, a ballot of an era that its log never had is said to count", l.Era().TimeMs())
	}
}

func TestALaterVersionsSettingIsFollowedButNotDropped(t *testing.T) {
	known := newLedger().genesis.Settings.Text()
	for text, whole := range map[string]bool{known: true, `{"of_version_9":1,` + known[1:]: false} {
		settings := must(parseSettings(1, text))
		if err := settings.CheckWhole(); settings.Text() != known || (err == nil) != whole {
			t.Errorf("%s is read as %s, with %v", text, settings.Text(), err)
		}
	}
}
