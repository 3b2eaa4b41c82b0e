package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// groupBatch certifies a vote of weight 2 for the first option from each serial, all of one group.
func (p *play) groupBatch(group uint32, serials ...uint32) (request *api.SubmitBatchRequest, votes []*bfv.Ciphertext) {
	counts := must(p.crypto.Params().Counts(bfv.Voter{Weight: 2, Group: group % 3}, []question.Answer{{0}}))
	var ballots []*ballot.Ballot
	for _, serial := range serials {
		vote := p.encrypt(counts...)
		entry := ballot.Entry{Serial: serial, Group: group, Weight: 2, Digest: vote.Digest(), CiphertextDigest: vote.Digest()}
		ballots, votes = append(ballots, &ballot.Ballot{Entry: entry, Ciphertext: vote}), append(votes, vote)
	}
	batch, sum, err := (&ballot.Poll{Job: p.crypto, Key: p.key}).NewBatch(ballots)
	var signatures []ballot.Signature
	for i := range p.crypto.Params().Threshold {
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: ballot.SignBatch(p.member(i+1).key, batch.ID())})
	}
	return &api.SubmitBatchRequest{Job: p.job.Id, Certificate: records.Certificate(batch, signatures), Sum: must(sum, err).Bytes()}, votes
}

func TestSmallGroupsAreNeverDecrypted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	p := c.request(altered(c.spec(time.Now().Add(votingTime)), func(s *api.JobSpec) {
		s.Groups, s.GroupMinimum = []string{"large", "middling", "small"}, 3
	})).makeKey()
	for group, serials := range [][]uint32{{0, 1, 2, 3}, {4, 5, 6}, {7}} {
		request, votes := p.groupBatch(uint32(group), serials...)
		must(p.client.SubmitBatch(p.ctx, request))
		for _, vote := range votes {
			p.total.Add(vote)
		}
	}
	// A ballot that is skipped must not lift its group to the minimum.
	request, votes := p.groupBatch(2, 7, 8)
	request.Clashing = [][]byte{votes[0].Bytes()}
	must(p.client.SubmitBatch(p.ctx, request))
	p.total.Add(votes[1])
	request, _ = p.groupBatch(3, 9)
	if _, err := p.client.SubmitBatch(p.ctx, request); api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED {
		t.Errorf("a ballot of no group: got %v, want a refusal", err)
	}

	p.close()
	if closed := p.job.Closed; !slices.Equal(closed.Withheld, []uint32{1, 2}) || !slices.Equal(closed.Turnout.GroupWeights, []uint64{8, 6, 4}) {
		t.Fatalf("the groups weigh %v, and %v are withheld", closed.Turnout.GroupWeights, closed.Withheld)
	}
	withholding := func(member int, groups ...uint32) *api.SubmitRequest {
		slice := must(p.client.GetSlices(p.ctx, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{uint32(member)}})).Slices[0]
		prover := must(p.crypto.PrepareShare(p.key.Digest(), member, p.member(member).secret, slice))
		return p.give(p.member(member).key, must(prover.Finish(p.total, groups)))
	}
	c.refuseAll([]refusedWrite{
		{"a share of every group", withholding(1), api.Reason_REASON_BAD_PROOF},
		{"a share of the small group's cover", withholding(1, 2), api.Reason_REASON_BAD_PROOF},
		{"a share of no group", withholding(1, 0, 1, 2), api.Reason_REASON_BAD_PROOF},
	})
	c.accept(withholding(1, 1, 2))
	c.accept(withholding(2, 1, 2))
	c.accept(p.publish(18, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0))
}
