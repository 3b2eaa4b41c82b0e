package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

// The receipt's ballot is truly counted, but the receipt is of another history.
func (f *fixture) testAReceiptOfAnotherHistoryNamesItsSigners(t *testing.T) {
	receipt := must(f.client.Receipt(t.Context(), f.id, 3))
	var other checkpointtest.Log
	other.Append(receipt.Proof.Leaves[0].Data)
	receipt.Proof, receipt.Row.Leaf = other.Prove((&forgery{fixture: f}).cosign(other.Head()), 0), 0

	own := must(client.New(client.Config{Genesis: f.network.Genesis, Gateways: f.network.GatewayURLs()}))
	defer own.Close()
	report := must(audit.Live(t.Context(), own, f.id, audit.Options{Receipt: receipt}))
	findings := fmt.Sprint(report.Findings)
	if report.Verdict != audit.Faulty || report.Established || !strings.Contains(findings, string(audit.Forked)) || !strings.Contains(findings, "signed by replica") {
		t.Errorf("got %+v", report)
	}
}
