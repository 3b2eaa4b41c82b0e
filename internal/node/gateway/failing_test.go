package gateway_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// leisurely is a decryption window with which the seal waits 15 s for a voter in line, as a crowded machine needs.
const leisurely = 400 * time.Second

// One gateway of two loses its power in the last second, just as it has put the last of thirty voters in line.
func TestBugOneGatewayLosesItsLineAndTheResultSaysNothing(t *testing.T) {
	const lastSecond = 30
	f := openFor(t, 20*time.Second, leisurely)
	for serial := range uint32(2) {
		_, err := f.client.Cast(t.Context(), f.ballot(serial, 0))
		f.must(err)
	}
	var ballots [][]byte
	for serial := range uint32(lastSecond) {
		ballots = append(ballots, f.ballot(10+serial, 1))
	}
	time.Sleep(time.Until(time.UnixMilli(f.poll.Job.Spec().ClosesMs)) - 800*time.Millisecond)

	first := f.network.Gateways[f.poll.Job.Id%2]
	var told, counted atomic.Uint64
	var voters sync.WaitGroup
	for _, data := range ballots {
		voters.Go(func() {
			inLine := false
			trace := client.CastTrace{GaveTicket: func(string) {
				if !inLine && told.Add(1) == lastSecond {
					first.Signal(syscall.SIGSTOP) // a power cut closes no connection
				}
				inLine = true
			}}
			_, err := f.client.Cast(client.WithCastTrace(t.Context(), trace), data)
			if err == nil {
				counted.Add(1)
			} else if inLine {
				t.Errorf("a voter who was in line got %v", err)
			}
		})
	}
	voters.Wait()
	first.Kill()
	f.must(f.network.Start(t.Context()))
	f.audited(2, counted.Load())
}

// ticketFrom leaves a ballot in a gateway's line.
func (f *fixture) ticketFrom(gateway int, data []byte) (ticket string) {
	f.Helper()
	ctx, hangUp := context.WithCancel(f.Context())
	defer hangUp()
	_, err := rpc.Sending{Ballot: data}.To(ctx, http.DefaultClient, f.network.GatewayURLs()[gateway], func(word rpc.Word) {
		ticket = word.Ticket
		hangUp()
	})
	if ticket == "" {
		f.Fatalf("the ballot got no ticket: %v", err)
	}
	return ticket
}

// withATicket returns a poll that has closed, with two ballots counted and a third in line at
// gateway 0. Gateway 1 has released it, and the committee is paused.
func withATicket(t *testing.T, decryptWindow time.Duration) (*fixture, rpc.Sending) {
	f := openFor(t, briefly, decryptWindow)
	for serial := range uint32(2) {
		_, err := f.cast(1, f.ballot(10+serial, 0))
		f.must(err)
	}
	signalAll(f.network.Operators, syscall.SIGSTOP)
	data := f.ballot(0, 1)
	sending := rpc.Sending{Ballot: data, Copy: true, Tickets: []string{f.ticketFrom(0, data)}}
	f.awaitClose()
	return f, sending
}

func TestAGatewayThatHasReleasedHonoursATicket(t *testing.T) {
	for name, fail := range map[string]func(*devnet.Node){
		"the first is killed":    func(n *devnet.Node) { n.Kill() },
		"the first is restarted": func(n *devnet.Node) { n.Kill(); n.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			f, sending := withATicket(t, leisurely)
			send := func(s rpc.Sending, placed chan<- rpc.Place, answer chan<- error) {
				_, err := s.To(t.Context(), http.DefaultClient, f.network.GatewayURLs()[1], func(word rpc.Word) { placed <- word.Place })
				answer <- err
			}
			places, answer, stolen := make(chan rpc.Place, 2), make(chan error, 1), make(chan error, 1)
			go send(rpc.Sending{Ballot: f.ballot(1, 1), Tickets: sending.Tickets}, places, stolen)
			if <-places != rpc.Late {
				t.Error("one ballot's ticket has put another in line")
			}
			fail(f.network.Gateways[0])
			go send(sending, places, answer)

			// The seal must wait for as long as the ballot is in line, and not only for its arrival.
			time.Sleep(16 * time.Second)
			signalAll(f.network.Operators, syscall.SIGCONT)
			f.must(<-answer)
			if err := <-stolen; api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
				t.Errorf("the late ballot got %v", err)
			}
			f.audited(2, 1)
		})
	}
}

