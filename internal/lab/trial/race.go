package trial

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const racers = 3

// Race kills a combiner between its share and the rest, and then lets three
// backups' results reach the ledger at one instant.
func Race(profile string) *Trial {
	t := New("race", profile, Polls(1, 12, 8))
	shares, results := relay.Hold{Job: 1, Work: relay.Sharing}, relay.Hold{Job: 1}
	t.Script.Holds = []relay.Hold{shares, results}
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		if err := t.killCombiner(ctx, scene, shares); err != nil {
			return err
		}
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_PUBLISHING)
		if err != nil {
			return err
		}
		backups, err := lineUp(ctx, scene, job)
		if err := errors.Join(err, scene.Relay.Release(results)); err != nil {
			return err
		}
		if job, err = Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
		return errors.Join(t.compareAnswers(ctx, scene, job, backups), t.countLeaves(ctx, scene, job))
	}
	return t
}

// holdOthers holds one kind of work for each member who is not named.
func holdOthers(job *api.Job, work relay.Work, named ...string) (holds []relay.Hold) {
	for _, m := range job.GetDrawn().GetCommittee() {
		if signer := string(m.GetOperator()); !slices.Contains(named, signer) {
			holds = append(holds, relay.Hold{Job: job.GetId(), Work: work, Signer: signer})
		}
	}
	return holds
}

func each(holds []relay.Hold, do func(relay.Hold) error) (err error) {
	for _, hold := range holds {
		err = errors.Join(err, do(hold))
	}
	return err
}

// killCombiner lets one share through, and kills its sender before the next.
func (t *Trial) killCombiner(ctx context.Context, scene *lab.Scene, shares relay.Hold) error {
	job, err := scene.Tracker.Await(ctx, 0, api.Stage_STAGE_KEYGEN)
	if err != nil || job.GetDrawn() == nil {
		return errors.Join(err, errors.New("the poll has no committee"))
	}
	combiner := member(scene, job, 1)
	others := holdOthers(job, relay.Sharing, string(combiner.Identity))
	if err := errors.Join(each(others, scene.Relay.Hold), scene.Relay.Release(shares)); err != nil {
		return err
	}
	if job, err = scene.Tracker.AwaitShare(ctx, job.GetId()); err != nil {
		return err
	}
	scene.Begin(workload.Kill, combiner)
	t.Expect(len(job.GetShares()) == 1 && job.GetShares()[0].GetMember() == 1, "the combiner is killed mid-decryption",
		"%s, with %d of %d shares in", combiner.Name, len(job.GetShares()), Threshold)
	return each(others, scene.Relay.Release)
}

// lineUp returns once the first three backups' results are waiting at the relay,
// and everybody else's will go on waiting.
func lineUp(ctx context.Context, scene *lab.Scene, job *api.Job) (backups []string, err error) {
	for _, share := range job.GetShares()[1 : 1+racers] {
		backups = append(backups, string(member(scene, job, share.GetMember()).Identity))
	}
	if err := each(holdOthers(job, relay.Publishing, backups...), scene.Relay.Hold); err != nil {
		return nil, err
	}
	return backups, until(ctx, "three backups publish", func() (bool, error) {
		waiting, err := scene.Relay.Waiting(job.GetId())
		return !slices.ContainsFunc(backups, func(backup string) bool { return !slices.Contains(waiting, backup) }), err
	})
}

func (t *Trial) compareAnswers(ctx context.Context, scene *lab.Scene, job *api.Job, backups []string) error {
	answers := map[string]relay.Call{}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	err := until(ctx, "all three are answered", func() (bool, error) {
		calls, err := scene.Relay.Calls(job.GetId())
		for _, call := range slices.Backward(calls) {
			if call.Work == relay.Publishing && call.Status == http.StatusOK {
				answers[call.Signer] = call
			}
		}
		return len(answers) >= racers, err
	})
	if err != nil {
		return err
	}

	var released []time.Time
	winners := 0
	for _, backup := range backups {
		var response api.SubmitResponse
		if err := proto.Unmarshal(answers[backup].Answer, &response); err != nil {
			return err
		}
		told, won := response.GetOutcome(), backup == string(job.GetFinal().GetPublisher())
		role := "lost, and was told that the job is final"
		if won {
			role, winners = "won", winners+1
		}
		t.Expect(told.GetAlreadyFinal() != won && proto.Equal(told.GetFinal(), job.GetFinal()),
			"backup "+scene.Operator([]byte(backup)).Name+" "+role, "with the result %v", told.GetFinal().GetCounts())
		released = append(released, answers[backup].Passed)
	}
	spread := slices.MaxFunc(released, time.Time.Compare).Sub(slices.MinFunc(released, time.Time.Compare))
	t.Expect(winners == 1, "three results went at once, and one won", "%d won; they left within %v", winners, spread)
	return nil
}

// countLeaves reads the whole log.
func (t *Trial) countLeaves(ctx context.Context, scene *lab.Scene, job *api.Job) error {
	var finals, payments int
	for from := uint64(0); ; {
		page, err := scene.Ledger.GetLeaves(ctx, &api.GetLeavesRequest{From: from, Limit: 100})
		if err != nil {
			return err
		}
		if len(page.GetProof().GetLeaves()) == 0 {
			break
		}
		for _, leaf := range page.GetProof().GetLeaves() {
			var event api.Event
			if err := proto.Unmarshal(leaf.GetData(), &event); err != nil {
				return err
			}
			if from++; event.GetFinal() != nil {
				finals++
			} else if event.GetPayment() != nil {
				payments++
			}
		}
	}
	t.Expect(finals == 1 && payments == 1, "the log has one result and one payment", "%d and %d, of a fee of %d", finals, payments, job.Spec().GetFee())
	return nil
}

// Orphan kills every member as soon as the t-th share is in.
func Orphan(profile string) *Trial {
	polls := Polls(1, 12, 8)
	polls.Windows.Decrypt = 8
	t := New("orphan", profile, polls)
	t.Script.Holds = []relay.Hold{{Job: 1}}
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		if _, err := Reach(ctx, scene, 0, api.Stage_STAGE_PUBLISHING); err != nil {
			return err
		}
		scene.Begin(workload.Kill, Operators(scene, 1, Members)...)
		killed := scene.Log.Now()
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE)
		if err != nil {
			return err
		}
		ended := scene.Log.FromMs(job.GetFinal().GetTimeMs())
		t.Expect(killed < ended, "all members are killed after the t-th share", "at %.2f s", killed)
		t.Expect(len(job.GetFinal().GetPublisher()) == 0, "the ledger itself publishes",
			"%v at %.2f s; the deadline was %.2f s", job.GetFinal().GetCounts(), ended, scene.Plan.Polls[0].Deadline())
		return t.countLeaves(ctx, scene, job)
	}
	return t
}
