package siege

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// These are the mean times between one attacker's requests to one node.
	strangerPace, insiderPace = 2 * time.Second, 20 * time.Millisecond
	// patience is how long a request is held, if the node lets it be.
	patience = 30 * time.Second
	// redial is the mean time for which a connection that was closed stays so.
	redial = 10 * time.Second
)

// A target is one node, as one attacker reaches it.
type target struct {
	from net.IP
	node *devnet.Node
	key  ed25519.PrivateKey // nil for a stranger
}

// stranger starts one address's attacks. Idle connections go to only one node of each
// kind, since the lab has no more descriptors than a node has.
func (s *siege) stranger(ctx context.Context, from net.IP, atLedger, atGateway []request) {
	network := s.scene.Network
	for _, node := range network.Ledgers {
		s.attackers.Go(func() { s.press(ctx, "strangers: ", target{from: from, node: node}, atLedger, strangerPace) })
	}
	for _, node := range network.Gateways {
		s.attackers.Go(func() { s.press(ctx, "strangers: ", target{from: from, node: node}, atGateway, strangerPace) })
	}
	const idle = "strangers: idle connections to "
	replica, gateway := target{from: from, node: network.Ledgers[0]}, target{from: from, node: network.Gateways[0]}
	for i := range s.Idle {
		s.attackers.Go(func() { s.idle(ctx, idle+"a replica", replica.dialHTTP2) })
		s.attackers.Go(func() { s.idle(ctx, idle+"a gateway", gateway.dialHTTP2) })
		if i%2 == 0 {
			s.attackers.Go(func() { s.idle(ctx, idle+"a replica, with no handshake", replica.dialOnly) })
		}
	}
}

// insider starts the same attacks under a registered operator's key, and far faster.
func (s *siege) insider(ctx context.Context, requests []request) {
	for _, node := range s.scene.Network.Ledgers {
		t := target{from: net.IPv4(127, 78, 0, 1), node: node, key: s.operator}
		s.attackers.Go(func() { s.press(ctx, "an operator: ", t, requests, insiderPace) })
	}
}

func about(mean time.Duration) time.Duration { return rand.N(2 * mean) }

func (s *siege) press(ctx context.Context, who string, t target, requests []request, pace time.Duration) {
	client, url := t.client(s.Read)
	defer client.CloseIdleConnections()
	closing := &http.Client{Transport: &http.Transport{DialContext: t.dialer().DialContext, DisableKeepAlives: true}}
	for sleep.For(ctx, about(pace)) == nil {
		r := requests[rand.IntN(len(requests))]
		client := client
		if r.closes {
			client = closing
		}
		s.count(who+r.attack, 1, 0)
		s.attackers.Go(func() {
			if !hold(ctx, client, url, r, s.Read) {
				s.count(who+r.attack, 0, 1)
			}
		})
	}
}

// client's window lets a node send only one byte of each reply, unless it reads.
func (t target) client(reads bool) (client *http.Client, url string) {
	client = transport.Dialer{Identity: t.key}.Client(ed25519.PublicKey(t.node.Identity))
	settings := client.Transport.(*http.Transport)
	settings.DialContext = t.dialer().DialContext
	if !reads {
		settings.HTTP2.MaxReceiveBufferPerStream = 1
	}
	settings.Protocols.SetUnencryptedHTTP2(true)
	if t.node.Kind == devnet.Gateway {
		return client, "http://" + t.node.Address
	}
	return client, "https://" + t.node.Address
}

func (t target) dialer() *net.Dialer { return &net.Dialer{LocalAddr: &net.TCPAddr{IP: t.from}} }

// send returns once the node answers, or hangs up.
func (r request) send(ctx context.Context, client *http.Client, url string) (*http.Response, error) {
	data := r.body()
	body := io.NopCloser(bytes.NewReader(data))
	if r.withheld > 0 {
		rest, end := io.Pipe()
		context.AfterFunc(ctx, func() { end.Close() })
		body = stalledBody{io.MultiReader(body, rest), rest}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+r.path, body)
	if err != nil {
		panic(err) // the lab's own address is malformed
	}
	request.ContentLength = int64(len(data) + r.withheld)
	request.Header.Set("Content-Type", map[bool]string{false: "application/proto", true: "application/connect+proto"}[r.streams])
	return client.Do(request)
}

// hold makes a request and leaves it hanging. It reports whether the node took it.
func hold(ctx context.Context, client *http.Client, url string, r request, reads bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := r.send(ctx, client, url)
	if err != nil {
		return ctx.Err() != nil
	}
	defer response.Body.Close()
	if reads {
		io.Copy(io.Discard, response.Body) // until it ends, however
	}
	<-ctx.Done() // a refusal is left unread too
	return response.StatusCode == http.StatusOK
}

type stalledBody struct {
	io.Reader
	io.Closer
}

// idle holds a connection, and comes back whenever it is sent away.
func (s *siege) idle(ctx context.Context, attack string, dial func(context.Context) (net.Conn, error)) {
	for sleep.For(ctx, about(redial)) == nil {
		s.count(attack, 1, 0)
		conn, err := dial(ctx)
		if err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			for small := make([]byte, 64); err == nil; {
				_, err = conn.Read(small)
			}
			stop()
			conn.Close()
		}
		if ctx.Err() == nil {
			s.count(attack, 0, 1)
		}
	}
}

// greeting is an HTTP/2 client's preface, and settings that are empty.
const greeting = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// dialHTTP2 goes far enough that no timeout for a greeting applies.
func (t target) dialHTTP2(ctx context.Context) (conn net.Conn, err error) {
	if t.node.Kind == devnet.Gateway {
		conn, err = t.dialer().DialContext(ctx, "tcp", t.node.Address)
	} else {
		config := transport.ClientTLS(ed25519.PublicKey(t.node.Identity), nil)
		config.NextProtos, config.CurvePreferences = []string{"h2"}, []tls.CurveID{tls.X25519}
		conn, err = (&tls.Dialer{NetDialer: t.dialer(), Config: config}).DialContext(ctx, "tcp", t.node.Address)
	}
	if err == nil {
		io.WriteString(conn, greeting) // if that fails, so does the next read
	}
	return conn, err
}

func (t target) dialOnly(ctx context.Context) (net.Conn, error) {
	return t.dialer().DialContext(ctx, "tcp", t.node.Address)
}