// The voter needs twice as long to reach the second gateway as a seal waits for somebody unnamed.
func TestTheSealWaitsForAVoterWhomADeadGatewayHadNamed(t *testing.T) {
	f := openFor(t, briefly, leisurely)
	for serial := range uint32(2) {
		_, err := f.cast(1, f.ballot(10+serial, 0))
		f.must(err)
	}
	signalAll(f.network.Operators, syscall.SIGSTOP)
	data := f.ballot(0, 1)
	sending := rpc.Sending{Ballot: data, Tickets: []string{f.ticketFrom(0, data)}}
	f.network.Gateways[0].Kill()
	signalAll(f.network.Operators, syscall.SIGCONT)
	f.awaitClose()
	time.Sleep(6 * time.Second)
	_, err := sending.To(t.Context(), http.DefaultClient, f.network.GatewayURLs()[1], func(rpc.Word) {})
	f.must(err)
	f.audited(2, 1)
}

// The first gateway loses its way to the ledger, and only then gives a ticket. Its voter is as slow as the one above.
func TestTheSealWaitsForAVoterWhomACutOffGatewayCouldNotName(t *testing.T) {
	var ledger atomic.Pointer[string]
	way, cut := breakable(t, &ledger)
	f := openAt(t, briefly, leisurely, func(n *devnet.Node) []string {
		switch {
		case n.Kind == devnet.Ledger:
			ledger.Store(&n.Address)
		case n.Kind == devnet.Gateway && n.Index == 0:
			return []string{"--ledgers", way}
		}
		return nil
	})
	for gateway := range 2 {
		_, err := f.cast(gateway, f.ballot(uint32(10+gateway), 0))
		f.must(err)
	}
	data := f.ballot(0, 1)
	time.Sleep(time.Until(time.UnixMilli(f.poll.Job.Spec().ClosesMs)) - 6*time.Second) // the gateways have dialled each other by then
	cut()
	sending := rpc.Sending{Ballot: data, Tickets: []string{f.ticketFrom(0, data)}}
	f.awaitClose()
	time.Sleep(6 * time.Second)
	_, err := sending.To(t.Context(), http.DefaultClient, f.network.GatewayURLs()[1], func(rpc.Word) {})
	f.must(err)
}

// breakable returns an address that leads to another, until it is cut.
func breakable(t *testing.T, to *atomic.Pointer[string]) (address string, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	whole, cut := context.WithCancel(t.Context())
	context.AfterFunc(whole, func() { listener.Close() })
	lead := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", *cmp.Or(to.Load(), new("")))
		if err != nil {
			return
		}
		context.AfterFunc(whole, func() { far.Close() })
		go io.Copy(far, near)
		io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go lead(near)
		}
	}()
	return listener.Addr().String(), cut
}

func TestTheSealWaitsForASlowUploadWithATicket(t *testing.T) {
	f, sending := withATicket(t, 2*time.Minute)
	body, upload := io.Pipe()
	go func() {
		const parts = 60
		for i := range parts {
			upload.Write(sending.Ballot[i*len(sending.Ballot)/parts : (i+1)*len(sending.Ballot)/parts])
			if i == 10 {
				f.network.Gateways[0].Kill()
				signalAll(f.network.Operators, syscall.SIGCONT)
			}
			time.Sleep(100 * time.Millisecond)
		}
		upload.Close()
	}()
	response, err := http.Post(fmt.Sprintf("%s/cast?ticket=%s", f.network.GatewayURLs()[1], sending.Tickets[0]), "", body)
	f.must(err)
	response.Body.Close()
	f.audited(2, 1)
}

