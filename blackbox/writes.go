//go:build linux

package main

import (
	"cmp"
	"crypto/ed25519"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// longLife is nearly the ten minutes that a write may have.
const longLife = 590_000

// sign makes a write as docs/api.md says.
func (w *world) sign(key ed25519.PrivateKey, expires int64, write *api.Write) *api.SubmitRequest {
	write.Network, write.Nonce, write.ExpiresMs = w.Network, []byte(crand.Text()[:16]), expires
	return signBytes(key, must(proto.Marshal(write)))
}

func signBytes(key ed25519.PrivateKey, data []byte) *api.SubmitRequest {
	return &api.SubmitRequest{Write: &api.SignedWrite{Signer: key[32:], Write: data, Signature: ed25519.Sign(key, append([]byte("quorumglass write v1\n"), data...))}}
}

func idOf(write *api.SubmitRequest) []byte {
	id := sha256.Sum256(slices.Concat(write.Write.Signer, write.Write.Write))
	return id[:]
}

// refusalText is what a replica signs to refuse a write: docs/formats.md.
func refusalText(era []byte, write *api.SubmitRequest, reason api.Reason) []byte {
	return binary.BigEndian.AppendUint32(slices.Concat([]byte("quorumglass/v2/refusal\n"), era, idOf(write)), uint32(reason))
}

// signers counts the replicas that signed the refusal of a write, in the era in which most did.
func (w *world) signers(write *api.SubmitRequest, refusal *api.Refusal) (most, handovers int) {
	var later []*Handover
	w.record(func() { later = w.Handovers })
	most = w.signersIn(w.era, write, refusal)
	for i, h := range later {
		if n := h.signersIn(h.Era, write, refusal); n > most {
			most, handovers = n, i+1
		}
	}
	return most, handovers
}

func (r *Roster) signersIn(era []byte, write *api.SubmitRequest, refusal *api.Refusal) int {
	text := refusalText(era, write, refusal.GetReason())
	signed := map[uint32]bool{}
	for _, s := range refusal.GetSignatures() {
		if s.Replica >= 1 && int(s.Replica) <= len(r.ReplicaKeys) && ed25519.Verify(must(hex.DecodeString(r.ReplicaKeys[s.Replica-1])), text, s.Signature) {
			signed[s.Replica] = true
		}
	}
	return len(signed)
}

// submit sends one signed write to two nodes at once, and on to others until each has a lasting answer.
// At the end of the run it is sent again, if it has expired by then, and often if not.
func (w *world) submit(write *api.SubmitRequest, answers *[]Answer) Answer {
	var signed api.Write
	must(0, proto.Unmarshal(write.Write.Write, &signed))
	first := make(chan Answer, 3)
	send := func(at int) {
		a := Answer{Says: "Unavailable", Sent: now(), Expires: signed.ExpiresMs}
		var r api.SubmitResponse
		for until := now() + 90_000; passing(a.Says) && now() < until; at++ {
			servers := w.servers()
			n, asked := servers[at%len(servers)], now()
			if n.isLeftBehind() { // it cannot read a write of version 3
				continue
			}
			reason, refusal := callFor(n, "Submit", 1000+(now()-a.Sent)/4, write, &r)
			a.Via, a.Says = n.name, cmp.Or(reason, "ok")
			a.Signers, a.Handovers = w.signers(write, refusal)
			if n.role == "ledger" && n.isMisled(asked) {
				a.Says, r.Outcome = "Unavailable", nil
			}
			if passing(a.Says) {
				nap(50)
			}
		}
		a.Done, a.Number = now(), int64(cmp.Or(r.Outcome.GetJob(), r.Outcome.GetLeaf()))
		w.record(func() { *answers = append(*answers, a) })
		first <- a
	}
	at := int(write.Write.Signature[0])
	go send(at)
	go send(at + 1 + int(write.Write.Signature[1])%(len(w.servers())-1))
	w.record(func() {
		w.later = append(w.later, func() {
			if now() > signed.ExpiresMs || write.Write.Signature[2] < 64 || len(write.Write.Write) > 120 {
				send(at + 2)
			}
		})
	})
	return <-first
}

// pay makes transfers, one after another. The poor payers often ask for more than they have, and one transfer in four expires on its way or soon after.
func (w *world) pay(i int, rng *rand.Rand) {
	for ; !w.calm.Load(); nap(200 + rng.Int64N(400)) {
		t := &Transfer{From: public(w.payers[i]), To: w.Sink, Amount: 1, Signed: now()}
		if i >= 3 {
			t.To, t.Amount = public(w.payers[7-i]), 1+rng.Int64N(4000)
		}
		life := pick(rng, longLife, longLife, longLife, pick[int64](rng, 5, 30, 300, 3000))
		if !w.isUpgraded() { // version 2.0 refuses as Expired what it has made
			life = longLife
		}
		write := w.sign(w.payers[i], now()+life, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: must(hex.DecodeString(t.To)), Amount: uint64(t.Amount)}}})
		t.ID = hex.EncodeToString(idOf(write))
		w.record(func() { w.Transfers = append(w.Transfers, t) })
		if a := w.submit(write, &t.Answers); a.Says == "ok" && t.To == w.Sink {
			var paid int64
			w.record(func() { w.highest["paid"]++; paid = w.highest["paid"] })
			w.saw(Read{"sink", a.Via, a.Sent, now(), w.Funds[w.Sink] + paid, true})
		}
	}
}
