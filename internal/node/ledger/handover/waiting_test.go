package handover_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestAStubThatIsHeldAtALossIsSentBackAtOnce(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		one, two, three := k.Replicas[0], k.Replicas[1], k.Replicas[2]
		open := openPoll(k.t, k.Network, time.Hour)
		time.Sleep(time.Second)
		three.Stop()
		open.vote()
		each(k.Replicas, (*bubble.Node).Stop)
		pass := organising.New(k.Client).PassFor(k.Treasury, open.poll.Job, organising.Voter{Serial: 9, Weight: 1})
		data, gateway := must(open.poll.Make(pass, []voting.Answer{{0}})).Data, k.Genesis.Gateways[0].URL
		go rpc.Post{Path: rpc.CastPath, Body: data}.To(k.Context(), k.NewHTTPClient(), gateway)
		time.Sleep(time.Second)
		told := make(chan error, 1)
		go func() {
			_, err := rpc.Post{Path: rpc.StubPath, Body: must(ballot.StubOf(data)).Bytes()}.To(k.Context(), k.NewHTTPClient(), gateway)
			told <- err
		}()
		time.Sleep(2 * time.Second)
		plan, verdict := k.plan([]*bubble.Node{three, two, one})
		k.applyStopped(&plan, verdict)
		start(k.Replicas...)
		back := time.Now()
		if err := <-told; !api.ReasonOf(err).Retryable() || time.Since(back) > 10*time.Second {
			k.t.Errorf("%v after the ledger was back, the voter was told %v", time.Since(back), err)
		}
	})
}
