package intake_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func rowOf(serial uint32) *api.Row {
	digest := sha256.Sum256(fmt.Append(nil, serial))
	return &api.Row{Job: 7, Serial: serial, Generation: 1, Turn: 2, Cell: 3, Weight: 4, Digest: digest[:]}
}

func TestARowIsProvedOnlyAsItWasTaken(t *testing.T) {
	var rows []*api.Row
	for size := range uint32(40) {
		rows = append(rows, rowOf(size))
		tree := intake.NewRowTree(rows)
		leaf := &api.Bundled{Rows: size + 1, Root: tree.Root()}
		for place := range rows {
			if !intake.Acknowledges(leaf, tree.Prove(0, place)) {
				t.Fatalf("row %d of %d is not proved", place, len(rows))
			}
		}
		if _, err := intake.TreeOf(leaf, rows[:size]); err == nil {
			t.Fatalf("a leaf of %d rows passes with one left out", len(rows))
		}
		for i, spoil := range []func(*api.RowProof){
			func(p *api.RowProof) { p.Row.Job++ }, func(p *api.RowProof) { p.Row.Serial++ }, func(p *api.RowProof) { p.Row.Generation++ },
			func(p *api.RowProof) { p.Row.Turn++ }, func(p *api.RowProof) { p.Row.Turn += 256 }, func(p *api.RowProof) { p.Row.Cell++ },
			func(p *api.RowProof) { p.Row.Weight++ }, func(p *api.RowProof) { p.Row.Digest[0]++ }, func(p *api.RowProof) { p.Row = nil },
			func(p *api.RowProof) { p.Place++ }, func(p *api.RowProof) { p.Path = append(p.Path, nil) },
		} {
			proof := proto.CloneOf(tree.Prove(0, int(size/2)))
			if spoil(proof); intake.Acknowledges(leaf, proof) {
				t.Fatalf("change %d to a proof among %d rows goes unnoticed", i, len(rows))
			}
		}
	}
}

func TestTurnsAgreeWithAPlainSet(t *testing.T) {
	serials := rapid.OneOf(rapid.Uint32Range(0, 3000), rapid.Uint32())
	rapid.Check(t, func(t *rapid.T) {
		var turns intake.Turns
		plain := make(map[[2]uint32]bool)
		for range rapid.IntRange(0, 30).Draw(t, "turns") {
			at := [2]uint32{serials.Draw(t, "serial"), rapid.Uint32Range(0, 2).Draw(t, "turn")}
			if plain[at] = plain[at] || rapid.Bool().Draw(t, "taken"); plain[at] {
				turns.Add(at[0], at[1])
			}
		}
		tree := turns.Tree()
		sealed := &api.Sealed{TurnsRoot: tree.Root()}
		// Its own proof shows the truth of each turn, and no other proof shows anything else.
		for at, want := range plain {
			for other := range plain {
				got, err := intake.Taken(sealed, tree.Prove(other[0], other[1]), at[0], at[1])
				if (err != nil && at == other) || (err == nil && got != want) || turns.Has(at[0], at[1]) != want {
					t.Fatalf("the proof for %v says %v of %v: %v", other, got, at, err)
				}
			}
		}
	})
}

func TestHasAllBelow(t *testing.T) {
	var turns intake.Turns
	for serial := range uint32(2100) {
		if !turns.HasAllBelow(serial) || turns.HasAllBelow(serial+1) || turns.HasAllBelow(4096) {
			t.Fatalf("it is wrong with %d voters", serial)
		}
		turns.Add(serial, 0)
	}
}

// No two of these may be signed alike.
func TestStatementsCoverEveryField(t *testing.T) {
	scope, later := intake.FirstEra([32]byte{1}), intake.Scope{Network: [32]byte{1}, Era: [32]byte{2}}
	x, rows := []byte("x"), []*api.Row{rowOf(0)}
	store := intake.StoreOf(0, rows, nil)
	statements := [][]byte{
		scope.Held(store, 0), scope.Held(store, 1), later.Held(store, 0), scope.Bundle(store, 0), scope.Bundle(store, 1), intake.Scope{}.Bundle(store, 0),
		scope.Held(intake.StoreOf(1, rows, nil), 0), scope.Held(intake.StoreOf(0, []*api.Row{rowOf(1)}, nil), 0), scope.Held(intake.StoreOf(0, rows, [][]byte{x}), 0),
		scope.Ticket(nil, nil, 0), scope.Ticket(x, nil, 0), scope.Ticket(nil, x, 0), scope.Ticket(nil, nil, 1),
		later.Summed(nil, nil), scope.TotalKept(nil), scope.TotalKept(&api.Summed{Job: 1}), scope.TotalKept(&api.Summed{TotalHash: x}),
	}
	for _, beat := range []*api.Beat{
		{}, {Run: 1}, {TimeMs: 1}, {LogRead: 1}, {Unreachable: [][]byte{x}},
		{Polls: []*api.Beat_Poll{{Job: 1}}}, {Polls: []*api.Beat_Poll{{Awaited: 1}}}, {Polls: []*api.Beat_Poll{{GivenUp: 1}}},
	} {
		statements = append(statements, scope.Beat(beat))
	}
	for _, summed := range []*api.Summed{{}, {TotalDigest: x}, {TotalHash: x}, {TotalC0: x}, {TotalC1Digest: x}} {
		statements = append(statements, scope.Summed(nil, summed))
	}
	for _, job := range []*api.Job{
		{Drawn: &api.Drawn{JobDigest: x}}, {Keyed: &api.Keyed{KeyDigest: x}}, {Sealed: &api.Sealed{Turnout: &api.Turnout{RowsDigest: x}}},
		{Sealed: &api.Sealed{PlanDigest: x}}, {Sealed: &api.Sealed{FrozenDigest: x}},
	} {
		statements = append(statements, scope.Summed(job, nil))
	}
	seen := make(map[string]int)
	for i, statement := range statements {
		if earlier, ok := seen[string(statement)]; ok {
			t.Errorf("statements %d and %d are the same", earlier, i)
		}
		seen[string(statement)] = i
	}
}
