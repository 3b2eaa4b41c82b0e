package operator_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	socks "github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// slowUplink returns a proxy whose connections share a megabit a second, once slow is set.
func (n *network) slowUplink(slow *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.check(err)
	n.t.Cleanup(func() { listener.Close() })
	const stride = 2048
	uplink := rate.NewLimiter(1_000_000/8, 4*stride)
	pass := func(near net.Conn) {
		defer near.Close()
		far, err := socks.Connect(near, func(_, address string) (string, error) { return address, nil })
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		for buffer := make([]byte, stride); err == nil; {
			var size int
			size, err = near.Read(buffer)
			if slow.Load() {
				uplink.WaitN(n.ctx, size)
			}
			far.Write(buffer[:size])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
	return "socks5://member:x@" + listener.Addr().String()
}

// With no other polls, the same links decrypt it in about 3 s.
func TestSharesWaitBehindOtherPollsDealingsOnASlowUplink(t *testing.T) {
	bugtest.Heavy(t)
	n := start(t, devnet.Config{Profile: "standard", Ledgers: 3}, 11)
	var slow atomic.Bool
	for _, node := range n.Operators {
		*n.flags = []string{"--proxy", n.slowUplink(&slow)}
		n.restart(func(*devnet.Node) {}, node)
	}
	p := n.open(11, 6, briefly, 20*time.Second)
	p.vote(1, 3)
	time.Sleep(time.Until(time.UnixMilli(p.job().Spec().ClosesMs)) - 3*time.Second)
	slow.Store(true)
	for range 8 {
		_, err := organising.New(n.client).Request(n.ctx, n.Treasury, &api.JobSpec{
			Questions: p.job().Spec().Questions, Committee: 11, Threshold: 6, Registrar: keyfile.Public(n.Treasury),
			MaxVoters: 10, Fee: 100, ClosesMs: time.Now().Add(time.Hour).UnixMilli(),
		})
		n.check(err)
	}
	n.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	if failure := p.job().Final.Failure; failure != 0 {
		t.Errorf("with every node live, the poll failed as %v", failure)
	}
}
