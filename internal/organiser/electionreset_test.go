package organiser

import (
	"archive/zip"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

func TestAContestThatAResetUndidIsArchivedAsItEndedAfterAll(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := officeIn(t, n)
		o.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
		o.draftElection()
		o.must(o.Launch(t.Context(), o.id, funds))
		o.must(o.AwaitOpening(t.Context(), o.id))
		o.run()
		o.await(isOpen)
		contests, err := o.Contests(o.id)
		o.must(err)
		north := contests[1]
		o.must(o.voteIn(north.Number, o.link(0)))
		old := n.CopyLedger()
		o.await(func(Status) bool { return o.CloseNow(t.Context(), north.ID) == nil })
		archived := func(stage api.Stage) func(Status) bool {
			return func(Status) bool {
				p, err := o.db.Polls.Get(north.ID)
				if o.must(err); p.Job.GetStage() != stage || p.Archive.Audit != audit.OK {
					return false
				}
				file, err := zip.OpenReader(p.Archive.Path)
				o.must(err)
				defer file.Close()
				job, err := recordIn(file)
				if o.must(err); job.Stage != stage {
					t.Fatalf("the contest is %v, and the archive that passed has it as %v", stage, job.Stage)
				}
				return true
			}
		}
		o.await(archived(api.Stage_STAGE_COMPLETE))
		n.ResetTo(old)
		n.Start()
		time.Sleep(lookForResetEvery + 5*pace)
		o.await(archived(api.Stage_STAGE_FAILED))
	})
}
