package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A ResultCheck verifies that a job's result is the decryption of its committed
// total. It trusts the ledger to have summed the dealings and the ballots.
//
// Each step can be taken as soon as its input exists: Prepare once the job has
// a key, VerifyAnchor and VerifyShare as anchors and shares are accepted, and
// Finish, which is only arithmetic, once the job is complete. It is safe for concurrent use.
type ResultCheck struct {
	job *Job

	mu        sync.Mutex
	verifiers map[footing]*bfv.ShareVerifier
	verified  map[uint32]verifiedShare
	total     *offeredTotal // the last that was given
}

// An offeredTotal is decoded once for all its shares.
type offeredTotal struct {
	data     []byte
	withheld []uint32
	parse    func() (*bfv.Total, error)
}

// A footing is what a member's share rests on: the hash of a verified anchor, or
// if that is empty, the member's slice.
type footing struct {
	member uint32
	anchor string
}

// A verifiedShare remembers its total, because a share may be verified before
// the log has been consulted on which total is the committed one.
type verifiedShare struct {
	logged   *api.Share
	value    []byte
	total    *bfv.Total
	withheld []uint32
}

// NewResultCheck starts to check the result of a job that has its key.
func (j *Job) NewResultCheck() (*ResultCheck, error) {
	if len(j.Record.GetKeyed().GetKeyDigest()) != len(bfv.Digest{}) {
		return nil, fmt.Errorf("%w: poll %d has no key", ErrWrongJob, j.Record.GetId())
	}
	return &ResultCheck{
		job:       j,
		verifiers: map[footing]*bfv.ShareVerifier{},
		verified:  map[uint32]verifiedShare{},
	}, nil
}

// NeedsKeys reports whether shares are checked against operator keys, as only those of version 2 are.
func (r *ResultCheck) NeedsKeys() bool { return r.job.Crypto.Params().Version == bfv.V2 }

// MaxBlob bounds the blob that a share names.
func (r *ResultCheck) MaxBlob() int { return records.MaxShareBlob(r.job.Crypto.Params()) }

// Prepare takes a member's slice of the summed dealings and, if [ResultCheck.NeedsKeys], its operator key.
func (r *ResultCheck) Prepare(member uint32, operatorKey, slice []byte) (err error) {
	var key *bfv.OperatorKey
	if r.NeedsKeys() {
		if key, err = r.job.OperatorKey(member, operatorKey); err != nil {
			return err
		}
	}
	keyDigest := bfv.Digest(r.job.Record.GetKeyed().GetKeyDigest())
	verifier, err := r.job.Crypto.NewShareVerifier(keyDigest, int(member), key, slice)
	if err != nil {
		return fmt.Errorf("%w: member %d's slice: %v", ErrWrongShare, member, err)
	}
	r.keep(footing{member: member}, verifier)
	return nil
}

// VerifyAnchor checks a prepared member's anchor.
func (r *ResultCheck) VerifyAnchor(member uint32, anchor []byte) error {
	plain := r.verifier(footing{member: member})
	if plain == nil {
		return fmt.Errorf("%w: member %d's key and slice were not given", ErrWrongShare, member)
	}
	anchored, err := plain.VerifyAnchor(anchor)
	if err != nil {
		return fmt.Errorf("%w: member %d: %v", ErrWrongShare, member, err)
	}
	hash := sha256.Sum256(anchor)
	r.keep(footing{member, string(hash[:])}, anchored)
	return nil
}

// LacksAnchor reports whether a share rests on an anchor that is yet to be verified.
func (r *ResultCheck) LacksAnchor(share *api.Share) bool {
	return len(share.GetAnchorHash()) > 0 && r.verifier(footingOf(share)) == nil
}

func footingOf(share *api.Share) footing {
	return footing{share.GetMember(), string(share.GetAnchorHash())}
}

func (r *ResultCheck) keep(f footing, verifier *bfv.ShareVerifier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.verifiers[f] = verifier
}

func (r *ResultCheck) verifier(f footing) *bfv.ShareVerifier {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.verifiers[f]
}

