package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	address   = "127.0.0.1:7400"
	roundTrip = 80 * time.Millisecond
)

type pair struct {
	*Network
	client, server *Host
	near, far      net.Conn
}

func connected(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(roundTrip)
		defer n.Close()
		p := pair{Network: n, client: n.NewHost(), server: n.NewHost()}
		l, err := p.server.Listen(address)
		if err == nil {
			p.near, err = p.client.Dial(t.Context(), address)
		}
		if err == nil {
			p.far, err = l.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		test(t, p)
	})
}

func wantAll(t *testing.T, conn net.Conn, want string, after time.Duration) {
	t.Helper()
	start := time.Now()
	if got, err := io.ReadAll(conn); string(got) != want || err != nil || time.Since(start) != after {
		t.Errorf("read %q, %v after %v; want %q after %v", got, err, time.Since(start), want, after)
	}
}

func TestDataTakesHalfARoundTrip(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		io.WriteString(p.near, "one ")
		io.WriteString(p.near, "two")
		p.near.Close()
		wantAll(t, p.far, "one two", roundTrip/2)
	})
}

func TestACutHoldsDataUntilItHeals(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		io.WriteString(p.near, "before ")
		p.Cut(p.server)
		io.WriteString(p.near, "during")
		p.near.Close()

		p.far.SetDeadline(time.Now().Add(time.Minute))
		_, err := p.far.Read(make([]byte, 1))
		if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() {
			t.Errorf("a read across the cut gave %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := p.client.Dial(ctx, address); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial across the cut gave %v", err)
		}

		p.far.SetDeadline(time.Time{})
		time.AfterFunc(time.Minute, func() { p.Heal(p.server) })
		if _, err := p.client.Dial(t.Context(), address); err != nil {
			t.Errorf("a dial that outlasted the cut gave %v", err)
		}
		wantAll(t, p.far, "before during", roundTrip/2)
	})
}

func TestHostsThatAreCutOffTogetherStillTalk(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.Cut(p.client, p.server)
		io.WriteString(p.near, "hello")
		p.near.Close()
		wantAll(t, p.far, "hello", roundTrip/2)
	})
}

func TestAResetHangsUpAndFreesTheAddress(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		if _, err := p.client.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second listener gave %v", err)
		}
		p.server.Reset()
		wantAll(t, p.near, "", roundTrip/2)
		if _, err := io.WriteString(p.near, "hello"); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("a write gave %v", err)
		}
		if _, err := p.client.Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial gave %v", err)
		}
		if _, err := p.server.Listen(address); err != nil {
			t.Error(err)
		}
	})
}

func TestAShunnedHostWaitsAndALaggingOneIsSlow(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.server.Shun(p.client)
		p.server.SetLag(time.Second)
		io.WriteString(p.near, "late")
		p.near.Close()
		if _, err := p.NewHost().Dial(t.Context(), address); err != nil {
			t.Errorf("another host cannot dial: %v", err)
		}
		time.AfterFunc(time.Minute, func() { p.server.Shun() })
		wantAll(t, p.far, "late", time.Minute+time.Second+roundTrip/2)
	})
}
