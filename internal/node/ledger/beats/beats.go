// Package beats gathers gateways' beats into commands. It does no I/O.
package beats

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

const (
	// MaxBytes bounds a beat, and a command of several.
	MaxBytes = 1 << 20
	// maxRuns is as many of one gateway's as the rules remember.
	maxRuns = 4
)

// Waiting has the latest beat of each run. It is safe for concurrent use, and its zero value is ready.
type Waiting struct {
	mu        sync.Mutex
	byGateway map[string][]*api.Beat
}

// Add takes a beat that has been checked.
func (w *Waiting) Add(beat *api.Beat) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byGateway == nil {
		w.byGateway = map[string][]*api.Beat{}
	}
	own := w.byGateway[string(beat.Gateway)]
	switch at := slices.IndexFunc(own, func(other *api.Beat) bool { return other.Run == beat.Run }); {
	case at < 0:
		w.byGateway[string(beat.Gateway)] = append(slices.Delete(own, 0, len(own)/maxRuns), beat)
	case beat.TimeMs > own[at].TimeMs:
		own[at] = beat
	}
}

// Take empties the list. The beats of the gateways that are first never wait behind the others', which anybody can pay to send.
func (w *Waiting) Take(first func(gateway []byte) bool) (commands []*rulespb.Beats) {
	w.mu.Lock()
	taken := w.byGateway
	w.byGateway = nil
	w.mu.Unlock()

	var ahead, behind []*api.Beat
	for gateway, own := range taken {
		if first([]byte(gateway)) {
			ahead = append(ahead, own...)
		} else {
			behind = append(behind, own...)
		}
	}
	var command *rulespb.Beats
	room := 0
	for _, beat := range append(ahead, behind...) {
		size := proto.Size(beat)
		if command == nil || size > room || len(command.Beats) == intake.MaxBeats {
			command, room = new(rulespb.Beats), MaxBytes
			commands = append(commands, command)
		}
		command.Beats, room = append(command.Beats, beat), room-size
	}
	return commands
}
