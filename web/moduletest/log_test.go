package moduletest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/signature"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// The decoder must refuse what is damaged, or read it; and never hang or crash.
func TestDamagedLeaves(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 8))
	whole := must(proto.Marshal(batchEvent(3)))
	var cases [][]byte
	for range 5000 {
		damaged := slices.Clone(whole[:len(whole)-random.IntN(2)*random.IntN(len(whole))])
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		cases = append(cases, damaged)
	}
	for i, got := range ask[any](t, "decode", cases) {
		if got.Error != "" && !strings.HasPrefix(got.Error, "Error: a message") && !strings.Contains(got.Error, "encod") {
			t.Errorf("%x: %s", cases[i], got.Error)
		}
	}
}

func TestSignaturesFareTheSame(t *testing.T) {
	t.Parallel()
	// sign adds points of small order to the key and the commitment, which is where rules for Ed25519 part ways.
	sign := func(secret, nonce uint64, inKey, inCommitment *curve.EdwardsPoint) signature.Claim {
		encode := func(s uint64, twist *curve.EdwardsPoint) []byte {
			point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(s))
			return must(point.Add(point, twist).MarshalBinary())
		}
		return signAs(encode(secret, inKey), encode(nonce, inCommitment), secret, nonce)
	}
	var claims []signature.Claim
	for _, inKey := range curve.EIGHT_TORSION {
		for _, inCommitment := range curve.EIGHT_TORSION {
			claims = append(claims, sign(5, 7, inKey, inCommitment), sign(0, 7, inKey, inCommitment), sign(5, 0, inKey, inCommitment))
		}
	}
	honest := claims[0]
	// Two more ways to write the neutral point: with its sign bit set, and as y = p + 1.
	for _, neutral := range [][]byte{slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}), slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})} {
		claims = append(claims, signAs(honest.Key, neutral, 5, 0))
	}
	order := make([]byte, 32)
	must(0, scalar.BASEPOINT_ORDER.ToBytes(order))
	unreduced, carry := slices.Clone(honest.Signature), 0
	for i, digit := range order {
		carry += int(unreduced[32+i]) + int(digit)
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	for _, wrong := range [][]byte{unreduced, honest.Signature[1:], make([]byte, ed25519.SignatureSize)} {
		claims = append(claims, signature.Claim{Key: honest.Key, Message: honest.Message, Signature: wrong})
	}
	for i, got := range ask[bool](t, "signature", claims) {
		if got.Value != claims[i].Holds() || got.Error != "" {
			t.Errorf("%+v: got %v", claims[i], got)
		}
	}
}

func signAs(key, commitment []byte, secret, nonce uint64) signature.Claim {
	message := []byte("a message")
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	response := must(scalar.NewFromBytesModOrderWide(hash[:]))
	response.Mul(response, scalar.NewFromUint64(secret)).Add(response, scalar.NewFromUint64(nonce))
	return signature.Claim{Key: key, Message: message, Signature: slices.Concat(commitment, must(response.MarshalBinary()))}
}

func digestOf(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }

// batchEvent holds serials 0 and 1, of which 1 was skipped.
func batchEvent(job uint64) *api.Event {
	entries := []*api.Certificate_Entry{{Serial: 0, BallotDigest: digestOf(10)}, {Serial: 1, BallotDigest: digestOf(11)}}
	return &api.Event{Job: job, Kind: &api.Event_Batch{Batch: &api.Batch{Certificate: &api.Certificate{Entries: entries}, Skipped: []uint32{1}}}}
}

func TestReceipts(t *testing.T) {
	t.Parallel()
	g := genesis.New("Grüße & <tests>", "toy")
	keys := checkpointtest.Enrol(g, 5, 7)
	var log checkpointtest.Log
	var cases []object
	var want []string
	expect := func(refusal string, receipt *api.Receipt) {
		cases, want = append(cases, object{"genesis": string(g.Marshal()), "receipt": asJSON(receipt)}), append(want, refusal)
	}
	receiptOf := func(index uint64, signed string) *api.Receipt {
		return &api.Receipt{Job: index + 1, BallotDigest: digestOf(10), Proof: log.Prove(signed, index)}
	}
	var signed string
	for size := range uint64(11) {
		log.Append(must(proto.Marshal(batchEvent(size + 1))))
		signed = checkpointtest.Sign(g, log.Head(), keys[2:]...)
		for index := range size + 1 {
			expect("", receiptOf(index, signed))
		}
	}
	for refusal, change := range map[string]func(*api.Receipt){
		"too few replicas have signed": func(r *api.Receipt) { r.Proof.Checkpoint = checkpointtest.DropSigner(signed) },
		"4, and it takes 5":            func(r *api.Receipt) { r.Proof.Checkpoint = checkpointtest.RepeatSigner(signed) },
		"forged":                       func(r *api.Receipt) { r.Proof.Checkpoint = checkpointtest.ForgeSigner(signed) },
		"another network":              func(r *api.Receipt) { r.Proof.Checkpoint = strings.Replace(signed, "/", "/0", 1) },
		"batch 0 did not count":        func(r *api.Receipt) { r.Serial, r.BallotDigest = 1, digestOf(11) },
		"did not count this ballot":    func(r *api.Receipt) { r.BallotDigest = digestOf(11) },
		"a batch of poll 1":            func(r *api.Receipt) { r.Job = 1 },
		"proof of event 5":             func(r *api.Receipt) { r.Proof.Leaves[0].Index++ },
		"proof of event 4":             func(r *api.Receipt) { r.Proof.Leaves[0].Path = append(r.Proof.Leaves[0].Path, make([]byte, 32)) },
		"malformed":                    func(r *api.Receipt) { r.Proof = nil },
	} {
		receipt := receiptOf(4, signed)
		change(receipt)
		expect(refusal, receipt)
	}
	for i, got := range ask[string](t, "receipt", cases) {
		if !strings.Contains(got.Error, want[i]) || (got.Value == strings.Repeat("0a", 32)) != (want[i] == "") {
			t.Errorf("got %+v, want %q, for %s", got, want[i], cases[i]["receipt"])
		}
	}
}

