package gateway_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api/apiconnect"
)

func (f *fixture) byGet(procedure, message string) (*http.Response, string) {
	query := url.Values{"encoding": {"json"}, "message": {message}}
	response, err := http.Get(f.network.GatewayURLs()[0] + procedure + "?" + query.Encode())
	f.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.must(err)
	return response, string(body)
}

func TestReadsByGet(t *testing.T) {
	f := open(t, time.Minute)
	for _, test := range []struct {
		procedure, message string
		status             int
		want               string
	}{
		{apiconnect.LedgerServiceListJobsProcedure, `{}`, http.StatusOK, "Lunch"},     // relayed
		{apiconnect.LedgerServiceGetJobProcedure, `{"id":1}`, http.StatusOK, "Lunch"}, // the gateway's own
		{apiconnect.GatewayServiceGetGenesisProcedure, `{"brief":true}`, http.StatusOK, "replicas"},
		{apiconnect.LedgerServiceGetJobProcedure, `{"id":99}`, http.StatusNotFound, "NotFound"},
		{apiconnect.LedgerServiceGetReceiptProcedure, `{"job":99}`, http.StatusNotFound, "NotFound"},
		{apiconnect.LedgerServiceListJobsProcedure, `{`, http.StatusBadRequest, "invalid_argument"},
		{apiconnect.LedgerServiceSubmitProcedure, `{}`, http.StatusMethodNotAllowed, ""},
		{apiconnect.LedgerServiceSubmitBatchProcedure, `{}`, http.StatusMethodNotAllowed, ""},
	} {
		response, body := f.byGet(test.procedure, test.message)
		if response.StatusCode != test.status || !strings.Contains(body, test.want) {
			t.Errorf("%s %s: got %d, %.200s", test.procedure, test.message, response.StatusCode, body)
		}
		if response.Header.Get("Cache-Control") != "no-store" || response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: got the headers %v", test.procedure, response.Header)
		}
	}

	var described struct{ Paths map[string]map[string]any }
	text, err := os.ReadFile("../../../docs/openapi.json")
	f.must(err)
	f.must(json.Unmarshal(text, &described))
	for procedure, methods := range described.Paths {
		name := path.Base(procedure)
		reads := strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List")
		response, body := f.byGet(procedure, `{}`)
		answered := response.StatusCode == http.StatusOK || strings.Contains(body, "quorumglass.v1.Refusal")
		if (methods["get"] != nil) != reads || (reads && !answered) {
			t.Errorf("%s: described with a GET: %t; got %d, %.200s", procedure, methods["get"] != nil, response.StatusCode, body)
		}
	}
}
