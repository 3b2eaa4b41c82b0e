package rogue

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A siege is one rogue's requests to one node. Each declares a length, sends a
// part of it, and stalls. One that is turned away is made again after a while.
type siege struct {
	url             string
	identity        []byte
	requests        int
	declared, sends int64
	// member, if set, is the key under which it calls a box with work. A box gives members an allowance of their own.
	member ed25519.PrivateKey
}

const besiegeAgain = 2 * time.Second

// Flood has five members do no work, and instead tie up the ledger, its box and the
// gateway with requests that never end. Each has an address of its own.
func Flood(profile string) *trial.Trial {
	group := trial.Polls(1, 12, 20)
	group.Requested, group.Windows = workload.Range{6, 6}, workload.Windows{KeyGen: 10, Decrypt: 10}
	t := trial.New("flood", profile, group)
	t.Workload.Network.Ledgers, t.Workload.Network.Gateways = 1, 1
	var made, turnedAway atomic.Int64
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		gang, err := newGang(t, scene)
		if err != nil {
			return err
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		ctx, stop := context.WithDeadline(ctx, scene.Log.Time(scene.Plan.LastDeadline()))
		defer stop()
		for rogue := range rogues {
			for range loiterers {
				requests.Go(func() {
					loiter(ctx, net.IPv4(127, 66, 0, byte(1+rogue)), scene.Network.Ledgers[0].Address, &made, &turnedAway)
				})
			}
			for _, s := range sieges(scene, gang.identities[rogue]) {
				client := s.client(net.IPv4(127, 66, 0, byte(1+rogue)))
				defer client.CloseIdleConnections()
				for range s.requests {
					requests.Go(func() { s.press(ctx, client, &made, &turnedAway) })
				}
			}
		}
		scene.Tracker.Await(ctx, 0, api.Stage_STAGE_COMPLETE) // the review says what came of it
		return nil
	}
	t.Review = func(j *check.Judgement) {
		t.Expect(turnedAway.Load() > 0, "five members stall more requests than the nodes will hold", "%d made, and %d turned away", made.Load(), turnedAway.Load())
		p := j.Polls[0]
		t.Expect(p.Complete(), "the six honest members complete the poll", "complete: %v, with %d of %d ballots", p.Complete(), len(p.Acknowledged), p.Voters)
	}
	return t
}

func sieges(scene *lab.Scene, member ed25519.PrivateKey) []siege {
	ledger := scene.Network.Ledgers[0]
	submit, gateway := "https://"+ledger.Address+apiconnect.LedgerServiceSubmitProcedure, scene.Network.GatewayURLs()[0]
	all := []siege{
		{submit, ledger.Identity, 900, 140 << 10, 139 << 10, nil},
		{submit, ledger.Identity, 200, 4 << 20, 0, nil},
		{url: gateway + apiconnect.LedgerServiceSubmitProcedure, requests: 900, declared: 1 << 10},
		{url: gateway + rpc.CastPath, requests: 900, declared: 50 << 10},
		{url: gateway + rpc.StubPath, requests: 900, declared: 300},
		{"https://" + ledger.Address + apiconnect.BoxServiceStoreProcedure, ledger.Identity, 200, 140 << 10, 139 << 10, nil},
		{"https://" + ledger.Address + apiconnect.WorkServiceCarryProcedure, ledger.Identity, 200, 140 << 10, 139 << 10, member},
	}
	return all
}

// loiterers is how many connections each rogue holds at the replica's port.
// Together they are more than it has room for.
const loiterers = 900

// loiter connects and says nothing, and comes back whenever it is sent away.
func loiter(ctx context.Context, from net.IP, address string, made, turnedAway *atomic.Int64) {
	for ; ctx.Err() == nil; sleep.For(ctx, besiegeAgain) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		made.Add(1)
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		conn.Read(make([]byte, 1))
		if stop() {
			turnedAway.Add(1)
			conn.Close()
		}
	}
}

// client makes all of a siege's requests on one connection.
func (s siege) client(from net.IP) *http.Client {
	client := transport.Dialer{Identity: s.member}.Client(s.identity)
	t := client.Transport.(*http.Transport)
	t.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext
	t.Protocols.SetUnencryptedHTTP2(true)
	return client
}

func (s siege) press(ctx context.Context, client *http.Client, made, turnedAway *atomic.Int64) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithCancel(ctx)
		body := &stalledBody{ctx: attempt, cancel: cancel, left: s.sends}
		request, err := http.NewRequestWithContext(attempt, http.MethodPost, s.url, body)
		if err != nil {
			panic(fmt.Sprintf("the lab's own address is malformed: %v", err))
		}
		request.ContentLength = s.declared
		request.Header.Set("Content-Type", "application/proto")
		if s.member != nil { // that call is a stream, whose messages have five bytes of flags and length first
			request.Header.Set("Content-Type", "application/connect+proto")
			body.head = binary.BigEndian.AppendUint32([]byte{0}, uint32(s.declared-5))
		}
		made.Add(1)
		if response, err := client.Do(request); err == nil {
			turnedAway.Add(1)
			response.Body.Close()
		}
		cancel()
		select {
		case <-ctx.Done():
		case <-time.After(besiegeAgain):
		}
	}
}

type stalledBody struct {
	ctx    context.Context
	cancel func()
	head   []byte
	left   int64
}

func (b *stalledBody) Read(p []byte) (int, error) {
	if n := min(int64(len(p)), b.left); n > 0 {
		clear(p[:n])
		b.head, b.left = b.head[copy(p[:n], b.head):], b.left-n
		return int(n), nil
	}
	<-b.ctx.Done()
	return 0, io.ErrUnexpectedEOF
}

func (b *stalledBody) Close() error {
	b.cancel()
	return nil
}
