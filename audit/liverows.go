package audit

// How what format 2 adds to an archive is fetched, and exported.

import (
	"archive/zip"
	"context"
	"errors"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// roll reads on beyond the record's revision, since a standing roll's changes keep passes out until the seal.
func (s *liveSource) roll(ctx context.Context, job *api.Job, found func(uint64, folder) bool) error {
	if isVersion2(job) {
		return nil
	}
	ended := timelineOf(job).ended
	for revision := firstRollFile(job); ; {
		limited, cancel := s.patience.limit(ctx, s.timeout)
		proof, err := s.client.RollLeaves(limited, job.RollID(), max(revision, 1)-1, job.GetFinal().GetRoll().GetRevision())
		cancel()
		if err != nil {
			return err
		}
		leaves := proof.Leaves[min(revision, 1):] // each page begins with the making
		if len(leaves) == 0 {
			return nil
		}
		for i, leaf := range leaves {
			files := folder{}
			err := files.putJSON(rollFile(revision), &api.LogProof{Checkpoint: proof.Checkpoint, Leaves: leaves[i : i+1]})
			if err != nil || leaf.Index > ended || !found(revision, files) {
				return err
			}
			revision++
		}
	}
}

func (s *liveSource) rows(ctx context.Context, _ *evidence.Network, job *api.Job, _ *check) ([]evidence.TakenRow, error) {
	return s.client.Rows(ctx, job, s.timeout)
}

func (s *liveSource) ballotsOf(ctx context.Context, rows []evidence.TakenRow) (folder, error) {
	if err := s.inFlight.Acquire(ctx, int64(len(rows))); err != nil {
		return nil, err
	}
	defer s.inFlight.Release(int64(len(rows)))
	limited, cancel := s.ballotSeries.limit(ctx, &s.patience, s.timeout)
	defer cancel()
	files := make(folder, len(rows))
	// Whatever the error, the rows that are left are those whose ballots could not be had.
	s.whileDown(limited, func() ([][]byte, error) {
		ballots, err := s.client.BallotsOf(limited, bareRows(rows))
		var left []evidence.TakenRow
		for i, row := range rows {
			if i < len(ballots) && len(ballots[i]) > 0 {
				files.put(rowBallotFile(row), ballots[i])
			} else {
				left = append(left, row)
			}
		}
		rows = left
		return ballots, err
	})
	for _, row := range rows {
		files.put(rowBallotFile(row), nil)
	}
	return files, ctx.Err()
}

// exportRows writes a poll's roll, rows and ballots, and returns the names of the ballots that could not be had.
func (s *liveSource) exportRows(ctx context.Context, archive *zip.Writer, progress *progress) (unavailable []string, err error) {
	var writeErr error
	err = s.roll(ctx, s.job, func(_ uint64, files folder) bool {
		writeErr = files.writeTo(archive, ".")
		return writeErr == nil
	})
	if err := errors.Join(err, writeErr); err != nil {
		return nil, err
	}
	rows, err := s.client.Rows(ctx, s.job, s.timeout)
	if err != nil {
		return nil, err
	}
	if err := s.exportProofs(ctx, archive, rows); err != nil {
		return nil, err
	}
	params, err := records.ParamsOf(s.network.Profile, s.job.Id, s.job.Spec())
	if err != nil {
		return nil, nil // no ballot fits such a request, and the archive shows that already
	}
	var mu sync.Mutex
	err = eachLot(ctx, s, params, rows, func(lot []evidence.TakenRow, files folder) error {
		mu.Lock()
		defer mu.Unlock()
		unavailable = append(unavailable, files.unavailable(".")...)
		progress.add(len(lot))
		return files.writeTo(archive, ".")
	})
	return unavailable, err
}

// exportProofs lists the rows a second time. Their proofs are too large to keep until a list has proved to be whole.
func (s *liveSource) exportProofs(ctx context.Context, archive *zip.Writer, rows []evidence.TakenRow) error {
	for len(rows) > 0 {
		limited, cancel := s.patience.limit(ctx, s.timeout)
		page, err := s.client.ProveRows(limited, rows)
		cancel()
		if err != nil {
			return err
		}
		files, proofs := folder{}, []*api.RowProof(nil)
		for i, row := range page {
			if proofs = append(proofs, row.Receipt.Row); i+1 < len(page) && rows[i+1].Leaf == rows[i].Leaf {
				continue
			}
			if err := files.putJSON(bundleDir(rows[i].Leaf)+"/"+rowsFile, &api.ListRowsResponse{Rows: proofs, Proof: row.Receipt.Proof}); err != nil {
				return err
			}
			proofs = nil
		}
		if err := files.writeTo(archive, "."); err != nil {
			return err
		}
		rows = rows[len(page):]
	}
	return nil
}
