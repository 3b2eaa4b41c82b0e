package seat_test

import (
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// needs has the proved stage without which each task must not start.
var needs = map[seat.Kind]api.Stage{
	seat.Deal: api.Stage_STAGE_KEYGEN,
	seat.Keep: api.Stage_STAGE_VOTING, seat.Anchor: api.Stage_STAGE_VOTING, seat.Prepare: api.Stage_STAGE_VOTING,
	seat.NoteStored: api.Stage_STAGE_VOTING,
	seat.Share:      api.Stage_STAGE_DECRYPTING, seat.Publish: api.Stage_STAGE_DECRYPTING,
	seat.Forget: api.Stage_STAGE_COMPLETE,
}

// Replicas say anything at all, tasks end in any way, and time jumps both ways.
func TestNothingIsDoneWithoutProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		secrets := seat.Secrets{Key: true}
		config := configOf(rapid.IntRange(1, 7).Draw(t, "member"), &secrets, 0, rapid.Uint64().Draw(t, "seed"))
		mayListen := rapid.Bool().Draw(t, "boxes")
		config.LeftToBoxes = func() bool { return mayListen && rapid.Bool().Draw(t, "left") }
		s := seat.New(config)
		now, proved, running := start, api.Stage(0), []int{0}
		v3 := rapid.Bool().Draw(t, "v3")
		for i := 0; i < 200 && !s.Over(); i++ {
			news := seat.News{Heard: anyRecord(t), TotalAt: now.Add(time.Duration(rapid.IntRange(-5, 5).Draw(t, "total")) * time.Second)}
			var event seat.Event = seat.Tick{}
			switch rapid.IntRange(0, 9).Draw(t, "move") {
			case 0:
				news.Proved = record(rapid.SampledFrom([]api.Stage{2, 2, 3, 3, 3, 4, 4, 6}).Draw(t, "proved"))
				if news.Proved.Edition = genesis.FifthEdition; v3 {
					makeVersion3(news.Proved, rapid.SliceOfN(rapid.Uint32Range(1, 70), 0, 3).Draw(t, "moves"), rapid.Bool().Draw(t, "sealed"))
				}
				event, proved = news, max(proved, news.Proved.Stage)
			case 1, 2:
				event = news
			case 3:
				secrets = rapid.Make[seat.Secrets]().Draw(t, "secrets")
			case 4:
				now = start.Add(time.Duration(rapid.IntRange(0, 3700).Draw(t, "time")) * time.Second)
			case 5, 6:
				now = later(now, s.Wake())
			default:
				err := rapid.SampledFrom([]error{nil, nil, errors.New("no")}).Draw(t, "error")
				need := &api.AwaitNeedResponse{Missing: rapid.Uint32().Draw(t, "missing")}
				event = seat.Done{ID: running[len(running)-1], Err: err, News: news, Need: need}
			}
			for _, action := range s.Step(event, now) {
				running = append(running, action.ID)
				checkAction(t, action, proved, secrets)
			}
			if wake := s.Wake(); !wake.IsZero() && !wake.After(now) {
				t.Fatalf("it asks to be woken at once")
			}
		}
	})
}

func checkAction(t *rapid.T, action seat.Action, proved api.Stage, secrets seat.Secrets) {
	if stage, ok := needs[action.Kind]; ok && (proved != stage || action.Job.Stage != stage) {
		t.Fatalf("%v when the poll is proved %s", action.Kind, proved.Name())
	}
	if action.Kind == seat.Anchor && secrets.EpochOver && !secrets.Opening {
		t.Fatalf("an anchor that will free the epoch goes before its opening is kept")
	}
	if action.Kind == seat.NoteStored && secrets != (seat.Secrets{Key: true, Opening: true, EpochOver: true}) {
		t.Fatalf("a note that is false, or frees no key, with %+v", secrets)
	}
	anchoring := action.Kind == seat.Anchor || action.Kind == seat.VerifyAnchor
	if v3 := action.Job.Spec().GetVersion() != 0; (v3 && anchoring) || (!v3 && action.Kind == seat.NoteStored) {
		t.Fatalf("%v is for the other version", action.Kind)
	}
	if action.Kind == seat.ReportLoss && (secrets.Key || secrets.Opening) {
		t.Fatalf("it reports a loss, with %+v", secrets)
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func anyRecord(t *rapid.T) *api.Job {
	members := rapid.SliceOfN(rapid.Uint32Range(0, 9), 0, 9)
	job := &api.Job{Stage: api.Stage(rapid.IntRange(0, 8).Draw(t, "heard")), BatchesSigned: members.Draw(t, "signed")}
	for _, member := range members.Draw(t, "members") {
		job.Anchors = append(job.Anchors, &api.Anchor{Member: member, Hash: []byte{1}})
		job.Shares = append(job.Shares, &api.Share{Member: member + 1})
	}
	return job
}
