package gateway

import (
	"io"
	"net/http"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// Memory that is set aside on a stranger's word, before the bytes have come, is
// at most 64 MB. Requests beyond these limits are given memory as they arrive.
const (
	maxAnnounced = 64 << 10
	maxReading   = 1024
)

// readOnce reads a ballot straight into the memory where it will stay. Connect
// would read it into a buffer that grows, and protobuf copy it from there.
func readOnce(next http.Handler) http.Handler {
	reading := make(slots, maxReading)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !rpc.IsPlain(r) || r.ContentLength > maxAnnounced || !reading.try() {
			next.ServeHTTP(w, r)
			return
		}
		data := make([]byte, r.ContentLength)
		_, err := io.ReadFull(r.Body, data)
		reading.release()
		if err != nil {
			rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot did not arrive whole: %v", err))
			return
		}
		next.ServeHTTP(w, rpc.Give(r, data))
	})
}
