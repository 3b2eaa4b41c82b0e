package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestBadJSONIsRefusedByName(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		for _, body := range []string{`{"id": `, `{"id": "one"}`} {
			response, text := f.ask(aCaller, http.MethodPost, apiconnect.LedgerServiceGetJobProcedure, body)
			if response.StatusCode != http.StatusBadRequest || !strings.Contains(text, `"message":"Malformed`) || !strings.Contains(text, "v1.Refusal") {
				t.Errorf("%s gets %d %s", body, response.StatusCode, text)
			}
		}
	})
}

func TestABadMessageInAGETIsRefusedByName(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		for query, want := range map[string]string{
			`json&message={"id":`: "Malformed", `json&message={"id":"one"}`: "Malformed",
			"json&base64=1&message=*": "Malformed", "proto&base64=1&message=CA": "Malformed",
			`json&message={"id":77}`: "77", "json&base64=1&message=eyJpZCI6IDc3fQ==": "77", "proto&base64=1&message=CE0": "77",
		} {
			_, text := f.ask(aCaller, http.MethodGet, apiconnect.LedgerServiceGetJobProcedure+"?encoding="+query, "")
			if !strings.Contains(text, want) || !strings.Contains(text, "v1.Refusal") {
				t.Errorf("%s gets %s", query, text)
			}
		}
	})
}

func TestABadMessageInAStreamIsRefusedByName(t *testing.T) {
	run(t, 0, func(t *testing.T, f *fixture) {
		for _, encoding := range []string{"json", "proto"} {
			response := must(f.http.Post(f.url+apiconnect.LedgerServiceWatchJobsProcedure, "application/connect+"+encoding, strings.NewReader("\x00\x00\x00\x00\x01{")))
			defer response.Body.Close()
			if text := string(must(io.ReadAll(response.Body))); !strings.Contains(text, `"message":"Malformed`) || !strings.Contains(text, "v1.Refusal") {
				t.Errorf("bad %s gets %q", encoding, text)
			}
		}
	})
}

func TestBugAGETWithNoTextForAMessageGetsNoRefusal(t *testing.T) {
	if bugtest.Open(t, `gets \{"code":"invalid_argument"`) {
		return
	}
	run(t, 0, func(t *testing.T, f *fixture) {
		for _, query := range []string{"json", "json&message=", "json&message=%FF"} {
			if _, text := f.ask(aCaller, http.MethodGet, apiconnect.LedgerServiceGetJobProcedure+"?encoding="+query, ""); !strings.Contains(text, "v1.Refusal") {
				t.Errorf("%s gets %s", query, text)
			}
		}
	})
}
