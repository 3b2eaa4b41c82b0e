package voters

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// makeBallots returns the bytes of each of a voter's submissions.
func (c *Crowd) makeBallots(v *voter) ([][]byte, error) {
	passOf := func(number, cell int) client.Pass {
		return organising.New(c.Client).IssueInGroup(c.Registrar, v.poll.Job.RollID(), uint32(number), v.plan.Weight(v.serial), uint32(cell))
	}
	pass := passOf(v.plan.NumberOf(v.serial), v.plan.CellOf(v.serial))
	ballots := make([][]byte, len(v.numbers))
	code := ballot.NewChangeCode()
	last := 0 // the ballot that the next change replaces
	for i, number := range v.numbers {
		submission := v.submissions[number]
		answers := []voting.Answer{submission.Answer}
		made, err := new(voting.Ballot), error(nil)
		switch outsider, cell, isLimited := v.plan.Outsider(); {
		case submission.Kind == plan.Ineligible && isLimited:
			made.Data, _, err = v.poll.Crypto().Make(passOf(outsider, cell), answers)
		case submission.Kind == plan.Resent:
			made.Data = ballots[0]
		case submission.Kind.Invalid():
			made.Data, err = c.Spoil(submission.Kind, v.poll, pass, answers)
		case submission.Kind == plan.Change:
			made, err = change(v.poll, pass, code, ballots[last], answers)
			last = i
		case v.plan.Group.Changes.Allowed > 0:
			made, err = v.poll.MakeChangeable(pass, code, answers)
		default:
			made, err = v.poll.Make(pass, answers)
		}
		if err != nil {
			return nil, err
		}
		ballots[i] = made.Data
	}
	return ballots, nil
}

func change(p *voting.Poll, pass client.Pass, code voting.ChangeCode, parent []byte, answers []voting.Answer) (*voting.Ballot, error) {
	stub, err := ballot.StubOf(parent)
	if err != nil {
		return nil, err
	}
	return p.MakeChange(pass, code, stub, answers)
}

// Spoil makes a submission that is wrong in one way only, which the public client
// will not do.
func (c *Crowd) Spoil(kind plan.Kind, p *voting.Poll, pass client.Pass, answers []voting.Answer) ([]byte, error) {
	crypto := p.Crypto()
	switch kind {
	case plan.Illegal:
		return illegal(crypto, pass, answers)
	case plan.Forged:
		rand.Read(pass.Seed[:])
	case plan.Ineligible:
		_, stranger, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
		pass = organising.New(c.Client).IssueInGroup(stranger, pass.RollID(), pass.Serial, pass.Weight, pass.Group)
	}
	data, _, err := crypto.Make(pass, answers)
	if err == nil && kind == plan.Garbage {
		// Half of the garbage hides behind a good credential, which version 3 has within a header.
		good := uint32(ballot.CredentialSize)
		if pass.Version() == bfv.V3 {
			good = ballot.MaxStubSize / 2
		}
		rand.Read(data[pass.Serial%2*good:])
	}
	return data, err
}

// illegal encrypts a vote that is stuffed, and signs it with the proof of the
// honest vote that has the same randomness.
func illegal(crypto *ballot.Poll, pass client.Pass, answers []voting.Answer) ([]byte, error) {
	var seed [bfv.SeedSize]byte
	rand.Read(seed[:])
	voter := crypto.Header(pass.Credential).AsVoter()
	_, proof, err := crypto.Job.EncryptVote(crypto.Key, voter, answers, seed)
	if err != nil {
		return nil, err
	}
	counts, err := crypto.Job.Params().Counts(voter, answers)
	if err != nil {
		return nil, err
	}
	if len(counts) == 0 { // a transferable vote has nothing to stuff, so it gets another ranking
		other, _, err := crypto.Job.EncryptVote(crypto.Key, voter, []voting.Answer{slices.Concat(answers[0][1:], answers[0][:1])}, seed)
		if err != nil {
			return nil, err
		}
		return crypto.Seal(pass, other, proof), nil
	}
	counts[0] += 2
	stuffed, err := crypto.Job.Encrypt(crypto.Key, counts, seed)
	if err != nil {
		return nil, err
	}
	return crypto.Seal(pass, stuffed.Bytes(), proof), nil
}
