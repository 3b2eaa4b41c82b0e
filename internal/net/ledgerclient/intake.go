package ledgerclient

// The calls of gateways and boxes. A replica may lie about having taken any of
// them, so a caller goes by the log, and never by the answer.

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	rules "github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// BeatLife is for how long a beat is worth sending, and how lately its replica must have been heard.
	BeatLife = time.Second
	// beatAnswerWait is as long as a replica works on a beat.
	beatAnswerWait = rules.W
)

var errStaleBeat = errors.New("a later beat has taken this one's place")

type intake struct {
	service  apiconnect.IntakeServiceClient
	work     apiconnect.WorkIntakeServiceClient
	replicas []contact
	detours  Detours
	offers   offers
	convoys  convoys
	trail    trail

	latestEdition uint32
}

// A contact is when a replica was last heard to be serving.
type contact struct{ last atomic.Pointer[time.Time] }

func (c *contact) note() { c.last.Store(new(time.Now())) }

func (c *contact) fresh() bool {
	last := c.last.Load()
	return last != nil && time.Since(*last) < BeatLife
}

// fromLeader returns the replica that comes so many after the one that was last said to lead.
func (c *Client) fromLeader(ctx context.Context, steps int) int {
	if c.leader.Load() == nil {
		c.findLeader(ctx)
	}
	if leader := c.leader.Load(); leader != nil {
		steps += *leader
	}
	return steps % c.Pool.Len()
}

// SendBundle submits a bundle until some replica answers, and returns its word on each row. A first
// try, numbered 0, begins at the leader. If the log does not bear the answer out, the next try begins elsewhere.
func (c *Client) SendBundle(ctx context.Context, bundle *api.Bundle, try int) ([]api.Reason, error) {
	ctx = hedge.Hasten(hedge.Prefer(ctx, uint64(c.fromLeader(ctx, try))), sealPatience)
	response, err := c.intake.service.SubmitBundle(ctx, &api.SubmitBundleRequest{Bundle: bundle})
	if err == nil && len(response.Verdicts) != len(bundle.GetRows()) {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica gave %d verdicts on %d rows", len(response.Verdicts), len(bundle.GetRows()))
	}
	return response.GetVerdicts(), err
}

// SendBeat gives a beat to one replica that has been heard within a second. After [BeatLife] it asks no
// other, but a slow one's answer is still awaited, since to hang up would undo its work. Do not
// wait for it before the next beat, or send it again. One with news, such as a cleared poll, is logged at once.
func (c *Client) SendBeat(ctx context.Context, beat *api.Beat, news bool) error {
	ctx, cancel := context.WithTimeout(ctx, beatAnswerWait)
	defer cancel()
	sent, leader := time.Now(), c.fromLeader(ctx, 0)
	first := (leader + c.intake.detours.Steps(sent, c.Pool.Len(), news)) % c.Pool.Len()
	var last error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "no replica took the beat in time")
	hedge.Run(ctx, hedge.Call[struct{}]{ // its error says less than the last replica's
		Peers: c.intake.detours.Spread(sent, c.Pool.Sort(c.Pool.From(uint64(first)))), Insist: true, Health: c.Pool.Health, Patience: BeatLife / 2,
		Ask: func(ctx context.Context, replica int) (struct{}, error) {
			if time.Since(sent) >= BeatLife {
				return struct{}{}, errStaleBeat
			}
			return struct{}{}, c.beatThrough(ctx, replica, &api.SubmitBeatRequest{Beat: beat, News: news, LatestEdition: c.intake.latestEdition})
		},
		Weigh: func(replica int, _ struct{}, err error) hedge.Verdict {
			if err == errStaleBeat {
				return hedge.Drop
			}
			if err == nil {
				c.intake.detours.Taken(sent, replica, replica == first && first != leader)
			}
			if last = err; err == nil {
				return hedge.Done
			} else if api.ReasonOf(err).Retryable() {
				return hedge.Retry
			}
			return hedge.Drop // that is only one replica's word
		},
	})
	return last
}

// beatThrough keeps beats out of a paused replica's sockets, from where they would be logged late.
func (c *Client) beatThrough(ctx context.Context, replica int, request *api.SubmitBeatRequest) error {
	ctx, contact := hedge.Pin(ctx, replica), &c.intake.replicas[replica]
	if !contact.fresh() {
		if err := c.probe(ctx); err != nil {
			return rpc.Refusal(err)
		}
	}
	_, err := c.intake.service.SubmitBeat(ctx, request)
	if err == nil {
		contact.note()
	}
	return err
}

// FrozenSum returns the sum of the batches that a carried job took before edition 3, checked against its seal.
func (c *Client) FrozenSum(ctx context.Context, sealed *api.Job) ([]byte, error) {
	for try := range c.Pool.Len() {
		response, _ := c.intake.service.GetFrozenSum(c.Pool.Insist(ctx, try), &api.GetFrozenSumRequest{Job: sealed.GetId()})
		if digest := bfv.CiphertextDigest(response.GetSum()); bytes.Equal(digest[:], sealed.GetSealed().GetFrozenDigest()) {
			return response.Sum, nil
		}
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no replica has given the frozen sum of poll %d", sealed.GetId())
}

// StreamLog gives handle all that one replica sends of the log, unchecked, until either fails. Package follow checks it.
func (c *Client) StreamLog(ctx context.Context, replica int, from uint64, handle func(*api.FollowLogResponse) error) error {
	ctx, cancel := context.WithCancel(hedge.Pin(ctx, replica))
	defer cancel()
	stream, err := c.intake.service.FollowLog(ctx, &api.FollowLogRequest{From: from})
	if err != nil {
		return rpc.Refusal(err)
	}
	defer stream.Close()
	defer cancel() // first, or Close would wait to drain the stream
	for stream.Receive() {
		c.intake.replicas[replica].note()
		if err := handle(stream.Msg()); err != nil {
			return err
		}
	}
	return rpc.Refusal(stream.Err())
}
