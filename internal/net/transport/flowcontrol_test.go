package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// wantWideWindows reads what one end of a connection offers. It must give them before it answers a ping.
func wantWideWindows(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetDeadline(time.Now().Add(time.Minute))
	const usual = 1<<16 - 1
	frames, perStream, perConnection := http2.NewFramer(conn, conn), uint32(usual), uint32(usual)
	frames.WriteSettings()
	for pings := 0; pings < 2; { // the first answer may overtake the connection's window
		frame, err := frames.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if size, ok := frame.Value(http2.SettingInitialWindowSize); ok {
				perStream = size
			}
			if !frame.IsAck() {
				frames.WritePing(false, [8]byte{})
			}
		case *http2.WindowUpdateFrame:
			perConnection += frame.Increment
		case *http2.PingFrame:
			pings++
			frames.WritePing(false, [8]byte{})
		}
	}
	if perStream != 12<<20 || perConnection < 16<<20 {
		t.Errorf("the windows are %d bytes for a stream and %d for the connection; want 12 and 16 MiB", perStream, perConnection)
	}
}

func TestWindowsAreAsWideOnTheWireAsTheyAreSet(t *testing.T) {
	public, identity, _ := ed25519.GenerateKey(nil)
	listen := func(t *testing.T) net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	for name, identity := range map[string]ed25519.PrivateKey{"a plain server's": nil, "a server's": identity} {
		t.Run(name, func(t *testing.T) {
			listener := listen(t)
			go Serve(t.Context(), NewServer(http.NotFoundHandler(), identity), listener)
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if config := ClientTLS(public, nil); identity != nil {
				config.NextProtos = []string{http2.NextProtoTLS}
				conn = tls.Client(conn, config)
			}
			io.WriteString(conn, http2.ClientPreface)
			wantWideWindows(t, conn)
		})
	}
	t.Run("a client's", func(t *testing.T) {
		listener, config := listen(t), ServerTLS(identity)
		config.NextProtos = []string{http2.NextProtoTLS}
		go Dialer{}.Client(public).Get("https://" + listener.Addr().String())
		conn, err := tls.NewListener(listener, config).Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil {
			t.Fatal(err)
		}
		wantWideWindows(t, conn)
	})
}
