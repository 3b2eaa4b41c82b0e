package store

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/host"
)

// A design syncs a group of ballots that all have the same bytes.
type design func(b *testing.B, data []byte) (keep func([]*api.Row), close func() error)

// BenchmarkDesigns has the options in journal/box-store.md. A plain file, with no checksum or index, is the roofline.
func BenchmarkDesigns(b *testing.B) {
	data := make([]byte, 34_000)
	rand.Read(data)
	for name, open := range map[string]design{"file": plainFile, "store": theStore, "pebble": database(false), "pebble-blobs": database(true), "file-for-each-poll": fileForEachPoll} {
		for _, group := range []int{1, 8, 64} {
			b.Run(fmt.Sprint(name, "/", group), func(b *testing.B) {
				keep, finish := open(b, data)
				b.SetBytes(int64(len(data)))
				b.ResetTimer()
				cpu, written := host.CPUTime(), bytesWritten()
				for done := 0; done < b.N; done += group {
					keep(someRows(done, group))
				}
				must(0, finish())
				b.ReportMetric(float64((host.CPUTime()-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
				b.ReportMetric((bytesWritten()-written)/1000/float64(b.N), "written-KB/op")
			})
		}
	}
}

// BenchmarkAMillionBallots shows what grows with their number. They are tiny, since their size has no part in that.
func BenchmarkAMillionBallots(b *testing.B) {
	for b.Loop() {
		config := realConfig(b)
		s, data := must(Open(config)), make([]byte, 30)
		for done := 0; done < 1_000_000; done += 250 {
			keepAndTake(b, s, someRows(done, 250), data)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		must(0, s.Close())
		began := time.Now()
		s = must(Open(config))
		b.ReportMetric(float64(time.Since(began).Milliseconds()), "open-ms")
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		b.ReportMetric(float64(s.db.Metrics().DiskSpaceUsage()>>20), "index-MiB")
		must(0, s.Close())
	}
}

// someRows are spread over 300 polls.
func someRows(first, count int) (rows []*api.Row) {
	for i := first; i < first+count; i++ {
		rows = append(rows, &api.Row{Job: uint64(1 + i%300), Serial: uint32(i) * 2654435761, Digest: make([]byte, 32)})
		rand.Read(rows[i-first].Digest)
	}
	return rows
}

// bytesWritten is zero except on Linux.
func bytesWritten() (bytes float64) {
	text, _ := os.ReadFile("/proc/self/io")
	if match := regexp.MustCompile(`\nwrite_bytes: (\d+)`).FindSubmatch(text); match != nil {
		bytes, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return bytes
}

func realConfig(b *testing.B) Config {
	config := configOf(vfs.Default, b.TempDir())
	config.SegmentBytes = 256 << 20
	return config
}

func keepAndTake(b *testing.B, s *Store, rows []*api.Row, data []byte) {
	var ballots []Ballot
	for _, row := range rows {
		s.Renew(row, gateway, 10)
		ballots = append(ballots, Ballot{row, [][]byte{data[:len(data)/3]}, data[len(data)/3:]})
	}
	must(0, s.Keep(b.Context(), ballots, gateway, 10))
	must(s.Advance(tlog.Tree{}, func(n News) { n.Take(0, mine, rows) }))
}

// theStore also looks for a copy and notes the log's rows, which the others leave out.
func theStore(b *testing.B, data []byte) (func([]*api.Row), func() error) {
	s := must(Open(realConfig(b)))
	return func(rows []*api.Row) { keepAndTake(b, s, rows, data) }, s.Close
}

func plainFile(b *testing.B, data []byte) (func([]*api.Row), func() error) {
	file := must(os.Create(filepath.Join(b.TempDir(), "all")))
	return func(rows []*api.Row) {
		for range rows {
			must(file.Write(data))
		}
		must(0, durable.SyncData(file))
	}, file.Close
}

func fileForEachPoll(b *testing.B, data []byte) (func([]*api.Row), func() error) {
	dir := b.TempDir()
	return func(rows []*api.Row) {
		for _, row := range rows { // each is of another poll
			file := must(os.OpenFile(filepath.Join(dir, fmt.Sprint(row.Job)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
			must(file.Write(data))
			must(0, durable.SyncData(file))
			must(0, file.Close())
		}
	}, func() error { return durable.SyncDir(dir) }
}

func database(blobs bool) design {
	return func(b *testing.B, data []byte) (func([]*api.Row), func() error) {
		options := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, MemTableSize: 32 << 20, Logger: indexLogger{}}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: blobs, MinimumSize: 1024, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.5}
		}
		db := must(pebble.Open(b.TempDir(), options))
		return func(rows []*api.Row) {
			batch := db.NewBatch()
			for _, row := range rows {
				must(0, batch.Set(keyOf(row).in(tableEntries), data, nil))
			}
			must(0, batch.Commit(pebble.Sync))
			must(0, batch.Close())
		}, db.Close
	}
}
