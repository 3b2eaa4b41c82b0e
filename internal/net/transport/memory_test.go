package transport

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
)

func liveHeap() int {
	runtime.GC()
	runtime.GC() // a sync.Pool survives one
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It reads the heap's size, so no test in this package may run beside it.
func TestAConnectionKeepsLittleOfItsLargestMessage(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}), key), listener)

	clients := make([]*http.Client, 32)
	for i := range clients {
		clients[i] = Dialer{}.Client(public)
		defer clients[i].CloseIdleConnections()
	}
	echo := func(size int) {
		for _, client := range clients {
			response, err := client.Post("https://"+listener.Addr().String(), "", bytes.NewReader(make([]byte, size)))
			if err != nil {
				t.Fatal(err)
			}
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	echo(1)
	before := liveHeap()
	echo(1 << 20)
	if each := (liveHeap() - before) / len(clients); each > 384<<10 {
		t.Errorf("the two ends of a connection kept %d bytes", each)
	}
	runtime.KeepAlive(clients)
}
