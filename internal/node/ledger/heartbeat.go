package ledger

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	// presencePath is where replicas tell each other whom they have heard.
	presencePath = "/quorumglass.presence.v1/heard"
	newsTimeout  = time.Second

	// maxAwayAtOnce keeps a Presence command well below replica.MaxCommandSize.
	maxAwayAtOnce = 10_000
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
	n.presence.Hear(w.Signer, time.Now())
	if outcome != nil {
		return outcome, nil
	}
	return n.commit(ctx, w)
}

// tellPeers passes on the heartbeats that came to this replica. News that is
// lost is not sent again: an operator is away only after several heartbeats.
func (n *node) tellPeers(ctx context.Context) {
	status := n.replica.Status()
	clients := map[int]*http.Client{}
	for i, member := range status.Members {
		if i != status.Self {
			clients[i] = n.dialer.Client(member.Identity)
			defer clients[i].CloseIdleConnections()
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	every(ctx, n.presenceInterval(), func() {
		news := n.presence.News()
		if len(news) == 0 {
			return
		}
		members := n.replica.Status().Members
		for i, client := range clients {
			group.Go(func() {
				if err := tell(ctx, client, members[i].Address, news); err != nil {
					n.log.Debug("could not pass on heartbeats", "replica", i+1, "error", err)
				}
			})
		}
	})
}

func tell(ctx context.Context, client *http.Client, address string, news []byte) error {
	ctx, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+presencePath, bytes.NewReader(news))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (n *node) hearNews(w http.ResponseWriter, r *http.Request) {
	if !isReplica(n.genesis, transport.Caller(r)) {
		http.Error(w, "only this network's replicas may call", http.StatusForbidden)
		return
	}
	news, err := io.ReadAll(http.MaxBytesReader(w, r.Body, rpc.MaxMessageSize))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	n.presence.HearNews(news, time.Now())
}

// markAway has the leader log the operators that have gone silent. Silence counts
// only while somebody was listening: the ledger must have been steady for all of
// it, and this replica must have led for long enough to have missed no news.
func (n *node) markAway(ctx context.Context) {
	followedAt := time.Now()
	every(ctx, n.presenceInterval(), func() {
		now := time.Now()
		cutoff := now.Add(-n.awayAfter())
		silent := n.presence.SilentSince(cutoff, n.state.Operators(), now)
		if !n.leads() {
			followedAt = now
			return
		}
		if len(silent) == 0 || now.Sub(followedAt) < n.awayAfter()/2 || !n.state.Summary().SteadySince(cutoff) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
		defer cancel()
		presence := &rulespb.Presence{Away: silent[:min(len(silent), maxAwayAtOnce)]}
		if _, err := n.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Presence{Presence: presence}}); err == nil {
			n.presence.Forget(presence.Away)
			n.log.Info("marked operators away", "count", len(presence.Away))
		}
	})
}
