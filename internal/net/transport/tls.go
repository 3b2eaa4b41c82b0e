// Package transport connects nodes over HTTP/2 and TLS 1.3, with each end known
// by its Ed25519 identity rather than by a name or a certificate authority.
package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"time"
)

// ErrWrongIdentity means that some other node answered at an address.
var ErrWrongIdentity = errors.New("another identity answered")

// Certificate wraps an identity in the form that TLS wants. Peers look at
// nothing but the key, so no clock, right or wrong, can expire it.
func Certificate(identity ed25519.PrivateKey) tls.Certificate {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, identity.Public(), identity)
	if err != nil {
		panic(err) // the template is fixed, and Ed25519 signing cannot fail
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: identity}
}

// ServerTLS returns the settings of a server that shows identity.
func ServerTLS(identity ed25519.PrivateKey) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{Certificate(identity)},
		// Most callers are anonymous. One that does send a certificate must
		// prove that it holds the key; see Caller.
		ClientAuth:                  tls.RequestClientCert,
		NextProtos:                  []string{"h2", "http/1.1"},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS returns the settings of a client that talks only to server, and shows identity unless that is nil.
func ClientTLS(server ed25519.PublicKey, identity ed25519.PrivateKey) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		// The pin below takes the place of the usual chain of trust.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if got := PeerKey(&state); got == nil || !server.Equal(got) {
				return fmt.Errorf("%w: want %x, got %x", ErrWrongIdentity, server, got)
			}
			return nil
		},
	}
	if identity != nil {
		config.Certificates = []tls.Certificate{Certificate(identity)}
	}
	return config
}

// relayName is the server's name in the handshake of a connection that relays.
const relayName = "relay"

// peerName is its name to a [Dialer] with Peer set.
const peerName = "peer"

// Relays reports whether a request's sender passes it on for somebody else.
func Relays(r *http.Request) bool { return r.TLS != nil && r.TLS.ServerName == relayName }

// Caller returns the identity in whose name a request is made, or nil.
func Caller(r *http.Request) ed25519.PublicKey {
	if Relays(r) {
		return nil
	}
	return PeerKey(r.TLS)
}

// PeerKey returns the identity that the other end of a connection proved, or nil.
func PeerKey(state *tls.ConnectionState) ed25519.PublicKey {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
