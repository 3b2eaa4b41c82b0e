package beats

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestAGatewayKeepsTheLatestBeatsOfItsLastRuns(t *testing.T) {
	var waiting Waiting
	for run := range uint64(100) {
		for _, time := range []int64{1, 3, 2} {
			waiting.Add(&api.Beat{Gateway: []byte("a"), Run: run, TimeMs: time})
		}
	}
	kept, none := "", func([]byte) bool { return false }
	for _, beat := range waiting.Take(none)[0].Beats {
		kept += fmt.Sprint(beat.Run, "@", beat.TimeMs, " ")
	}
	if kept != "96@3 97@3 98@3 99@3 " || waiting.Take(none) != nil {
		t.Errorf("it kept %s", kept)
	}
}

func TestCommandsAreBoundedAndBeginWithTheNetworksGateways(t *testing.T) {
	var waiting Waiting
	for i := range 300 {
		waiting.Add(&api.Beat{Gateway: fmt.Append(nil, i), Signature: make([]byte, i/290*MaxBytes*2/5)})
	}
	commands, beats := waiting.Take(func(gateway []byte) bool { return string(gateway) == "7" }), 0
	for _, command := range commands {
		if beats += len(command.Beats); len(command.Beats) > intake.MaxBeats || proto.Size(command) > MaxBytes {
			t.Errorf("a command has %d beats in %d bytes", len(command.Beats), proto.Size(command))
		}
	}
	if first := string(commands[0].Beats[0].Gateway); beats != 300 || first != "7" {
		t.Errorf("%d beats begin with that of gateway %s", beats, first)
	}
}
