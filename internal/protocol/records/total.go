package records

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Row returns a ballot's row as the API has it.
func Row(row ballot.Row) *api.Row {
	return &api.Row{Job: row.Poll, Serial: row.Serial, Generation: row.Generation, Turn: uint32(row.Turn), Cell: row.Cell, Weight: row.Weight, Digest: row.Digest[:]}
}

// Total decodes the total of a closed job of either version, having checked that it is the committed one.
func Total(params *bfv.Params, job *api.Job, data []byte) (*bfv.Total, error) {
	total, err := ParseTotal(params, job.GetClosed().GetWithheld(), data)
	if err == nil {
		err = CheckTotal(params, job, total)
	}
	if err != nil {
		return nil, err
	}
	return total, nil
}

// ParseTotal decodes any total of either version. Only version 2's needs to be told the withheld groups.
func ParseTotal(params *bfv.Params, withheld []uint32, data []byte) (*bfv.Total, error) {
	if params.Version == bfv.V3 {
		total, err := params.ParseTotal(data)
		return total, Refusal(err)
	}
	sum, err := bfv.ParseCiphertext(params.Profile, params.Slots, data)
	if err != nil {
		return nil, Refusal(err)
	}
	total, err := params.TotalV2(sum, withheld)
	return total, Refusal(err)
}

// CheckTotal returns nil if a total is the one that a job has committed.
func CheckTotal(params *bfv.Params, job *api.Job, total *bfv.Total) error {
	switch closed, digest := job.GetClosed(), total.Digest(); {
	case !bytes.Equal(digest[:], closed.GetTotalDigest()) || !bytes.Equal(LoggedC0(params, total), closed.TotalC0):
		return malformed("this is not the total of job %d", job.GetId())
	case params.Version == bfv.V3 && total.Context() != intake.SealDigest(job):
		return malformed("the total of job %d is not bound to its seal", job.GetId())
	}
	return nil
}
