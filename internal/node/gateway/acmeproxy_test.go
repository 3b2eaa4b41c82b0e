package gateway

import (
	"log/slog"
	"net"
	"net/url"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/gateway/certificate"
)

func TestTheAuthorityIsCalledThroughTheProxy(t *testing.T) {
	called := make(chan string, 2)
	listen := func(name string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			if conn, err := listener.Accept(); err == nil {
				called <- name
				conn.Close()
			}
		}()
		return listener.Addr().String()
	}
	_, err := publicTLS(t.Context(), Config{
		Log:         slog.New(slog.DiscardHandler),
		Proxy:       &url.URL{Scheme: "socks5", Host: listen("the proxy")},
		Certificate: certificate.Config{Host: "vote.example.org", Directory: "http://" + listen("the authority"), Folder: t.TempDir()},
	})
	if err != nil {
		t.Fatal(err)
	}
	if first := <-called; first != "the proxy" {
		t.Errorf("it called %s", first)
	}
}
