package recordings_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
)

func TestACarriedPollTakesNoForgedAnchor(t *testing.T) {
	resume(t, latest, func(c *bubble.Config) { c.Stopped = true }, func(r resumed) {
		start(slices.Concat(r.Replicas, r.Gateways)...)
		p := r.poll("voting")
		open := r.Open(p.ID)
		members, crypto := open.Members(), open.Crypto()
		ring, err := keyring.Open(members[0].KeysDir, bfv.Toy, r.Genesis.ID())
		r.check(p, err)
		dealt, err := r.Ledger.GetSlices(r.Context(), &api.GetSlicesRequest{Job: p.ID, Members: []uint32{1}})
		r.check(p, err)
		newAnchor := func() []byte {
			_, anchor, err := crypto.Job.PrepareAnchoredShare(crypto.Key.Digest(), 1, ring.Pinned(seatOf(open.Job, 0)).Secret, dealt.Slices[0])
			r.check(p, err)
			return anchor
		}
		anchor, second, body := newAnchor(), newAnchor(), crypto.Job.Params().AnchorBodySize()
		flipped := func(at int) []byte {
			changed := bytes.Clone(anchor)
			changed[at] ^= 1
			return changed
		}
		for _, test := range []struct {
			name   string
			member int
			anchor []byte
			want   api.Reason
		}{
			{"a changed commitment", 0, flipped(0), api.Reason_REASON_BAD_PROOF},
			{"a changed proof", 0, flipped(len(anchor) - 1), api.Reason_REASON_BAD_PROOF},
			{"another anchor's proof", 0, slices.Concat(anchor[:body], second[body:]), api.Reason_REASON_BAD_PROOF},
			{"another member's", 1, anchor, api.Reason_REASON_BAD_PROOF},
			{"the true one", 0, anchor, api.Reason_REASON_UNSPECIFIED},
			{"a second", 0, second, api.Reason_REASON_DUPLICATE},
		} {
			identity, err := members[test.member].Identity()
			r.check(p, err)
			hash := sha256.Sum256(test.anchor)
			set := &api.Write{Action: &api.Write_SetAnchor{SetAnchor: &api.SetAnchor{Job: p.ID, Hash: hash[:]}}}
			if _, err := r.Ledger.Write(r.Context(), identity, set, test.anchor); api.ReasonOf(err) != test.want {
				r.t.Errorf("%s: got %v, want %v", test.name, err, test.want)
			}
		}
		start(r.Operators...)
		r.vote(p)
		r.checkEnd(p)
	})
}
