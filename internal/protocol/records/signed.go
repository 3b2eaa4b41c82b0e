package records

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// Abridge returns a signed write as a leaf keeps it. Of a request, a dealing, a
// share or a result, the leaf has the author and the action already.
func Abridge(signer []byte, w *api.Write, signature []byte) *api.Signed {
	signed := &api.Signed{Nonce: w.GetNonce(), ExpiresMs: w.GetExpiresMs(), Signature: signature, Countersignature: w.GetCountersignature()}
	switch w.GetAction().(type) {
	case *api.Write_Request, *api.Write_Deal, *api.Write_GiveShare, *api.Write_Publish:
	default:
		// The write was decoded from these very bytes, so it can be encoded.
		signed.Action, _ = encodeWrite(nil, &api.Write{Action: w.GetAction()})
		signed.Signer = signer
	}
	return signed
}

// ActionOf returns the action that a leaf keeps with a signature, as a Write with nothing else set.
func ActionOf(signed *api.Signed) (*api.Write, error) {
	w := new(api.Write)
	if wire.Unmarshal(signed.GetAction(), w) != nil || w.Action == nil {
		return nil, malformed("the signature comes with no action that can be read")
	}
	return w, nil
}

// CheckSigned reports, with nil, that the signer did sign w's action for this network.
func CheckSigned(network [32]byte, signer []byte, w *api.Write, signed *api.Signed) error {
	whole, err := Unabridge(network, signer, w, signed)
	if err != nil {
		return err
	}
	_, err = OpenWrite(whole, network)
	return err
}

// Unabridge returns the signed write of w's action, from what a leaf keeps of it.
func Unabridge(network [32]byte, signer []byte, w *api.Write, signed *api.Signed) (*api.SignedWrite, error) {
	whole := &api.Write{Network: network[:], Nonce: signed.GetNonce(), ExpiresMs: signed.GetExpiresMs(), Action: w.GetAction()}
	whole.Countersignature = signed.GetCountersignature()
	encoded, err := encodeWrite(nil, whole)
	return &api.SignedWrite{Signer: signer, Write: encoded, Signature: signed.GetSignature()}, err
}

// WriteBehind returns the one write that logged a leaf. It is not for a dealing, a share or a result.
func WriteBehind(network [32]byte, event *api.Event) (*api.SignedWrite, error) {
	if len(event.GetSigned()) != 1 {
		return nil, malformed("a write's leaf lacks its signature")
	}
	signed := event.Signed[0]
	switch kind := event.Kind.(type) {
	case *api.Event_Requested:
		return Unabridge(network, kind.Requested.GetRequester(), &api.Write{Action: &api.Write_Request{Request: kind.Requested.GetSpec()}}, signed)
	case *api.Event_Enlarged:
		enlarge := &api.Enlarge{Job: event.Job, RollSize: kind.Enlarged.GetRollSize()}
		return Unabridge(network, signed.GetSigner(), &api.Write{Action: &api.Write_Enlarge{Enlarge: enlarge}}, signed)
	}
	action, err := ActionOf(signed)
	if err != nil {
		return nil, err
	}
	return Unabridge(network, signed.Signer, action, signed)
}
