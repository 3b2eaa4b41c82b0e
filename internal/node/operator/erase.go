package operator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// searchPause is longer than it takes, as a rule, to anchor and to erase an epoch key.
const searchPause = 10 * time.Second

// errNotYet means that a key will be erased later, and that nothing is wrong.
var errNotYet = errors.New("the key is still needed")

// dispensable returns a whole leaf for each old epoch whose file no open job needs, but for
// the openings that the leaf names. The log's own leaves are not enough, in two ways. They
// free a key that was reported lost, though it may have come back. And none frees a
// file that was only half made, and so never registered.
func (m *membership) dispensable(ctx context.Context, logged []*api.Freed) (leaves []*api.Freed, err error) {
	for _, epoch := range m.keys.Epochs() {
		freed := wholeFreed(logged, epoch)
		if freed == nil && m.keys.Key(epoch) == nil && epoch < m.me.GetKey().GetEpoch() {
			freed = &api.Freed{Epoch: epoch}
		}
		if freed == nil {
			continue
		}
		seats, unanchored, err := m.openSeats(ctx, epoch)
		if err != nil {
			return leaves, err
		}
		if !unanchored {
			leaves = append(leaves, withAnchors(freed, seats))
		}
	}
	return leaves, nil
}

// findHiddenSeats gives each open job a seat, once an old key has been held for long. The replica
// that is watched may have left one out, and the log frees no key until all its jobs are anchored.
func (m *membership) findHiddenSeats(ctx context.Context) error {
	epochs := m.keys.Epochs()
	switch {
	case len(epochs) < 2:
		return nil
	case epochs[0] != m.oldest:
		m.oldest, m.searchAt = epochs[0], time.Now().Add(searchPause)
	}
	if time.Now().Before(m.searchAt) {
		return nil
	}
	m.searchAt = time.Now().Add(searchPause)
	jobs, err := m.openJobs(ctx)
	known := m.seats.known()
	for _, job := range jobs {
		if !known[job.Id] {
			m.seats.tell(job.Id, seat.News{Missed: true}, nil)
		}
	}
	return err
}

func withAnchors(freed *api.Freed, anchors []*api.Freed_Anchored) *api.Freed {
	for _, anchor := range anchors {
		if !slices.ContainsFunc(freed.Anchors, func(named *api.Freed_Anchored) bool { return named.Job == anchor.Job }) {
			freed.Anchors = append(freed.Anchors, anchor)
			freed.AnchorsInAll++
		}
	}
	return freed
}

// eraseFreed erases each epoch key that the log has freed, and that this member
// can do without. It consults no clock: a job whose end is cosigned never reopens.
func (n *node) eraseFreed(ctx context.Context, leaves []*api.Freed) (err error) {
	for _, epoch := range n.keys.Epochs() {
		freed := wholeFreed(leaves, epoch)
		if freed == nil {
			continue
		}
		failure := n.eraseKey(ctx, freed)
		if failure != nil && !errors.Is(failure, errNotYet) {
			err = errors.Join(err, fmt.Errorf("epoch %d: %w", epoch, failure))
		}
	}
	return err
}

// wholeFreed joins the leaves that free an epoch, and returns nil if any is missing.
func wholeFreed(leaves []*api.Freed, epoch uint64) *api.Freed {
	var whole *api.Freed
	named := make(map[uint64]bool)
	for _, leaf := range leaves {
		if leaf.Epoch != epoch {
			continue
		}
		if whole == nil {
			whole = &api.Freed{Epoch: epoch, AnchorsInAll: leaf.AnchorsInAll}
		}
		for _, anchor := range leaf.Anchors {
			if !named[anchor.Job] {
				named[anchor.Job] = true
				whole.Anchors = append(whole.Anchors, anchor)
			}
		}
	}
	if len(named) != int(whole.GetAnchorsInAll()) {
		return nil
	}
	return whole
}

func (n *node) eraseKey(ctx context.Context, freed *api.Freed) error {
	for _, anchor := range freed.Anchors {
		if err := n.checkAnchored(ctx, anchor); err != nil {
			return err
		}
	}
	if err := n.keys.Erase(freed.Epoch); err != nil {
		return err
	}
	n.log.Info("erased an epoch key", "epoch", freed.Epoch)
	return nil
}

// checkAnchored returns nil if a job can do without the epoch key: it has ended,
// or the opening that is on the disk gives a share. In version 2 it must open the anchor that is in the log.
func (n *node) checkAnchored(ctx context.Context, logged *api.Freed_Anchored) error {
	job, err := n.provedJob(ctx, logged.Job)
	switch {
	case err != nil:
		return err
	case job.Stage.Final():
		return nil
	case job.MemberNumber(n.public) == 0:
		return fmt.Errorf("the replica did not prove the draw of job %d", logged.Job)
	}
	opening, err := n.keys.ReadBack(n.placeIn(job))
	if errors.Is(err, keyring.ErrNoSecret) {
		return errNotYet
	} else if err != nil {
		return err
	}
	defer opening.Erase()
	crypto, err := n.network.Network.Job(job)
	if err != nil {
		return err
	}
	if crypto.Params().Version == bfv.V3 {
		return checkResumes(crypto, opening)
	}
	anchor := opening.Anchor()
	if !hasHash(anchor, logged.Hash) {
		// The log has an earlier proof, which should be of the same commitment.
		anchor, err = n.blob(ctx, logged.Hash)
	}
	if err != nil {
		return err
	}
	return crypto.CheckOpening(opening, anchor)
}

func checkResumes(crypto *bfv.Job, opening *bfv.Opening) error {
	prover, err := crypto.ResumeShare(opening)
	if err == nil {
		prover.Discard()
	}
	return err
}

func (n *node) blob(ctx context.Context, hash []byte) ([]byte, error) {
	request := &api.GetBlobsRequest{Hashes: [][]byte{hash}}
	response, err := persist(ctx, func() (*api.GetBlobsResponse, error) { return n.ledger.GetBlobs(ctx, request) })
	if err != nil {
		return nil, err
	}
	if len(response.Blobs) != 1 || !hasHash(response.Blobs[0], hash) {
		return nil, fmt.Errorf("the replica gave another blob for %x", hash)
	}
	return response.Blobs[0], nil
}

func hasHash(data, want []byte) bool {
	hash := sha256.Sum256(data)
	return bytes.Equal(hash[:], want)
}
