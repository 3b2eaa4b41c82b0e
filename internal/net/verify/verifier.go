// Package verify checks the dealings, anchors, shares and certificates that reach a
// node, on a work pool and before they are taken. It keeps what the checks
// of one job have in common. Its verdicts are refusals, ready to be sent.
package verify

import (
	"bytes"
	"context"
	"crypto/sha256"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// The caches hold the 300 jobs of a rush with committees of 20. Beyond that they
// are refilled from the disk, which costs time and nothing else.
const (
	contextBudget = 32 << 20
	keyBudget     = 96 << 20
	sliceBudget   = 256 << 20
	anchorBudget  = 128 << 20
	totalBudget   = 64 << 20

	// Whole dealings are wanted only for a moment, while members fetch their slices.
	dealingBudget = 128 << 20
	dealingLife   = 3 * time.Second

	// partSize is about what a cache's entry, or a share verifier, takes beside its bulk.
	partSize    = 512
	idleLife    = 5 * time.Minute
	loadTimeout = 20 * time.Second
)

// BlobReader fetches a blob that the ledger's state names.
type BlobReader func(ctx context.Context, hash [32]byte) ([]byte, error)

// A DealingReader fetches one of a keyed job's dealings.
type DealingReader func(ctx context.Context, job *api.Job, dealing *api.Dealing) ([]byte, error)

// A TotalReader fetches the total that a job has committed.
type TotalReader func(ctx context.Context, job *api.Job) ([]byte, error)

// A Verifier is safe for concurrent use. The job records given to it must be the ledger's own.
type Verifier struct {
	network records.Network
	pool    *sched.Scheduler
	room    *sched.Room
	summing *semaphore.Weighted
	blob    BlobReader
	dealing DealingReader

	contexts *cache.Cache[uint64, *bfv.Job]
	keys     *cache.Cache[[32]byte, *bfv.OperatorKey]
	dealings *cache.Cache[uint64, []dealt]
	slices   *cache.Cache[uint64, *summed]
	anchors  *cache.Cache[seat, *bfv.ShareVerifier]
	totals   *cache.Cache[uint64, *bfv.Total]
	spill    spill
}

type seat struct {
	job    uint64
	member int
}

// New returns a verifier with empty caches. It may keep a file with no name in dir, until it is closed.
func New(network records.Network, pool *sched.Scheduler, blob BlobReader, dir string) *Verifier {
	return &Verifier{
		network: network,
		pool:    pool,
		room:    sched.NewRoom(checkingBudget),
		summing: semaphore.NewWeighted(summingBudget),
		blob:    blob,
		dealing: func(ctx context.Context, _ *api.Job, dealing *api.Dealing) ([]byte, error) {
			return blob(ctx, [32]byte(dealing.Hash))
		},
		contexts: cache.New[uint64, *bfv.Job](contextBudget),
		keys:     cache.New[[32]byte, *bfv.OperatorKey](keyBudget),
		dealings: cache.New[uint64, []dealt](dealingBudget),
		slices:   cache.New[uint64, *summed](sliceBudget),
		anchors:  cache.New[seat, *bfv.ShareVerifier](anchorBudget),
		totals:   cache.New[uint64, *bfv.Total](totalBudget),
		spill:    spill{dir: dir},
	}
}

// WithDealings is for a node that does not find dealings by their hashes alone. It must come before any other call.
func (v *Verifier) WithDealings(read DealingReader) *Verifier {
	v.dealing = read
	return v
}

// Sparing has the file leave alone a disk that is short of room by the node's own measure. It must come before any other call.
func (v *Verifier) Sparing(isShort func() bool) *Verifier {
	v.spill.isShort = isShort
	return v
}

// Close gives back what the verifier has on the disk.
func (v *Verifier) Close() { v.spill.keepOnly(func(uint64) bool { return false }) }

// DropIdle frees what has not been used for some minutes.
func (v *Verifier) DropIdle() {
	v.contexts.DropIdle(idleLife)
	v.keys.DropIdle(idleLife)
	v.dealings.DropIdle(dealingLife)
	v.slices.DropIdle(idleLife)
	v.anchors.DropIdle(idleLife)
	v.totals.DropIdle(idleLife)
}

// DropEnded frees what belongs to jobs that have been neither open nor asked
// about for the given time. It should be called several times in that.
func (v *Verifier) DropEnded(isOpen func(job uint64) bool, linger time.Duration) {
	v.contexts.DropUnneeded(linger, isOpen)
	v.slices.DropUnneeded(linger, isOpen)
	v.totals.DropUnneeded(linger, isOpen)
	v.spill.keepOnly(isOpen)
	v.anchors.DropUnneeded(linger, func(s seat) bool { return isOpen(s.job) })
}

// CachedBytes is roughly the memory that the caches hold.
func (v *Verifier) CachedBytes() int {
	return v.contexts.Bytes() + v.keys.Bytes() + v.dealings.Bytes() + v.slices.Bytes() + v.anchors.Bytes() + v.totals.Bytes()
}

// EpochKey checks that data is the lattice key with the given digest.
func (v *Verifier) EpochKey(named *api.EpochKey, data []byte) error {
	key, err := bfv.ParseOperatorKeyFor(bfv.V3, v.network.Profile, data)
	if err != nil {
		return records.Refusal(err)
	}
	if digest := key.Digest(); !bytes.Equal(digest[:], named.Digest) {
		return api.Refuse(api.Reason_REASON_MALFORMED, "the epoch key does not match its digest")
	}
	return nil
}

// A Proof is a dealing, an anchor or a share that is ready to be checked.
type Proof struct {
	// Class is how urgent the check is, and Deadline when its job fails without it.
	Class    sched.Class
	Deadline time.Time
	// Poll is the job's number, which orders checks that have one deadline.
	Poll uint64
	// Memory is about what Check takes, if that can be much.
	Memory int64
	// Check takes milliseconds of one processor, and waits for nothing.
	Check func() error
	// KeyPart and SlicesHash are what the ledger's state takes from a dealing.
	KeyPart, SlicesHash []byte
}

// checkingBudget is the memory for the large proofs that are being checked, and summingBudget for the dealings that are being added up.
const checkingBudget, summingBudget = 640 << 20, 128 << 20

// InTurn calls work, which may check a proof, once there is memory and a processor for that.
func (v *Verifier) InTurn(ctx context.Context, proof Proof, work func() error) error {
	return v.room.Do(ctx, proof.Memory, func() error { return v.pool.DoFor(ctx, proof.Class, proof.Deadline, proof.Poll, work) })
}

// Dealing gathers what it takes to check a member's dealing.
func (v *Verifier) Dealing(ctx context.Context, job *api.Job, member int, dealing []byte) (Proof, error) {
	jobContext, err := v.context(ctx, job)
	if err != nil {
		return Proof{}, err
	}
	if limit := jobContext.Params().MaxDealingSize(); len(dealing) > limit {
		return Proof{}, tooLarge("dealing", len(dealing), limit)
	}
	parts, err := jobContext.Params().SplitDealing(dealing)
	if err != nil {
		return Proof{}, records.Refusal(err)
	}
	keys, err := v.committeeKeys(ctx, job)
	check := func() error { return records.Refusal(jobContext.VerifyDealing(member, keys, dealing)) }
	slicesHash := sha256.Sum256(records.SliceHashes(parts.Slices))
	return Proof{
		Class: sched.Bulk, Deadline: time.UnixMilli(records.KeyedBy(job)), Poll: job.Id, Memory: jobContext.Params().DealingMemory(),
		Check: check, KeyPart: parts.KeyPart, SlicesHash: slicesHash[:],
	}, err
}

// Anchor gathers what it takes to check a member's anchor.
func (v *Verifier) Anchor(ctx context.Context, job *api.Job, member int, anchor []byte) (Proof, error) {
	jobContext, err := v.context(ctx, job)
	if err != nil {
		return Proof{}, err
	}
	if limit := jobContext.Params().MaxAnchorSize(); len(anchor) > limit {
		return Proof{}, tooLarge("anchor", len(anchor), limit)
	}
	verifier, err := v.plainVerifier(ctx, job, member)
	check := func() error {
		_, err := verifier.VerifyAnchor(anchor)
		return records.Refusal(err)
	}
	return Proof{Class: sched.Bulk, Deadline: time.UnixMilli(job.ClosesMs()), Check: check}, err
}

// Share gathers what it takes to check a member's share of a closed job's total.
// An anchored share rests on the anchor that the record has for the member.
func (v *Verifier) Share(ctx context.Context, job *api.Job, read TotalReader, member int, anchored bool, share bfv.Share) (Proof, error) {
	jobContext, err := v.context(ctx, job)
	if err != nil {
		return Proof{}, err
	}
	params := jobContext.Params()
	if limit := records.MaxShareBlob(params); len(share.Proof) > limit {
		return Proof{}, tooLarge("share's proof", len(share.Proof), limit)
	}
	verifierOf := v.plainVerifier
	if anchored {
		verifierOf = v.anchoredVerifier
	}
	verifier, err := verifierOf(ctx, job, member)
	if err != nil {
		return Proof{}, err
	}
	total, err := v.Total(ctx, job, read)
	check := func() error {
		return records.Refusal(verifier.VerifyAnswer(total, records.WholeShare(params, total, share.Value, share.Proof)))
	}
	return Proof{Class: sched.Urgent, Deadline: time.UnixMilli(job.EndsMs()), Poll: job.Id, Check: check}, err
}

// Release gathers what it takes to check the release of a locked job.
func (v *Verifier) Release(ctx context.Context, job *api.Job, release records.Release, pay Payer) (Proof, error) {
	jobContext, err := v.context(ctx, job)
	if err != nil {
		return Proof{}, err
	}
	slices, err := v.Slices(ctx, job, pay)
	return Proof{Check: func() error { return release.Check(jobContext, job.Spec(), slices[len(slices)-1]) }}, err
}

// Total reads, checks and decodes a job's committed total, once for all its shares.
func (v *Verifier) Total(ctx context.Context, job *api.Job, read TotalReader) (*bfv.Total, error) {
	return v.totals.Get(ctx, job.Id, func() (*bfv.Total, int, error) {
		ctx, cancel := detach(ctx)
		defer cancel()
		jobContext, err := v.context(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		data, err := read(ctx, job)
		if err != nil {
			return nil, 0, err
		}
		total, err := records.Total(jobContext.Params(), job, data)
		if err != nil {
			// That is no fault of the member's, who should try another node.
			return nil, 0, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this node cannot read the total: %v", err)
		}
		return total, 4 * len(data), nil // packed, unpacked and transformed
	})
}

func tooLarge(what string, size, limit int) error {
	return api.Refuse(api.Reason_REASON_TOO_LARGE, "the %s has %d bytes; this job's limit is %d", what, size, limit)
}

// Params returns those of a job that has a committee.
func (v *Verifier) Params(ctx context.Context, job *api.Job) (*bfv.Params, error) {
	jobContext, err := v.context(ctx, job)
	if err != nil {
		return nil, err
	}
	return jobContext.Params(), nil
}

func (v *Verifier) context(ctx context.Context, job *api.Job) (*bfv.Job, error) {
	return v.contexts.Get(ctx, job.Id, func() (*bfv.Job, int, error) {
		jobContext, err := v.network.Job(job)
		// Most of it is one polynomial, in two forms of eight bytes a coefficient.
		return jobContext, 2*8*v.network.Profile.Degree() + 4*partSize, err
	})
}

// detach is for filling a cache: others may be waiting when the first caller gives up.
func detach(ctx context.Context) (context.Context, context.CancelFunc) {
	return hedge.WhileMoving(context.WithoutCancel(ctx), loadTimeout)
}
