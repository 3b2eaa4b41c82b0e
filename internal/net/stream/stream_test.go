package stream

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

func newKey() (ed25519.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	return public, private
}

// A world is a gateway and a dialler, joined by pipes. Use it in a bubble.
type world struct {
	t       *testing.T
	gateway *api.Gateway
	dialer  *Dialer
	// accepted brings the gateway's end of each stream.
	accepted chan *Stream

	mu    sync.Mutex
	dials []time.Time
	// While down, a dial gets no answer at all. While frozen is open, the gateway reads nothing.
	down   bool
	frozen chan struct{}
	conns  []*lossyConn
}

// A lossyConn is the gateway's end of a pipe. Once dead, it loses everything, both ways.
type lossyConn struct {
	net.Conn
	world *world
	dead  atomic.Bool
	// perByte is how long it takes to send one.
	perByte atomic.Int64
}

func (c *lossyConn) Write(p []byte) (sent int, err error) {
	for part := range slices.Chunk(p, 8<<10) {
		time.Sleep(time.Duration(c.perByte.Load()) * time.Duration(len(part)))
		n, err := c.Conn.Write(part)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func (c *lossyConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		c.world.mu.Lock()
		frozen := c.world.frozen
		c.world.mu.Unlock()
		if frozen != nil {
			<-frozen
		}
		if err != nil || !c.dead.Load() {
			return n, err
		}
	}
}

func newWorld(t *testing.T) *world {
	public, private := newKey()
	_, member := newKey()
	w := &world{t: t, gateway: &api.Gateway{Key: public, Address: "g.example.org:1"}, dialer: NewDialer(member, nil, false), accepted: make(chan *Stream, 100)}
	acceptor := NewAcceptor(private)
	w.dialer.Network = func(ctx context.Context, _ string) (net.Conn, error) {
		near, far := net.Pipe()
		conn := &lossyConn{Conn: far, world: w}
		w.mu.Lock()
		down := w.down
		w.dials, w.conns = append(w.dials, time.Now()), append(w.conns, conn)
		w.mu.Unlock()
		if down {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		go func() {
			defer conn.Close()
			if s, _, err := acceptor.Accept(conn); err == nil {
				w.accepted <- s
				s.Serve(nil)
			}
		}()
		return near, nil
	}
	return w
}

func (w *world) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// link returns a running link, and the gateway's end of its first stream.
func (w *world) link(need Need, handlers Handlers) (*Link, *Stream) {
	l := NewLink(w.dialer, w.gateway, handlers, func() {})
	l.SetNeed(need)
	go l.Run(w.t.Context())
	return l, <-w.accepted
}

// cutPower loses every connection without closing one.
func (w *world) cutPower() {
	w.change(func() {
		w.down, w.dials = true, nil
		for _, conn := range w.conns {
			conn.dead.Store(true)
		}
	})
}

func echoJob(_ context.Context, call *Call) error {
	job, ballots, err := DecodeBatch(call.Body)
	if err != nil || job == 0 {
		return &api.Refusal{Reason: api.Reason_REASON_OVERLOADED, Message: string(make([]byte, 9000)), Serials: []uint32{4, 5}}
	}
	return call.Reply([]byte{byte(job), byte(len(ballots))})
}

func TestCallsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, s := newWorld(t).link(Open, Handlers{Certify: echoJob})
		ballots := [][]byte{make([]byte, 300_000), {}, {1}}
		var calls sync.WaitGroup
		for i := range 2 * maxCalls {
			calls.Go(func() {
				job, count := uint64(1+i%200), i%4
				got, err := s.Certify(t.Context(), job, ballots[:count])
				if err != nil || !bytes.Equal(got, []byte{byte(job), byte(count)}) {
					t.Errorf("call %d got %v, %v", i, got, err)
				}
			})
		}
		calls.Wait()
		_, err := s.Certify(t.Context(), 0, nil)
		if refusal, _ := errors.AsType[*api.Refusal](err); !slices.Equal(refusal.GetSerials(), []uint32{4, 5}) {
			t.Errorf("the refusal came as %.80v", err)
		}
	})
}

