package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

// With [Config.HTTPS], all gateways share one self-signed certificate, which is in the network's folder.
const certificateFile, certificateKeyFile = "gateways.crt", "gateways.key"

// URL is where clients reach a gateway.
func (n *Node) URL() string {
	if n.HTTPS {
		return "https://" + n.Address
	}
	return "http://" + n.Address
}

func makeCertificate(dir string, nodes []*Node) error {
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	for _, node := range nodes {
		switch host, _, _ := net.SplitHostPort(node.Address); {
		case !node.HTTPS:
		case net.ParseIP(host) != nil:
			template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, secretErr := x509.MarshalPKCS8PrivateKey(key)
	write := func(name, kind string, der []byte) error {
		return os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	return errors.Join(certificateErr, secretErr, write(certificateFile, "CERTIFICATE", certificate), write(certificateKeyFile, "PRIVATE KEY", secret))
}

// Trust returns what a client needs to reach the gateways by HTTPS, or nil if they do not serve that.
func (n *Network) Trust() *tls.Config {
	if n.roots == nil {
		return nil
	}
	return &tls.Config{RootCAs: n.roots}
}

func (n *Network) loadCertificate() error {
	text, err := os.ReadFile(filepath.Join(n.Dir, certificateFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	n.roots = x509.NewCertPool()
	n.roots.AppendCertsFromPEM(text)
	return err
}
