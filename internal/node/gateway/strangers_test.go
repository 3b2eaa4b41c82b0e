package gateway_test

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// delayed returns an address that leads to another, with a delay each way.
func delayed(t *testing.T, delay time.Duration, to *atomic.Pointer[string]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	pass := func(from, to net.Conn) {
		type chunk struct {
			data []byte
			due  time.Time
		}
		chunks := make(chan chunk, 4096)
		go func() {
			defer to.Close()
			for c := range chunks {
				time.Sleep(time.Until(c.due))
				to.Write(c.data)
			}
		}()
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			chunks <- chunk{slices.Clone(buffer[:n]), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", *cmp.Or(to.Load(), new("")))
			if err != nil {
				near.Close()
				continue
			}
			go pass(near, far)
			go pass(far, near)
		}
	}()
	return listener.Addr().String()
}

// One stranger sends 200 requests of 120 bytes a second, each naming a poll that does not exist.
// That is the rate which the gateway allows. It is 200 ms from the three replicas and back.
func TestBugAStrangerKeepsAGatewayFromLearningOfNewPolls(t *testing.T) {
	bugtest.Heavy(t)
	var replicas [3]atomic.Pointer[string]
	var distant []string
	for i := range replicas {
		distant = append(distant, delayed(t, 100*time.Millisecond, &replicas[i]))
	}
	network := startWithoutPoll(t, devnet.Config{Ledgers: len(replicas), Gateways: 1, Flags: func(n *devnet.Node) []string {
		switch n.Kind {
		case devnet.Ledger:
			replicas[n.Index].Store(&n.Address)
		case devnet.Gateway:
			return []string{"--ledgers", strings.Join(distant, ",")}
		}
		return nil
	}})
	vote := func() (time.Duration, error) {
		f := addPoll(network, time.Hour, time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		began := time.Now()
		_, err := f.client.Cast(ctx, f.ballot(0, 1))
		return time.Since(began).Round(time.Millisecond), err
	}
	usual, err := vote()
	network.must(err)

	ctx, stop := context.WithCancel(t.Context())
	var stranger sync.WaitGroup
	defer stranger.Wait()
	defer stop()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	link := &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: from.DialContext}}
	stranger.Go(func() {
		began := time.Now()
		for i := 0; ctx.Err() == nil; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / 200)))
			stranger.Go(func() {
				rpc.Cast(ctx, link, network.network.GatewayURLs()[0], ballot.Credential{Terms: ballot.Terms{Job: uint64(1e6 + i)}}.Bytes(), false, func(rpc.Place) {})
			})
		}
	})
	time.Sleep(50 * time.Second)
	if took, err := vote(); err != nil || took > 10*usual {
		t.Errorf("a receipt in a new poll took %v before; now the voter waited %v, and got the error %v", usual, took, err)
	}
}
