//go:build unix

package replica

import (
	"encoding/binary"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// These run three replicas in one process, over TLS on loopback. Use
// -benchtime=1x: each iteration is one burst.

// A flow is calls made at a steady rate, spread over the replicas.
type flow struct {
	count, size int
	over        time.Duration
	blobs       bool // each is a blob and then a command that keeps it
}

func (f flow) run(b *testing.B, c *cluster, name string) {
	payload := append([]byte{verbCount}, randomBytes(f.size)...)
	latencies := make([]time.Duration, f.count)
	var calls sync.WaitGroup
	start := time.Now()
	for i := range f.count {
		due := start.Add(f.over * time.Duration(i) / time.Duration(f.count))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			p, command := c.processes[i%3], payload
			if f.blobs {
				hash, err := p.PutBlob(b.Context(), binary.BigEndian.AppendUint64(slices.Clip(payload), uint64(due.UnixNano())))
				if err != nil {
					b.Error(err)
				}
				command = append([]byte{verbKeep}, hash[:]...)
			}
			if _, err := p.Propose(b.Context(), command); err != nil {
				b.Error(err)
			}
			latencies[i] = time.Since(due)
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[f.count/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(latencies[f.count*99/100].Seconds()*1000, name+"-p99-ms")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func benchmark(b *testing.B, flows map[string]flow) {
	c := newCluster(b, 3)
	before := cpuTime()
	for b.Loop() {
		var running sync.WaitGroup
		for name, f := range flows {
			running.Go(func() { f.run(b, c, name) })
		}
		running.Wait()
	}
	b.ReportMetric((cpuTime()-before).Seconds()/float64(b.N), "cpu-s/op")
	b.ReportMetric(float64(c.processes[0].Status().Elections-1), "elections")
}

func BenchmarkShareProofs(b *testing.B) {
	benchmark(b, map[string]flow{"blob": {1800, 100_000, 500 * time.Millisecond, true}})
}

func BenchmarkDealings(b *testing.B) {
	benchmark(b, map[string]flow{
		"blob":    {1800, 530_000, 3 * time.Second, true},
		"command": {4500, 14_000, 3 * time.Second, false},
	})
}

func BenchmarkCommands(b *testing.B) {
	benchmark(b, map[string]flow{"command": {30_000, 14_000, 20 * time.Second, false}})
}