func TestAFullWindowHoldsUpOnlyItsOwnMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var held atomic.Int64
		hang := func(ctx context.Context, call *Call) error {
			held.Add(1)
			defer held.Add(-1)
			<-ctx.Done()
			return ctx.Err()
		}
		_, s := newWorld(t).link(Open, Handlers{Certify: echoJob, GetPiece: hang})
		audit, withdraw := context.WithCancel(t.Context())
		for range 50 {
			go s.Call(audit, GetPiece)
		}
		synctest.Wait()
		if _, err := s.Certify(t.Context(), 1, nil); err != nil || held.Load() != 4 {
			t.Errorf("with %d pieces being asked for, a batch got %v", held.Load(), err)
		}
		withdraw()
		synctest.Wait()
		if held.Load() != 0 || !s.room[GetPiece].TryAcquire(int64(limits[GetPiece].window)) {
			t.Errorf("%d calls outlived their withdrawal, or kept their room", held.Load())
		}
	})
}

func TestAGatewayThatBreaksTheRulesLosesItsStream(t *testing.T) {
	call := func(number uint32, length int) *frame {
		return &frame{header: header{kind: kindCall, method: Certify, number: number, length: length}}
	}
	var tooMany []*frame
	for number := range uint32(maxCalls + 1) {
		tooMany = append(tooMany, call(number, 0))
	}
	whole := func(number uint32) *frame { return newFrame(kindCall, Certify, number, make([]byte, large)) }
	for name, frames := range map[string][]*frame{
		"declares a body and sends none": {call(1, large)},
		"declares too much":              {call(1, large+1)},
		"too many calls":                 tooMany,
		"too many bytes":                 {whole(1), whole(2)},
		"one number twice":               {call(1, 0), call(1, 0)},
		"a method that is not served":    {newFrame(kindCall, Rebuild, 1)},
		"answers no call":                {newFrame(kindReply, Rebuild, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				hang := func(ctx context.Context, _ *Call) error { <-ctx.Done(); return ctx.Err() }
				_, s := newWorld(t).link(Open, Handlers{Certify: hang})
				synctest.Wait()
				s.write(frames...)
				time.Sleep(frameTimeout + time.Second)
				if s.ctx.Err() == nil {
					t.Error("the member kept the stream")
				}
			})
		})
	}
}

// A member's link is shared by all its gateways, and each may have a full batch for it.
func TestAFrameEndsForBeingSlowAndNotForBeingLong(t *testing.T) {
	for bitsPerSecond, passes := range map[time.Duration]bool{500_000 / 7: true, 50_000: false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			_, s := w.link(Idle, Handlers{Certify: echoJob})
			w.change(func() { w.conns[0].perByte.Store(int64(8 * time.Second / bitsPerSecond)) })
			if _, err := s.Certify(t.Context(), 1, [][]byte{make([]byte, 64*34_000)}); (err == nil) != passes {
				t.Errorf("at %d bit/s: %v", bitsPerSecond, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

// A member that has moved is in the same state as one whose gateway lost power:
// its connection is dead, and nothing says so. Gateways once took 3 s to find it.
func TestADeadStreamIsReplacedNearAClose(t *testing.T) {
	for outage := time.Duration(0); outage < 30*time.Second; outage += 1700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.link(Closing, Handlers{Certify: echoJob})
			time.Sleep(3*time.Second + outage/7)
			w.cutPower()
			cut := time.Now()
			time.Sleep(outage)
			w.change(func() { w.down = false })

			s := <-w.accepted
			if took, limit := time.Since(cut), max(2*pingEvery, outage+beat); took > limit {
				t.Errorf("after an outage of %v it took %v, and may take %v", outage, took, limit)
			}
			if _, err := s.Certify(t.Context(), 1, nil); err != nil {
				t.Error(err)
			}
			w.change(func() {
				for i := 1; i < len(w.dials); i++ {
					if gap := w.dials[i].Sub(w.dials[i-1]); gap != beat {
						t.Errorf("tries came %v apart", gap)
					}
				}
			})
		})
	}
}

func TestAPausedGatewayIsLeftWithOneStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		l, first := w.link(Closing, Handlers{Certify: echoJob})
		w.change(func() { w.frozen = make(chan struct{}) })
		time.Sleep(6 * time.Second)
		if l.Stream() == nil {
			t.Error("the silent stream was dropped with no other to take its place")
		}
		w.change(func() { close(w.frozen) })
		time.Sleep(3 * time.Second)
		live := 0
		for _, s := range append(collect(w.accepted), first) {
			if _, err := s.Certify(t.Context(), 1, nil); err == nil {
				live++
			}
		}
		w.change(func() { w.dials = nil })
		time.Sleep(time.Minute)
		if live != 1 || len(w.dials) > 0 {
			t.Errorf("%d streams work, and it dialled %d more times", live, len(w.dials))
		}
	})
}

