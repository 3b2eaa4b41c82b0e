package trial

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Memory is the bytes that a node of each kind may have.
type Memory map[devnet.Kind]uint64

// DocumentedMemory is that of docs/limits.md. A gateway's is without its line.
func DocumentedMemory() Memory {
	return Memory{devnet.Ledger: 2 << 30, devnet.Gateway: 2 << 30, devnet.Operator: 1 << 30}
}

// WatchMemory holds the nodes to their memory until ctx ends, and then adds its findings.
// If one has more it calls lift, which must end the attack before the machine runs out.
func (t *Trial) WatchMemory(ctx context.Context, nodes []*devnet.Node, most Memory, lift func()) {
	peaks := Memory{}
	for watching := true; watching; {
		watching = sleep.For(ctx, 100*time.Millisecond) == nil
		for _, node := range nodes {
			peaks[node.Kind] = max(peaks[node.Kind], usage.ResidentSize(node.Pid()))
			if peaks[node.Kind] > most[node.Kind] {
				lift()
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(most)) {
		what := fmt.Sprintf("no %s passes its documented memory", kind)
		t.Expect(peaks[kind] > 0 && peaks[kind] <= most[kind], what, "%d of %d MiB", peaks[kind]>>20, most[kind]>>20)
	}
}
