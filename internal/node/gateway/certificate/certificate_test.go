package certificate_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/node/gateway/certificate"
)

const host = "vote.example.test"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func run(t *testing.T, name string, args ...string) {
	cmd := exec.CommandContext(t.Context(), bugtest.Tool(t, name), args...)
	cmd.Env = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"}
	must(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
}

// An authority is Pebble, the test server of Let's Encrypt, with a name server that sends every name to the gateway.
type authority struct {
	ip     string
	client *http.Client
}

// ownIP is a loopback address that no other test's process has, so that fixed ports are free on it.
func ownIP() string {
	pid := os.Getpid()
	return fmt.Sprintf("127.%d.%d.%d", 128|pid>>16, byte(pid>>8), byte(pid))
}

func startAuthority(t *testing.T, gateway *net.TCPAddr, validity time.Duration, bindingKeys map[string]string) authority {
	lender := httptest.NewTLSServer(nil) // of a certificate for example.com, and a client that trusts it
	lender.Close()
	a, dir, pair := authority{gateway.IP.String(), lender.Client()}, t.TempDir(), lender.TLS.Certificates[0]
	a.client.Transport.(*http.Transport).TLSClientConfig.ServerName = "example.com"
	save := func(name string, data []byte) string {
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		return filepath.Join(dir, name)
	}
	settings := map[string]any{
		"listenAddress": a.ip + ":14000", "managementListenAddress": a.ip + ":15000", "tlsPort": gateway.Port,
		"externalAccountBindingRequired": bindingKeys != nil, "externalAccountMACKeys": bindingKeys,
		"certificateValidityPeriod": validity.Seconds(),
		"certificate":               save("cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})),
		"privateKey":                save("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})),
	}
	run(t, "pebble-challtestsrv", "-dns01", a.ip+":8053", "-management", a.ip+":8055", "-defaultIPv4", a.ip, "-defaultIPv6=", "-http01=", "-https01=", "-tlsalpn01=")
	run(t, "pebble", "-dnsserver", a.ip+":8053", "-config", save("pebble.json", must(json.Marshal(map[string]any{"pebble": settings}))))
	for _, port := range []string{":8053", ":14000", ":15000"} {
		eventually(t, "the authority listens", func() bool {
			conn, err := net.Dial("tcp", a.ip+port)
			return err == nil && conn.Close() == nil
		})
	}
	return a
}

// served returns the serial number of the certificate that a browser which trusts the authority accepts, or "".
func (a authority) served(gateway net.Addr) string {
	response, roots := must(a.client.Get("https://"+a.ip+":15000/roots/0")), x509.NewCertPool()
	defer response.Body.Close()
	roots.AppendCertsFromPEM(must(io.ReadAll(response.Body)))
	conn, err := tls.Dial("tcp", gateway.String(), &tls.Config{RootCAs: roots, ServerName: host})
	if err != nil {
		return ""
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func serve(t *testing.T, config certificate.Config, listener net.Listener) {
	source := must(certificate.New(config))
	server := &http.Server{TLSConfig: source.TLS(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)}
	t.Cleanup(func() { server.Close() })
	go server.ServeTLS(listener, "", "")
	go source.Run(t.Context(), slog.Default())
}

func TestACertificateIsOrderedRenewedAndKept(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts an authority, and waits for a certificate to age")
	}
	listener := must(net.Listen("tcp", ownIP()+":0"))
	a := startAuthority(t, listener.Addr().(*net.TCPAddr), 45*time.Second, nil)
	config := certificate.Config{Host: host, Directory: "https://" + a.ip + ":14000/dir", Folder: t.TempDir(), Client: a.client}
	serve(t, config, listener)

	var first string
	eventually(t, "a trusted certificate is served", func() bool { first = a.served(listener.Addr()); return first != "" })
	eventually(t, "another takes its place", func() bool { next := a.served(listener.Addr()); return next != "" && next != first })

	config.Directory = "https://" + a.ip + ":14000/nothing"
	restarted := must(certificate.New(config))
	go restarted.Run(t.Context(), slog.Default())
	eventually(t, "a restart finds it without the authority", func() bool { return restarted.Expiry().After(time.Now()) })
}

const bindingKey = "a-_-a2V5IHRoYXQgaXMgb25seSBmb3IgdGVzdHMhISE"

func keyFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "eab.key")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAnAuthorityThatDemandsABindingGivesACertificate(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts an authority")
	}
	listener := must(net.Listen("tcp", ownIP()+":0"))
	a := startAuthority(t, listener.Addr().(*net.TCPAddr), time.Hour, map[string]string{"keeper": bindingKey})
	serve(t, certificate.Config{
		Host: host, Directory: "https://" + a.ip + ":14000/dir", Folder: t.TempDir(), Client: a.client,
		BindingID: "keeper", BindingKeyFile: keyFile(t, bindingKey+"=\r\n"),
	}, listener)
	eventually(t, "a trusted certificate is served", func() bool { return a.served(listener.Addr()) != "" })
}

func TestABindingThatCannotWorkIsRefusedAtOnce(t *testing.T) {
	const directory = "https://authority.example.test"
	for remedy, config := range map[string]certificate.Config{
		"give both":      {Directory: directory, BindingID: "keeper"},
		"acme-directory": {BindingID: "keeper", BindingKeyFile: keyFile(t, bindingKey)},
		"name a file":    {Directory: directory, BindingID: "keeper", BindingKeyFile: bindingKey},
		"only the HMAC":  {Directory: directory, BindingID: "keeper", BindingKeyFile: keyFile(t, "key: "+bindingKey)},
	} {
		config.Host, config.Folder = host, t.TempDir()
		if _, err := certificate.New(config); err == nil || !strings.Contains(err.Error(), remedy) || strings.Contains(err.Error(), bindingKey) {
			t.Errorf("got %v; want %q, and no key", err, remedy)
		}
	}
}

func TestFilesAndAHostTogetherAreRefused(t *testing.T) {
	if _, err := certificate.New(certificate.Config{CertFile: "cert.pem", Host: host}); err == nil {
		t.Error("both were taken")
	}
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

type refusingAuthority struct{}

func (refusingAuthority) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusForbidden, Body: io.NopCloser(strings.NewReader("not today"))}, nil
}

// An empty key once kept the gateway from so much as calling the authority.
func TestARefusalIsLoggedThoughTheAccountsKeyIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := certificate.Config{Host: host, Directory: "https://" + host, Folder: t.TempDir(), Client: &http.Client{Transport: refusingAuthority{}}}
		must(0, os.WriteFile(filepath.Join(config.Folder, "acme_account+key"), nil, 0o600))
		source, lines := must(certificate.New(config)), make(logLines, 100)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		source.Run(ctx, slog.New(slog.NewTextHandler(lines, nil)))
		close(lines)
		if source.Ready() == nil {
			t.Error("it is ready with no certificate")
		}
		for line := range lines {
			if strings.Contains(line, "authority failed") && strings.Contains(line, "not today") {
				return
			}
		}
		t.Error("the log lacks the authority's reason")
	})
}
