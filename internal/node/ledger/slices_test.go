package ledger

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func (p *play) dealtTo(number uint32) *api.GetSlicesResponse {
	return must(p.client.GetSlices(p.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{number}, Dealt: true}))
}

func TestOnlyAMembersOwnSliceOfThisPollIsProved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	p := c.request(c.spec(time.Now().Add(time.Hour))).makeKey()
	other := c.request(c.spec(time.Now().Add(time.Hour))).makeKey()
	params, own := p.crypto.Params(), p.dealtTo(2)

	summed := must(c.client.GetSlices(c.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{2}})).Slices[0]
	if proved := must(records.ProvedSlice(params, p.job.Keyed, 2, own.Dealt)); !bytes.Equal(proved, summed) {
		t.Error("the proved slice is not the ledger's sum")
	}

	altered, rehashed := proto.CloneOf(own).Dealt, proto.CloneOf(own).Dealt
	altered[1].Slice[0] ^= 1
	rehashed[1].Slice[0] ^= 1
	copy(rehashed[1].Hashes[sha256.Size:], hashOf(rehashed[1].Slice))
	for name, dealt := range map[string][]*api.DealtSlice{
		"another member's":     p.dealtTo(3).Dealt,
		"another poll's":       other.dealtTo(2).Dealt,
		"altered":              altered,
		"altered and rehashed": rehashed,
		"one dealing twice":    {own.Dealt[0], own.Dealt[0]},
		"one dealing short":    own.Dealt[:1],
		"empty":                {nil, nil},
	} {
		if _, err := records.ProvedSlice(params, p.job.Keyed, 2, dealt); api.ReasonOf(err) != api.Reason_REASON_BAD_PROOF {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for _, members := range [][]uint32{nil, {0}, {4}, {1, 2}} {
		_, err := c.client.GetSlices(c.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: members, Dealt: true})
		if api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
			t.Errorf("members %v: got %v", members, err)
		}
	}
}
