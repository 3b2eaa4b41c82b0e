package doctor

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// oldBallotBytes is a usual ballot of 34 KB, in whole blocks of a file system, with a little for those that batches skipped.
const oldBallotBytes = 40 << 10

// ballotKeeping examines the boxes, or the room for them if the network has yet to be upgraded.
func (e examination) ballotKeeping(ctx context.Context) []Finding {
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if status, err := e.ledger.Status(asking); err == nil && max(status.Edition, e.Genesis.Edition) < genesis.BoxEdition {
		return e.oldBallots(ctx)
	}
	return e.boxes(ctx)
}

// oldBallots says, before the upgrade to edition 3, how much room each keeper will need for the ballots that operators keep now.
func (e examination) oldBallots(ctx context.Context) []Finding {
	const check = "old ballots"
	ctx, cancel := context.WithTimeout(ctx, 12*callTimeout)
	defer cancel()
	ballots, err := e.countOldBallots(ctx)
	if err != nil {
		return []Finding{ill(check, "try again when the replicas are well", "cannot list the polls: %v", err)}
	}
	const needs = "in edition 3 each keeper's box will keep %d ballots of earlier polls, in about %d MB, with 15%% of its disk free besides"
	size := ballots * oldBallotBytes
	if e.DataDir != "" && e.isReplica() {
		usage, err := vfs.Default.GetDiskUsage(filepath.Dir(filepath.Clean(e.DataDir)))
		if err == nil && usage.AvailBytes < size+(usage.UsedBytes+usage.AvailBytes)*15/100 {
			advice := "make room beside the data folder, or give the box a larger disk with box-data"
			return []Finding{ill(check, advice, needs+"; %d MB are free", ballots, size>>20+1, usage.AvailBytes>>20)}
		}
	}
	return []Finding{well(check, needs, ballots, size>>20+1)}
}

func (e examination) countOldBallots(ctx context.Context) (ballots uint64, err error) {
	for request := (&api.ListJobsRequest{Brief: true}); ; {
		page, err := e.ledger.ListJobs(ctx, request)
		if err != nil {
			return 0, err
		}
		for _, job := range page.Jobs {
			if job.GetFinal() == nil || e.ledger.Now().UnixMilli() <= job.Final.TimeMs+e.Genesis.RetentionMs {
				ballots += uint64(job.GetTurnout().GetBallots())
			}
		}
		if request.Before = page.Next; page.Next == 0 {
			return ballots, nil
		}
	}
}
