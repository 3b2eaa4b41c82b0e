package siege

// These raids take an account, and one of them a seat.

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// askWithoutWords buys polls whose records take far more memory than bytes.
func (f *fort) askWithoutWords(ctx context.Context) error {
	const polls = 100
	err := each(polls, 4, func(int) error {
		spec := f.spec(len(f.Operators), len(f.Operators))
		spec.Questions, spec.MaxVoters, spec.MaxWeight = slices.Repeat([]*api.Question{{Options: []string{""}, Max: 1}}, 256), 1, 1
		spec.KeygenWindowMs = records.MinWindow.Milliseconds() // so that next to nothing is dealt for them
		_, err := f.request(ctx, spec)
		return err
	})
	if err != nil {
		return err
	}
	f.expectHonestPoll(ctx)
	listed, err := f.countPolls(ctx, &api.ListJobsRequest{Operator: f.Operators[0].Identity})
	if err == nil && listed < polls {
		err = fmt.Errorf("it has %d polls", listed)
	}
	f.ExpectNo(err, "a member's list of its polls can be read", fmt.Sprint(listed, " polls"))
	err = f.watchFromTheStart(ctx, polls)
	f.ExpectNo(err, "a watch that resumes from before them can be read", "to its end")
	return nil
}

func (f *fort) countPolls(ctx context.Context, request *api.ListJobsRequest) (count int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for more := true; more && err == nil; more = request.Before != 0 {
		var page *api.ListJobsResponse
		page, err = f.ledger.ListJobs(ctx, request)
		count, request.Before = count+len(page.GetJobs()), page.GetNext()
	}
	return count, err
}

func (f *fort) watchFromTheStart(ctx context.Context, polls int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	watch, err := f.ledger.WatchJobs(hedge.Pin(ctx, 0), &api.WatchJobsRequest{AfterRevision: 1})
	if err != nil {
		return err
	}
	defer watch.Close()
	defer cancel() // first, or Close would wait to drain the stream
	seen := map[uint64]bool{}
	for len(seen) < polls && watch.Receive() {
		for _, update := range watch.Msg().Updates {
			seen[update.Job.GetId()] = true
		}
	}
	if len(seen) < polls {
		return errors.Join(fmt.Errorf("it ended after %d polls", len(seen)), watch.Err())
	}
	return nil
}

// fillLine has polls that need all their members, stops the one that is its own, and leaves
// ballots in line until the gateway takes no more.
func (f *fort) fillLine(ctx context.Context) error {
	const polls, half = 170, 1 << 14
	all := len(f.Operators)
	stalled, err := f.openMany(ctx, polls, func() *api.JobSpec { return f.spec(all, all) })
	if err != nil {
		return err
	}
	// Fewer than half its members could stop it, which puts it in the stalled polls' part of the line.
	fragile, err := f.open(ctx, f.spec(all, all-1))
	if err != nil {
		return err
	}
	f.Operators[0].Kill()
	link, _ := target{from: strangersAddress, node: f.Gateways[0]}.client(true)
	if err := f.jam(ctx, link, stalled); err != nil {
		return err
	}
	var left atomic.Int64
	take := func(polls []*client.Poll, atOnce int) {
		each(len(polls), atOnce, func(i int) error {
			left.Add(f.takePlaces(ctx, link, polls[i]))
			return nil
		})
	}
	// The first two get thousands of places, and leave the others a few each.
	take(stalled[:2], 1)
	take(stalled[2:], 16)
	f.Expect(left.Load() >= half, "polls that stand still take all the places that they can", "%d polls had %d ballots put in line", polls, left.Load())

	voting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f.ExpectNo(f.vote(voting, fragile, honestVoters), "the voters of a fragile poll get their receipts", "at the first try")
	f.expectHonestPoll(ctx)
	return nil
}

// jammed is more part-filled batches than a gateway has under way for an open poll.
const jammed = 5

// jam sends each poll sound ballots, one for each batch. Those behind them are then checked only if they fill a batch.
func (f *fort) jam(ctx context.Context, link *http.Client, polls []*client.Poll) error {
	return each(len(polls), 32, func(i int) error {
		ballots, err := f.freshBallots(polls[i], jammed)
		for _, data := range ballots {
			f.leaveInLine(ctx, link, data)
			sleep.For(ctx, time.Second)
		}
		return err
	})
}

// takePlaces sends a poll's ballots until one is refused, and returns how many were put in line. Few have
// proofs: enough that each of the full batches which may be under way has one, and so is stuck too.
func (f *fort) takePlaces(ctx context.Context, link *http.Client, poll *client.Poll) int64 {
	const senders, soundEvery, soundUpTo = 8, ballot.MaxBatch / 2, 24 * ballot.MaxBatch
	blank := make([]byte, poll.Crypto().Job.Params().CiphertextSize())
	var sent, placed atomic.Int64
	each(senders, senders, func(int) (err error) {
		for number := sent.Add(1); err == nil && number < int64(poll.Job.Spec().MaxVoters-jammed); number = sent.Add(1) {
			pass := f.client.Issue(f.Treasury, poll.Job.Id, uint32(jammed+number), 1)
			data := ballot.Seal(pass, blank, []byte{0})
			if number%soundEvery == 0 && number < soundUpTo {
				data, _, err = poll.Crypto().Make(pass, []client.Answer{{0}})
			}
			if !f.leaveInLine(ctx, link, data) {
				break
			}
			placed.Add(1)
		}
		return err
	})
	return placed.Load()
}

