package handover_test

import (
	"context"
	"testing"
	"time"
)

func TestACharterIsStillKnownToBeLoggedInALaterEra(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		first := k.PrepareHandover(1)
		first.Begin()
		first.Finish()
		k.publish()
		k.handOver(2, 2)
		ctx, cancel := context.WithTimeout(k.Context(), 5*time.Second)
		defer cancel()
		if err := first.Try(ctx); err != nil {
			k.t.Error(err)
		}
	})
}
