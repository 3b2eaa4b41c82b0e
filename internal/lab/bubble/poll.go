package bubble

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Spec returns a poll for a test to change: it picks one of three options, has
// a hundred voter numbers, and needs a majority of all the operators. The treasury is its registrar.
func (n *Network) Spec(closesIn time.Duration) *api.JobSpec {
	members := uint32(len(n.Operators))
	return &api.JobSpec{
		Questions: []*api.Question{{Options: []string{"red", "green", "blue"}, Min: 1, Max: 1}},
		Committee: members, Threshold: members/2 + 1,
		Registrar: keyfile.Public(n.Treasury), MaxVoters: 100, MaxWeight: 100, MinBallots: 1, Fee: 900,
		ClosesMs:       time.Now().Add(closesIn).UnixMilli(),
		KeygenWindowMs: time.Minute.Milliseconds(), DecryptWindowMs: time.Minute.Milliseconds(),
	}
}

// A Poll has its key.
type Poll struct {
	*voting.Poll
	ID     uint64
	Closes time.Time

	network *Network
}

// Request pays for a poll from the treasury, and waits for its key.
func (n *Network) Request(spec *api.JobSpec) *Poll {
	n.t.Helper()
	id, err := organising.New(n.Client).Request(n.Context(), n.Treasury, spec)
	n.check(err)
	return n.Open(id)
}

// Open waits for a poll's key.
func (n *Network) Open(id uint64) *Poll {
	n.t.Helper()
	poll, err := voting.New(n.Client).Open(n.Context(), id)
	n.check(err)
	return &Poll{Poll: poll, ID: id, Closes: time.UnixMilli(poll.Job.ClosesMs()), network: n}
}

// Members returns the committee, in its order.
func (p *Poll) Members() (members []*Node) {
	p.network.t.Helper()
	for _, member := range p.Job.GetDrawn().GetCommittee() {
		for _, node := range p.network.Operators {
			identity, err := node.Identity()
			p.network.check(err)
			if bytes.Equal(keyfile.Public(identity), member.GetOperator()) {
				members = append(members, node)
			}
		}
	}
	return members
}

// Vote is [Poll.VoteWith] for a pass of weight 1, which the treasury issues.
func (p *Poll) Vote(serial uint32, answers ...voting.Answer) (*api.Receipt, error) {
	return p.VoteWith(organising.New(p.network.Client).PassFor(p.network.Treasury, p.Job, organising.Voter{Serial: serial, Weight: 1}), answers...)
}

// VoteWith casts a ballot, and returns its verified receipt. Many may vote at once.
func (p *Poll) VoteWith(pass client.Pass, answers ...voting.Answer) (*api.Receipt, error) {
	ballot, err := p.Make(pass, answers)
	if err != nil {
		return nil, err
	}
	return voting.New(p.network.Client).Cast(p.network.Context(), ballot.Data)
}

// Result waits for the close and the poll's end, and returns its verified result.
func (p *Poll) Result() *observing.Result {
	n := p.network
	n.t.Helper()
	time.Sleep(time.Until(p.Closes))
	n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	result, err := observing.New(n.Client).Result(n.Context(), p.ID)
	n.check(err)
	return result
}

// AwaitStage returns a poll's record once it has reached or passed a stage, as one that has failed has.
func (n *Network) AwaitStage(id uint64, stage api.Stage) (job *api.Job) {
	n.t.Helper()
	n.Await(func(ctx context.Context) error {
		response, err := n.Ledger.GetJob(ctx, &api.GetJobRequest{Id: id})
		if job = response.GetJob(); err == nil && job.GetStage() < stage {
			return fmt.Errorf("poll %d is at %v, and not yet %v", id, job.GetStage(), stage)
		}
		return err
	})
	return job
}
