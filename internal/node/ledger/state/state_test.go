package state

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestAnEntryOfLaterRulesIsNotApplied(t *testing.T) {
	for edition, known := range map[uint32]bool{rules.Edition: true, rules.Edition + 1: false} {
		command, err := proto.Marshal(&rulespb.Command{Edition: edition, Kind: &rulespb.Command_Draw{Draw: new(rulespb.Draw)}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decodeEntries([]replica.Entry{{Command: command}}); (err == nil) != known {
			t.Errorf("edition %d: got %v", edition, err)
		}
	}
}