// VerifyShare checks the proof of a prepared member's share of total, less the
// withheld groups. The blob must have the share's hash. If it rests on an anchor, that must have been verified.
func (r *ResultCheck) VerifyShare(total []byte, withheld []uint32, share *api.Share, blob []byte) error {
	member, verifier := share.GetMember(), r.verifier(footingOf(share))
	if verifier == nil {
		return fmt.Errorf("%w: member %d's key, slice or anchor was not given", ErrWrongShare, member)
	}
	parsed, err := r.offer(total, withheld).parse()
	if err != nil {
		return fmt.Errorf("%w: %v", ErrWrongTotal, err)
	}
	whole := records.WholeShare(r.job.Crypto.Params(), parsed, share.GetValue(), blob)
	if err := verifier.VerifyAnswer(parsed, whole); err != nil {
		return fmt.Errorf("%w: member %d: %v", ErrWrongShare, member, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.verified[member] = verifiedShare{share, whole.Value, parsed, withheld}
	return nil
}

func (r *ResultCheck) offer(data []byte, withheld []uint32) *offeredTotal {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.total == nil || !bytes.Equal(r.total.data, data) || !slices.Equal(r.total.withheld, withheld) {
		data, withheld := bytes.Clone(data), slices.Clone(withheld)
		parse := func() (*bfv.Total, error) { return records.ParseTotal(r.job.Crypto.Params(), withheld, data) }
		r.total = &offeredTotal{data, withheld, sync.OnceValues(parse)}
	}
	return r.total
}

// Finish checks the job's proven final record: that each of its shares was
// verified against the committed total, and that they give its counts. It returns what they open.
// Only a locked job has a pad.
func (r *ResultCheck) Finish(record *api.Job, pad []byte) (records.Opened, error) {
	if record.GetId() != r.job.Record.GetId() || record.GetStage() != api.Stage_STAGE_COMPLETE {
		return records.Opened{}, fmt.Errorf("%w: poll %d is not complete", ErrWrongJob, r.job.Record.GetId())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	closed, params := record.GetClosed(), r.job.Crypto.Params()
	var total *bfv.Total
	var values [][]byte
	for _, share := range record.GetFinal().GetShares() {
		verified, ok := r.verified[share.GetMember()]
		if !ok || !r.isSame(verified.logged, share) {
			return records.Opened{}, fmt.Errorf("%w: member %d's share has no proof", ErrWrongShare, share.GetMember())
		}
		if records.CheckTotal(r.job.Crypto.Params(), record, verified.total) != nil {
			return records.Opened{}, fmt.Errorf("%w: member %d's share is not of the committed total", ErrWrongTotal, share.GetMember())
		}
		if !slices.Equal(verified.withheld, closed.GetWithheld()) {
			return records.Opened{}, fmt.Errorf("%w: member %d's share withholds other groups than the record", ErrWrongTotal, share.GetMember())
		}
		total, values = verified.total, append(values, verified.value)
	}
	if total == nil {
		return records.Opened{}, fmt.Errorf("%w: it has no share", ErrWrongResult)
	}
	return open(params, record, total.C0(), values, pad)
}

// isSame reports whether two records of a share give it one value.
func (r *ResultCheck) isSame(a, b *api.Share) bool {
	if records.Wide(r.job.Crypto.Params()) {
		return bytes.Equal(a.GetProofHash(), b.GetProofHash())
	}
	return bytes.Equal(a.GetValue(), b.GetValue())
}

// Open returns what a complete job's shares give, and checks that its record has the same counts. It says
// nothing of whether the shares are right; a [ResultCheck] does both. Only a wide job needs its total
// and its shares' blobs, which must have the hashes that the record names.
func Open(params *bfv.Params, record *api.Job, total []byte, blobs [][]byte, pad []byte) (records.Opened, error) {
	shares := record.GetFinal().GetShares()
	if !records.Wide(params) {
		return open(params, record, record.GetClosed().GetTotalC0(), records.Values(shares), pad)
	}
	parsed, err := records.Total(params, record, total)
	if err != nil {
		return records.Opened{}, fmt.Errorf("%w: %v", ErrWrongTotal, err)
	}
	values := make([][]byte, len(blobs))
	for i, blob := range blobs {
		values[i] = records.WholeShare(params, parsed, nil, blob).Value
	}
	return open(params, record, parsed.C0(), values, pad)
}

func open(params *bfv.Params, record *api.Job, c0 []byte, values [][]byte, pad []byte) (records.Opened, error) {
	opened, err := records.Open(params, record, c0, values, pad)
	if err != nil {
		return records.Opened{}, fmt.Errorf("%w: %v", ErrWrongResult, err)
	}
	logged := opened.Counts
	if !records.LogsCounts(params) {
		logged = nil
	}
	if counts := record.GetFinal().GetCounts(); !slices.Equal(logged, counts) {
		return records.Opened{}, fmt.Errorf("%w: the shares give %v, not %v", ErrWrongResult, logged, counts)
	}
	return opened, nil
}
