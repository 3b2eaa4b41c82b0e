package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// maxBallot leaves room for the largest ballot of any poll.
const maxBallot = 192 << 10

// knockDelay still leaves time for a voter who set out 3 s before the close.
const knockDelay = 2 * time.Second

// A caster sees a ballot through to its answer. It calls placed, from the
// goroutine that called it, as soon as the ballot has a place.
type caster func(ctx context.Context, data []byte, isCopy bool, placed func(rpc.Place)) (*api.Receipt, error)

// receiveBallots serves [rpc.CastPath].
func receiveBallots(cast caster, m *metrics) func(http.ResponseWriter, *http.Request, []byte) {
	return func(w http.ResponseWriter, r *http.Request, data []byte) {
		arrived := time.Now()
		rpc.AnswerCast(w, r, func(placed func(rpc.Place)) (*api.Receipt, error) {
			receipt, err := cast(r.Context(), data, rpc.IsCopy(r), placed)
			if err != nil && api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
				err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot has no receipt yet; send it again (%v)", err)
			}
			m.answered(arrived, err)
			return receipt, err
		})
	}
}

func refuseMethod(w http.ResponseWriter, r *http.Request, _ []byte) {
	rpc.Refuse(w, r, api.Refuse(api.Reason_REASON_MALFORMED, "a ballot is sent as the body of a POST"))
}

// answerKnock tells a voter who has uploaded to two silent gateways that this one is worth a third upload.
// If it is short of processors itself, the others most likely are too, and will answer soon.
func (g *gateway) answerKnock(w http.ResponseWriter, r *http.Request, _ []byte) {
	if g.scarce.Load() {
		sleep.For(r.Context(), knockDelay)
	}
	w.WriteHeader(http.StatusNoContent)
}
