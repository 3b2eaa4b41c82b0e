package audit_test

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

// The receipt's ballot is truly counted, but the receipt is of another history.
func (f *fixture) testAReceiptOfAnotherHistoryNamesItsSigners(t *testing.T) {
	receipt := must(voting.New(f.client).Receipt(t.Context(), f.id, 3))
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

// With too few replicas up, rows cannot be had. The receipt's history is the longer, so no proof of consistency can be either.
func (f *fixture) testAReceiptOfALongerHistoryNamesItsSigners(t *testing.T) {
	for _, index := range []uint64{1, 5000} { // before the poll's end, and after it
		receipt := must(voting.New(f.client).Receipt(t.Context(), f.id, 3))
		var other checkpointtest.Log
		for range 5001 {
			other.Append(receipt.Proof.Leaves[0].Data)
		}
		receipt.Proof, receipt.Row.Leaf = other.Prove((&forgery{fixture: f}).cosign(other.Head()), index), index

		own := must(client.New(client.Config{Genesis: f.network.Genesis, Gateways: f.network.GatewayURLs(), HTTPClient: &http.Client{Transport: withoutQuorum{}}}))
		report, err := audit.Live(t.Context(), own, f.id, audit.Options{Receipt: receipt, Timeout: 5 * time.Second})
		if err != nil || report.Verdict != audit.Faulty || !strings.Contains(fmt.Sprint(report.Findings), "signed by replica") {
			t.Errorf("leaf %d: %+v, %v", index, report, err)
		}
	}
}

type withoutQuorum struct{}

func (withoutQuorum) RoundTrip(r *http.Request) (*http.Response, error) {
	if method := path.Base(r.URL.Path); method == "ListRows" || method == "GetRoll" {
		return nil, errors.New("too few replicas are up")
	}
	return http.DefaultTransport.RoundTrip(r)
}
