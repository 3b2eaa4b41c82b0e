package members

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/stream"
)

type fixture struct {
	*Hub
	t        *testing.T
	gateway  *api.Gateway
	operator ed25519.PublicKey
	dialer   *stream.Dialer
	changes  chan bool
	// doubts is how many more times the hub will be told that the operator is not one.
	doubts atomic.Int32
}

// start serves a hub that has room for few strangers, and knows one operator.
func start(t *testing.T) *fixture {
	return startWith(t, func(l net.Listener) net.Listener { return l })
}

func startWith(t *testing.T, wrap func(net.Listener) net.Listener) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, identity, _ := ed25519.GenerateKey(nil)
	operator, secret, _ := ed25519.GenerateKey(nil)
	f := &fixture{t: t, operator: operator, dialer: stream.NewDialer(secret, nil, true), changes: make(chan bool, 10)}
	f.gateway = &api.Gateway{Key: key, Address: listener.Addr().String()}
	f.Hub = New(Config{
		Identity: identity, Address: f.gateway.Address, Strangers: limit.NewBudget(8, 8), Members: limit.NewBudget(8, 8),
		Known: func(_ context.Context, key ed25519.PublicKey) (bool, error) {
			return key.Equal(operator) && f.doubts.Add(-1) < 0, nil
		},
		Changed: func(key ed25519.PublicKey, connected bool) {
			if key.Equal(operator) {
				f.changes <- connected
			}
		},
	})
	go f.Serve(t.Context(), wrap(listener), stream.Handlers{stream.Rebuild: func(_ context.Context, call *stream.Call) error { return call.Reply(nil) }})
	return f
}

// connect opens a stream that signs everything with one letter. The channel closes when it ends.
func (f *fixture) connect(dialer *stream.Dialer, dialled string, letter byte) (*stream.Stream, chan struct{}) {
	s, err := dialer.Dial(f.t.Context(), f.gateway)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(s.Close)
	s.Hello(dialled)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.Serve(stream.Handlers{stream.Certify: func(_ context.Context, call *stream.Call) error { return call.Reply([]byte{letter}) }})
	}()
	return s, ended
}

func (f *fixture) expectSignature(letter byte) {
	f.t.Helper()
	signature, err := f.Certify(f.t.Context(), f.operator, 1, nil)
	if err != nil || signature[0] != letter {
		f.t.Fatalf("got %q, %v; want the answer of stream %c", signature, err, letter)
	}
}

// A member that comes back from another address is used from its first word, though its old stream never closed.
func TestTheLatestStreamIsUsed(t *testing.T) {
	f := start(t)
	if _, err := f.Certify(t.Context(), f.operator, 1, nil); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("with no stream: %v", err)
	}
	_, firstEnded := f.connect(f.dialer, f.gateway.Address, 'a')
	<-f.changes
	f.expectSignature('a')

	second, _ := f.connect(f.dialer, f.gateway.Address, 'b')
	<-f.changes
	f.expectSignature('b')
	<-firstEnded

	_, aliasEnded := f.connect(f.dialer, "attacker.example.org:7402", 'c')
	<-aliasEnded
	f.expectSignature('b')

	second.Close()
	if <-f.changes || f.Connected(f.operator) {
		t.Error("a member that has gone is connected")
	}
}

func TestStrangersCannotCrowdOutMembers(t *testing.T) {
	f := start(t)
	crowd := func() {
		var first chan struct{}
		for range 30 {
			_, key, _ := ed25519.GenerateKey(nil)
			_, ended := f.connect(stream.NewDialer(key, nil, true), f.gateway.Address, 's')
			if first == nil {
				first = ended
			}
			mute, err := net.Dial("tcp", f.gateway.Address)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { mute.Close() })
		}
		<-first
	}
	crowd()
	s, _ := f.connect(f.dialer, f.gateway.Address, 'a')
	if _, err := s.Call(t.Context(), stream.Rebuild); err != nil { // answered only once it is known
		t.Fatal(err)
	}
	crowd()
	f.expectSignature('a')

	_, key, _ := ed25519.GenerateKey(nil)
	stranger, ended := f.connect(stream.NewDialer(key, nil, true), f.gateway.Address, 's')
	if _, err := stranger.Call(t.Context(), stream.Rebuild); err == nil {
		t.Fatal("a stranger's call was served")
	}
	<-ended
}

// A new gateway may dial this one before this one has the settings that name it,
// and a replica that lags may not know of an operator.
func TestAKeyThatWasUnknownWhenItDialledIsServedOnceItIsKnown(t *testing.T) {
	f := start(t)
	f.doubts.Store(1)
	s, _ := f.connect(f.dialer, f.gateway.Address, 'a')
	for f.doubts.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := s.Call(ctx, stream.Rebuild); err != nil {
		t.Fatal(err)
	}
}
