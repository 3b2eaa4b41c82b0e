package ledger

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/presence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Replicas tell each other whom they have heard, and whom they have not.
const (
	heardTopic   = "heard"
	silenceTopic = "silence"
)

func (n *node) awayAfter() time.Duration {
	return time.Duration(n.genesis.AwayAfterMs) * time.Millisecond
}

// presenceInterval is how often news is passed on, and silence looked for.
func (n *node) presenceInterval() time.Duration {
	return min(time.Second, max(n.awayAfter()/10, 10*time.Millisecond))
}

// heartbeat costs a map entry. The rules want it in the log only if the operator was away.
func (n *node) heartbeat(ctx context.Context, w *rulespb.Write) (*api.Outcome, error) {
	// A replica that is cut off could tell nobody, so the operator must try another.
	if n.ready() != nil {
		if err := n.barrier(ctx); err != nil {
			return nil, err
		}
	}
	outcome, err := n.check(ctx, w)
	if err != nil {
		return nil, err
	}
	if outcome == nil && w.Signed == nil {
		return nil, api.Refuse(api.Reason_REASON_BAD_SIGNATURE, "only a signed heartbeat can enter the log")
	}
	n.presence.Hear(w.Signer, w.Write.GetHeartbeat().GetLatestEdition(), time.Now())
	if outcome == nil {
		if outcome, err = n.commit(ctx, w); err == nil {
			_, err = n.prover.Present(ctx)
		}
		return outcome, err
	}
	op, err := n.state.Operator(ctx, w.Signer)
	return &api.Outcome{
		Leaving: op.GetLeaving(), Entrusted: op.GetEntrusted(), Settings: n.state.Summary().Settings, LatestEdition: rules.LatestEdition,
		// An operator that is present comes to an honest replica again within that time.
		Moves: n.state.Hub().Moves(w.Signer, n.replica.Now().Add(n.awayAfter()).UnixMilli()),
	}, err
}

// servePulses serves [rpc.PulsePath]. It gives no reason for ending, since the write that follows is given one.
func (n *node) servePulses(w http.ResponseWriter, r *http.Request, _ []byte) {
	operator := transport.Caller(r)
	if operator == nil || r.ProtoMajor < 2 {
		return
	}
	defer context.AfterFunc(n.life, func() { r.Body.Close() })()
	for edition := make([]byte, 1); ; {
		if _, err := io.ReadFull(r.Body, edition); err != nil || n.astray() != nil {
			return
		}
		limit.Work(r.Context(), limit.PerRequest)
		write := &api.Write{
			ExpiresMs: n.replica.Now().Add(records.MaxHeartbeatLifetime / 2).UnixMilli(),
			Action:    &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{LatestEdition: uint32(edition[0])}},
		}
		outcome, err := n.heartbeat(r.Context(), &rulespb.Write{Id: make([]byte, sha256.Size), Signer: operator, Write: write})
		if err != nil {
			return
		}
		if _, err := protodelim.MarshalTo(w, outcome); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

// tellPeers passes on the heartbeats that came to this replica. News that is
// lost is not sent again: an operator is away only after several heartbeats.
func (n *node) tellPeers(ctx context.Context) {
	every(ctx, n.presenceInterval(), func() {
		for _, news := range n.presence.News() {
			n.replica.Tell(heardTopic, news)
		}
	})
}

func (n *node) hearNews(_ int, news []byte) { n.presence.HearNews(news, time.Now()) }

// markAway attests the silence of operators and, on the leader, logs those that k
// replicas agree on. The leader must have led for long enough to have missed no news.
func (n *node) markAway(ctx context.Context) {
	followedAt := time.Now()
	every(ctx, n.presenceInterval(), func() {
		peers := n.peersSilences()
		own := n.attestSilence(peers)
		n.tellSilence(own)
		switch status := n.replica.Status(); {
		case status.Leader != status.Self:
			followedAt = time.Now()
		case own != nil && time.Since(followedAt) >= n.awayAfter()/2:
			n.proposeAway(ctx, append(peers, own))
		}
	})
}

// attestSilence returns nil if there is nobody whose silence this replica can vouch for. Silence counts
// only while it was listening. After a break it vouches for half of the away time, and takes a peer's word for the rest.
func (n *node) attestSilence(peers []*rulespb.Silence) *rulespb.Silence {
	now, until, summary := time.Now(), n.replica.Now(), n.state.Summary()
	cutoff := now.Add(-n.awayAfter())
	throughout := summary.SteadySince(cutoff)
	if !throughout {
		cutoff = now.Add(-n.awayAfter() / 2)
	}
	silent := n.presence.SilentSince(cutoff, n.state.Operators(), now)
	if !throughout {
		silent = rules.Attested([]*rulespb.Silence{{Operators: rules.Attested(peers, 1)}, {Operators: silent}}, 2)
	}
	if len(silent) == 0 || !summary.SteadySince(cutoff) || n.whyNotServing() != nil {
		return nil
	}
	silence := &rulespb.Silence{UntilMs: until.UnixMilli(), Operators: silent[:min(len(silent), presence.MaxSilent)]}
	silence.Attestation = n.attest(n.checker.SilenceStatement(silence))
	return silence
}

func (n *node) tellSilence(silence *rulespb.Silence) {
	if data, err := proto.Marshal(silence); silence != nil && err == nil {
		n.replica.Tell(silenceTopic, data)
	}
}

func (n *node) hearSilence(from int, data []byte) { n.silences.Put(from, data) }

// peersSilences returns those that have come since the last call, and are signed and fresh.
func (n *node) peersSilences() (silences []*rulespb.Silence) {
	// Half of what the rules allow, which leaves the rest for the command's way to the log.
	now, slack := n.replica.Now().UnixMilli(), (n.awayAfter() / 4).Milliseconds()
	for from, silence := range n.silences.Take() {
		switch {
		case int(silence.Attestation.GetReplica()) != from+1 || !n.checker.Holds(n.checker.SilenceStatement(silence), silence.Attestation):
			n.refuseFrom(from, faultySilence, errNotItsSignature)
		case silence.UntilMs >= now-slack && silence.UntilMs <= now+slack:
			silences = append(silences, silence)
		}
	}
	return silences
}

func (n *node) proposeAway(ctx context.Context, silences []*rulespb.Silence) {
	away := rules.Attested(silences, n.genesis.Attesters())
	if len(away) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	result, err := n.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Away{Away: &rulespb.Away{Silences: silences}}})
	if err == nil && result.Err == nil {
		n.log.Info("marked operators away", "count", len(away))
	}
}
