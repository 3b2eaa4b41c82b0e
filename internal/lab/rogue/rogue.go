// Package rogue has the lab's dishonest nodes, and the trials in which they take
// part. They share the product's cryptography and streams, and nothing else of it. Every
// attack is a finding: it must have been made, and have met the check that it
// was aimed at.
package rogue

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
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
	// hub has the members' streams to the gateway that the attacker has seized.
	hub *members.Hub
}

func newTarget(ctx context.Context, scene *lab.Scene, hub *members.Hub, poll int) (*target, error) {
	job, err := scene.Tracker.Await(ctx, poll, api.Stage_STAGE_VOTING)
	if err != nil {
		return nil, err
	}
	opened, err := scene.Client.Open(ctx, job.GetId())
	if err != nil {
		return nil, err
	}
	return &target{opened.Crypto(), scene, job, hub}, nil
}

// pass returns the real credential of a corrupt voter: one of the last two serials.
func (t *target) pass(which uint32) client.Pass {
	return t.scene.Client.Issue(t.scene.Registrar, t.Number, t.Job.Params().MaxBallots-1-which, 1)
}

// forFirst returns counts in which only the first option has votes.
func (t *target) forFirst(votes uint64) []uint64 {
	counts := make([]uint64, t.Job.Params().CountsLen())
	counts[0] = votes
	return counts
}

// validBallot makes a corrupt voter's ballot, with nothing wrong with it.
func (t *target) validBallot(which uint32) ([]byte, *ballot.Ballot, error) {
	data, _, err := t.Make(t.pass(which), []client.Answer{{0}})
	if err != nil {
		return nil, nil, err
	}
	verified, err := t.Verify(data)
	return data, verified, err
}

// thousandVotes encrypts a thousand votes for the first option.
func (t *target) thousandVotes() (*bfv.Ciphertext, error) {
	var seed [bfv.SeedSize]byte
	rand.Read(seed[:])
	return t.Job.Encrypt(t.Key, t.forFirst(1000), seed)
}

// honest returns the numbers of the members who run the product's own code.
func (t *target) honest() (numbers []int) {
	for _, operator := range t.scene.Network.Operators[rogues:] {
		numbers = append(numbers, t.record.MemberNumber(operator.Identity))
	}
	return numbers
}

// certify asks one member to sign some ballots.
func (t *target) certify(ctx context.Context, member int, ballots ...[]byte) (ballot.Signature, error) {
	operator := t.record.GetDrawn().GetCommittee()[member-1].GetOperator()
	if err := t.awaitMember(ctx, operator); err != nil {
		return ballot.Signature{}, err
	}
	signature, err := t.hub.Certify(ctx, operator, t.Number, ballots)
	return ballot.Signature{Member: member, Bytes: signature}, err
}

// batchOf returns the batch that an honest member would sign for one ballot, and its sum.
func (t *target) batchOf(data []byte, verified *ballot.Ballot) (ballot.Batch, *bfv.Ciphertext, error) {
	batch, sum, err := t.NewBatch([]*ballot.Ballot{verified})
	batch.PiecesRoot = pieces.Root([][]byte{data}, trial.Members, trial.Threshold)
	return batch, sum, err
}

// certifyHonestly has all the honest members sign some ballots.
func (t *target) certifyHonestly(ctx context.Context, ballots ...[]byte) (signatures []ballot.Signature, err error) {
	for _, member := range t.honest() {
		signature, err := t.certify(ctx, member, ballots...)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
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
