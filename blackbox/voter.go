//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	format "github.com/quorumglass/quorumglass/internal/crypto/ballot"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// This is the only file that reaches inside the product. The public client's Vote makes and casts in one call, and shows neither the
// ballot nor its tickets. So the two halves are taken from the package that it wraps, and stubs and changes from that of ballots.

// A booth is a voter's device that has opened one poll.
type booth struct {
	*world
	client *inner.Client
	job    *api.Job
	poll   *voting.Poll // nil if it only hands out passes

	lastTicket atomic.Pointer[string] // that any voter got
	revision   atomic.Int64           // of its roll, as far as is known
}

func (w *world) newBooth(job *api.Job) *booth {
	return &booth{world: w, client: inner.Of(w.connect()), job: job}
}

// openBooth uses the client's own connections, unless it is given others.
func (w *world) openBooth(p *Poll, over *http.Client) *booth {
	ctx, cancel := context.WithDeadline(context.Background(), time.UnixMilli(p.Close))
	defer cancel()
	b := w.newBooth(nil)
	if *slowReads > 0 {
		over = &http.Client{Transport: slowReader{}}
	}
	if over != nil {
		b.client = must(inner.New(inner.Config{Genesis: b.client.Genesis(), Gateways: w.urls(), HTTPClient: over}))
	}
	var err error
	b.poll, err = voting.New(b.client).Open(ctx, uint64(p.ID))
	if err != nil {
		w.record(func() { p.Unopened = &Word{"the client", err.Error(), now()} })
		return nil
	}
	b.job = b.poll.Job
	return b
}

// A slowReader is a voter's link on which every call is slow, as with a busy ledger, though a ballot is not.
type slowReader struct{}

func (slowReader) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/cast" && r.URL.Path != "/stub" {
		linger(r, *slowReads)
	}
	return web.Transport.RoundTrip(r)
}

// pass returns the text of a new pass, and a maker of ballots for it.
func (b *booth) pass(registrar ed25519.PrivateKey, c Cast) (string, func(...[]int) []byte) {
	pass := b.passFor(registrar, c)
	b.record(func() { b.passes = append(b.passes, pass.Text()) })
	return pass.Text(), func(answers ...[]int) []byte {
		b.making.Lock()
		defer b.making.Unlock()
		return must(b.poll.Make(pass, given(answers))).Data
	}
}

func (b *booth) passFor(registrar ed25519.PrivateKey, c Cast) inner.Pass {
	return organising.New(b.client).PassFor(registrar, b.job, organising.Voter{Serial: uint32(c.Serial), Generation: uint32(c.Generation), Group: uint32(c.Group), Weight: uint64(c.Weight)})
}

func given(answers [][]int) (all []voting.Answer) {
	for _, a := range answers {
		all = append(all, a)
	}
	return all
}

// changes returns a first ballot, and then rivals to replace it.
func (b *booth) changes(registrar ed25519.PrivateKey, c Cast, first [][]int, others ...[][]int) [][]byte {
	b.making.Lock()
	defer b.making.Unlock()
	pass, code := b.passFor(registrar, c), format.NewChangeCode()
	ballots := [][]byte{must(b.poll.MakeChangeable(pass, code, given(first))).Data}
	parent := must(format.StubOf(ballots[0]))
	for _, answers := range others {
		ballots = append(ballots, must(b.poll.MakeChange(pass, code, parent, given(answers))).Data)
	}
	return ballots
}

// chain returns a first ballot, and changes that each replace the one before.
func (b *booth) chain(registrar ed25519.PrivateKey, c Cast, votes [][][]int) [][]byte {
	b.making.Lock()
	defer b.making.Unlock()
	pass, code := b.passFor(registrar, c), format.NewChangeCode()
	ballots := [][]byte{must(b.poll.MakeChangeable(pass, code, given(votes[0]))).Data}
	for i, answers := range votes[1:] {
		ballots = append(ballots, must(b.poll.MakeChange(pass, code, must(format.StubOf(ballots[i])), given(answers))).Data)
	}
	return ballots
}

// stubOf returns nil for a spoilt ballot.
func (b *booth) stubOf(ballot []byte) []byte {
	if b.poll == nil {
		return nil
	}
	signed, err := b.poll.Crypto().CheckSigned(ballot)
	if err != nil {
		return nil
	}
	stub, _, _ := signed.Pieces()
	return stub
}

func termsOf(pass string) (job, number int64) {
	terms := must(inner.ParsePass(pass))
	return int64(terms.RollID()), passNumber(int64(terms.Serial), int64(terms.Generation))
}

func digestOf(ballot []byte) string { return fmt.Sprintf("%x", voting.BallotDigest(ballot)) }

// cast sends a ballot again, with its tickets, for as long as the client says that its fate is not known.
func (b *booth) cast(c *Cast, ballot []byte) (*api.Receipt, string) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	trace := voting.CastTrace{
		Sent: func(url string) {
			if c.First == "" {
				c.First = b.names[url]
			}
		},
		// What a liar says is not judged, only what the client makes of it.
		GaveTicket: func(url string) {
			if b.names[url] != b.Liar {
				c.Tickets = append(c.Tickets, Word{b.names[url], "", now()})
			}
		},
		Refused: func(url string, r api.Reason) {
			if !passing(r.Name()) && b.names[url] != b.Liar {
				c.Refusals = append(c.Refusals, Word{b.names[url], r.Name(), now()})
			}
		},
	}
	trace.Tickets = c.tickets
	trace.Ticketed = func(tickets []string) { trace.Tickets, c.tickets = tickets, tickets }
	receipt, err := voting.New(b.client).Cast(voting.WithCastTrace(ctx, trace), ballot)
	for api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE && ctx.Err() == nil {
		nap(200)
		receipt, err = voting.New(b.client).Cast(voting.WithCastTrace(ctx, trace), ballot)
	}
	if err == nil {
		return receipt, ""
	} else if r := api.ReasonOf(err); r != api.Reason_REASON_UNSPECIFIED {
		return nil, r.Name()
	}
	return nil, "unnamed " + err.Error()
}
