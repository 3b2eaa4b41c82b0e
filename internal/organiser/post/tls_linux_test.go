package post

import (
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/emersion/go-smtp"
)

func TestTLSChecksTheServersName(t *testing.T) {
	// This has a certificate for example.com. Only on Linux can a test make the system trust it.
	site := httptest.NewTLSServer(nil)
	defer site.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SSL_CERT_FILE", roots)

	for _, at := range []Server{{Port: DefaultPort}, {Port: 465}, {Port: 2465}, {Port: 8465, ImplicitTLS: true}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return nil, nil }))
		server.TLSConfig = &tls.Config{Certificates: site.TLS.Certificates}
		if at.Port != DefaultPort {
			listener = tls.NewListener(listener, server.TLSConfig)
		}
		defer server.Close()
		go server.Serve(listener)
		for host, want := range map[string]bool{"example.com": true, "mail.example.org": false} {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			at.Hello, at.Host = "example.org", host
			err = (&Connection{conn: conn}).greet(at)
			conn.Close()
			if (err == nil) != want {
				t.Errorf("%s at port %d: %v", host, at.Port, err)
			}
		}
	}
}
