package trial

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Loss wipes every member and Q boxes at once, in the middle of the voting. That is one box
// more than ballots are promised to survive. The last box has only the ciphertexts of some.
func Loss(profile string) *Trial {
	const voters, beforeTheWipe = 30, 8
	polls := Polls(1, voters, 12)
	polls.Arrival = workload.Even
	t := New("loss", profile, polls)
	t.Workload.Network.Shards = 1
	door := holdVoters(t)
	var lost, named []uint32
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		door.admit(scene)
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_VOTING)
		if err != nil {
			return err
		}
		err = until(ctx, "some have voted", func() (bool, error) {
			rows, err := scene.Client.Rows(ctx, job, time.Minute)
			return len(rows) >= beforeTheWipe, err
		})
		if err != nil {
			return err
		}
		door.Lock()
		var findDisk func() error
		lost, findDisk, err = wipeQuorum(ctx, scene, job)
		if door.Unlock(); err != nil {
			return err
		}
		if _, err := Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
		report, err := audit.Live(ctx, scene.Client, job.GetId(), audit.Options{Depth: audit.Full, MemberWait: 5 * time.Second})
		if err != nil {
			return err
		}
		named = report.UnavailableSerials
		t.Expect(report.Verdict == audit.Unavailable, "the audit says neither ok nor faulty", "%s, with %d ballots verified", report.Verdict, report.Ballots)
		return findDisk()
	}
	t.Review = func(j *check.Judgement) {
		p := j.Polls[0]
		slices.Sort(lost)
		slices.Sort(named)
		t.Expect(len(lost) > 0 && slices.Equal(lost, named), "it names just the ballots that only those boxes had", "they had serials %v, and it names %v", lost, named)
		t.Expect(p.Complete(), "the tally covers them all", "%s, with %d ballots", outcome(p), len(p.Acknowledged))
		verdict := Verdict(p)
		t.Expect(verdict == history.AuditOK, "with one of the old disks back, the audit passes", "%s", verdict)
	}
	return t
}

// wipeQuorum strikes the boxes that signed for the first ballot, once the other has
// every ciphertext. It returns the serials whose ballots only they had, and a way to give one its old disk back.
func wipeQuorum(ctx context.Context, scene *lab.Scene, job *api.Job) (lost []uint32, findDisk func() error, err error) {
	rows, err := scene.Client.Rows(ctx, job, time.Minute)
	if err != nil {
		return nil, nil, err
	}
	hasAll := func(s *api.GetBoxStatusResponse) bool { return s.LogRead > rows[len(rows)-1].Leaf && s.Missing == 0 }
	for _, box := range scene.Network.Boxes {
		if err := AwaitBox(ctx, scene.Network.Genesis, box.Index, hasAll); err != nil {
			return nil, nil, err
		}
	}
	victims := Operators(scene, 1, Members)
	for _, box := range holders(scene, rows[0]) {
		victims = append(victims, scene.Named(box.Name))
	}
	box := victims[len(victims)-1]
	aside := box.DataDir + "-aside"
	defer scene.Begin(workload.Kill, victims...).End()
	err = os.CopyFS(aside, os.DirFS(box.DataDir))
	scene.Begin(workload.Wipe, victims...).End()
	var theirs []*api.Row
	for _, row := range rows {
		if row.Holders == rows[0].Holders {
			theirs = append(theirs, row.Row)
		}
	}
	// If a box is slow, a gateway asks the third as well. That one then has a ballot for which it did not sign.
	spared, _ := impostor.NewStranger(ctx, scene.Network.Genesis).Boxes.Fetch(ctx, theirs, false, ^rows[0].Holders) // some must be lacking
	for i, row := range theirs {
		if spared[i] == nil {
			lost = append(lost, row.Serial)
		}
	}
	return lost, func() error {
		defer scene.Begin(workload.Wipe, box).End()
		return os.CopyFS(box.DataDir, os.DirFS(aside))
	}, err
}
