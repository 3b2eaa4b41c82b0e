package replica

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Replica 3 lies. It begins many pushes of a blob, and finishes none.
func TestALiarsPushesTakeAnyAmountOfMemory(t *testing.T) {
	c := newCluster(t, 3, quiet)
	c.stop(2)
	before := heap()
	client := c.configs[2].NewClient(c.configs[0].Identity)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	const pushes = 250 // of the 2,000 that one connection may carry
	push := append(binary.BigEndian.AppendUint32(nil, MaxBlobSize), make([]byte, 4+MaxBlobSize-1)...)
	var sent sync.WaitGroup
	for range pushes {
		body, w := io.Pipe()
		defer w.Close()
		request := c.peerRequest(ctx, "POST", "blobs", body)
		go func() {
			if response, err := client.Do(request); err == nil {
				response.Body.Close()
			}
			body.Close()
		}()
		sent.Go(func() { w.Write(push) })
	}
	sent.Wait()
	// docs/limits.md gives a whole replica 2 GiB.
	if taken := heap() - before; taken > 1<<30 {
		t.Errorf("%d unfinished pushes from one peer hold %d MiB", pushes, taken>>20)
	}
}

func heap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// peerRequest is addressed to the first replica.
func (c *cluster) peerRequest(ctx context.Context, method, name string, body io.Reader) *http.Request {
	request, _ := http.NewRequestWithContext(ctx, method, "https://"+c.configs[0].Address+PeerPath+name, body)
	request.Header.Set("Quorumglass-Network", hex.EncodeToString(c.configs[0].Network[:]))
	return request
}

// Replica 3 asks for a large blob many times, and reads none of the replies.
func TestUnreadBlobsHoldLittleMemory(t *testing.T) {
	c := newCluster(t, 3, quiet)
	c.stop(2)
	var hash Hash
	c.eventually("putting a blob", func() (err error) {
		hash, err = c.processes[0].PutBlob(t.Context(), randomBytes(MaxBlobSize))
		return err
	})
	before := heap()
	// A small window keeps the replies out of this end's buffers, which are in the same heap.
	client := c.configs[2].NewClient(c.configs[0].Identity)
	client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 64 << 10
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const asks = 100
	var answered atomic.Int64
	for range asks {
		go func() {
			response, err := client.Do(c.peerRequest(ctx, "GET", "blobs/"+hex.EncodeToString(hash[:]), nil))
			if err == nil {
				answered.Add(1)
				<-ctx.Done()
				response.Body.Close()
			}
		}()
	}
	c.eventually("waiting for a reply", func() error { return unless(answered.Load() > 0, "none has begun") })
	time.Sleep(2 * time.Second)
	if taken := heap() - before; taken > 256<<20 {
		t.Errorf("%d unread replies to one peer hold %d MiB", answered.Load(), taken>>20)
	}
}
