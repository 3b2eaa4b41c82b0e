package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
)

func TestACommitHasTheEffectOfItsWritesInTheirOwnOrder(t *testing.T) {
	s, _ := mustOpen(t, config(vfs.NewMem(), "data"))
	defer s.Close()
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for round := range 100 {
		batch, end := s.Begin()
		for i := range random.IntN(60) {
			key := fmt.Sprint("k", random.IntN(40))
			switch n := random.IntN(100); {
			case n == 0:
				batch.DeleteRange([]byte("k1"), []byte("k2"), nil)
				maps.DeleteFunc(want, func(key, _ string) bool { return key[1] == '1' })
			case n < 30:
				batch.Delete([]byte(key), nil)
				delete(want, key)
			default:
				want[key] = fmt.Sprint(round, i)
				batch.Set([]byte(key), []byte(want[key]), nil)
			}
		}
		if round == 50 { // the database keeps the memory of so large a batch, which no later one may then write over
			want["k-large"] = string(bytes.Repeat([]byte{1}, 17<<20))
			batch.Set([]byte("k-large"), []byte(want["k-large"]), nil)
		}
		s.Commit(batch, core.Progress{})
		end()

		got := map[string]string{}
		iter, _ := s.DB().NewIter(&pebble.IterOptions{LowerBound: []byte("k"), UpperBound: []byte("l")})
		for iter.First(); iter.Valid(); iter.Next() {
			got[string(iter.Key())] = string(iter.Value())
		}
		if iter.Close(); !maps.Equal(got, want) {
			t.Fatalf("after round %d the database differs", round)
		}
	}
}
