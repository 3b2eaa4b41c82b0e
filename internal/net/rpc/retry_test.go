package rpc

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestEveryOverloadSaysWhenToTryAgain(t *testing.T) {
	for reason, want := range map[api.Reason]string{api.Reason_REASON_OVERLOADED: "1", api.Reason_REASON_NOT_FOUND: ""} {
		w := httptest.NewRecorder()
		Refuse(w, httptest.NewRequest(http.MethodPost, CastPath, nil), api.Refuse(reason, "no"))
		if got := w.Header().Get("Retry-After"); got != want {
			t.Errorf("%s: Retry-After is %q", reason.Name(), got)
		}
	}
}
