package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const taken = api.Reason_REASON_UNSPECIFIED

func (p *play) wantVerdicts(what string, request *api.SubmitWorkRequest, want ...api.Reason) {
	p.t.Helper()
	if verdicts, err := p.carry(request); err != nil || !slices.Equal(verdicts, want) {
		p.t.Fatalf("%s: got %v and %v, want %v", what, verdicts, err, want)
	}
}

func TestEachPieceOfWorkHasItsVerdict(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	p := c.request(c.spec(c.now().Add(votingTime)))
	first := p.dealBy(1)

	_, err := c.asGateway.SendWork(c.ctx, p.carried(first), 0)
	wantRefusal(t, "work that no box brings", err, api.Reason_REASON_NOT_ALLOWED)
	forged := p.carried(first)
	forged.Work.Words[1].Behind = true
	_, err = p.carry(forged)
	wantRefusal(t, "a word that its box did not give", err, api.Reason_REASON_BAD_CERTIFICATE)

	p.wantVerdicts("no piece", p.carried())
	p.wantVerdicts("two dealings of one member", p.carried(first, p.dealBy(1)), taken, api.Reason_REASON_DUPLICATE)
	p.wantVerdicts("a repeat, the last that is needed, and one more", p.carried(first, p.dealBy(2), p.dealBy(3)), taken, taken, api.Reason_REASON_TOO_LATE)
	if p.fetchKey().job.Stage != api.Stage_STAGE_VOTING {
		t.Errorf("the poll is %s", p.job.Stage.Name())
	}
	for replica := range c.replicas {
		if refused := c.metric(replica, "refused_commands_total"); refused > 0 {
			t.Errorf("replica %d found %v forged commands in the log", replica+1, refused)
		}
	}
}

func TestLastingWorkIsKeptByTheReplicas(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	spec := c.spec(c.now().Add(votingTime))
	spec.LockKey = c.newMember().secret.PublicFor(bfv.V3).Bytes()
	p := c.request(spec)
	dealing := p.dealBy(1)

	request := p.carried(dealing)
	p.wantVerdicts("without its bytes", request, api.Reason_REASON_BAD_CERTIFICATE)
	request.Lasting = p.dealing(1)
	_, err := p.carry(request)
	wantRefusal(t, "with other bytes", err, api.Reason_REASON_MALFORMED)
	request.Lasting = dealing.Attachment
	p.wantVerdicts("with its bytes", request, taken)

	for replica := range c.replicas {
		response := must(only(c.world, replica, c.client.GetBlobs, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(dealing.Attachment)}}))
		if !bytes.Equal(response.Blobs[0], dealing.Attachment) {
			t.Errorf("replica %d has another dealing", replica+1)
		}
	}
}
