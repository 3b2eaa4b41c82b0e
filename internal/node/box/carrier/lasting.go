package carrier

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// sendLasting sends a piece that the replicas keep, with its bytes. On a thin link its words lapse before they have it. The
// replica then says TooEarly, and is asked again with new words alone. To send the bytes again would end the same way.
func (c *Carrier) sendLasting(ctx context.Context, p *parcel, request *api.SubmitWorkRequest, try int) ([]api.Reason, error) {
	var replica int
	verdicts, err := c.send(hedge.NoteServer(hedge.OnMove(ctx, p.moved), &replica), request, try)
	for began := time.Now(); api.ReasonOf(err) == api.Reason_REASON_TOO_EARLY && time.Since(began) < longestCarry; {
		p.moved()
		gathered, failure := c.freshWords(ctx, []*parcel{p})
		if failure != nil {
			return nil, failure
		}
		work := &api.Work{Shard: c.cfg.Shard, Pieces: request.Work.Pieces, Words: gathered.quorum()}
		if verdicts, err = c.send(hedge.Pin(ctx, replica), &api.SubmitWorkRequest{Work: work}, try); err != nil {
			sleep.For(ctx, lookAgain)
		}
	}
	return verdicts, err
}
