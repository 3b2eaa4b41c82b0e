package gateway

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// scoutKeepalive is how often a quiet replica speaks to its scout.
const scoutKeepalive = 10 * time.Second

// scout watches this holder's replica for new polls, because nothing shows what the replica that
// [gateway.follow] watches leaves out. It has a connection of its own and fetches one poll at a time,
// so a replica that names false polls holds up only its own scout.
func (h *holder) scout() {
	for h.ctx.Err() == nil {
		h.scoutUntilSilence()
		sleep.For(h.ctx, 2*heartbeat)
	}
}

// scoutUntilSilence reads one stream, which begins with all the open polls.
func (h *holder) scoutUntilSilence() {
	link := h.dial()
	defer link.CloseIdleConnections()
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	silence := time.AfterFunc(2*scoutKeepalive, cancel)
	defer silence.Stop()
	client := apiconnect.NewLedgerServiceClient(link, h.relayed.Pool.URL(h.replica), rpc.ClientOptions())
	stream, err := client.WatchJobs(ctx, &api.WatchJobsRequest{KeepaliveMs: uint32(scoutKeepalive.Milliseconds())})
	if err != nil {
		return
	}
	defer stream.Close()
	defer cancel() // first, or Close would wait to drain the stream
	for stream.Receive() {
		silence.Stop()
		for _, update := range stream.Msg().Updates {
			if h.isOwnAndVoting(update.GetJob()) {
				h.insistOn(update.Job.Id)
			}
		}
		silence.Reset(2 * scoutKeepalive)
	}
}

// insistOn returns once a poll is fetched, or has been refused twice: the first search may have begun before it had its key.
func (h *holder) insistOn(id uint64) {
	for refusals := 0; refusals < 2 && h.ctx.Err() == nil; sleep.For(h.ctx, checkEvery) {
		err := h.awaitPoll(id)
		if err == nil {
			return
		}
		if !api.ReasonOf(err).Retryable() {
			refusals++
		}
	}
}

func (h *holder) awaitPoll(id uint64) error {
	h.mu.Lock()
	p, err := h.seekFor(h.caller(), id)
	h.mu.Unlock()
	if err != nil {
		return err
	}
	<-p.fetched
	return p.err
}

// caller is who pays for the polls that this holder's replica names.
func (h *holder) caller() limit.Caller {
	return limit.Key(ed25519.PublicKey(h.genesis.Replicas[h.replica].Key))
}
