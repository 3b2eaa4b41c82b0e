package engine

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// resultEvidence has one key, slice and proof for each of a result's shares, in
// their order, and an anchor for each of them that rests on one.
type resultEvidence struct {
	fetchedPoll
	Keys    [][]byte `json:"keys"`
	Slices  [][]byte `json:"slices"`
	Proofs  [][]byte `json:"proofs"`
	Anchors [][]byte `json:"anchors"`
}

// checkResult returns the number of decryption proofs that the result rests on.
func (e *Engine) checkResult(given resultEvidence) (int, error) {
	job, response, err := e.prove(given.fetchedPoll)
	if err != nil {
		return 0, err
	}
	if err := given.check(job, response.GetTotal()); err != nil {
		return 0, falseAnswer{err}
	}
	return len(given.Proofs), nil
}

func (given resultEvidence) check(job *evidence.Job, total []byte) error {
	shares := job.Record.GetFinal().GetShares()
	if n := len(shares); len(given.Keys) != n || len(given.Slices) != n || len(given.Proofs) != n {
		return errors.New("there is not one key, slice and proof for each share")
	}
	check, err := job.NewResultCheck()
	if err != nil {
		return err
	}
	for i, share := range shares {
		if err := check.Prepare(share.GetMember(), given.Keys[i], given.Slices[i]); err != nil {
			return err
		}
		if check.LacksAnchor(share) && len(given.Anchors) > 0 {
			if err := check.VerifyAnchor(share.GetMember(), given.Anchors[0]); err != nil {
				return err
			}
			given.Anchors = given.Anchors[1:]
		}
		if err := check.VerifyShare(total, job.Record.GetClosed().GetWithheld(), share, given.Proofs[i]); err != nil {
			return err
		}
	}
	return check.Finish(job.Record)
}
