package piecestore

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/pieces"
)

// BenchmarkSixSigners has six members store each batch at once on one disk, as
// pieces of a job with t = 6, and as whole copies, which a t of 4 or less gives.
func BenchmarkSixSigners(b *testing.B) {
	for _, count := range []int{1, 64} {
		ballots := make([][]byte, count)
		for i := range ballots {
			ballots[i] = make([]byte, 53_000)
			rand.Read(ballots[i])
		}
		b.Run(fmt.Sprint(count, " ballots in pieces"), func(b *testing.B) { storeBatches(b, ballots, 6) })
		b.Run(fmt.Sprint(count, " ballots whole"), func(b *testing.B) { storeBatches(b, ballots, 2) })
	}
}

func storeBatches(b *testing.B, ballots [][]byte, threshold int) {
	var stores [6]*Store
	var buffers [6][]byte
	for i := range stores {
		stores[i] = must(Open(b.TempDir()))
		b.Cleanup(stores[i].Close)
	}
	batches := 0
	for ; b.Loop(); batches++ {
		var signers sync.WaitGroup
		for i, s := range stores {
			signers.Go(func() {
				buffers[i], _ = pieces.Append(buffers[i][:0], ballots, 11, threshold, i+1)
				if err := s.Put(job, Piece{Batch: BatchID{byte(batches), byte(batches >> 8)}, Data: buffers[i]}); err != nil {
					b.Error(err)
				}
			})
		}
		signers.Wait()
	}
	b.ReportMetric(float64(6*stores[0].Size(job))/float64(batches*len(ballots)), "disk-B/ballot")
}
