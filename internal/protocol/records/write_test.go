package records

import (
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	network = [32]byte{1}
)

func signTransfer(t testing.TB, network [32]byte) *api.SignedWrite {
	signed, err := SignWrite(key, network, time.UnixMilli(1), &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{Amount: 5}}})
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestOpen(t *testing.T) {
	good := signTransfer(t, network)
	if w, err := OpenWrite(good, network); err != nil || w.GetTransfer().GetAmount() != 5 {
		t.Fatalf("got %v, %v", w, err)
	}
	if WriteID(good) == WriteID(signTransfer(t, network)) {
		t.Error("two like transfers have one id")
	}
	altered := proto.CloneOf(good)
	altered.Write[len(altered.Write)-1]++
	for want, signed := range map[api.Reason]*api.SignedWrite{
		api.Reason_REASON_BAD_SIGNATURE: altered,
		api.Reason_REASON_WRONG_NETWORK: signTransfer(t, [32]byte{2}),
		api.Reason_REASON_TOO_LARGE:     {Write: make([]byte, MaxSize+1)},
		api.Reason_REASON_MALFORMED:     nil,
	} {
		if _, err := OpenWrite(signed, network); api.ReasonOf(err) != want {
			t.Errorf("got %v, want %s", err, want.Name())
		}
	}
}

// FuzzOpen signs whatever it is given, since anybody can.
func FuzzOpen(f *testing.F) {
	f.Add(signTransfer(f, network).Write)
	f.Fuzz(func(t *testing.T, body []byte) {
		signed := &api.SignedWrite{
			Signer:    key.Public().(ed25519.PublicKey),
			Write:     body,
			Signature: ed25519.Sign(key, append([]byte(label), body...)),
		}
		if _, err := OpenWrite(signed, network); err != nil && api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
			t.Errorf("an error with no name: %v", err)
		}
	})
}

// The signer meant something by every field, so none may be passed over.
func TestAFieldFromALaterVersionIsRefused(t *testing.T) {
	transfer := &api.Transfer{Amount: 5}
	transfer.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	signed, err := SignWrite(key, network, time.UnixMilli(1), &api.Write{Action: &api.Write_Transfer{Transfer: transfer}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := OpenWrite(signed, network); api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("got %v", err)
	}
}
