package whole

import (
	"cmp"
	"context"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/sim/overlay"
)

// Each mutant lacks one rule of a driver, which no run of cores could notice.
var mutants = []struct{ name, file, rule, without string }{
	{"a gateway honours no ticket", "node/gateway/casting/tickets.go", "firstMs = ticket.TimeMs", ""},
	{"a gateway takes a change for its parent", "node/gateway/casting/fates.go", "case fate.Turns == who.Turn+1:", "case fate.Turns > 0:"},
	{"a bundler frees no room", "node/gateway/bundler/bundler.go", "defer l.cfg.Source.Free(ballots)", ""},
	{"a box signs before it syncs", "node/box/store/append.go", "a.buffer.Flush(), a.file.SyncData()", "a.buffer.Flush()"},
	{"a box fetches nothing", "node/box/fetcher.go", "f.o.store.Fill(ctx, ballots)", "f.o.store.Fill(ctx, ballots[:0])"},
	{"a running sum keeps a changed vote", "node/box/tally.go", "_, replaced, err = from.first(ctx, records.Row(parent)); err != nil", "replaced, err = bfv.NewCiphertext(t.o.network.Profile, t.params.Slots); err != nil"},
}

// TestMutants shows that a sweep can fail. With no flag it only checks that each rule is still where it was.
func TestMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			edit := overlay.Edit{File: filepath.Join("../../..", m.file), Old: m.rule, New: m.without}
			if overlay.Flag(t, edit); !*runMutants {
				return
			}
			ctx, caught := context.WithCancel(t.Context())
			defer caught()
			sweep(ctx, t, build(t, append(repeatable(t), edit)), 1, cmp.Or(*count, 1000), func(seed uint64, _, violation string) {
				if violation != "" {
					t.Logf("seed %d: %.160s", seed, violation)
					caught()
				}
			})
			if ctx.Err() == nil {
				t.Error("it was not caught")
			}
		})
	}
}