// The voter leaves with the ballot in line at one gateway, which then dies. The result must own up.
func TestBugAResultDoesNotSayThatAGatewayDiedWithItsLine(t *testing.T) {
	for name, returns := range map[string]bool{"it stays down": false, "it is restarted at once": true} {
		t.Run(name, func(t *testing.T) {
			f := open(t, briefly)
			for serial := range uint32(2) {
				_, err := f.cast(1, f.ballot(10+serial, 0))
				f.must(err)
			}
			signalAll(f.network.Operators, syscall.SIGSTOP)
			f.queue(t.Context(), 0, f.ballot(0, 1))
			f.network.Gateways[0].Kill()
			signalAll(f.network.Operators, syscall.SIGCONT)
			if returns {
				f.must(f.network.Gateways[0].Start())
			}
			signs := f.audited(2, 0).ShutOut
			if !signs.Possible() || !slices.Equal(slices.Concat(signs.Lapsed, signs.Restarted), f.network.GatewayURLs()[:1]) {
				t.Errorf("a voter in line was lost, and the signs are %+v", signs)
			}
		})
	}
}

// The voter leaves on being told that the ballot is in line. Either gateway then dies.
func TestAVoterWhoLeavesOnceInLineIsCounted(t *testing.T) {
	t.Parallel()
	for gateway := range 2 {
		t.Run(fmt.Sprint("without gateway ", gateway), func(t *testing.T) {
			f := open(t, time.Hour)
			signalAll(f.network.Operators, syscall.SIGSTOP)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			f.client.Cast(client.WithCastTrace(ctx, client.CastTrace{GaveTicket: func(string) { leave() }}), f.ballot(0, 1))
			f.network.Gateways[gateway].Kill()
			signalAll(f.network.Operators, syscall.SIGCONT)
			f.network.Gateways[1-gateway].Stop() // it serves its line first
			f.must(f.network.Start(t.Context()))
			_, err := f.client.Receipt(t.Context(), f.poll.Job.Id, 0)
			f.must(err)
		})
	}
}

// The voter has left, and the committee is slow to return: the stopping gateway is the ballot's only hope.
func TestAStoppingGatewayFinishesItsLine(t *testing.T) {
	f := open(t, time.Hour)
	signalAll(f.network.Operators, syscall.SIGSTOP)
	f.ticketFrom(0, f.ballot(0, 1))
	time.AfterFunc(time.Second, func() { signalAll(f.network.Operators, syscall.SIGCONT) })
	f.network.Gateways[0].Stop()
	_, err := f.client.Receipt(t.Context(), f.poll.Job.Id, 0)
	f.must(err)
}

// Ballots in line cannot outlast the close + G. The voter and the result must then say so.
func TestBugBallotsInLineAreLostToAnOutageThatOutlastsTheSeal(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	f := openFor(t, briefly, 10*time.Second)
	signalAll(f.network.Operators, syscall.SIGSTOP)
	if _, err := f.client.Cast(t.Context(), f.ballot(0, 1)); err != nil {
		t.Errorf("the committee was out until the close + G, and a voter who was in line got %v", err)
	}
}

func TestBugACountedBallotIsRefusedOnceItsPollIsOld(t *testing.T) {
	t.Parallel()
	f := addPoll(startWithoutPoll(t, devnet.Config{Gateways: 1, Retention: 2 * time.Second}), briefly, time.Minute)
	data := f.ballot(0, 1)
	_, err := f.client.Cast(t.Context(), data)
	f.must(err)
	observer := f.client.NewObserver()
	defer observer.Close()
	_, err = observer.Await(t.Context(), f.poll.Job.Id)
	f.must(err)
	time.Sleep(4 * time.Second)
	_, err = f.client.Receipt(t.Context(), f.poll.Job.Id, 0)
	f.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := f.client.Cast(ctx, data); err != nil {
		t.Errorf("the ledger has its receipt, and sending it again gives %v", err)
	}
}
