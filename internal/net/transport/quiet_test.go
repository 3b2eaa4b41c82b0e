package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func quietPair(t *testing.T) (near, far quietConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near.TCPConn, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		t.Fatal(err)
	}
	if far.TCPConn, err = listener.AcceptTCP(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAQuietConnectionCarriesMoreThanItsBuffersHold(t *testing.T) {
	near, far := quietPair(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestAQuietConnectionFailsAsAnyOtherDoes(t *testing.T) {
	near, far := quietPair(t)
	buffer := make([]byte, 64<<20)
	near.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if n, err := near.Read(buffer); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !err.(net.Error).Timeout() {
		t.Errorf("a late read gave %d bytes: %v", n, err)
	}
	near.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := near.Write(buffer); n == len(buffer) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write that nobody read sent %d bytes: %v", n, err)
	}

	near.SetDeadline(time.Time{})
	far.SetLinger(0)
	far.Close()
	_, err := near.Read(buffer)
	if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "read" {
		t.Errorf("a read after a reset: %v", err)
	}
	if n, err := near.Write(buffer); n != 0 || err == nil {
		t.Errorf("a write after a reset sent %d bytes: %v", n, err)
	}
	if _, err := far.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after the close: %v", err)
	}
}
