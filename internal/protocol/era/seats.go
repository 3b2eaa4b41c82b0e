package era

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Staying returns, for each seat of the next era, whether it keeps the keys of a present replica and
// of all its boxes. settings are those in force in the present era.
func Staying(present *genesis.Genesis, settings genesis.Settings, next *genesis.Genesis) []bool {
	stays, shards := make([]bool, len(next.Replicas)), next.AllShards()
	for seat, replica := range next.Replicas {
		was := slices.IndexFunc(present.Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Key, replica.Key) })
		stays[seat] = was >= 0
		for number, shard := range settings.AllShards() {
			stays[seat] = stays[seat] && number < len(shards) &&
				bytes.Equal(present.Roster().BoxKeys(shard)[was], next.Roster().BoxKeys(shards[number])[seat])
		}
	}
	return stays
}

// CheckHandover refuses a change of keepers that could leave something acknowledged with none of them.
func CheckHandover(present *genesis.Genesis, settings genesis.Settings, next *genesis.Genesis) error {
	if len(next.AllShards()) < len(settings.AllShards()) {
		return errors.New("every shard must stay in the list")
	}
	stay := len(slices.DeleteFunc(Staying(present, settings, next), func(stays bool) bool { return !stays }))
	if most := max(1, len(present.Replicas)-present.Signers); stay == 0 || len(present.Replicas)-stay > most {
		return fmt.Errorf("%d of %d seats keep their replica's and boxes' keys; at least one must, and at most %d may go at once", stay, len(present.Replicas), most)
	}
	return nil
}
