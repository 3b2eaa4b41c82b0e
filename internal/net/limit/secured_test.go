//go:build unix

package limit

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/siding"
)

// listenSecurely also returns the settings of a client that trusts it.
func listenSecurely(t *testing.T, patience time.Duration) (net.Listener, *tls.Config) {
	lender := httptest.NewTLSServer(nil) // only of its certificate
	lender.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { inner.Close() })
	input := NewInput(NewQueue())
	input.Stubs = &siding.Rule{Path: "/stub", MaxBody: 100, IsMoot: func([]byte) bool { return false }}
	config := &tls.Config{Certificates: lender.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	trust := lender.Client().Transport.(*http.Transport).TLSClientConfig
	return Secure(ListenWith(inner, NewBudget(10, 10), input), config, patience), &tls.Config{RootCAs: trust.RootCAs, ServerName: "example.com"}
}

func serveSecurely(t *testing.T, patience time.Duration) (address string, trust *tls.Config) {
	listener, trust := listenSecurely(t, patience)
	server := &http.Server{ConnContext: WithConn, Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		came, wasAside := Came(r)
		fmt.Fprintln(w, r.Proto, string(body), ConnOf(r.Context()).IsSecured(), wasAside, came.UnixNano())
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String(), trust
}

func TestAnUploadPassesStubsOverTLS(t *testing.T) {
	const stubs = 100
	listener, trust := listenSecurely(t, time.Minute)
	go func() {
		if caller, err := tls.Dial("tcp", listener.Addr().String(), trust); err == nil {
			caller.Write(framed(stubs, "/cast"))
			caller.CloseWrite()
			io.Copy(io.Discard, caller)
			caller.Close()
		}
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var read []byte
	for buffer := make([]byte, 1<<10); !bytes.Contains(read, []byte("/cast")); time.Sleep(20 * time.Millisecond) {
		n, err := conn.Read(buffer)
		if err != nil {
			t.Fatal(err)
		}
		read = append(read, buffer[:n]...)
	}
	if bytes.Count(read, []byte("/stub")) == stubs {
		t.Error("all of the stubs were read before the upload")
	}
}

func TestBothVersionsOfHTTPAreServedAndDatedOverTLS(t *testing.T) {
	address, trust := serveSecurely(t, time.Minute)
	for _, version := range []string{"HTTP/1.1", "HTTP/2.0"} {
		transport := &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: version == "HTTP/2.0"}
		defer transport.CloseIdleConnections()
		for _, path := range []string{"/stub", "/cast", "/stub"} {
			sent := time.Now()
			response, err := (&http.Client{Transport: transport}).Post("https://"+address+path, "", strings.NewReader("body"))
			if err != nil {
				t.Fatal(err)
			}
			var proto, body string
			var isSecured, wasAside bool
			var came int64
			fmt.Fscan(response.Body, &proto, &body, &isSecured, &wasAside, &came)
			response.Body.Close()
			if proto != version || body != "body" || !isSecured || (wasAside && path != "/stub") || time.Unix(0, came).Before(sent.Add(-time.Millisecond)) {
				t.Errorf("%s in %s came as %s %q, secured %v, aside %v, after %v", path, version, proto, body, isSecured, wasAside, time.Unix(0, came).Sub(sent))
			}
		}
	}
}

func TestACallerWithNoHandshakeIsToldOrHungUpOn(t *testing.T) {
	for _, test := range []struct {
		patience   time.Duration
		sent, told string
	}{{time.Minute, "GET / HTTP/1.1\r\n\r\n", "https://"}, {time.Minute, siding.Preface, "https://"}, {time.Millisecond, "", ""}} {
		address, _ := serveSecurely(t, test.patience)
		caller, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		io.WriteString(caller, test.sent)
		if told, _ := io.ReadAll(caller); !strings.Contains(string(told), test.told) {
			t.Errorf("one who sent %q was told %q", test.sent, told)
		}
	}
}

// The lobby notes when it has let a connection in. A stub's lack of a date in the other line must not pass for that one.
func TestAStubOnAnOldConnectionIsNoBacklogOfUploads(t *testing.T) {
	input, conn := withStubs(t, 1, 0)
	conn.noteAnswered()
	admitted := time.Now()
	time.Sleep(200 * time.Millisecond)
	input.through.waits = [2]wait{}
	if _, err := conn.Read(make([]byte, 1)); err != nil || input.Oldest().Before(admitted) {
		t.Errorf("uploads are said to have waited for %v: %v", time.Since(input.Oldest()), err)
	}
}
