package client_test

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

func TestTheBalanceOfAnAccountThatIsPaidAHundredTimesASecond(t *testing.T) {
	t.Parallel()
	const amount = 1000
	bubble.Run(t, bubble.Config{Replicas: 4, Gateways: 2, RoundTrip: 10 * time.Millisecond}, func(t *testing.T, n *bubble.Network) {
		for i, replica := range n.Replicas {
			replica.Host.SetLag(time.Duration(i) * 17 * time.Millisecond)
		}
		payee, payer := keyfile.Public(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))), n.NewClient()
		var begun, paid atomic.Uint64
		var paying sync.WaitGroup
		defer paying.Wait()
		ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
		defer stop()
		paying.Go(func() {
			for sleep.For(ctx, 10*time.Millisecond) == nil {
				begun.Add(amount)
				paying.Go(func() {
					if payer.Transfer(ctx, n.Treasury, payee, amount) == nil {
						paid.Add(amount)
					}
				})
			}
		})
		time.Sleep(time.Second)
		least, began := paid.Load(), time.Now()
		balance, err := n.Client.Balance(ctx, payee)
		t.Logf("it took %v", time.Since(began))
		if most := begun.Load(); err != nil || least == 0 || balance < least || balance > most || balance%amount != 0 {
			t.Errorf("got %d, %v; want a balance from %d to %d", balance, err, least, most)
		}
	})
}
