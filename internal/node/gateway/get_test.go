package gateway_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api/apiconnect"
)

func (f *fixture) byGet(procedure, message string) (*http.Response, string) {
	query := url.Values{"encoding": {"json"}, "message": {message}}
	return f.ask(aCaller, http.MethodGet, procedure+"?"+query.Encode(), "")
}

func TestReadsByGet(t *testing.T) { run(t, 0, readsByGet) }

func readsByGet(t *testing.T, f *fixture) {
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
	if err := json.Unmarshal(must(os.ReadFile("../../../docs/openapi.json")), &described); err != nil {
		t.Fatal(err)
	}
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
