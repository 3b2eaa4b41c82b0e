package records_test

import (
	"slices"
	"sort"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestWhatIsAdmittedFitsEveryLimit(t *testing.T) {
	if err := (count.Election{Options: question.MaxOptions, Seats: 1}).Check(); err != nil {
		t.Error(err)
	}
	spec := &api.JobSpec{Version: records.Version, Questions: []*api.Question{{Kind: api.Question_KIND_STV, Options: []string{"a", "b", "c"}, Min: 1, Max: 3, Seats: 1}}}
	for n := bfv.MinMembers; n <= bfv.MaxMembers; n++ {
		for threshold := n/2 + 1; threshold <= n; threshold++ {
			for _, lock := range []bfv.Digest{{}, {1}} {
				admit := func(voters int) *bfv.Params {
					p, _ := bfv.NewParams(bfv.Spec{Version: bfv.V3, Profile: bfv.Standard, Members: n, Threshold: threshold, LockKey: lock,
						MaxBallots: uint32(voters), MaxWeight: uint64(voters), IgnoreWeights: true, Questions: records.Questions(spec)})
					return p
				}
				p := admit(sort.Search(1<<17, func(i int) bool { return admit(i+1) == nil }))
				if p == nil {
					t.Fatalf("%d of %d admits nobody", threshold, n)
				}
				spec.MaxVoters = p.MaxBallots
				total, share := p.Profile.TotalSize(records.MaxSums(spec), p.Decrypted), records.MaxShareBlob(p)
				archive := threshold*(p.MaxDealingSize()+share) + total + 4*records.MaxMessage
				if total > records.MaxTotal(spec) || share > records.MaxMessage/2 || archive > records.MaxArchivedRecord {
					t.Errorf("%d of %d: a total has %d bytes, a share %d and the archive %d", threshold, n, total, share, archive)
				}
				dealt := slices.Repeat([]*api.DealtSlice{{Slice: make([]byte, p.SliceSize()), Hashes: make([]byte, 32*p.Seats())}}, threshold)
				got, err := records.GatherDealt(threshold, func(first uint32) (*api.GetSlicesResponse, error) {
					part := records.DealtPart(dealt, first)
					if size := proto.Size(part); size > records.MaxMessage {
						t.Errorf("%d of %d: a response has %d bytes", threshold, n, size)
					}
					return part, nil
				})
				if err != nil || len(got) != threshold {
					t.Errorf("%d of %d: %d slices, %v", threshold, n, len(got), err)
				}
			}
		}
	}
}
