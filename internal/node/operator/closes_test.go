package operator

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestARestartedMemberKnowsWhenItsPollsClose(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), closesFile), time.Now()
	poll := func(id uint64, stage api.Stage, closesIn time.Duration) *api.Job {
		spec := &api.JobSpec{ClosesMs: now.Add(closesIn).UnixMilli(), DecryptWindowMs: 2 * time.Minute.Milliseconds()}
		return &api.Job{Id: id, Stage: stage, Requested: &api.Requested{Spec: spec}}
	}
	before := loadCloses(path)
	before.jobChanged(poll(1, api.Stage_STAGE_VOTING, time.Hour))
	before.jobChanged(poll(2, api.Stage_STAGE_VOTING, 2*time.Hour))
	before.jobChanged(poll(2, api.Stage_STAGE_FAILED, 2*time.Hour))
	if err := before.save(now); err != nil {
		t.Fatal(err)
	}
	after := loadCloses(path)
	for minutes, want := range map[time.Duration]bool{59: false, 60: true, 61: true, 62: false, 120: false} {
		if after.pressing(now.Add(minutes*time.Minute)) != want {
			t.Errorf("after %d minutes, pressing is %v", minutes, !want)
		}
	}
	if err := after.save(now.Add(3 * time.Hour)); err != nil || len(loadCloses(path).polls) > 0 {
		t.Errorf("a poll that was sealed long ago is remembered: %v", err)
	}
}
