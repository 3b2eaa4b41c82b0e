package ledger

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestARestoredReplicaTakesNoWithdrawalBack(t *testing.T) {
	report := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, ed25519.SignatureSize) }
	w := &withdrawing{changed: make(chan struct{}, 1)}
	w.hear(1, append(report(1), report(2)...))
	w.hear(1, report(1))
	if !bytes.Contains(w.heard[1], report(2)) {
		t.Error("a report that was withdrawn is good again")
	}
	<-w.changed
	w.hear(1, report(1))
	if len(w.changed) > 0 {
		t.Error("the note is written again at each repeat")
	}
	for number := range 200 {
		w.hear(1, report(number))
	}
	if len(w.heard[1]) != maxWithdrawal {
		t.Errorf("it keeps %d bytes of one replica's", len(w.heard[1]))
	}
}
