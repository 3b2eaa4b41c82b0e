// Package mailtest stands in for a mail provider, on loopback: Exim, which wants STARTTLS
// and XOAUTH2 and delivers nothing, and a service that gives the tokens which it takes.
package mailtest

import (
	"crypto/x509"
	_ "embed"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

const user = "polls@example.org"

//go:embed exim.conf
var eximConf string

// A Provider runs until its test ends.
type Provider struct {
	// Server has the settings that reach it.
	Server post.Server
	Tokens *Tokens

	t   testing.TB
	dir string
}

// Start returns once Exim listens.
func Start(t testing.TB) *Provider {
	exim := bugtest.Tool(t, "exim4")
	p := &Provider{t: t, dir: t.TempDir()}
	free, err := devnet.PrivatePorts()(nil)
	p.must(err)
	address := netip.MustParseAddrPort(free)
	p.writeCertificate()
	p.write("exim.conf", fmt.Sprintf("FOLDER = %s\nexim_user = %d\nexim_group = %d\nlocal_interfaces = %s.%d\n%s",
		p.dir, os.Getuid(), os.Getgid(), address.Addr(), address.Port(), eximConf))
	p.Tokens = &Tokens{admit: func(token string) { p.write("login", "user="+user+"\x01auth=Bearer "+token+"\x01\x01") }}
	service := httptest.NewServer(p.Tokens.handler())
	t.Cleanup(service.Close)
	p.Server = post.Server{
		Host: address.Addr().String(), Port: int(address.Port()), User: user, From: user,
		OAuth: post.OAuth{Provider: "other", ClientID: "desk", AuthURL: service.URL + "/auth", TokenURL: service.URL + "/token"},
	}

	daemon := exec.CommandContext(t.Context(), exim, "-C", filepath.Join(p.dir, "exim.conf"), "-bdf")
	daemon.Stderr, daemon.WaitDelay = t.Output(), time.Second
	p.must(daemon.Start())
	t.Cleanup(func() { daemon.Wait() })
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", free); err == nil {
			conn.Close()
			return p
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func (p *Provider) must(err error) {
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *Provider) write(name, text string) {
	if err := os.WriteFile(filepath.Join(p.dir, name), []byte(text), 0o600); err != nil {
		p.t.Error(err)
	}
}

func (p *Provider) writeCertificate() {
	site := httptest.NewTLSServer(nil)
	defer site.Close()
	key, err := x509.MarshalPKCS8PrivateKey(site.TLS.Certificates[0].PrivateKey)
	p.must(err)
	p.write("certificate", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw})))
	p.write("key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

// Throttle has each "mail", "rcpt" or "data" command answered with 4xx, until the returned function is called.
func (p *Provider) Throttle(command string) (relent func()) {
	p.write("throttle-"+command, "")
	return func() { p.must(os.Remove(filepath.Join(p.dir, "throttle-"+command))) }
}

// Taken returns the envelope and header of each message in Exim's queue, as its spool has them.
func (p *Provider) Taken() (all []string) {
	files, err := filepath.Glob(filepath.Join(p.dir, "spool", "input", "*-H"))
	p.must(err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		p.must(err)
		all = append(all, string(text))
	}
	return all
}
