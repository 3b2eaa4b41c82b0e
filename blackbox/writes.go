//go:build linux

package main

import (
	"cmp"
	"crypto/ed25519"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// sign makes a write as docs/api.md says.
func (w *world) sign(key ed25519.PrivateKey, write *api.Write) *api.SubmitRequest {
	write.Network, write.Nonce, write.ExpiresMs = w.network, []byte(crand.Text()[:16]), now()+590_000
	data := must(proto.Marshal(write))
	return &api.SubmitRequest{Write: &api.SignedWrite{Signer: key[32:], Write: data, Signature: ed25519.Sign(key, append([]byte("quorumglass write v1\n"), data...))}}
}

// submit sends one signed write to two nodes at once, and on to others until each has a lasting answer. It is sent again at the end of the run.
func (w *world) submit(write *api.SubmitRequest, answers *[]Answer) Answer {
	expires, first := now()+580_000, make(chan Answer, 3)
	send := func(at int) {
		a := Answer{Says: "Unavailable", Sent: now()}
		var r api.SubmitResponse
		for until := now() + 90_000; passing(a.Says) && now() < until; at++ {
			n := w.servers[at%len(w.servers)]
			if a.Via, a.Says = n.name, cmp.Or(call(n, "Submit", 1000+(now()-a.Sent)/4, write, &r), "ok"); passing(a.Says) {
				nap(50)
			}
		}
		a.Done, a.Number = now(), int64(r.Outcome.GetJob()+r.Outcome.GetLeaf())
		w.record(func() { *answers = append(*answers, a) })
		first <- a
	}
	at := int(write.Write.Signature[0])
	go send(at)
	go send(at + 1 + int(write.Write.Signature[1])%(len(w.servers)-1))
	w.record(func() {
		w.later = append(w.later, func() {
			if now() < expires && (write.Write.Signature[2] < 64 || len(write.Write.Write) > 120) {
				send(at + 2)
			}
		})
	})
	return <-first
}

// pay makes transfers, one after another. The poor payers often ask for more than they have.
func (w *world) pay(i int, rng *rand.Rand) {
	for ; !w.calm.Load(); nap(200 + rng.Int64N(400)) {
		t := &Transfer{From: public(w.payers[i]), To: w.Sink, Amount: 1}
		if i >= 3 {
			t.To, t.Amount = public(w.payers[7-i]), 1+rng.Int64N(4000)
		}
		write := w.sign(w.payers[i], &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: must(hex.DecodeString(t.To)), Amount: uint64(t.Amount)}}})
		t.ID = fmt.Sprintf("%x", sha256.Sum256(slices.Concat(write.Write.Signer, write.Write.Write)))
		w.record(func() { w.Transfers = append(w.Transfers, t) })
		if a := w.submit(write, &t.Answers); a.Says == "ok" && t.To == w.Sink {
			var paid int64
			w.record(func() { w.highest["paid"]++; paid = w.highest["paid"] })
			w.saw(Read{"sink", a.Via, a.Sent, now(), w.Funds[w.Sink] + paid, true})
		}
	}
}

// payByCommand does the same with "quorumglass transfer", which has the client's own retries.
func (w *world) payByCommand() {
	for amount := int64(1); !w.calm.Load(); amount++ {
		t, sent := &Transfer{From: w.treasury, To: public(w.payers[0]), Amount: amount}, now()
		says, code := w.cli("transfer", t.To, fmt.Sprint(amount), "--key", filepath.Join(w.root, "treasury.key"))
		t.Answers = []Answer{{Via: says, Says: fmt.Sprint(code), Sent: sent, Done: now()}}
		w.record(func() { w.Transfers = append(w.Transfers, t) })
		nap(700)
	}
}
