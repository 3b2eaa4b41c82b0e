package trial

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	disksAtOnce = 3
	// repairWithin is the time that docs/promises.md gives a member to repair its disk.
	repairWithin = 30 * time.Second
)

// Repair wipes all six members that signed a batch, three at a time.
func Repair(profile string) *Trial {
	t := New("repair", profile, Polls(1, 30, 8))
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE)
		if err != nil {
			return err
		}
		all, err := batches(ctx, scene, job.GetId())
		if err != nil {
			return err
		}
		var signers []*faults.Node
		for _, signature := range all[0].GetCertificate().GetSignatures() {
			signers = append(signers, member(scene, job, signature.GetMember()))
		}

		scene.Begin(workload.Wipe, signers[:disksAtOnce]...).End()
		began := time.Now()
		pieces, err := awaitPieces(ctx, scene, job, all, signers[:disksAtOnce])
		t.Expect(err == nil, "three signers of batch 0 are wiped, and repair", "%d pieces were back in %.1f s", pieces, time.Since(began).Seconds())

		// These stay down, so that batch 0 is read from repaired pieces alone.
		defer scene.Begin(workload.Wipe, signers[disksAtOnce:]...).End()
		report, auditErr := audit.Live(ctx, scene.Client, job.GetId(), audit.Options{Depth: audit.Full})
		if auditErr == nil {
			t.Expect(report.Verdict == audit.OK && report.Ballots == int(job.GetTurnout().GetBallots()),
				"its other three are wiped, and the full audit passes", "%s, with %d ballots verified", report.Verdict, report.Ballots)
		}
		return errors.Join(err, auditErr)
	}
	return t
}

// awaitPieces waits until some members have a sound piece of each batch that they signed.
func awaitPieces(ctx context.Context, scene *lab.Scene, job *api.Job, all []*api.Batch, members []*faults.Node) (pieces int, err error) {
	ctx, cancel := context.WithTimeout(ctx, repairWithin)
	defer cancel()
	for _, batch := range all {
		statement, err := records.Batch(job, batch.GetCertificate())
		if err != nil {
			return pieces, err
		}
		id := statement.ID()
		for _, signature := range batch.GetCertificate().GetSignatures() {
			node := member(scene, job, signature.GetMember())
			if !slices.Contains(members, node) {
				continue
			}
			err := until(ctx, node.Name+" has its pieces", func() (bool, error) { return hasPiece(node, job.GetId(), id) })
			if err != nil {
				return pieces, err
			}
			pieces++
		}
	}
	return pieces, nil
}

// hasPiece looks in a copy of an operator's data folder, since opening a store may change it.
func hasPiece(node *faults.Node, job uint64, batch piecestore.BatchID) (bool, error) {
	folders, _ := filepath.Glob(filepath.Join(node.DataDir, "pieces-*"))
	dir, err := os.MkdirTemp("", "pieces")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(dir)
	if len(folders) == 0 || os.CopyFS(dir, os.DirFS(folders[0])) != nil {
		return false, nil
	}
	store, err := piecestore.Open(dir)
	if err != nil {
		return false, err
	}
	defer store.Close()
	_, err = store.Get(job, batch)
	return err == nil, nil
}

// Loss wipes every member at once, in the middle of the voting.
func Loss(profile string) *Trial {
	const voters, lostAtLeast = 30, 8
	polls := Polls(1, voters, 12)
	polls.Arrival = workload.Even
	t := New("loss", profile, polls)
	var lost, named []uint32
	var wiped float64
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_VOTING)
		if err != nil {
			return err
		}
		err = until(ctx, "some have voted", func() (bool, error) {
			all, err := batches(ctx, scene, job.GetId())
			lost = nil
			for _, batch := range all {
				for _, entry := range batch.GetCertificate().GetEntries() {
					lost = append(lost, entry.GetSerial())
				}
			}
			return len(lost) >= lostAtLeast, err
		})
		if err != nil {
			return err
		}
		wipe := scene.Begin(workload.Wipe, Operators(scene, 1, Members)...)
		wiped = scene.Log.Now()
		wipe.End()
		if _, err := Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
		report, err := audit.Live(ctx, scene.Client, job.GetId(), audit.Options{Depth: audit.Full})
		if err == nil {
			named = report.UnavailableSerials
			t.Expect(report.Verdict == audit.Unavailable, "the audit says neither ok nor faulty", "%s, with %d ballots verified", report.Verdict, report.Ballots)
		}
		return err
	}
	t.Review = func(j *check.Judgement) {
		p := j.Polls[0]
		unnamed := slices.DeleteFunc(slices.Clone(lost), func(serial uint32) bool { return slices.Contains(named, serial) })
		t.Expect(len(lost) > 0 && len(unnamed) == 0, "it names each ballot counted before the wipe", "%d were; it names serials %v", len(lost), named)
		later := slices.DeleteFunc(slices.Clone(named), func(serial uint32) bool { return p.Acknowledged[int(serial)].Sent < wiped })
		t.Expect(len(later) == 0, "it names none that was sent after the wipe", "%d such", len(later))
		t.Expect(p.Complete(), "the tally covers them all", "%s, with %d ballots", outcome(p), len(p.Acknowledged))
	}
	return t
}
