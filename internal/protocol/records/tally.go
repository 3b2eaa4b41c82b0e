package records

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// inlineSlots is the most whose c0, values and counts a job's record holds.
const inlineSlots = 2048

// Wide reports whether a job keeps those out of its record, so that its readers tally.
func Wide(params *bfv.Params) bool { return params.Version == bfv.V3 && params.Decrypted > inlineSlots }

// LogsCounts reports whether a job's Publish and Final have its counts.
func LogsCounts(params *bfv.Params) bool { return !Wide(params) && !params.Locked() }

// LoggedC0 returns what a job's Closed has of its total's c0.
func LoggedC0(params *bfv.Params, total *bfv.Total) []byte {
	if Wide(params) {
		return nil
	}
	return total.C0()
}

// SendShare returns the value that a share's write has, and the blob that it names.
func SendShare(params *bfv.Params, share bfv.Share) (value, blob []byte) {
	if Wide(params) {
		return nil, slices.Concat(share.Value, share.Proof)
	}
	return share.Value, share.Proof
}

// WholeShare undoes [SendShare]. What is too short gives a share that does not verify.
func WholeShare(params *bfv.Params, total *bfv.Total, value, blob []byte) bfv.Share {
	if Wide(params) {
		size := min(total.ValueSize(), len(blob))
		value, blob = blob[:size], blob[size:]
	}
	return bfv.Share{Value: value, Proof: blob}
}

// MaxShareBlob bounds the blob that a share names.
func MaxShareBlob(params *bfv.Params) int {
	if Wide(params) {
		return params.ShareValueSize() + params.MaxShareProofSize()
	}
	return params.MaxShareProofSize()
}

// Preferences are the options that one voter ranked, from the best down.
type Preferences = question.Preferences

// Opened is all that a job decrypts.
type Opened struct {
	// Counts are counter by counter: everyone's, and then each group's.
	Counts []uint64
	// Precincts has the rankings of a question by transferable vote, if there is one.
	Precincts [][]Preferences
	// Wide says that the job's record has none of this.
	Wide bool
}

// Values returns those that some shares' records have.
func Values(shares []*api.Share) [][]byte {
	values := make([][]byte, len(shares))
	for i, share := range shares {
		values[i] = share.GetValue()
	}
	return values
}

// Tally returns the counts that a closed job's record is to have, from exactly a threshold
// of shares. It does not check their proofs.
func Tally(params *bfv.Params, closed *api.Closed, shares []*api.Share) ([]uint64, error) {
	if !LogsCounts(params) {
		return nil, nil
	}
	counts, err := params.Tally(closed.GetTotalC0(), closed.GetWithheld(), numbered(shares, Values(shares)))
	return counts, Refusal(err)
}

// Open recombines a complete job's shares, given its total's c0, their values, and its pad if it is locked. It does not check their proofs.
func Open(params *bfv.Params, job *api.Job, c0 []byte, values [][]byte, pad []byte) (opened Opened, err error) {
	shares := job.GetFinal().GetShares()
	if len(values) != len(shares) {
		return Opened{}, malformed("there are %d values for %d shares", len(values), len(shares))
	}
	opened.Wide = !LogsCounts(params)
	slots, err := params.Recombine(c0, numbered(shares, values), pad)
	if err == nil {
		opened.Counts, err = params.ReadCounts(slots, job.GetClosed().GetWithheld())
	}
	if err == nil && params.Ranked() {
		opened.Precincts, err = params.ReadRankings(slots, job.GetClosed().GetTurnout().GetBallots())
	}
	return opened, Refusal(err)
}

func numbered(shares []*api.Share, values [][]byte) []bfv.MemberValue {
	all := make([]bfv.MemberValue, len(shares))
	for i, share := range shares {
		all[i] = bfv.MemberValue{Member: int(share.GetMember()), Value: values[i]}
	}
	return all
}
