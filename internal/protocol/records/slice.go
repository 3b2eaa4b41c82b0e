package records

import (
	"bytes"
	"crypto/sha256"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

// SliceHashes returns the SHA-256s of a dealing's slices, end to end. The log
// has the SHA-256 of that.
func SliceHashes(slices [][]byte) []byte {
	hashes := make([]byte, 0, len(slices)*sha256.Size)
	for _, slice := range slices {
		hash := sha256.Sum256(slice)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// ProvedSlice adds up a member's slices of a key's dealings, having checked each
// against its hash in keyed. It refuses as BadProof.
//
// A member must open no other slice. Whether a chosen one opens, or what comes
// of it, tells its maker about the member's epoch key.
func ProvedSlice(params *bfv.Params, keyed *api.Keyed, member int, dealt []*api.DealtSlice) ([]byte, error) {
	dealings := keyed.GetDealings()
	switch {
	case member < 1 || member > params.Members:
		return nil, api.Refuse(api.Reason_REASON_BAD_PROOF, "there is no member %d", member)
	case len(dealings) != params.Threshold || len(dealt) != params.Threshold:
		return nil, api.Refuse(api.Reason_REASON_BAD_PROOF, "%d slices of %d dealings, and a key takes %d", len(dealt), len(dealings), params.Threshold)
	}
	slices := make([][]byte, len(dealt))
	for i, dealing := range dealings {
		if !isSliceOf(dealing, params.Seats(), member, dealt[i]) {
			return nil, api.Refuse(api.Reason_REASON_BAD_PROOF, "this is not the slice that member %d dealt to member %d", dealing.GetMember(), member)
		}
		slices[i] = dealt[i].GetSlice()
	}
	sum, err := params.AddSlices(member, slices)
	return sum, Refusal(err)
}

func isSliceOf(dealing *api.Dealing, seats, member int, dealt *api.DealtSlice) bool {
	hashes := dealt.GetHashes()
	if len(hashes) != seats*sha256.Size {
		return false
	}
	all, own := sha256.Sum256(hashes), sha256.Sum256(dealt.GetSlice())
	return bytes.Equal(all[:], dealing.GetSlicesHash()) && bytes.HasPrefix(hashes[(member-1)*sha256.Size:], own[:])
}
