package rpc

import (
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// Whatever a gateway sends, a post ends with a receipt, a named refusal or, if it is a stub, room or a pause.
func FuzzPostAnswer(f *testing.F) {
	for _, answer := range []*api.CastResponse{
		{InLine: true}, {InLine: true, Room: true}, {Receipt: &api.Receipt{Job: 1}}, {Late: true, Refusal: &api.Refusal{Reason: api.Reason_REASON_TOO_LATE}},
	} {
		body, _ := proto.Marshal(answer)
		f.Add(http.StatusOK, body)
		f.Add(int(InLine), body)
	}
	f.Add(http.StatusTooManyRequests, []byte(`{"details":[{"value":"CAI"}]}`))
	f.Add(http.StatusBadGateway, []byte("<html>Bad gateway</html>"))
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		for _, path := range []string{CastPath, StubPath} {
			switch answer, err := (Post{Path: path}).parse(status, body); {
			case err != nil && api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED:
				t.Errorf("%v has no reason", err)
			case err == nil && answer.Receipt == nil && (path == CastPath || (!answer.Room && answer.PauseMs == 0)):
				t.Errorf("%s ended with %v", path, answer)
			}
		}
	})
}
