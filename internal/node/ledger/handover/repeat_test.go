package handover_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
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

func TestALeaverCanFinishTwice(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		leaver, h := k.Replicas[0], k.PrepareHandover(1)
		h.Begin()
		k.Replicas[1].AwaitReady()
		chain := must(eras.Known(k.Genesis, k.Replicas[1].KeysDir))
		for _, want := range []int{2, 0} {
			if erased, err := home.At(leaver.KeysDir, "").ErasePast(chain); err != nil || len(erased) != want {
				k.t.Errorf("it erased %q, and not %d files: %v", erased, want, err)
			}
		}
		h.Finish()
	})
}

func TestFinishingAHandoverFailsWhileAnOldShareCannotBeRead(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		k.PrepareWish(handover.Wish{Signers: 2}, 2, 3).Begin()
		start(k.Replicas...)
		keys := k.Replicas[0].KeysDir
		old := filepath.Join(keys, "beacon.key")
		must(0, errors.Join(os.Remove(old), os.Symlink(old, old)))
		if _, err := home.At(keys, "").ErasePast(must(eras.Known(k.Genesis, keys))); err == nil {
			k.t.Error("it reports that no old secret is left")
		}
	})
}