func collect(streams chan *Stream) (all []*Stream) {
	for len(streams) > 0 {
		all = append(all, <-streams)
	}
	return all
}

func TestAStreamIsSilentAwayFromAClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		l, s := w.link(Open, nil)
		synctest.Wait()
		before := s.socket.received.Load()
		time.Sleep(time.Hour)
		if s.socket.received.Load() != before || len(w.dials) != 1 {
			t.Error("something was sent or dialled")
		}
		l.SetNeed(Closing)
		time.Sleep(pingEvery)
		if s.socket.received.Load() == before {
			t.Error("no ping came near the close")
		}
	})
}

func TestAClosedStreamIsOpenedAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		_, s := w.link(Idle, nil)
		time.Sleep(time.Minute)
		closed := time.Now()
		s.Close()
		s = <-w.accepted
		if time.Since(closed) > 0 {
			t.Errorf("it took %v", time.Since(closed))
		}
		// But a gateway that hangs up every time is not hammered.
		for range 20 {
			s.Close()
			s = <-w.accepted
		}
		if time.Since(closed) < time.Minute {
			t.Errorf("it dialled twenty times in %v", time.Since(closed))
		}
	})
}

func TestOnlyTheNamedKeyIsAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.gateway.Key, _ = newKey()
		if _, err := w.dialer.Dial(t.Context(), w.gateway); !errors.Is(err, transport.ErrWrongIdentity) {
			t.Errorf("got %v", err)
		}
		time.Sleep(greetTimeout)
	})
}

// Gateways once dialled whatever an operator had registered. Members must not do the same for a requester.
func TestPrivateAddressesAreNotDialled(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	_, identity := newKey()
	hosts := []string{"127.0.0.1", "localhost", "", "0.0.0.0", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.169.254",
		"100.64.0.1", "224.0.0.1", "::1", "::", "::ffff:10.0.0.1", "fd00::1", "fe80::1%eth0"}
	for _, socks := range []*url.URL{nil, {Scheme: "socks5", Host: listener.Addr().String()}} {
		for _, host := range hosts {
			_, err := NewDialer(identity, socks, false).connect(t.Context(), net.JoinHostPort(host, port))
			if !errors.Is(err, ErrPrivate) {
				t.Errorf("%q with the proxy %v: got %v", host, socks, err)
			}
		}
	}
	if err := NewDialer(identity, nil, false).check("203.0.113.7:1"); err != nil {
		t.Errorf("a public address: %v", err)
	}
	conn, err := NewDialer(identity, nil, true).connect(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatalf("where the genesis allows it: %v", err)
	}
	conn.Close()
}

func TestRankOutlastsChangesToTheList(t *testing.T) {
	var gateways []*api.Gateway
	for i := range 8 {
		gateways = append(gateways, &api.Gateway{Key: []byte{byte(i)}})
	}
	first := map[*api.Gateway]int{}
	for operator := range 250 {
		all, fewer := Rank([]byte{byte(operator)}, gateways), Rank([]byte{byte(operator)}, gateways[1:])
		first[all[0]]++
		if !slices.Equal(slices.DeleteFunc(all, func(g *api.Gateway) bool { return g == gateways[0] }), fewer) {
			t.Fatal("removing a gateway reordered the rest")
		}
	}
	for _, gateway := range gateways {
		if first[gateway] < 15 || first[gateway] > 50 {
			t.Errorf("gateway %x is first for %d of 250", gateway.Key, first[gateway])
		}
	}
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(header{kindCall, Certify, 7, 300}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, headerSize)...)[:headerSize]
		h, err := decodeHeader([headerSize]byte(data))
		if err == nil && (h.length > large || !bytes.Equal(h.encode(), data)) {
			t.Fatalf("%x decodes to %v", data, h)
		}
	})
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(bytes.Join(encodeBatch(7, [][]byte{{1, 2}, {}, {3}}), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		job, ballots, err := DecodeBatch(data)
		if err == nil && !bytes.Equal(bytes.Join(encodeBatch(job, ballots), nil), data) {
			t.Fatal("a batch has a second encoding")
		}
	})
}