// leaveInLine hangs up at a gateway's first answer, and reports whether that was "in line".
// One that is kept waiting for a place gives up.
func (f *fort) leaveInLine(ctx context.Context, link *http.Client, data []byte) (inLine bool) {
	ctx, hangUp := context.WithTimeout(ctx, 3*time.Second)
	defer hangUp()
	rpc.Cast(ctx, link, f.GatewayURLs()[0], data, false, func(place rpc.Place) {
		inLine = place == rpc.InLine
		hangUp()
	})
	return inLine
}

// ownGateway returns a new gateway for a request to name, and the port for its members, which closes when ctx ends.
func ownGateway(ctx context.Context) (*api.Gateway, ed25519.PrivateKey, net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	_, identity, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
	address := listener.Addr().String()
	return &api.Gateway{Key: keyfile.Public(identity), Url: "http://" + address, Address: address}, identity, listener, nil
}

// ownHub returns a new gateway that can send members batches until ctx ends.
func ownHub(ctx context.Context) (*api.Gateway, *members.Hub, error) {
	gateway, identity, listener, err := ownGateway(ctx)
	if err != nil {
		return nil, nil, err
	}
	hub := members.New(members.Config{Identity: identity})
	go hub.Serve(ctx, listener, nil)
	return gateway, hub, nil
}

// withholdLastBytes has many polls' own gateways send one member all but the last byte of the largest call.
func (f *fort) withholdLastBytes(ctx context.Context) error {
	const polls, gatewaysEach = 40, 4
	const isCall, number = 2, 1
	header := binary.LittleEndian.AppendUint32([]byte{isCall, byte(stream.Certify), number, 0, 0, 0}, rpc.MaxMessageSize)
	unfinished := append(header, make([]byte, rpc.MaxMessageSize-1)...)
	var sent atomic.Int64
	for range polls {
		spec := f.spec(len(f.Operators), len(f.Operators))
		for range gatewaysEach {
			gateway, identity, listener, err := ownGateway(ctx)
			if err != nil {
				return err
			}
			spec.Gateways = append(spec.Gateways, gateway)
			f.attackers.Go(func() { f.greetVictim(ctx, identity, listener, unfinished, &sent) })
		}
		if _, err := f.open(ctx, spec); err != nil {
			return err
		}
	}
	sleep.For(ctx, headStart)
	f.Expect(sent.Load() >= polls*gatewaysEach, "calls that lack their last byte", "%d were sent to one member, each of %d MiB", sent.Load(), len(unfinished)>>20)
	f.expectHonestPoll(ctx)
	return nil
}

// greetVictim sends something whenever the first operator dials, and keeps every connection open.
func (f *fort) greetVictim(ctx context.Context, identity ed25519.PrivateKey, listener net.Listener, greeting []byte, sent *atomic.Int64) {
	config := transport.ServerTLS(identity)
	config.ClientAuth, config.NextProtos = tls.RequireAnyClientCert, []string{"quorumglass-stream/1"}
	for {
		plain, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { plain.Close() })
		f.attackers.Go(func() {
			conn := tls.Server(plain, config)
			defer conn.Close()
			if conn.Handshake() == nil && transport.PeerKey(new(conn.ConnectionState())).Equal(ed25519.PublicKey(f.Operators[0].Identity)) {
				conn.Write(greeting) // the member may hang up on it
				sent.Add(1)
			}
			io.Copy(io.Discard, conn)
		})
	}
}

// shareQuota has a second gateway send again each batch that the first has had stored, as if it were its own.
func (f *fort) shareQuota(ctx context.Context) error {
	// docs/streams.md has the quota. A member counts afresh from its file once that has been idle for 30 s.
	const quota, idle = 12, 33 * time.Second
	first, firstHub, firstErr := ownHub(ctx)
	second, secondHub, secondErr := ownHub(ctx)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	spec := f.spec(len(f.Operators), len(f.Operators))
	spec.Gateways = []*api.Gateway{first, second}
	poll, err := f.open(ctx, spec)
	if err != nil {
		return err
	}
	member, stored := []byte(f.Operators[0].Identity), 0
	for _, pause := range []time.Duration{headStart, idle} {
		sleep.For(ctx, pause)
		for i := range quota + 4 {
			batch, err := f.freshBallots(poll, 1+i%2)
			if err != nil {
				return err
			}
			if _, err := firstHub.Certify(ctx, member, poll.Job.Id, batch); err == nil {
				stored++
				secondHub.Certify(ctx, member, poll.Job.Id, batch)
			}
		}
	}
	f.Expect(stored == quota, "one gateway has a voter number stored no more often than it may", "in %d batches, of %d", stored, quota)
	return nil
}
