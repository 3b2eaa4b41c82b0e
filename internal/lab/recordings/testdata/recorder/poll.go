package main

import (
	"context"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type poll struct {
	*recorder
	*recordings.Poll
	mu sync.Mutex // guards the votes
}

func (r *recorder) spec(name string, threshold uint32, closesIn time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Title: name, Questions: []*api.Question{{Options: []string{"red", "green", "blue"}, Min: 1, Max: 1}},
		Committee: r.members, Threshold: threshold, Registrar: keyfile.Public(r.Treasury),
		RollSize: 100, MaxVoters: 120, MaxWeight: 120, MinBallots: 1, Fee: 1000,
		ClosesMs:       time.Now().Add(closesIn).UnixMilli(),
		KeygenWindowMs: time.Minute.Milliseconds(), DecryptWindowMs: time.Hour.Milliseconds(),
	}
}

func grouped(spec *api.JobSpec) *api.JobSpec {
	spec.Groups, spec.GroupMinimum = []string{"north", "south"}, 2
	return spec
}

func (r *recorder) request(spec *api.JobSpec) *poll {
	return r.add(spec, must(r.client.Request(r.ctx, r.Treasury, spec)))
}

func (r *recorder) add(spec *api.JobSpec, id uint64) *poll {
	p := &poll{recorder: r, Poll: &recordings.Poll{Name: spec.Title, ID: id, Groups: len(spec.Groups)}}
	r.manifest.Polls = append(r.manifest.Polls, p.Poll)
	log.Printf("poll %d is %q", id, spec.Title)
	return p
}

func (r *recorder) job(id uint64) *api.Job {
	return must(r.ledger.GetJob(r.ctx, &api.GetJobRequest{Id: id})).GetJob()
}

func (p *poll) await(reached func(*api.Job) bool) {
	for !reached(p.job(p.ID)) {
		time.Sleep(50 * time.Millisecond)
	}
}

func noteProgress(p *recordings.Poll, job *api.Job) {
	p.Stage, p.Failure = job.GetStage().String(), job.GetFinal().GetFailure().String()
	p.Dealings, p.Batches = len(job.GetDealings()), int(job.GetTurnout().GetBatches())
	p.Anchors, p.Shares = len(job.GetAnchors()), len(job.GetShares())
}

// issue gives weights only in polls with groups.
func (p *poll) issue(serials ...uint32) (votes []recordings.Vote) {
	for _, serial := range serials {
		vote := recordings.Vote{Serial: serial, Weight: 1, Choice: (int(serial/2) + int(p.ID)) % recordings.Options}
		if p.Groups > 0 {
			vote.Group, vote.Weight = serial%uint32(p.Groups), uint64(1+serial%5)
		}
		vote.Pass = p.client.IssueInGroup(p.Treasury, p.ID, serial, vote.Weight, vote.Group).Text()
		votes = append(votes, vote)
	}
	return votes
}

type ballot struct {
	recordings.Vote
	data []byte
}

func (p *poll) ballots(from, to uint32) (ballots []ballot) {
	open := must(p.client.Open(p.ctx, p.ID))
	for serial := from; serial < to; serial++ {
		vote := p.issue(serial)[0]
		ballots = append(ballots, ballot{vote, must(open.Make(must(client.ParsePass(vote.Pass)), []client.Answer{{vote.Choice}})).Data})
	}
	return ballots
}

// cast leaves the vote in doubt if ctx is cancelled first.
func (p *poll) cast(ctx context.Context, b ballot) {
	receipt, err := p.client.Cast(ctx, b.data)
	p.mu.Lock()
	defer p.mu.Unlock()
	name := fmt.Sprintf("voters/%d-%d", p.ID, b.Serial)
	if err != nil && ctx.Err() == context.Canceled {
		b.Ballot = p.save(name+".ballot", b.data)
		p.InDoubt = append(p.InDoubt, b.Vote)
		return
	}
	check(err)
	b.Receipt = p.save(name+".receipt.json", must(api.ToJSON(receipt, "  ")))
	p.Counted = append(p.Counted, b.Vote)
}

// vote has one voter go alone, and then the rest together, so that batches differ in size.
func (p *poll) vote(voters uint32) *poll {
	ballots := p.ballots(0, voters)
	p.cast(p.ctx, ballots[0])
	var rest sync.WaitGroup
	for _, b := range ballots[1:] {
		rest.Go(func() { p.cast(p.ctx, b) })
	}
	rest.Wait()
	return p
}

func (p *poll) leavePasses() *poll {
	p.Unused = append(p.Unused, p.issue(90, 91)...)
	return p
}

func (p *poll) export() {
	p.await(func(job *api.Job) bool { return job.GetStage().Final() })
	p.Archive = fmt.Sprintf("poll-%d.zip", p.ID)
	export := exec.CommandContext(p.ctx, *binary, "export", fmt.Sprint(p.ID), "--output", filepath.Join(p.Dir, p.Archive),
		"--genesis", p.GenesisPath, "--gateway", strings.Join(p.GatewayURLs(), ","))
	if output, err := export.CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, output)
	}
}
