package voters

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// connectWithin is about as long as a browser waits for a connection, or for its handshake.
const connectWithin = 30 * time.Second

// Devices gives each submission a client of its own, which knows nothing and has no connection.
type Devices struct {
	Genesis *client.Genesis
	URLs    []string
	Trust   *tls.Config
	// Proxy, if set, carries every connection, and they then all come from its address.
	Proxy *url.URL
	// Addresses is how many the voters share. With none, each has its own. Only loopback has them to give.
	Addresses int
	// Exhausted is told, once, that this machine had no file or port for a connection.
	Exhausted func(error)

	exhausted sync.Once
}

// A device is one voter's phone.
type device struct {
	*voting.Client
	devices *Devices
	address net.IP

	mu sync.Mutex
	// online ends with the connections that were made under it.
	online context.Context
	drop   context.CancelFunc
}

// new returns the device of a voter, who may be any number.
func (ds *Devices) new(voter int) (*device, error) {
	const loopbackAddresses = 1<<24 - 3
	if voter %= loopbackAddresses; ds.Addresses > 0 {
		voter %= ds.Addresses
	}
	host := voter + 2 // the nodes call each other from 127.0.0.1
	d := &device{devices: ds, address: net.IPv4(127, byte(host>>16), byte(host>>8), byte(host))}
	d.online, d.drop = context.WithCancel(context.Background())
	c, err := client.New(client.Config{Genesis: ds.Genesis, Gateways: ds.URLs, CastViaGateways: true, HTTPClient: &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyURL(ds.Proxy), DialContext: d.dial, TLSClientConfig: ds.Trust.Clone(), TLSHandshakeTimeout: connectWithin,
		// Like a browser, it has one HTTP/2 connection to each gateway that it uses.
		ForceAttemptHTTP2: true, MaxConnsPerHost: 1, DisableCompression: true,
	}}})
	d.Client = voting.New(c)
	return d, err
}

func (d *device) dial(_ context.Context, network, address string) (net.Conn, error) {
	d.mu.Lock()
	online := d.online
	d.mu.Unlock()
	dialer := net.Dialer{Timeout: connectWithin, KeepAlive: -1}
	if host, _, _ := net.SplitHostPort(address); net.ParseIP(host).IsLoopback() {
		dialer.LocalAddr, dialer.Control = &net.TCPAddr{IP: d.address}, choosePortLater
	}
	conn, err := dialer.DialContext(online, network, address)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		d.devices.exhausted.Do(func() { d.devices.Exhausted(err) })
	}
	if err == nil {
		context.AfterFunc(online, func() { conn.Close() })
	}
	return conn, err
}

// sleep ends all its connections, and makes none until it has returned.
func (d *device) sleep(until func()) {
	d.drop()
	until()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.online, d.drop = context.WithCancel(context.Background())
}
