package doctor

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// boxes asks every box of every shard.
func (e examination) boxes(ctx context.Context) []Finding {
	reading, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	settings, err := e.settings(reading)
	if err != nil {
		return []Finding{ill("boxes", "try again when the replicas are well", "cannot read the network's settings: %v", err)}
	}
	boxes := boxclient.New(e.Genesis, e.Dialer, e.ledger.Pool.URL)
	defer boxes.Close()
	boxes.SetSettings(settings)

	replica, _ := e.ledger.Status(reading) // one that is silent is a finding of its own
	keepers := len(e.Genesis.Replicas)
	findings := make([]Finding, len(settings.AllShards())*keepers)
	var asking sync.WaitGroup
	for i := range findings {
		asking.Go(func() {
			findings[i] = e.boxStatus(ctx, boxes, uint32(i/keepers), uint32(i%keepers+1), settings, replica.GetLatestEdition())
		})
	}
	asking.Wait()
	return findings
}

func (e examination) boxStatus(ctx context.Context, boxes *boxclient.Client, number, keeper uint32, settings genesis.Settings, edition uint32) Finding {
	check := fmt.Sprintf("box %d of shard %d", keeper, number)
	shard, _ := boxes.Shard(number) // the settings list it
	switch status, err := settledStatus(ctx, shard, keeper); {
	case err != nil && settings.AllShards()[number].Closed && !e.isWanted(ctx, number, keeper):
		return well(check, "not serving, which is right only once this closed shard's last poll is past its retention: %v", err)
	case err != nil:
		return ill(check, "check that it is running and within reach, and that its disk has room", "takes no ballots: %v", err)
	case max(status.LatestEdition, genesis.BoxEdition) < edition:
		return ill(check, "upgrade it", "it cannot run edition %d of the rules, as a replica can", edition)
	case status.CutOff != "":
		return ill(check, "it must be able to dial the replicas and the other boxes of its shard", "cut off: %.200q", status.CutOff)
	case status.Lost:
		return ill(check, "put back any old folder of a box of this shard; otherwise this passes when their retention ends", "lacks %d ballots, and so does every other box", status.Missing)
	case !status.Level:
		return ill(check, "that takes 10 s after any start, and longer with a new disk; wipe no other box of this shard meanwhile",
			"catching up: it has read %d events, and lacks %d ballots", status.LogRead, status.Missing)
	case status.OldMissing > 0:
		return well(check, "level; it awaits operators' pieces of %d batches from before edition 3, which audit as unavailable meanwhile", status.OldMissing)
	default:
		return well(check, "level; it has read %d events", status.LogRead)
	}
}

// isWanted asks a keeper's replica whether it still needs its box in a closed shard.
func (e examination) isWanted(ctx context.Context, shard, keeper uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	seats := handover.Dial(e.Dialer, e.located().Replicas[keeper-1])
	defer seats.Close()
	level, _ := seats[0].Handover.GetLevel(ctx, new(api.GetLevelRequest)) // a replica that is silent is a finding of its own
	return level.GetWantingShards()>>shard&1 == 1
}

// settledStatus waits out the 10 s for which a box that lacks nothing is not yet level after a start.
func settledStatus(ctx context.Context, shard *boxclient.Shard, keeper uint32) (*api.GetBoxStatusResponse, error) {
	for asked := 1; ; asked++ {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		status, err := shard.Status(asking, keeper)
		cancel()
		if err != nil || status.Level || status.Missing > 0 || asked == 15 || sleep.For(ctx, time.Second) != nil {
			return status, err
		}
	}
}

// findBox says which box runs apart under some key, if any.
func findBox(settings genesis.Settings, key []byte) (shard, keeper int, found bool) {
	for number, shard := range settings.Shards {
		for i, box := range shard.Boxes {
			if bytes.Equal(box.Key, key) {
				return number, i + 1, true
			}
		}
	}
	return 0, 0, false
}
