package hedge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

const dealingSize, packetSize = 680_000, 1400

func kbit(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n*1000/8), packetSize) }

// A queuedConn takes all that is written at once, as a kernel with large buffers does, and sends it at its link's pace.
type queuedConn struct {
	net.Conn
	packets chan []byte
}

func (c queuedConn) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(slices.Clone(data), packetSize) {
		c.packets <- packet
	}
	return len(data), nil
}

func (c queuedConn) send(ctx context.Context, link *rate.Limiter) {
	for {
		select {
		case packet := <-c.packets:
			link.WaitN(ctx, len(packet))
			c.Conn.Write(packet)
		case <-ctx.Done():
			return
		}
	}
}

// farServers speak real HTTP/2, so probes wait behind bodies.
type farServers struct {
	*Pool
	t      *testing.T
	copies atomic.Int64
	// liar, if set, serves the first copy.
	liar http.HandlerFunc
}

// behind returns a server behind each link. One link may be given for several.
func behind(t *testing.T, links ...*rate.Limiter) *farServers {
	f, network := &farServers{t: t}, memnet.New(20*time.Millisecond)
	t.Cleanup(func() {
		network.Close()
		time.Sleep(time.Minute) // for the probes to end
	})
	home := network.NewHost()
	config := Config{HedgeAfter: 5 * time.Second, Probe: func(ctx context.Context) error { return f.post(ctx, 0) }}
	for i, link := range links {
		public, private, _ := ed25519.GenerateKey(nil)
		address := fmt.Sprint("127.0.0.1:", 7000+i)
		listener, err := network.NewHost().Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		go transport.Serve(t.Context(), transport.NewServer(f, private), listener)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := home.Dial(ctx, address)
			queued := queuedConn{conn, make(chan []byte, 1<<14)}
			go queued.send(t.Context(), link)
			return queued, err
		}
		config.Servers = append(config.Servers, Server{URL: "https://" + address, Client: transport.Dialer{Network: dial}.Client(public)})
	}
	f.Pool = New(config)
	return f
}

func (f *farServers) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength > 0 && f.copies.Add(1) == 1 && f.liar != nil {
		f.liar(w, r)
		return
	}
	rpc.ReportProgress(w, r)
	io.Copy(io.Discard, r.Body)
}

func (f *farServers) post(ctx context.Context, size int) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, BaseURL, bytes.NewReader(make([]byte, size)))
	response, err := f.Do(request)
	if err == nil {
		response.Body.Close()
	}
	return err
}

func (f *farServers) deliver(what string, size int, within time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), within)
	defer cancel()
	began := time.Now()
	if err := f.post(ctx, size); err != nil {
		f.t.Errorf("%s: %v", what, err)
	}
	f.t.Logf("%s took %v", what, time.Since(began))
}

func TestASlowUploadGoesToEveryServerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := behind(t, slices.Repeat([]*rate.Limiter{kbit(160)}, 7)...)
		f.deliver("the dealing", 1<<20, 2*time.Minute)
		if copies := f.copies.Load(); copies > 1 {
			t.Errorf("%d copies shared the link", copies)
		}
	})
}

func TestAnUploadLeavesPathsThatAreTooSlowForItsDeadline(t *testing.T) {
	for _, within := range []time.Duration{5 * time.Second, 20 * time.Second, 2 * time.Minute} {
		for _, speed := range []int{16, 160, 1000} {
			synctest.Test(t, func(t *testing.T) {
				f := behind(t, kbit(speed), kbit(speed), kbit(100_000))
				f.deliver(fmt.Sprintf("with %v, past two paths of %d kbit/s, a dealing", within, speed), dealingSize, within)
			})
		}
	}
}

func TestSharesPassDealingsOnASlowUplink(t *testing.T) {
	for _, size := range []int{51_000, 565_000} {
		synctest.Test(t, func(t *testing.T) {
			f := behind(t, slices.Repeat([]*rate.Limiter{kbit(1000)}, 3)...)
			var dealings sync.WaitGroup
			for range 8 {
				dealings.Go(func() { f.deliver("a dealing", dealingSize, 2*time.Minute) })
			}
			time.Sleep(3 * time.Second)
			f.deliver(fmt.Sprintf("a share of %d bytes", size), size, 10*time.Second)
			dealings.Wait()
		})
	}
}

// Any honest server would have the dealing in 34 s of the 120.
func TestBugALiarThatReadsSlowlyTakesADealersTime(t *testing.T) {
	if bugtest.Open(t, `the dealing: context deadline exceeded`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := behind(t, kbit(160), kbit(160), kbit(160))
		f.liar = func(w http.ResponseWriter, r *http.Request) {
			rpc.ReportProgress(w, r)
			for range 89 {
				io.CopyN(io.Discard, r.Body, dealingSize/90)
				time.Sleep(time.Second)
			}
			<-r.Context().Done()
		}
		f.deliver("the dealing", dealingSize, 2*time.Minute)
	})
}
