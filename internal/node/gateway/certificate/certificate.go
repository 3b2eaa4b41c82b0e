// Package certificate gives a gateway the certificate with which it serves HTTPS: from
// files that something else renews, or from an authority that speaks ACME.
package certificate

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Config names either files or a host. With neither, the gateway serves plain HTTP.
type Config struct {
	CertFile, KeyFile string

	// Host is the name for which to get a certificate. The authority must reach the gateway there, at port 443.
	Host string
	// Directory is the authority's URL. If empty, that is Let's Encrypt's.
	Directory string
	// BindingID and BindingKeyFile are for an authority that demands an external account binding. It gives the key in base64url.
	BindingID, BindingKeyFile string
	// Folder keeps the account's key and the certificate, so that a restart asks for neither.
	Folder string
	// Client, if set, calls the authority.
	Client *http.Client
}

const (
	reloadEvery = time.Minute
	// Authorities allow a name about five failed orders an hour.
	longestRetry = 30 * time.Minute
)

// A Source is safe for concurrent use.
type Source struct {
	load     func() (*tls.Certificate, error)
	manager  *autocert.Manager // nil with files
	cache    *cache            // likewise
	current  atomic.Pointer[tls.Certificate]
	refusals refusals
}

// New returns nil if there is to be no certificate. Files must be usable at once.
func New(config Config) (*Source, error) {
	switch files := config.CertFile != "" || config.KeyFile != ""; {
	case files && config.Host != "":
		return nil, errors.New("give either acme-host, or tls-cert and tls-key")
	case (config.BindingID == "") != (config.BindingKeyFile == ""):
		return nil, errors.New("give both acme-eab-kid and acme-eab-key, or neither")
	case config.BindingID != "" && (config.Host == "" || config.Directory == ""):
		return nil, errors.New("acme-eab-kid needs acme-host, and the acme-directory of the authority that gave it")
	case files:
		s := fromFiles(config)
		return s, s.refresh()
	case config.Host != "":
		return fromAuthority(config)
	}
	return nil, nil
}

func fromFiles(config Config) *Source {
	return &Source{load: func() (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(config.CertFile, config.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("loading tls-cert %q and tls-key %q: %w", config.CertFile, config.KeyFile, err)
		}
		return &pair, nil
	}}
}

func fromAuthority(config Config) (*Source, error) {
	binding, err := config.binding()
	if err != nil {
		return nil, err
	}
	// With no folder, restarts would use up the name's quota.
	if err := os.MkdirAll(config.Folder, 0o700); err != nil {
		return nil, fmt.Errorf("acme-host needs a folder for its certificate: %w", err)
	}
	s, client := new(Source), *cmp.Or(config.Client, http.DefaultClient)
	s.refusals.RoundTripper, client.Transport = cmp.Or(client.Transport, http.DefaultTransport), &s.refusals
	s.cache = newCache(folder{autocert.DirCache(config.Folder)})
	s.manager = &autocert.Manager{
		Prompt:     autocert.AcceptTOS,
		Cache:      s.cache,
		HostPolicy: autocert.HostWhitelist(config.Host),
		Client:     &acme.Client{DirectoryURL: config.Directory, HTTPClient: &client},

		ExternalAccountBinding: binding,
	}
	// Only this hello ever orders a certificate, so no stranger's can. The manager renews what it has given out.
	hello := &tls.ClientHelloInfo{ServerName: config.Host, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
	s.load = func() (*tls.Certificate, error) { return s.manager.GetCertificate(hello) }
	return s, nil
}

func (s *Source) refresh() error {
	loaded, err := s.load()
	if err == nil {
		s.current.Store(loaded)
	}
	return err
}

// Run takes up each new certificate until ctx ends. The first from an authority needs the gateway to be serving.
func (s *Source) Run(ctx context.Context, log *slog.Logger) {
	var warned time.Time
	for retry, wait := reloadEvery, time.Duration(0); sleep.For(ctx, wait) == nil; {
		if refusal := s.refusals.last.Swap(nil); refusal != nil {
			log.Warn("a call to the certificate's authority failed", "err", *refusal)
		}
		if time.Since(warned) > longestRetry && s.isOverdue() {
			warned = time.Now()
			log.Warn("the TLS certificate has not been renewed; an authority must reach this gateway on port 443", "expires", s.Expiry())
		}
		if err := s.refresh(); err != nil {
			log.Warn("cannot get a new TLS certificate; will try again", "in", retry, "err", err)
			if wait = retry; s.manager != nil {
				retry = min(4*retry, longestRetry)
			}
		} else {
			retry, wait = reloadEvery, min(reloadEvery, max(time.Second, time.Until(s.Expiry())/10))
		}
		if s.cache != nil {
			if err := s.cache.save(ctx); err != nil {
				log.Warn("cannot save the TLS certificate, so a restart would order another", "err", err)
			}
		}
	}
}

// Expiry returns when the certificate that is served ends, or 1970 if there is none yet.
func (s *Source) Expiry() time.Time {
	if current := s.current.Load(); current != nil {
		return current.Leaf.NotAfter
	}
	return time.Unix(0, 0)
}

// isOverdue reports whether an authority's certificate is in the last tenth of its life. A challenge that fails is no failed call.
func (s *Source) isOverdue() bool {
	current := s.current.Load()
	return s.manager != nil && current != nil && time.Until(current.Leaf.NotAfter) < current.Leaf.NotAfter.Sub(current.Leaf.NotBefore)/10
}

// Ready fails while browsers would get no certificate, or one that has expired. The Source may be nil.
func (s *Source) Ready() error {
	if s != nil && time.Now().After(s.Expiry()) {
		return errors.New("it has no TLS certificate that is still valid")
	}
	return nil
}

// TLS returns the server's configuration.
func (s *Source) TLS() *tls.Config {
	// Small first records would each be a system call, and no page or key is of use in part.
	return &tls.Config{GetCertificate: s.certificateFor, NextProtos: []string{"h2", "http/1.1", acme.ALPNProto}, DynamicRecordSizingDisabled: true}
}

func (s *Source) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if s.manager != nil && slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
		return s.manager.GetCertificate(hello) // the answer to the authority's challenge
	}
	if current := s.current.Load(); current != nil {
		return current, nil
	}
	return nil, errors.New("the authority has given no certificate yet")
}
