package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api/apiconnect"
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
