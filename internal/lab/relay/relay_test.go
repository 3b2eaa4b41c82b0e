package relay

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T, config Config) *Relay {
	config.Switches = 2
	r := must(Start(config))
	t.Cleanup(r.Close)
	return r
}

func listen(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

func echoServer(t *testing.T) string {
	listener := listen(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go io.Copy(conn, conn)
		}
	}()
	return listener.Addr().String()
}

func dial(t *testing.T, r *Relay, name, address string) net.Conn {
	conn := must(must(proxy.FromURL(r.Proxy(name), proxy.Direct)).Dial("tcp", address))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func expect(t *testing.T, conn net.Conn, want []byte) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the echo differs from what was sent; the error is %v", err)
	}
}

func TestDelaysAndLosesNothing(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	r := start(t, Config{RoundTrip: roundTrip})
	conn := dial(t, r, "a", echoServer(t))
	for _, size := range []int{1, 5 << 20} {
		data := make([]byte, size)
		rand.Read(data)
		sent := time.Now()
		go conn.Write(data)
		expect(t, conn, data)
		if took := time.Since(sent); took < roundTrip {
			t.Errorf("%d bytes came back after only %v", size, took)
		}
	}
}

func TestCutStopsTrafficInAndOutUntilHealed(t *testing.T) {
	r := start(t, Config{})
	reachable, cutOff := echoServer(t), echoServer(t)
	out, in, spared := dial(t, r, "a", reachable), dial(t, r, "b", cutOff), dial(t, r, "b", reachable)
	if err := r.SetCut([]string{"a", cutOff}); err != nil {
		t.Fatal(err)
	}
	hello := []byte("hello")
	for _, conn := range []net.Conn{out, in, spared} {
		conn.Write(hello)
	}
	expect(t, spared, hello)
	for _, conn := range []net.Conn{out, in} {
		conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read across the cut gave %v, and should have hung", err)
		}
	}
	r.SetCut(nil)
	expect(t, out, hello)
	expect(t, in, hello)
}

type agreeableLedger struct {
	apiconnect.UnimplementedLedgerServiceHandler
}

func (agreeableLedger) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return &api.SubmitResponse{}, nil
}

func TestHoldsOnlyThePublishingThatIsNamed(t *testing.T) {
	_, replica, _ := ed25519.GenerateKey(nil)
	_, member, _ := ed25519.GenerateKey(nil)
	listener := listen(t)
	address := listener.Addr().String()
	_, handler := apiconnect.NewLedgerServiceHandler(agreeableLedger{}, rpc.HandlerOptions())
	go transport.Serve(t.Context(), transport.NewServer(handler, replica), listener)

	r := start(t, Config{Replicas: []Replica{{address, replica}}})
	everyone, one := Hold{Job: 1}, Hold{Job: 1, Signer: string(keyfile.Public(member))}
	if err := errors.Join(r.Inspect("a"), r.Hold(everyone), r.Hold(one)); err != nil {
		t.Fatal(err)
	}
	ledger := apiconnect.NewLedgerServiceClient(transport.Dialer{Proxy: r.Proxy("a")}.Client(keyfile.Public(replica)), "https://"+address, rpc.ClientOptions())
	submit := func(key ed25519.PrivateKey, w *api.Write) error {
		_, err := ledger.Submit(t.Context(), &api.SubmitRequest{Write: must(records.SignWrite(key, [32]byte{}, time.Now(), w))})
		return err
	}
	publish := func(job uint64) *api.Write {
		return &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: job}}}
	}

	held := make(chan error)
	go func() { held <- submit(member, publish(1)) }()
	for len(must(r.Waiting(1))) == 0 {
		time.Sleep(time.Millisecond)
	}
	share := &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: 1, Value: make([]byte, 2*peekSize)}}}
	if err := errors.Join(submit(member, share), submit(member, publish(2)), r.Release(everyone), submit(replica, publish(1))); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(must(r.Waiting(1)), []string{one.Signer}) {
		t.Fatal("the member's call was let through with the others")
	}
	if err := errors.Join(r.Release(one), <-held); err != nil {
		t.Fatal(err)
	}
}
