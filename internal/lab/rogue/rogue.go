// Package rogue has the lab's dishonest nodes, and the trials in which they take
// part. They share the product's cryptography and formats, and nothing else of it. Every
// attack is a finding: it must have been made, and have met the check that it
// was aimed at.
package rogue

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// rogues is how many members are dishonest. They are the first operators.
const rogues = trial.Threshold - 1

// polls have some late voters, whose serials are therefore free for forgeries:
// a serial that had voted would be refused before the forgery was looked at.
func polls(count, voters int, closes float64) workload.Group {
	group := trial.Polls(count, voters, closes)
	group.Misbehaving.Late = 3 / float64(voters)
	return group
}

// A target is a poll that has its key, as an attacker sees it.
type target struct {
	*ballot.Poll
	scene  *lab.Scene
	record *api.Job
}

func newTarget(ctx context.Context, scene *lab.Scene, poll int) (*target, error) {
	job, err := scene.Tracker.Await(ctx, poll, api.Stage_STAGE_VOTING)
	if err != nil {
		return nil, err
	}
	opened, err := voting.New(scene.Client).Open(ctx, job.GetId())
	if err != nil {
		return nil, err
	}
	return &target{opened.Crypto(), scene, job}, nil
}

// pass returns the real credential of a corrupt voter: one of the last two serials.
func (t *target) pass(which uint32) client.Pass {
	return organising.New(t.scene.Client).Issue(t.scene.Registrar, t.Number, t.Job.Params().MaxBallots-1-which, 1)
}

// forFirst returns counts in which only the first option has votes.
func (t *target) forFirst(votes uint64) []uint64 {
	counts := make([]uint64, t.Job.Params().CountsLen())
	counts[0] = votes
	return counts
}

// validBallot makes a corrupt voter's ballot, with nothing wrong with it.
func (t *target) validBallot(which uint32) ([]byte, error) {
	data, _, err := t.Make(t.pass(which), []voting.Answer{{0}})
	return data, err
}

// flipped returns a copy with one bit changed, where it leaves a packed number in range.
func flipped(data []byte) []byte {
	changed := slices.Clone(data)
	if len(changed) > 0 {
		changed[0] ^= 1
	}
	return changed
}

func stranger() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
	return key
}

func expectAudited(t *trial.Trial, polls []*check.Poll) {
	for _, p := range polls {
		verdict := trial.Verdict(p)
		t.Expect(p.Complete() && verdict == history.AuditOK, "the poll completes", "with %d of %d ballots; audit %s", len(p.Acknowledged), p.Voters, verdict)
	}
}
