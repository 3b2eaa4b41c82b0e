package authority

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// innerShard is a network with one shard, inside its replicas.
type innerShard struct{ Jobs }

func (innerShard) Settings() genesis.Settings { return genesis.Settings{} }

func TestWorkNeedsEveryWordAndSignature(t *testing.T) {
	keyOf := func(number byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{number}, 32)) }
	c, hash := &Checker{genesis: &genesis.Genesis{Signers: 2}}, bytes.Repeat([]byte{7}, 32)
	for number := range byte(3) {
		c.genesis.Replicas = append(c.genesis.Replicas, genesis.Replica{Key: genesis.Hex(keyOf(number + 1).Public().(ed25519.PublicKey))})
	}
	sign := func(w *api.Write) *api.SignedWrite {
		signed, _ := records.SignWrite(keyOf(9), c.network, time.Now(), w)
		return signed
	}
	signWords := func(work *api.Work, scope intake.Scope) {
		for _, word := range work.Words {
			word.Signature = ed25519.Sign(keyOf(byte(word.Keeper)), scope.WorkHeld(intake.WorkStoreOf(work.Shard, work.Pieces), word))
		}
	}
	const forged, unsigned, malformed = api.Reason_REASON_BAD_CERTIFICATE, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_MALFORMED
	for name, test := range map[string]struct {
		want  api.Reason
		alter func(*rulespb.Work)
	}{
		"nothing":               {0, func(*rulespb.Work) {}},
		"no attestation":        {0, func(w *rulespb.Work) { w.Attestations = nil }},
		"no result":             {0, func(w *rulespb.Work) { w.Work.Publishes = nil }},
		"one word":              {forged, func(w *rulespb.Work) { w.Work.Words = w.Work.Words[1:] }},
		"one word twice":        {forged, func(w *rulespb.Work) { w.Work.Words[0] = w.Work.Words[1] }},
		"a later time":          {forged, func(w *rulespb.Work) { w.Work.Words[0].TimeMs++ }},
		"no longer behind":      {forged, func(w *rulespb.Work) { w.Work.Words[1].Behind = false }},
		"another statement":     {forged, func(w *rulespb.Work) { w.Work.Pieces[0].Statement = make([]byte, 32) }},
		"no piece":              {forged, func(w *rulespb.Work) { w.Work.Pieces, w.Attestations = nil, nil }},
		"words of another era":  {forged, func(w *rulespb.Work) { signWords(w.Work, intake.Scope{Era: [32]byte{1}}) }},
		"an unsigned piece":     {unsigned, func(w *rulespb.Work) { w.Work.Pieces[0].Write.Signature[0]++ }},
		"an unsigned result":    {unsigned, func(w *rulespb.Work) { w.Work.Publishes[0].Signature[0]++ }},
		"one attestation":       {unsigned, func(w *rulespb.Work) { w.Attestations = w.Attestations[1:] }},
		"another write's":       {unsigned, func(w *rulespb.Work) { w.Attestations[0] = Attest(keyOf(1), 1, c.scope.WorkKept(hash)) }},
		"a piece with no write": {malformed, func(w *rulespb.Work) { w.Work.Pieces[0].Write = nil }},
		"a second piece attested": {malformed, func(w *rulespb.Work) {
			w.Work.Pieces = append(w.Work.Pieces, w.Work.Pieces[0])
			signWords(w.Work, c.scope)
		}},
	} {
		work := &rulespb.Work{
			Work: &api.Work{
				Pieces:    []*api.Work_Piece{{Write: sign(&api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: 1, Hash: hash}}}), Statement: hash}},
				Words:     []*api.WorkWord{{Keeper: 1, TimeMs: 5}, {Keeper: 3, TimeMs: 5, Behind: true}},
				Publishes: []*api.SignedWrite{sign(&api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: 2}}})},
			},
		}
		id := records.WriteID(work.Work.Pieces[0].Write)
		work.Attestations = []*rulespb.Attestation{Attest(keyOf(1), 1, c.scope.WorkKept(id[:])), Attest(keyOf(2), 2, c.scope.WorkKept(id[:]))}
		signWords(work.Work, c.scope)
		test.alter(work)
		data, _ := Encode(&rulespb.Command{Kind: &rulespb.Command_Work{Work: work}})
		command, err := c.Decode(data)
		if err == nil {
			err = c.Check([]*rulespb.Command{command}, innerShard{})[0]
		}
		if api.ReasonOf(err) != test.want || (err == nil) != (test.want == 0) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
