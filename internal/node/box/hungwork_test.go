package box_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Nobody is voting, so only the dealings of the first poll meet the hang.
func TestBoxesThatHangOnDealingsAreNotReadyOrSold(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		for _, node := range k.Boxes[:2] {
			defer k.disk(node).Hang()()
		}
		must(organising.New(k.Client).Request(k.Context(), k.Treasury, k.Spec(time.Hour)))
		time.Sleep(30 * time.Second)
		for _, node := range k.Boxes[:2] {
			if node.Ready() == nil {
				k.t.Errorf("%s says that it is ready, though its disk has hung for 30 s", node.Name)
			}
		}
		if id, err := organising.New(k.Client).Request(k.Context(), k.Treasury, k.Spec(time.Hour)); err == nil {
			k.t.Errorf("poll %d is sold on a shard that can store nothing", id)
		}
	})
}

// No word outlasts such a sync, so the boxes are of no use, even between two writes.
func TestBoxesWhoseSyncsOutlastTheirWordsAreNotSoldUntilTheyAreQuicker(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		syncIn := func(d time.Duration) {
			for _, node := range k.Boxes[:2] {
				k.disk(node).SyncTime.Store(int64(d))
			}
		}
		syncIn(12 * time.Second)
		must(organising.New(k.Client).Request(k.Context(), k.Treasury, k.Spec(15*time.Second)))
		time.Sleep(2 * time.Minute)
		if id, err := organising.New(k.Client).Request(k.Context(), k.Treasury, k.Spec(time.Hour)); err == nil {
			k.t.Errorf("poll %d is sold on a shard that can sign for nothing", id)
		}
		syncIn(0)
		time.Sleep(30 * time.Second)
		k.Request(k.Spec(time.Hour))
	})
}
