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
	closed := job.GetClosed()
	total, digest, err := parseTotal(params, closed.GetWithheld(), data)
	switch {
	case err != nil:
		return nil, Refusal(err)
	case !bytes.Equal(digest[:], closed.GetTotalDigest()) || !bytes.Equal(total.C0(), closed.TotalC0):
		return nil, malformed("this is not the total of job %d", job.GetId())
	case params.Version == bfv.V3 && total.Context() != intake.SealDigest(job):
		return nil, malformed("the total of job %d is not bound to its seal", job.GetId())
	}
	return total, nil
}

func parseTotal(params *bfv.Params, withheld []uint32, data []byte) (*bfv.Total, bfv.Digest, error) {
	if params.Version == bfv.V3 {
		total, err := params.ParseTotal(data)
		if err != nil {
			return nil, bfv.Digest{}, err
		}
		return total, total.Digest(), nil
	}
	sum, err := bfv.ParseCiphertext(params.Profile, params.Slots, data)
	if err != nil {
		return nil, bfv.Digest{}, err
	}
	total, err := params.TotalV2(sum, withheld)
	return total, bfv.CiphertextDigest(data), err
}
