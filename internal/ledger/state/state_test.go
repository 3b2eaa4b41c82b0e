package state

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/job"
	"github.com/quorumglass/quorumglass/internal/job/jobpb"
	"github.com/quorumglass/quorumglass/internal/replica"
)

func TestAnEntryOfLaterRulesIsNotApplied(t *testing.T) {
	for edition, known := range map[uint32]bool{job.Edition: true, job.Edition + 1: false} {
		command, err := proto.Marshal(&jobpb.Command{Edition: edition, Kind: &jobpb.Command_Draw{Draw: new(jobpb.Draw)}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decodeEntries([]replica.Entry{{Command: command}}); (err == nil) != known {
			t.Errorf("edition %d: got %v", edition, err)
		}
	}
}