func TestSealsReadTheSame(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(9, 10))
	var cases []object
	var want [][]string
	for range 500 {
		job := &api.Job{
			Requested: &api.Requested{Spec: &api.JobSpec{ClosesMs: 200_000, OpensMs: random.Int64N(2) * 170_000}},
			Keyed:     &api.Keyed{TimeMs: 1 + random.Int64N(200_000)},
			Sealed:    &api.Sealed{CutShort: random.IntN(4) == 0},
		}
		notes, encoded := []*api.LeftInLine{}, []any{}
		for i := range random.Uint32N(3) + 1 {
			release := &api.Release{TurnedAway: random.Uint32N(5) / 4, LeftInLine: random.Uint32N(5) / 4 * 3, ServingSinceMs: random.Int64N(200_000)}
			job.Requested.Gateways = append(job.Requested.Gateways, &api.Gateway{Url: fmt.Sprint("https://", i)})
			job.Sealed.Holds = append(job.Sealed.Holds, []*api.Hold{{Release: release}, {Lapses: []*api.Lapse{{Replica: 1}}}, {}}[random.IntN(3)])
			if note := (&api.LeftInLine{Gateway: i, Ballots: random.Uint32N(2)}); random.IntN(2) == 0 {
				notes, encoded = append(notes, note), append(encoded, asJSON(note))
			}
		}
		if random.IntN(2) == 0 { // as in edition 3
			job.Sealed.Holds, job.GatewaysServed = nil, random.Uint32N(2)
			for _, g := range job.Requested.Gateways[random.IntN(2):] {
				signs := 1 + random.Uint32N(15)
				job.Sealed.Troubles = append(job.Sealed.Troubles, &api.Trouble{Url: g.Url, Absent: signs&1 != 0, Unreachable: signs&2 != 0, GivenUp: (signs & 4) / 4, Awaited: signs & 8})
			}
			if random.IntN(2) == 0 { // as in edition 5, when the cap has kept somebody out
				job.Sealed.Troubles = append(job.Sealed.Troubles, &api.Trouble{GivenUp: 3})
			}
		}
		cases, want = append(cases, object{"job": asJSON(job), "notes": encoded}), append(want, seal.Examine(job, notes).Sentences())
	}
	for i, got := range ask[[]string](t, "shutOut", cases) {
		if !slices.Equal(got.Value, want[i]) || got.Error != "" {
			t.Errorf("%s: got %q, want %q", cases[i], got, want[i])
		}
	}
}

func TestAnEarlyReleaseReadsTheSame(t *testing.T) {
	t.Parallel()
	holds := []*api.Hold{{Release: &api.Release{LeftInLine: 3}}, {Release: new(api.Release)}, {}}
	job := &api.Job{
		Requested: &api.Requested{Spec: &api.JobSpec{ClosesMs: 200_000}, Gateways: []*api.Gateway{{Url: "a"}, {Url: "b"}, {Url: "c"}}},
		Keyed:     &api.Keyed{TimeMs: 1},
		Sealed:    &api.Sealed{CutShort: true, Holds: holds},
	}
	note := &api.LeftInLine{Gateway: 2, Ballots: 4}
	want := seal.Examine(job, []*api.LeftInLine{note}).Sentences()
	got := ask[[]string](t, "shutOut", []object{{"job": asJSON(job), "notes": []any{asJSON(note)}}})[0]
	if !slices.Equal(got.Value, want) || !strings.Contains(fmt.Sprint(want), "own counts: 7.") {
		t.Errorf("got %+v, want %q", got, want)
	}
}
