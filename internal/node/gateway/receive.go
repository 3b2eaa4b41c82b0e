package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	// maxBallot leaves room for the largest ballot of any poll.
	maxBallot = 192 << 10
	// Memory that is set aside on a stranger's word, before the bytes have come, is
	// at most 64 MB. Requests beyond these limits are given memory as they arrive.
	maxAnnounced = 64 << 10
	maxReading   = 1024
)

// A caster sees a ballot through to its answer. It calls inLine, from the
// goroutine that called it, as soon as the ballot has a place in line.
type caster func(ctx context.Context, data []byte, isCopy bool, inLine func()) (*api.Receipt, error)

// receiveBallots serves [rpc.CastPath].
func receiveBallots(cast caster, m *metrics) http.Handler {
	reading := make(slots, maxReading)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, err := readBallot(w, r, reading)
		if err != nil {
			rpc.Refuse(w, r, err)
			return
		}
		// On HTTP/1.1 the limit on the upload would also end the wait in line.
		http.NewResponseController(w).SetReadDeadline(time.Time{})
		arrived := time.Now()
		rpc.AnswerCast(w, r, func(inLine func()) (*api.Receipt, error) {
			receipt, err := cast(r.Context(), data, rpc.IsCopy(r), inLine)
			if err == nil {
				m.casts.WithLabelValues("Receipt").Inc()
				m.receiptWait.Observe(time.Since(arrived).Seconds())
				return receipt, nil
			}
			if api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
				err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot has no receipt yet; send it again (%v)", err)
			}
			m.casts.WithLabelValues(api.ReasonOf(err).Name()).Inc()
			return nil, err
		})
	})
}

// readBallot reads a ballot straight into the memory where it will stay, if it can.
func readBallot(w http.ResponseWriter, r *http.Request, reading slots) (data []byte, err error) {
	if r.Method != http.MethodPost {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a ballot is sent as the body of a POST")
	}
	if r.ContentLength > 0 && r.ContentLength <= maxAnnounced && reading.try() {
		data = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, data)
		reading.release()
	} else {
		data, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxBallot))
	}
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case tooLarge:
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a ballot may have at most %d bytes", maxBallot)
	case err != nil:
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot did not arrive whole: %v", err)
	}
	return data, nil
}
