package genesis

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
)

func secretOf(seed int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(seed)}, 32))
}
func publicOf(seed int) ed25519.PublicKey { return secretOf(seed).Public().(ed25519.PublicKey) }

// sharded has three keepers, the inner shard, and two others.
func sharded() (roster Roster, shards []Shard) {
	shards = make([]Shard, 3)
	for keeper := range 3 {
		roster.Replicas = append(roster.Replicas, Replica{Key: Hex(publicOf(100 + keeper)), Keeper: Hex(publicOf(keeper))})
		for shard := 1; shard < 3; shard++ {
			shards[shard].Boxes = append(shards[shard].Boxes, NewBox(secretOf(keeper), shard, publicOf(10*shard+keeper), "box:1"))
		}
	}
	return roster, shards
}

func TestEachKeeperHasOneBoxOfItsOwnInAShard(t *testing.T) {
	roster, shards := sharded()
	if err := roster.CheckShards(shards); err != nil {
		t.Fatal(err)
	}
	if roster.CheckShards(make([]Shard, MaxShards+1)) == nil {
		t.Error("there is no limit on shards")
	}
	for i, c := range []struct {
		want  string
		spoil func([]Shard)
	}{
		{"keeper 2 has not signed", func(s []Shard) { s[1].Boxes[1] = NewBox(secretOf(0), 1, publicOf(50), "box:1") }},
		{"keeper 1 has not signed", func(s []Shard) { s[1], s[2] = s[2], s[1] }},
		{"a key of its own", func(s []Shard) { s[1].Boxes[1] = NewBox(secretOf(1), 1, publicOf(10), "box:1") }},
		{"a key of its own", func(s []Shard) { s[1].Boxes[1] = NewBox(secretOf(1), 1, make([]byte, 32), "box:1") }},
		{"a key of its own", func(s []Shard) { s[2] = Shard{} }},
		{"one for each", func(s []Shard) { s[1].Boxes = s[1].Boxes[:2] }},
		{"an address", func(s []Shard) { s[1].Boxes[0].Address = "box" }},
		{"every shard is closed", func(s []Shard) { s[0].Closed, s[1].Closed, s[2].Closed = true, true, true }},
	} {
		_, shards := sharded()
		c.spoil(shards)
		if err := roster.CheckShards(shards); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("case %d: got %v, want %q", i, err, c.want)
		}
	}
}

func TestAShardKeepsItsNumberAndItsKeys(t *testing.T) {
	_, shards := sharded()
	_, moved := sharded()
	moved[1].Closed, moved[1].Boxes[0].Address = true, "elsewhere:1"
	before := Settings{Shards: shards[:2]}
	if err := (Settings{Shards: moved}).CheckFollows(before); err != nil {
		t.Error(err)
	}
	for _, after := range [][]Shard{nil, shards[1:], slices.Delete(slices.Clone(shards), 1, 2)} {
		if (Settings{Shards: after}).CheckFollows(before) == nil {
			t.Errorf("%v may follow", after)
		}
	}
}
