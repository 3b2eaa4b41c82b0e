package trial

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// repairWithin is the time that docs/promises.md gives a box to repair its disk.
const repairWithin = 30 * time.Second

// Repair has no member run during the voting, and only t return. Then it wipes
// them all, and one after the other both boxes that signed for a ballot.
func Repair(profile string) *Trial {
	t := New("repair", profile, Polls(1, 30, 8))
	t.Workload.Network.Shards = 1
	voters := holdVoters(t)
	var off float64
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		_, err := Reach(ctx, scene, 0, api.Stage_STAGE_VOTING)
		shift := shift{scene, map[*faults.Node]*faults.Fault{}}
		shift.only(1, 0)
		off = scene.Log.Now()
		if voters.admit(scene); err != nil {
			return err
		}
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_DECRYPTING)
		if err != nil {
			return err
		}
		t.Expect(job.GetTurnout().GetBallots() > 0 && len(job.GetShares()) == 0, "with every member off, a poll gets its ballots and its total", "%d ballots", job.GetTurnout().GetBallots())
		shift.only(Members-Threshold+1, Members)
		if job, err = Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
		t.Expect(true, "it completes when t return", "with %d shares", len(job.GetShares()))
		scene.Begin(workload.Wipe, Operators(scene, 1, Members)...)
		return t.wipeHolders(ctx, scene, job)
	}
	t.Review = func(j *check.Judgement) {
		var waits []float64
		for _, wait := range j.Polls[0].ReceiptWaits {
			if wait.Due > off {
				waits = append(waits, wait.Seconds)
			}
		}
		if len(waits) > 0 {
			t.Expect(true, "the wait for a receipt with every member off", "a median of %.3f s, for the %d voters that the script did not keep back", median(waits), len(waits))
		}
	}
	return t
}

// A turnstile keeps the voters' ballots back while it is locked.
type turnstile struct {
	sync.RWMutex
	scene *lab.Scene
}

// holdVoters returns a turnstile that is locked until admit is called.
func holdVoters(t *Trial) *turnstile {
	voters := new(turnstile)
	voters.Lock()
	t.Script.Cast = func(ctx context.Context, data []byte) (*api.Receipt, error) {
		voters.RLock()
		defer voters.RUnlock()
		return voting.New(voters.scene.Client).Cast(ctx, data)
	}
	return voters
}

func (v *turnstile) admit(scene *lab.Scene) {
	v.scene = scene
	v.Unlock()
}

// holders returns the boxes that signed for a row.
func holders(scene *lab.Scene, row evidence.TakenRow) (boxes []*devnet.Node) {
	return slices.DeleteFunc(slices.Clone(scene.Network.Boxes), func(box *devnet.Node) bool { return row.Holders>>box.Index&1 == 0 })
}

func (t *Trial) wipeHolders(ctx context.Context, scene *lab.Scene, job *api.Job) error {
	rows, err := scene.Client.Rows(ctx, job, time.Minute)
	if err != nil {
		return err
	}
	signers := holders(scene, rows[0])
	scene.Begin(workload.Wipe, scene.Named(signers[0].Name)).End()
	began := time.Now()
	err = AwaitBox(ctx, scene.Network.Genesis, signers[0].Index, (*api.GetBoxStatusResponse).GetLevel)
	t.ExpectNo(err, "a box that signed for the first ballot is wiped, and repairs", fmt.Sprintf("it was level in %.1f s", time.Since(began).Seconds()))

	// This one stays down, so that the ballot is read from the repaired box alone.
	defer scene.Begin(workload.Wipe, scene.Named(signers[1].Name)).End()
	report, err := audit.Live(ctx, scene.Client, job.GetId(), audit.Options{Depth: audit.Full})
	if err == nil {
		t.Expect(report.Verdict == audit.OK && report.Ballots == int(job.GetTurnout().GetBallots()),
			"the other and every member are wiped, and the full audit passes", "%s, with %d ballots verified", report.Verdict, report.Ballots)
	}
	return err
}

// AwaitBox gives one of the first shard's boxes, counted from 0, the time of a repair for its status to pass a test.
func AwaitBox(ctx context.Context, g *genesis.Genesis, index int, test func(*api.GetBoxStatusResponse) bool) error {
	ctx, cancel := context.WithTimeout(ctx, repairWithin)
	defer cancel()
	boxes := impostor.NewStranger(ctx, g).Boxes
	return until(ctx, "a box has caught up", func() (bool, error) {
		status, err := boxes.Status(ctx, uint32(index+1))
		return err == nil && test(status), nil
	})
}
