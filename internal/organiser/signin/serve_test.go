package signin

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener whose connections need no descriptors.
type pipes chan net.Conn

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestIdleConnectionsShutNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := make(pipes, 1)
		go new(Site).Serve(ctx, listener)
		for i := range mostConnections + 1 {
			time.Sleep(time.Millisecond)
			ours, theirs := net.Pipe()
			defer ours.Close()
			listener <- theirs
			ours.SetDeadline(time.Now().Add(time.Second))
			fmt.Fprint(ours, "GET / HTTP/1.1\r\nHost: site\r\n\r\n")
			if _, err := http.ReadResponse(bufio.NewReader(ours), nil); err != nil {
				t.Fatalf("connection %d: %v", i, err)
			}
		}
	})
}
